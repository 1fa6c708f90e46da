"""Compares a staged Zarr store, as a reader would find it, with the store that it replaces."""

from collections.abc import Hashable, Iterator
from pathlib import PurePosixPath

from hashfold.arrays.compat.zarr_event_loop import sync
from hashfold.arrays.input.icechunk_session import is_icechunk_store
from hashfold.arrays.output.groups import StoredGroup, open_zarr_group
from hashfold.arrays.output.staged_store import StagedStore
from hashfold.errors import InvalidInputError

FORMAT_2_NAMES = (".zgroup", ".zarray")


def check_formats(store: StagedStore, path: str) -> None:
    """Of a node with both formats, readers find only the members that have format 3."""
    keys = [f"{path}/{name}".lstrip("/") for name in ("zarr.json", *FORMAT_2_NAMES)]
    final, earlier = (
        sync(item.exists(keys[0])) and any(sync(item.exists(key)) for key in keys[1:])
        for item in (store, store.target)
    )
    if final and not earlier:
        stored_format = 3 if sync(store.target.exists(keys[0])) else 2
        raise InvalidInputError(
            f"{store}/{path} has Zarr format {stored_format}, and readers would find the variables "
            f"of only one format; pass zarr_format={stored_format}"
        )


def list_lengths(group: StoredGroup, dim: Hashable) -> dict[str, int]:
    """Of the variables of `group` along `dim`, and of the index that they inherit."""
    variables = {str(name): item for name, item in group.variables.items() if dim in item.dims}
    if variables and dim not in variables and (index := group.find_index(dim)) is not None:
        variables[f"../{dim}"] = index
    return {name: item.shape[item.dims.index(dim)] for name, item in variables.items()}


def iterate_conflicts(group: StoredGroup) -> Iterator[tuple[StoredGroup, Hashable]]:
    """Yields `group`, or one that inherits from it, with each dimension whose lengths differ."""
    for dim in {dim for item in group.variables.values() for dim in item.dims}:
        has_index = dim in group.variables
        for member in group.iterate_inheriting_groups(dim) if has_index else [group]:
            if len(set(list_lengths(member, dim).values())) > 1:
                yield member, dim


def check_lengths(store: StagedStore, path: str) -> None:
    """The stored variables along a dimension must still open together, and keep their index."""
    group = open_zarr_group(store, path)
    for member, dim in iterate_conflicts(group) if group else ():
        member_path = member.store.zarr_group.path
        is_cleared = store.is_cleared(member_path)
        earlier = None if is_cleared else open_zarr_group(store.target, member_path)
        # A group may have its own dimension of an ancestor's name.
        if earlier is not None and len(set(list_lengths(earlier, dim).values())) == 1:
            raise InvalidInputError(
                f"the variables of group {str(member.path)!r} would differ in the length of "
                f"{dim!r}: {list_lengths(member, dim)}; give each group its own index, rename "
                "the dimension, or write to another group"
            )


def check_staged_store(store: StagedStore) -> None:
    """Reads only metadata: that of the changed groups, their ancestors and their descendants."""
    paths = store.list_changed_nodes()
    if not is_icechunk_store(store.target):
        for path in paths:
            check_formats(store, path)
    for parent in {str(PurePosixPath("/", path).parent).lstrip("/") for path in paths if path}:
        check_lengths(store, parent)
