"""Files whose schemas are hostile. The Parquet files have no rows, and their footers are written byte by byte, in
Thrift's compact encoding."""

import struct

import pyarrow as pa
import pyarrow.parquet as pq

COLUMN = b"\x15\x04\x25\x02\x18\x01x\x00"


def varint(number):
    encoded = b""
    while number > 127:
        encoded += bytes([number & 127 | 128])
        number >>= 7
    return encoded + bytes([number])


def group(name=b"a", children=1):
    return b"\x35\x02\x18" + varint(len(name)) + name + b"\x15" + varint(2 * children) + b"\x00"


def write_stream(root, elements, columns=1):
    """The first batch is harmless, and the second has these elements below the root of its schema."""
    for day, below, children in ((1, [COLUMN], 1), (2, elements, columns)):
        version, root_element, no_rows = b"\x15\x02", b"\x48\x01r\x15%c\x00" % (2 * children), b"\x16\x00\x19\x0c\x00"
        footer = version + b"\x19\xfc" + varint(1 + len(below)) + root_element + b"".join(below) + no_rows
        (batch := root / f"days/{day}").mkdir(parents=True)
        (batch / "a.parquet").write_bytes(b"PAR1" + footer + struct.pack("<I", len(footer)) + b"PAR1")
        (batch / "_SUCCESS").touch()


def deep(root):
    write_stream(root, [group()] * 200_000 + [COLUMN])


def disguised(root):
    write_stream(root, [group().replace(b"a\x15", b"a\x18")] * 200_000 + [COLUMN])


def long_paths(root):
    write_stream(root, [group(b"a" * 1_000_000, 9_000)] + [COLUMN] * 9_000)


def repeated_name(root):
    for day in 1, 2:
        (batch := root / f"days/{day}").mkdir(parents=True)
        pq.write_table(pa.table([[1]] * day, names=["x"] * day), batch / "a.parquet")
        (batch / "_SUCCESS").touch()


def wide_header(root):
    (root / "wide.csv").write_text(",".join(f"c{n}" for n in range(500_000)) + "\n")
