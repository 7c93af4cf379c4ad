"""Python's values and tables, as the `baton` command takes them. They arrive unchanged, or raise a `BatonError`."""

import contextlib
import datetime
import enum
import json
import numbers
import os
import sys
import uuid
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from typing import TYPE_CHECKING, Any

import pyarrow as pa
import pyarrow.parquet as pq

from ._errors import BatonError

if TYPE_CHECKING:
    import pandas


def plain(value: Any) -> Any:
    """Python's own value for a scalar of NumPy, a member of an enum or a path."""
    if _is_a(value, "numpy", "generic"):
        return value.item()
    if isinstance(value, enum.Enum):
        return value.value
    return os.fspath(value) if isinstance(value, os.PathLike) else value


def as_text(value: Any, what: str) -> str:
    if not isinstance(plain(value), str | numbers.Number | datetime.date | datetime.time | uuid.UUID):
        raise BatonError(f"{what} cannot be {value!r:.60}; give a boolean, a number, a date or a text")
    value = value.value if isinstance(value, enum.Enum) else value
    # The shortest digits of a float32 are another number once they are read as a DOUBLE.
    return str(plain(value) if _is_a(value, "numpy", "floating") else value)


def setting(name: str, value: Any) -> str:
    text = as_text(value, f"the parameter `{name}`")
    if _is_missing(value):
        raise BatonError(f"the parameter `{name}` cannot be {text}, which stands for no value")
    return text


def set_options(params: Mapping[str, Any] | None) -> list[str]:
    return [f"--set={name}={setting(name, value)}" for name, value in (params or {}).items()]


def write_table(rows: Any, file: Path) -> None:
    """As Parquet. The rows are a list of dicts, or what `pyarrow.table` takes."""
    with _taking("this table"):
        table = _as_table(rows)
        for at, field in enumerate(table.schema):
            # Arrow writes no rows for a category of UUIDs, and raises nothing.
            if pa.types.is_dictionary(field.type) and isinstance(field.type.value_type, pa.BaseExtensionType):
                values = [chunk.dictionary_decode() for chunk in table.column(at).chunks]
                table = table.set_column(at, field.name, pa.chunked_array(values, field.type.value_type))
        if ranked := [
            field.name for field, column in zip(table.schema, table.columns, strict=True) if _is_ranked(column)
        ]:
            table = table.replace_schema_metadata(
                {**(table.schema.metadata or {}), "baton.own_order": json.dumps(ranked)}
            )
        pq.write_table(table, file)


def _is_ranked(column: pa.ChunkedArray) -> bool:
    """Whether it is an ordered category whose values do not ascend. A file keeps only the order of texts."""
    kind = column.type
    if not (pa.types.is_dictionary(kind) and kind.ordered):
        return False
    if not (pa.types.is_primitive(kind.value_type) or pa.types.is_decimal(kind.value_type)):
        return False
    return not all(chunk.dictionary.sort().equals(chunk.dictionary) for chunk in column.chunks)


def as_stream(rows: Any, what: str, before: pa.Table | None) -> bytes:
    """As an Arrow stream, for the next version of the table `before`. These rows are computed, so a NaN is a NaN."""
    with _taking(what):
        if before is not None:
            _refuse_new_nan(rows, before)
        table, stream = _as_table(rows, keeps_nan=True), pa.BufferOutputStream()
        options = pa.ipc.IpcWriteOptions(compression="zstd" if table.nbytes > 1 << 16 else None)
        with pa.ipc.new_stream(stream, table.schema, options=options) as writer:
            writer.write_table(table)
    return bytes(stream.getvalue())


def _refuse_new_nan(rows: Any, before: pa.Table) -> None:
    """pandas has one value for both NaN and NULL. It is NULL in a column that had those already."""
    if isinstance(rows, Mapping) or _is_a(rows, "pandas", "DataFrame"):
        for name, values in rows.items():
            has_nan = _is_a(values, "pandas", "Series") and values.dtype.name.startswith("float") and values.hasnans
            if has_nan and not (name in before.column_names and before[name].null_count):
                raise ValueError(
                    f"in pandas, the NaN in its column `{name}` may stand for NULL;"
                    " give `to_numpy()` of it for NaN, or `convert_dtypes()` for NULL"
                )


def _as_table(rows: Any, keeps_nan: bool = False) -> pa.Table:
    if isinstance(rows, list):
        if not all(isinstance(row, Mapping) for row in rows):
            raise TypeError("each row of a list must be a dict")
        names = dict.fromkeys(name for row in rows for name in row)
        rows = {name: [row.get(name) for row in rows] for name in names}
    if isinstance(rows, Mapping):
        _require_one_order(rows)
        return pa.table({name: _as_column(name, values, keeps_nan) for name, values in rows.items()})
    if _is_a(rows, "pandas", "DataFrame"):
        return _from_pandas(_with_index(rows))
    if _is_a(rows, "polars", "DataFrame"):
        for name, kind in rows.schema.items():
            # Arrow would get their addresses.
            if kind == sys.modules["polars"].Object:
                raise TypeError(f"its column `{name}` holds Python's objects")
        return rows.to_arrow()
    table = pa.table(rows)
    # Those are the row numbers of a pandas frame that it was made from.
    numbering = [it.name for it in table.schema if it.name == "__index_level_0__" and pa.types.is_integer(it.type)]
    return table.drop_columns(numbering)


def _require_one_order(columns: Mapping[str, Any]) -> None:
    """Columns are paired by position."""
    indexes = [values.index for values in columns.values() if _is_a(values, "pandas", "Series")]
    for name, values in columns.items():
        if isinstance(values, set | frozenset) and len(columns) > 1:
            raise TypeError(f"its column `{name}` is a set, which has no order; give a list")
        if _is_a(values, "pandas", "Series") and not values.index.equals(indexes[0]):
            raise TypeError(f"its column `{name}` has another index than those before it; give a DataFrame, or lists")


def _as_column(name: str, values: Any, keeps_nan: bool) -> Any:
    if isinstance(values, Mapping | str | bytes | bytearray) or _is_a(values, "pandas", "DataFrame"):
        raise TypeError(f"its column `{name}` is {values!r:.60}; give a list of values, or a list of rows")
    if _is_a(values, "polars", "Series") and values.dtype == sys.modules["polars"].Object:
        values = values.to_list()
    if _is_a(values, "pandas.arrays", "NumpyExtensionArray") and values.dtype.kind == "f":
        values = values.to_numpy()
    # A NaN is how pandas hands on a missing value, in `to_dict`, `tolist` and `to_numpy`.
    if _is_a(values, "numpy", "ndarray") and values.dtype.kind == "f":
        if keeps_nan:
            return pa.array(values)
        return pa.array(sys.modules["numpy"].ma.filled(values, float("nan")), from_pandas=True)
    if (mended := _without_misreading(name, values)) is not None:
        return mended
    if isinstance(values, pa.Array | pa.ChunkedArray) or str(getattr(values, "dtype", "object")) != "object":
        return values
    if isinstance(values, Iterator):
        values = list(values)
    with _taking(f"the column `{name}`"):
        column = pa.array(values, from_pandas=True)
    if keeps_nan:
        # That fails for a NaN among texts or dates, which can only be a missing value.
        with contextlib.suppress(pa.ArrowException, TypeError, ValueError):
            _require_same(name, values, exact := pa.array(values, from_pandas=False))
            return exact
    # As in a frame, a NaN makes floats of whole numbers, unless that would round them.
    if column.null_count and (pa.types.is_integer(column.type) or pa.types.is_null(column.type)):
        with contextlib.suppress(pa.ArrowException, TypeError, ValueError):
            column = floats if pa.types.is_floating((floats := pa.array(values)).type) else column
    _require_same(name, values, column)
    if pa.types.is_floating(column.type):
        return pa.array(column.to_pylist(), column.type, from_pandas=True)
    return column


def _from_pandas(frame: "pandas.DataFrame") -> pa.Table:
    table = pa.Table.from_pandas(frame, preserve_index=False)
    for at, (name, values) in enumerate(frame.items()):
        if values.dtype.name == "object":
            _require_same(name, values, table.column(at))
        elif (mended := _without_misreading(name, values)) is not None:
            table = table.set_column(at, table.field(at).with_type(mended.type), mended)
    return table


def _without_misreading(name: object, values: Any) -> pa.Array | None:
    """A column of NumPy or pandas, if it has one of the dtypes whose values Arrow would change."""
    numpy = sys.modules.get("numpy")
    dtype: Any = getattr(values, "dtype", None)
    if _is_a(dtype, "pandas", "CategoricalDtype") and dtype.categories.dtype.name == "object":
        _require_same(name, dtype.categories, pa.array(dtype.categories))
    if not (numpy and isinstance(dtype, numpy.dtype)):
        return None
    # Arrow ends each at its first zero.
    if dtype.kind in "SU" and values.ndim == 1:
        return pa.array(values.tolist(), pa.binary() if dtype.kind == "S" else pa.string())
    # It takes the unit `15s` for `s`.
    if dtype.kind in "mM" and (unit := numpy.datetime_data(dtype))[1] != 1:
        return pa.array(values.astype(f"{dtype.kind}8[{unit[0]}]"))
    return None


def _with_index(frame: "pandas.DataFrame") -> "pandas.DataFrame":
    """The index becomes the last columns, unless it only numbers the rows or repeats a column."""
    whole = frame.copy(deep=False)
    for level, name in enumerate(frame.index.names):
        labels = frame.index.get_level_values(level)
        if name is None and (labels.dtype.kind in "iu" or labels.empty):
            continue
        if name is None:
            name = "index" if frame.index.nlevels == 1 else f"level_{level}"
        if name not in frame.columns or not _repeats(labels, frame[name]):
            whole.insert(len(whole.columns), name, labels)
    return whole


def _repeats(labels: Any, column: Any) -> bool:
    """Whether they have the same values, in whatever dtypes."""
    gaps = labels.isna().tolist() == column.isna().tolist()
    return bool(gaps and labels.dropna().tolist() == column.dropna().tolist())


def _require_same(name: object, values: Iterable[Any], column: pa.Array | pa.ChunkedArray) -> None:
    """Arrow picks a type by the first of Python's objects, and cuts the others to fit."""
    if pa.types.is_string(column.type):
        return
    for given, taken in zip(values, column.to_pylist(), strict=True):
        if not _is_same(given, taken):
            raise BatonError(
                f"{given!r:.80} in the column `{name}` would become {taken!r:.80}; give its values one type"
            )


def _is_same(given: Any, taken: Any) -> bool:
    if _is_missing(taken):
        return _is_missing(given)
    if isinstance(taken, dict):
        return all(_is_same(value, taken.get(key)) for key, value in dict(given).items())
    if isinstance(taken, list):
        return all(_is_same(*pair) for pair in zip(given, taken, strict=True))
    if isinstance(given, datetime.datetime) and given.tzinfo and getattr(taken, "tzinfo", None):
        return not given - taken
    return bool((given.as_py() if isinstance(given, pa.Scalar) else given) == taken)


def _is_missing(value: Any) -> bool:
    return value is None or value is getattr(sys.modules.get("pandas"), "NA", None) or bool(value != value)


def _is_a(value: object, library: str, kind: str) -> bool:
    """The library need not be installed."""
    return isinstance(value, getattr(sys.modules.get(library), kind, ()))


@contextlib.contextmanager
def _taking(what: str) -> Iterator[None]:
    try:
        yield
    except (pa.ArrowException, TypeError, ValueError, OverflowError) as error:
        raise BatonError(f"{what} cannot be taken: {'; '.join(map(str, error.args))}") from error
