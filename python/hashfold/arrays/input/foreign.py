"""Support for the formats whose metadata an optional package reads."""

import contextlib
import importlib
import os
import shutil
import tempfile
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

import xarray as xr

from hashfold.arrays.expressions.storage import StoredFile
from hashfold.arrays.input.versions import open_version, read_version
from hashfold.errors import UnsupportedFormatError


def import_reader(module_name: str, file: StoredFile, extra: str) -> Any:
    try:
        return importlib.import_module(module_name)
    except ImportError as error:
        raise UnsupportedFormatError(
            f"{file.path} needs {module_name}; run `pip install hashfold[{extra}]` ({error})"
        ) from error


@contextlib.contextmanager
def open_local_copy(
    file: StoredFile,
    sidecars: Mapping[str, StoredFile] | None = None,
    parts: Mapping[int, bytes] | None = None,
) -> Iterator[str]:
    """Yields the path of a local file, or of a temporary copy of another.

    `sidecars` are copied beside that. Their keys are the suffixes that replace the one of `file`.
    With `parts` of `file` by their offsets, the copy has zeros elsewhere.
    """
    with open_version(file) as stream:
        if file.file_system is None:
            yield file.path
            return
        with tempfile.TemporaryDirectory(prefix="hashfold-") as directory:
            path = os.path.join(directory, "copy" + os.path.splitext(file.path)[1])
            with open(path, "wb") as copy:
                if parts is None:
                    shutil.copyfileobj(stream, copy)
                for offset, contents in (parts or {}).items():
                    copy.seek(offset)
                    copy.write(contents)
                copy.truncate(file.size)
            for suffix, sidecar in (sidecars or {}).items():
                Path(directory, "copy" + suffix).write_bytes(read_version(sidecar))
            yield path


def read_variable(file: StoredFile, name: str, options: Mapping[str, Any]) -> Any:
    with open_local_copy(file) as path, xr.open_dataset(path, **options) as dataset:
        return dataset[name].to_numpy()
