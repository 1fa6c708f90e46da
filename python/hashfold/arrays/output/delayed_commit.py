"""The `Delayed` that a write with `compute=False` returns."""

import uuid
import weakref
from collections.abc import Callable
from typing import Any, Self

from dask.delayed import Delayed, delayed


class DelayedCommit(Delayed):
    """Dask asks a collection for its finalizer before any task runs.

    A first task could not do that, since the tasks of the user's arrays would not depend on it.
    """

    __slots__ = ("_begin_writes", "_keep_template")

    @classmethod
    def create_graph(
        cls,
        key_prefix: str,
        writes: Any,
        begin_writes: Callable[[], None],
        keep_template: Callable[[], None],
        task: Callable[[Any], None],
    ) -> Self:
        name = f"{key_prefix}{uuid.uuid4().hex}"
        last = delayed(task, name=f"{name}-task")(writes, dask_key_name=name)
        result = cls(last.key, last.dask)
        object.__setattr__(result, "_begin_writes", begin_writes)
        finalizer = weakref.finalize(result, keep_template)
        finalizer.atexit = False
        object.__setattr__(result, "_keep_template", finalizer)
        return result

    def __dask_postcompute__(self) -> Any:
        self._begin_writes()
        return super().__dask_postcompute__()  # type: ignore[no-untyped-call]

    def __dask_postpersist__(self) -> Any:
        self._begin_writes()
        return super().__dask_postpersist__()  # type: ignore[no-untyped-call]

    def __reduce__(self) -> tuple[Any, ...]:
        # The copy's tasks write into the template.
        self._keep_template()
        return Delayed, (self.key, self.dask)
