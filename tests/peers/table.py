"""The table `t`, which every expression reads. Its last row is all NULL."""

from datetime import UTC, date, datetime, time
from decimal import Decimal

import pyarrow as pa


def each(parse, texts):
    return [parse(text) for text in texts.split("|")]


def instant(text):
    return datetime.fromisoformat(text).replace(tzinfo=UTC)


day = date.fromisoformat
OPENED = "2024-01-01 08:00|2024-02-29 23:59:59.5|2023-12-31 12:30:45|2021-01-03|1969-07-20 20:17:40.25|2000-03-31 06:05"
CLOSED = (
    "2024-01-01 09:30:20|2024-04-02 03:04:05|2023-12-29 10:00|2021-01-03 00:00|1970-07-21 20:17:41|2000-04-01 06:05"
)

# For each column its type in Arrow, its type in PostgreSQL, and its values.
COLUMNS = {
    "h": (pa.int16(), "smallint", [3, -7, 100, 0, 12, 1]),
    "i": (pa.int32(), "integer", [7, -7, 12400, 0, 980, 2]),
    "n": (pa.int64(), "bigint", [2, 3, -15, 16777217, 0, 20240105]),
    "b": (pa.uint8(), "smallint", [31, 5, 200, 0, 10, 1]),
    "u": (pa.uint32(), "bigint", [35, 2, 70000, 9, 0, 100]),
    "w": (pa.uint64(), "bigint", [47, 35, 0, 10, 999, 3]),
    "k": (pa.int32(), "integer", [2, 0, -1, 1, 3, -2]),
    "m": (pa.decimal128(12, 2), "numeric(12, 2)", each(Decimal, "100.00|2.01|-2.50|0.00|79269.19|115.00")),
    "r": (pa.decimal128(9, 4), "numeric(9, 4)", each(Decimal, "1.1500|0.5000|3.0000|-0.0725|0.0000|1.0050")),
    "x": (pa.float64(), "float8", [2.5, -2.5, 0.1, 0.0, 79269.19, 0.95]),
    "f": (pa.float32(), "real", [0.1, -1.5, 2.25, 16777216.0, 0.0, 0.7]),
    "s": (pa.string(), "text", ["A132", "  two words ", "", "Café ÜBER", "a,b,,c", "x42_%.\\\nline"]),
    "p": (pa.string(), "text", ["1", "o", "a", "", ",", "x4"]),
    "digits": (pa.string(), "text", ["7", "-7", "012", " 42 ", "980", "12400"]),
    "ok": (pa.bool_(), "boolean", [True, False, True, None, False, True]),
    "d": (pa.date32(), "date", each(day, "2024-01-31|2024-02-29|2023-01-01|2021-01-03|1969-12-31|2000-12-31")),
    "e": (pa.date32(), "date", each(day, "2024-03-01|2023-02-28|2023-01-01|2020-12-28|1970-01-01|2001-01-01")),
    "opened": (pa.timestamp("us"), "timestamp", each(datetime.fromisoformat, OPENED)),
    "closed": (pa.timestamp("us"), "timestamp", each(datetime.fromisoformat, CLOSED)),
    "tz": (pa.timestamp("us", "UTC"), "timestamptz", each(instant, OPENED)),
    "tm": (pa.time64("us"), "time", each(time.fromisoformat, "08:00|23:59:59.5|12:30:45|00:00|20:17:40.25|06:05")),
    "l": (pa.list_(pa.int64()), "bigint[]", [[3, 1, 2], [], [1, None, 1], [7], [2, 2, 0], [None]]),
    "words": (pa.list_(pa.string()), "text[]", [["a", "b"], [], ["o", None], [""], ["b", "a", "b"], ["x4"]]),
}  # fmt: skip
IDS = range(7)
TABLE = pa.table({"id": IDS} | {name: pa.array([*values, None], kind) for name, (kind, _, values) in COLUMNS.items()})
