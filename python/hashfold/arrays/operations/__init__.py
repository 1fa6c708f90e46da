"""NumPy's functions on lazy arrays. Importing a module registers its functions."""
