"""Columns of every type, as the tools that analysts use write them to Parquet."""

import dataclasses
import uuid
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from decimal import Decimal

import duckdb
import pandas
import polars
import pyarrow as pa
import pyarrow.parquet as pq

LEAST, GREATEST = -(2**63), 2**63 - 1
UNITS = ("s", "ms", "us", "ns")
NEW_YORK = "America/New_York"
IDS = [uuid.UUID(int=0), uuid.UUID("0b9e3a52-7c1d-4f60-8a2b-00112233aabb"), uuid.UUID(int=2**128 - 1)]


@dataclasses.dataclass
class Column:
    """`write(path)` makes a file whose column `x` has three different values, ascending, and then a NULL.

    `becomes` is the type that pyarrow finds in a sink, if it is not the one that it finds in that file.
    """

    name: str
    write: Callable
    becomes: pa.DataType | None = None
    values: list | None = None

    def expected(self, path):
        if self.values:
            return pa.array([*self.values, None], self.becomes)
        read = pq.read_table(path)["x"].combine_chunks()
        return pa.array(read.to_pylist(), self.becomes) if self.becomes else read


def arrow(data_type, values, becomes=None, name="", reads_as=None, **options):
    def write(path):
        pq.write_table(pa.table({"x": pa.array([*values, None], data_type)}), path, **options)

    return Column(f"pyarrow {name}{data_type}", write, becomes, reads_as)


def duck(data_type, values, becomes=None, reads_as=None):
    rows = ", ".join(f"(CAST({value} AS {data_type}))" for value in [*values, "NULL"])
    query = f"SELECT * FROM (VALUES {rows}) t(x)"
    return Column(
        f"DuckDB {data_type}", lambda path: duckdb.connect().sql(query).write_parquet(str(path)), becomes, reads_as
    )


def polar(data_type, values, becomes=None):
    def write(path):
        polars.DataFrame({"x": polars.Series([*values, None], dtype=data_type)}).write_parquet(path)

    return Column(f"Polars {data_type}", write, becomes)


def panda(data_type, values, becomes=None):
    def write(path):
        pandas.DataFrame({"x": pandas.Series([*values, None], dtype=data_type)}).to_parquet(path)

    return Column(f"pandas {data_type}", write, becomes)


def decimals(digits, scale):
    nines = f"{'9' * digits}e-{scale}"
    return [Decimal(f"-{nines}"), Decimal(f"1e-{scale}"), Decimal(nines)]


def instants(unit):
    """The range is that of DuckDB, which reads seconds and milliseconds as microseconds."""
    greatest = (GREATEST - 10**11) // {"s": 10**6, "ms": 10**3}.get(unit, 1)
    return [-greatest, 1_577_836_800, greatest]


TEXTS, BYTES, LISTS = ["", "a text longer than a view", "é"], [b"", b"\0\1", b"\xff"], [[], [1, None], [2]]
FLOATS = [float("-inf"), 0.5, 65504.0]
DAYS = [datetime(1, 1, 1), datetime(2020, 1, 1, 1, 2, 3, 456789), datetime(9999, 12, 31)]
MOMENTS = [datetime(year, 1, 1, tzinfo=UTC) for year in (1969, 2020, 2030)]
WAITS = [timedelta(seconds=-5), timedelta(0), timedelta(days=400, microseconds=1000)]
ZONED, INTS = pa.timestamp("us", NEW_YORK), pa.list_(pa.int32())
SPARK = {"use_deprecated_int96_timestamps": True, "store_schema": False}
TEXT_IDS = [str(one) for one in IDS]

SUPPORTED = [
    arrow(pa.bool_(), [False, True, True]),
    *(arrow(f"int{bits}", [-(2 ** (bits - 1)), 0, 2 ** (bits - 1) - 1]) for bits in (8, 16, 32, 64)),
    *(arrow(f"uint{bits}", [0, 2 ** (bits - 1), 2**bits - 1]) for bits in (8, 16, 32, 64)),
    arrow(pa.float16(), FLOATS, pa.float32()),
    arrow(pa.float32(), FLOATS),
    arrow(pa.float64(), FLOATS),
    arrow(pa.decimal32(9, 2), decimals(9, 2), pa.decimal128(9, 2)),
    arrow(pa.decimal64(18, 3), decimals(18, 3), pa.decimal128(18, 3), store_decimal_as_integer=True),
    arrow(pa.decimal128(38, 10), decimals(38, 10)),
    arrow(pa.decimal256(20, 2), decimals(20, 2), pa.decimal128(20, 2)),
    arrow(pa.decimal256(76, 5), decimals(76, 5)),
    arrow(pa.date32(), [-(2**31) + 2, 0, 2**31 - 2]),
    arrow(pa.date64(), [day.date() for day in DAYS]),
    *(arrow(pa.time32(unit), [0, 1, 86_399]) for unit in UNITS[:2]),
    *(arrow(pa.time64(unit), [0, 1, 86_399_999_999]) for unit in UNITS[2:]),
    *(arrow(pa.timestamp(unit, zone), instants(unit)) for unit in UNITS for zone in (None, "UTC", NEW_YORK, "+05:30")),
    *(arrow(pa.duration(unit), [LEAST, 5, GREATEST]) for unit in UNITS),
    arrow(pa.timestamp("us"), DAYS, pa.timestamp("us"), "as Spark's INT96 ", DAYS, **SPARK),
    arrow(pa.timestamp("ns"), [-1, 1, 10**18 + 1], name="INT96 ", use_deprecated_int96_timestamps=True),
    *(
        arrow(kind, [-1, 1, 10**15 + 1], kind, "INT96 ", [-1, 1, 10**15 + 1], use_deprecated_int96_timestamps=True)
        for kind in (pa.timestamp("us", NEW_YORK), pa.timestamp("ns", NEW_YORK))
    ),
    *(arrow(kind, TEXTS, pa.string()) for kind in (pa.string(), pa.large_string(), pa.string_view())),
    *(arrow(kind, BYTES, pa.binary()) for kind in (pa.binary(), pa.large_binary(), pa.binary_view())),
    arrow(pa.binary(16), [one.bytes for one in IDS], pa.binary()),
    arrow(pa.dictionary(pa.int8(), pa.string()), TEXTS, pa.string()),
    arrow(pa.dictionary(pa.int32(), pa.int64()), [1, 2, 3]),
    arrow(pa.uuid(), [one.bytes for one in IDS], pa.string(), reads_as=TEXT_IDS),
    arrow(pa.json_(), ["1", "[2]", '{"a": 3}'], pa.string()),
    arrow(pa.bool8(), [0, 1, 7], pa.bool_(), reads_as=[False, True, True]),
    *(arrow(kind(pa.int32()), LISTS, INTS) for kind in (pa.list_, pa.large_list, pa.list_view, pa.large_list_view)),
    arrow(pa.list_(pa.int32(), 2), [[0, 1], [1, None], [2, 2]], INTS, reads_as=[[0, 1], [1, None], [2, 2]]),
    arrow(pa.list_(pa.timestamp("s", NEW_YORK)), LISTS),
    arrow(pa.list_(pa.list_(pa.duration("ms"))), [[], [[1], None], [[2]]]),
    arrow(pa.struct({"when": ZONED, "wait": pa.duration("s")}), [(1, None), (2, 2), (3, 3)]),
    arrow(pa.map_(pa.string(), ZONED), [[], [("a", 1), ("b", None)], [("c", 2)]]),
    arrow(pa.map_(pa.date32(), INTS), [[], [(1, [1])], [(2, None)]]),
    duck("UUID", [f"'{one}'" for one in IDS], pa.string(), TEXT_IDS),
    duck("UUID[]", [f"['{one}']" for one in IDS], pa.list_(pa.string()), [[one] for one in TEXT_IDS]),
    duck("JSON", ["'1'", "'2'", "'[3]'"], pa.string()),
    duck("ENUM('a', 'b', 'c')", ["'a'", "'b'", "'c'"]),
    duck("UBIGINT", [0, 1, 2**64 - 1]),
    duck("DECIMAL(4, 1)", [-999.9, 0, 999.9]),
    duck("TIME", ["'00:00:00'", "'01:02:03.5'", "'24:00:00'"]),
    duck("DATE", ["'-infinity'", "'2020-01-01'", "'infinity'"]),
    *(duck(kind, ["'-infinity'", "'2020-01-01'", "'infinity'"]) for kind in ("TIMESTAMP", "TIMESTAMPTZ")),
    *(duck(f"TIMESTAMP_{unit}", ["'1969-01-01'", "'2020-01-01'", "'2200-01-01'"]) for unit in ("S", "MS", "NS")),
    duck("MAP(INT, VARCHAR)", ["MAP {}", "MAP {1: 'a'}", "MAP {2: NULL}"], pa.map_(pa.int32(), pa.string())),
    polar(polars.Datetime("ms", "Asia/Tokyo"), MOMENTS),
    polar(polars.Duration("us"), WAITS),
    polar(polars.List(polars.Duration("ns")), [[wait] for wait in WAITS], pa.list_(pa.duration("ns"))),
    polar(polars.Categorical, TEXTS, pa.string()),
    polar(polars.Enum(TEXTS), TEXTS, pa.string()),
    polar(polars.Time, [0, 1, 2]),
    polar(polars.Decimal(12, 2), decimals(12, 2)),
    panda(f"datetime64[ns, {NEW_YORK}]", MOMENTS),
    panda("timedelta64[ms]", WAITS),
    panda("category", TEXTS, pa.string()),
    panda("UInt64", [0, 1, 2**64 - 1]),
]

GEOMETRY = "COPY (SELECT 'POINT(1 1)'::GEOMETRY AS x) TO '{}' (GEOPARQUET_VERSION 'V2')"

# Each with the words by which the refusal names its type.
REFUSED = [
    (arrow(pa.timestamp("us", "Mars/Olympus"), [1, 2, 3]), "Mars/Olympus"),
    (arrow(pa.list_(pa.timestamp("s", "Mars/Olympus")), LISTS), "Mars/Olympus"),
    (arrow(pa.opaque(pa.int32(), "money", "acme"), [1, 2, 3]), "arrow.opaque"),
    (arrow(pa.fixed_shape_tensor(pa.int32(), [1]), [[1], [2], [3]]), "arrow.fixed_shape_tensor"),
    (panda("period[M]", ["2020-01"]), "pandas.period"),
    (panda("interval[float64, right]", [pandas.Interval(0.0, 1.0)]), "pandas.interval"),
    (duck("VARIANT", [1]), "VARIANT"),
    (Column("DuckDB GEOMETRY", lambda path: duckdb.connect().sql(GEOMETRY.format(path))), "GEOMETRY"),
    (duck("INTERVAL", ["'1 month'"]), "INTERVAL"),
    (polar(polars.Int128, [1]), "128"),
]
