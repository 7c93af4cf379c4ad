"""Rows of a sink or a state table, for whichever library wants them."""

from typing import TYPE_CHECKING

import pyarrow as pa

if TYPE_CHECKING:
    import pandas
    import polars


class Rows:
    """Saved rows in output order, with `_version` as their first column. They are in memory."""

    def __init__(self, table: pa.Table) -> None:
        self._table = table

    def __len__(self) -> int:
        return int(self._table.num_rows)

    def __repr__(self) -> str:
        return f"<{len(self):,} rows of {', '.join(self._table.column_names)}>"

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        """Lets DuckDB, and whatever else speaks Arrow, read them without a copy."""
        return self._table.__arrow_c_stream__(requested_schema)

    def to_arrow(self) -> pa.Table:
        return self._table

    def to_pandas(self) -> "pandas.DataFrame":
        """Lists, structs, maps, and integers and booleans with NULLs keep Arrow's types, as floats would round ids."""
        import pandas

        frame = self._table.to_pandas(types_mapper=lambda it: pandas.ArrowDtype(it) if pa.types.is_nested(it) else None)
        for name, column in zip(self._table.column_names, self._table.columns, strict=True):
            if column.null_count and (pa.types.is_integer(column.type) or pa.types.is_boolean(column.type)):
                nullable = pandas.ArrowDtype(column.type)
                frame[name] = pandas.Series(column, dtype=nullable)
        return frame

    def to_polars(self) -> "polars.DataFrame":
        import polars

        return polars.DataFrame(self._table)
