"""Modules in pure Python that the sandbox imports instead of compiled packages of the same name.

Any edit changes the hashes of the steps that use them.
"""
