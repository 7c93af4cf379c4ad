"""Compares two output folders: a sink row for row in order, a state table as a bag of rows."""

import math
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

TOLERANCE = 1e-9


class Difference(AssertionError):
    """Two outputs disagree."""


def read_output(folder):
    """An output folder as {"sinks/review_queue": table, "state/rules": table}, rows in the order of the files."""
    tables = {}
    for table in sorted([*Path(folder).glob("sinks/[!.]*"), *Path(folder).glob("state/[!.]*")]):
        if files := sorted(table.glob("[!.]*.parquet")):
            parts = [pq.ParquetFile(file).read() for file in files]
            tables[f"{table.parent.name}/{table.name}"] = pa.concat_tables(parts, promote_options="default")
    return tables


def compare(want, got, *, exact=False, ignore=(), partial=False):
    """Returns the number of rows compared, or raises `Difference`.

    With `exact`, types and the bits of floats must agree, as they do between two runs of the engine. Otherwise
    integers may differ in width and floats by `TOLERANCE`. With `partial`, for a run that did not finish, a table
    with no rows need not be there.
    """
    wanted, found = (
        {
            name: table
            for name, table in read_output(folder).items()
            if name not in ignore and (len(table) or not partial)
        }
        for folder in (want, got)
    )
    if wanted.keys() != found.keys():
        raise Difference(f"want the tables {list(wanted)}, got {list(found)}")
    if not (wanted or partial or ignore):
        raise Difference(f"{want} holds no output")
    for name in wanted:
        _compare_tables(name, wanted[name], found[name], exact)
    return sum(map(len, wanted.values()))


def _compare_tables(name, want, got, exact):
    columns = [[(f.name, f.type if exact else _kind(f.type)) for f in _tag_first(t).schema] for t in (want, got)]
    if columns[0] != columns[1]:
        raise Difference(f"{name}: want the columns {columns[0]}, got {columns[1]}")
    want, got = _tag_first(want), _tag_first(got)
    versions = got["_version"]
    if len(got) > 1 and pc.any(pc.less(versions[1:], versions[:-1])).as_py():
        raise Difference(f"{name}: the versions are out of order")
    if name.startswith("state/"):
        want, got = _sorted(want), _sorted(got)
    rows = min(len(want), len(got))
    row = min(_first_difference(want[c][:rows], got[c][:rows], exact) for c in want.column_names)
    if row < max(len(want), len(got)):
        raise Difference(
            f"{name}: row {row} differs (want {len(want)} rows, got {len(got)})\n"
            f"want {want.slice(row, 1).to_pylist()}\ngot  {got.slice(row, 1).to_pylist()}"
        )


def _tag_first(table):
    return table.select(sorted(table.column_names, key=lambda column: column != "_version"))


def _kind(type_):
    if pa.types.is_dictionary(type_):
        return _kind(type_.value_type)
    if pa.types.is_list(type_) or pa.types.is_large_list(type_):
        return f"list of {_kind(type_.value_type)}"
    for kind in ("integer", "floating", "decimal", "timestamp"):
        if getattr(pa.types, f"is_{kind}")(type_):
            return kind
    return "text" if "string" in str(type_) else str(type_)


def _sorted(table):
    # Floats go last, so that their last bits rarely decide the order.
    names = sorted(table.column_names, key=lambda column: _kind(table[column].type) == "floating")
    rows = list(zip(*(table[column].to_pylist() for column in names), strict=True))
    order = sorted(range(len(rows)), key=lambda row: [(value is None, value) for value in rows[row]])
    return table.take(pa.array(order, pa.int64()))


def _first_difference(want, got, exact):
    if "floating" not in _kind(want.type) and want.equals(got.cast(want.type)):
        return len(want)
    pairs = enumerate(zip(want.to_pylist(), got.to_pylist(), strict=True))
    return next((row for row, (a, b) in pairs if not _same(a, b, exact)), len(want))


def _same(a, b, exact):
    if isinstance(a, list) and isinstance(b, list):
        return len(a) == len(b) and all(_same(x, y, exact) for x, y in zip(a, b, strict=True))
    if isinstance(a, float) and isinstance(b, float):
        return a.hex() == b.hex() or (not exact and math.isclose(a, b, rel_tol=TOLERANCE, abs_tol=TOLERANCE))
    return a == b
