"""Rows of a query, a sink or a state table, for whichever library wants them."""

import contextlib
import html
from collections.abc import Iterator
from typing import TYPE_CHECKING

import pyarrow as pa

from ._errors import BatonError

if TYPE_CHECKING:
    import pandas
    import polars

_SHOWN_ROWS = 20
_SHOWN_CHARACTERS = 200


class Rows:
    """Rows in memory. Those of a run are in output order, with `_version` as their first column."""

    def __init__(self, table: pa.Table) -> None:
        self._table = table

    def __len__(self) -> int:
        return int(self._table.num_rows)

    def __repr__(self) -> str:
        return f"<{len(self):,} rows of {', '.join(self._table.column_names)}>"

    def _repr_html_(self) -> str:
        """A notebook shows the first of them as a table."""
        shown = self._table.slice(0, _SHOWN_ROWS)
        head = "".join(f"<th>{html.escape(name)}</th>" for name in shown.column_names)
        rows = "".join(f"<tr>{''.join(map(_as_cell, row))}</tr>" for row in zip(*shown.columns, strict=True))
        count = f"{len(self):,} row{'s' * (len(self) != 1)}"
        count = f"the first {len(shown)} of {count}" if len(shown) < len(self) else count
        return f"<table><thead><tr>{head}</tr></thead><tbody>{rows}</tbody></table><p>{count}</p>"

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        """Lets DuckDB, and whatever else speaks Arrow, read them without a copy."""
        return self._table.__arrow_c_stream__(requested_schema)

    def to_arrow(self) -> pa.Table:
        return self._table

    def to_pandas(self) -> "pandas.DataFrame":
        """Lists, structs, maps, and integers and booleans with NULLs keep Arrow's types, as floats would round ids."""
        import pandas

        with _converting("pandas"):
            for column in self._table.columns:
                # A time of day in it would be dropped, and a date before 1970 moved by a day.
                if pa.types.is_date64(column.type):
                    column.validate(full=True)
            frame = self._table.to_pandas(
                types_mapper=lambda it: pandas.ArrowDtype(it) if pa.types.is_nested(it) else None
            )
        for name, column in zip(self._table.column_names, self._table.columns, strict=True):
            if column.null_count and (pa.types.is_integer(column.type) or pa.types.is_boolean(column.type)):
                nullable = pandas.ArrowDtype(column.type)
                frame[name] = pandas.Series(column, dtype=nullable)
            # The least 64-bit integer is pandas' sign for a missing time.
            elif pa.types.is_temporal(column.type) and frame[name].isna().sum() != column.null_count:
                raise _cannot_hold("pandas", f"a value of `{name}` would become NaT")
        return frame

    def to_polars(self) -> "polars.DataFrame":
        import polars

        with _converting("Polars", polars.exceptions.PolarsError, polars.exceptions.PanicException):
            for column in self._table.columns:
                for leaf in (leaf for chunk in column.chunks for leaf in _leaves(chunk)):
                    _check_for_polars(leaf)
            return polars.DataFrame(self._table)


def _as_cell(value: pa.Scalar) -> str:
    try:
        text = str(value) if value.is_valid else "NULL"
    except (ValueError, OverflowError):
        text = f"(a {value.type} that Python cannot hold)"
    return f"<td>{html.escape(text[:_SHOWN_CHARACTERS])}{'…' * (len(text) > _SHOWN_CHARACTERS)}</td>"


def _cannot_hold(library: str, cause: object) -> BatonError:
    return BatonError(f"{library} cannot hold these rows: {cause}; use to_arrow(), or cast the column in the workflow")


@contextlib.contextmanager
def _converting(library: str, *errors: type[BaseException]) -> Iterator[None]:
    errors += (ValueError, OverflowError)
    try:
        yield
    except errors as error:
        raise _cannot_hold(library, error) from error


def _leaves(array: pa.Array) -> Iterator[pa.Array]:
    """The array itself, or what is inside its lists, structs and maps."""
    if not pa.types.is_nested(array.type):
        yield array
        return
    for child in array.flatten() if pa.types.is_struct(array.type) else [array.values]:
        yield from _leaves(child)


def _check_for_polars(array: pa.Array) -> None:
    """Without a word, Polars lets seconds overflow as it makes them milliseconds, and drops a time outside the day."""
    kind = array.type
    if pa.types.is_time(kind):
        array.validate(full=True)
    elif pa.types.is_timestamp(kind) and kind.unit == "s":
        array.cast(pa.timestamp("ms", kind.tz))
    elif pa.types.is_duration(kind) and kind.unit == "s":
        array.cast(pa.duration("ms"))
