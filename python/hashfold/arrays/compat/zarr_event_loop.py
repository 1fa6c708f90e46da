"""The only import from `zarr.core`, which is private.

A store's coroutines must run on the event loop that Zarr uses, which has no public name.
"""

from zarr.core.sync import collect_aiterator, sync

__all__ = ["collect_aiterator", "sync"]
