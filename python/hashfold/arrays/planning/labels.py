"""Names the nodes of a graph, so that a step keeps its name when files are appended.

`hashfold diff` matches steps by name. So a name holds no position in the whole graph. It says what
the step computes and which file its data starts in, with a number only among equal names.
"""

import itertools
import os
import re
from collections import Counter

from hashfold.arrays.expressions.nodes import Reducer
from hashfold.arrays.expressions.storage import StoredFile

MAX_NAMED_FILES = 4
CHUNK_KEY = re.compile(r"c?[\d./]*")


def describe_reducer(reducer: Reducer) -> str:
    if isinstance(reducer, dict) and "lines" in reducer:
        return describe_reducer(reducer["lines"])
    return reducer if isinstance(reducer, str) else next(iter(reducer))


def describe_sources(variable_names: dict[StoredFile, dict[str, None]]) -> list[str]:
    """Tells the reader of an error what the step was decoding."""
    sources = []
    for file, names in itertools.islice(variable_names.items(), MAX_NAMED_FILES):
        # The path of a Zarr chunk contains the variable's name, after that of the store.
        store, separator, key = file.path.rpartition(f"/{next(iter(names))}/")
        is_chunk = separator and CHUNK_KEY.fullmatch(key)
        path = (
            os.path.basename(store) + separator + key if is_chunk else os.path.basename(file.path)
        )
        sources.append(f"{', '.join(names)} in {path}")
    if len(variable_names) > MAX_NAMED_FILES:
        sources.append("more files")
    return sources


class Labeler:
    def __init__(self) -> None:
        self._counts: Counter[str] = Counter()

    def create_name(self, label: str) -> str:
        self._counts[label] += 1
        count = self._counts[label]
        return label if count == 1 else self.create_name(f"{label} #{count}")
