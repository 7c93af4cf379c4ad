"""Workflows and rows, as the files that the `baton` command takes."""

import contextlib
import datetime
import enum
import json
import os
import re
import tempfile
import uuid
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any, SupportsIndex

from ._errors import BatonError
from ._values import plain, write_table

Place = str | os.PathLike[str]
Value = bool | int | float | datetime.date | str


@contextlib.contextmanager
def state_options(tables: Mapping[str, Any]) -> Iterator[list[str]]:
    """`--state` for each table. Its rows are a CSV or Parquet file, a list of dicts, or what `pyarrow.table` takes."""
    with tempfile.TemporaryDirectory() as folder:
        yield [
            f"--state={name}={_as_rows_file(rows, Path(folder, f'{number}.parquet'))}"
            for number, (name, rows) in enumerate(tables.items())
        ]


def _as_rows_file(rows: Any, spare: Path) -> str:
    if isinstance(rows, str | os.PathLike):
        return str(os.fspath(rows))
    write_table(rows, spare)
    return str(spare)


@contextlib.contextmanager
def as_file(workflow: Place | Mapping[str, Any]) -> Iterator[str]:
    if not isinstance(workflow, Mapping):
        yield os.fspath(workflow)
        return
    with tempfile.TemporaryDirectory() as folder:
        file = Path(folder, "workflow.yaml")
        # JSON is YAML, but for its way of escaping characters beyond 16 bits.
        try:
            file.write_text(_as_yaml(workflow), encoding="utf-8")
        except (TypeError, ValueError) as error:
            raise BatonError(f"a workflow cannot hold one of these values: {error}") from error
        yield str(file)


def _as_yaml(workflow: Mapping[str, Any]) -> str:
    """JSON, but for dates. Those have no quotes, or a parameter would take them for texts."""
    mark = uuid.uuid4().hex

    def marked(value: object) -> object:
        if type(own := plain(value)) is datetime.date:
            return f"{mark}{own}"
        # NumPy gives a count for a time in nanoseconds.
        if own is value or (type(own) is int and not isinstance(value, SupportsIndex | enum.Enum)):
            raise TypeError(f"{value!r:.60} is a {type(value).__name__}")
        return own

    return re.sub(
        f'"{mark}(.*?)"',
        r"\1",
        json.dumps(_anchored(workflow), indent=2, ensure_ascii=False, allow_nan=False, default=marked),
    )


def _anchored(part: Any) -> Any:
    """In a dict, the path of a query's file is relative to the working directory."""
    if not isinstance(part, Mapping):
        return part
    if list(part) == ["file"] and str(part["file"]).lower().endswith(".sql"):
        return {"file": os.path.abspath(part["file"])}
    return {key: _anchored(value) for key, value in part.items()}
