"""Queries, on a cluster or on this host."""

import contextlib
import json
import os
import tempfile
from collections.abc import Mapping
from typing import Any

import pyarrow as pa

from ._command import Caller
from ._errors import BatonError, Diagnostic, WorkflowError
from ._files import Place, Value, as_file
from ._rows import Rows
from ._tables import data_root
from ._values import set_options


def sql(
    query: str,
    /,
    data: Place = ".",
    *,
    workflow: Place | Mapping[str, Any] | None = None,
    params: Mapping[str, Value] | None = None,
    workers: int | None = None,
    **tables: Any,
) -> Rows:
    """The rows of one `SELECT` or `DESCRIBE`, computed on this host.

    A path in quotes is a table, relative to `data`. Each further keyword names a table of Arrow, pandas or Polars, or a
    path. With a `workflow`, the query may also read its inputs, state and steps, as they are in iteration 1.
    """
    return ask(Caller([], {"BATON_CLUSTER": ""}), None, query, data, workflow, params, workers, tables)


def ask(
    caller: Caller,
    staging: Place | None,
    query: str,
    data: Place,
    workflow: Place | Mapping[str, Any] | None,
    params: Mapping[str, Value] | None,
    workers: int | None,
    tables: Mapping[str, Any],
) -> Rows:
    """Without `staging`, tables from memory are in a temporary folder, which only workers on this host can read."""
    if isinstance(data, Mapping):
        raise BatonError("`data` is a folder or an s3:// prefix; give each table by its name, as in `claims=frame`")
    options = [f"--data={os.fspath(data)}", *set_options(params), *[f"--workers={workers}"] * (workers is not None)]
    with contextlib.ExitStack() as stack:
        if workflow is not None:
            options.append(f"--workflow={stack.enter_context(as_file(workflow))}")
        spare = None
        for name, table in tables.items():
            if not isinstance(table, str | os.PathLike):
                if staging is None:
                    staging = spare = stack.enter_context(tempfile.TemporaryDirectory(prefix="baton-"))
                table = data_root({"table.parquet": table}, staging) + "/table.parquet"
            options.append(f"--table={name}={os.fspath(table)}")
        try:
            return _read(caller, query, options)
        except BatonError as error:
            if spare and spare in str(error):
                error.add_note("if the workers are elsewhere, give `Cluster` a `staging` folder that they can read")
            raise


def _read(caller: Caller, query: str, options: list[str]) -> Rows:
    rows, lines = None, []
    try:
        with caller.output("sql", "--json", "--format=arrow", *options, "-", given=query.encode()) as output:
            if output.peek(1).startswith(b"{"):  # type: ignore[attr-defined]
                lines = [json.loads(line) for line in output]
            # The command says why, if the stream ends too soon.
            with contextlib.suppress(pa.ArrowInvalid, OSError):
                rows = pa.ipc.open_stream(output).read_all()
            output.read()
    except BatonError as error:
        if diagnostics := [Diagnostic(it["line"], it["column"], it["cause"], it["hint"], it["file"]) for it in lines]:
            raise WorkflowError(str(error), diagnostics) from None
        raise
    if rows is None:
        raise BatonError("pyarrow cannot read the answer; cast its unusual columns to text")
    return Rows(rows)
