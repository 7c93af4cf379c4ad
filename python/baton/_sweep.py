"""The runs of a sweep."""

from collections.abc import Iterator
from typing import Any

import pyarrow as pa

from ._rows import Rows
from ._run import Run


class Sweep:
    """From `Cluster.sweep`. It yields each run's parameters, with the run."""

    def __init__(self, runs: list[tuple[dict[str, Any], Run]]) -> None:
        self._runs = runs

    def __iter__(self) -> Iterator[tuple[dict[str, Any], Run]]:
        return iter(self._runs)

    def table(self, name: str) -> Rows:
        """Waits, and gives each last version of `sinks/NAME` or `state/NAME`, after `_run` and each `$param`."""
        tables = []
        for params, run in self._runs:
            rows = run._read(name, run.wait(progress=False).saved_version).to_arrow()
            labels = {"_run": run.id} | {f"${param}": value for param, value in params.items()}
            for position, (column, value) in enumerate(labels.items()):
                rows = rows.add_column(position, column, pa.repeat(value, len(rows)))
            tables.append(rows)
        return Rows(pa.concat_tables(tables, promote_options="permissive"))
