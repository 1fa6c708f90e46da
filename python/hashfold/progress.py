"""Progress bars for terminals and notebooks."""

import sys
from typing import Any, Self

from tqdm.auto import tqdm


def is_interactive() -> bool:
    return "ipykernel" in sys.modules or (sys.stderr is not None and sys.stderr.isatty())


class ProgressBars:
    """Shows a bar for the upload and one for the steps, each once it has a total."""

    def __init__(self) -> None:
        self._bars: dict[str, Any] = {}

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for bar in self._bars.values():
            bar.close()

    def __call__(
        self, uploaded_bytes: int, upload_bytes: int, finished_steps: int, steps: int
    ) -> None:
        self._update_bar("uploading", "B", uploaded_bytes, upload_bytes)
        self._update_bar("running", "step", finished_steps, steps)

    def _update_bar(self, title: str, unit: str, count: int, total: int) -> None:
        if total == 0:
            return
        if title not in self._bars:
            self._bars[title] = tqdm(
                desc=title, total=total, unit=unit, unit_scale=unit == "B", leave=False
            )
        bar = self._bars[title]
        bar.total = total
        bar.update(count - bar.n)
