"""Small Parquet files that stand for gigabytes. Each is `t.parquet`, with a column `x`."""

import gzip
import struct
import zlib

import pyarrow as pa
import pyarrow.parquet as pq

I32, I64, BINARY, LIST, STRUCT = 5, 6, 8, 9, 12
INT64, BYTE_ARRAY = 2, 6
UNCOMPRESSED, SNAPPY, GZIP, ZSTD = 0, 1, 2, 6
PLAIN, RLE, DELTA_LENGTH_BYTE_ARRAY, RLE_DICTIONARY = 0, 3, 6, 8
REQUIRED, OPTIONAL, REPEATED = 0, 1, 2
MOST = 2**31 - 1


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def thrift(kind, value):
    """Thrift's compact protocol. A struct is a dict from field ids to pairs like these arguments."""
    if kind in (I32, I64):
        return varint(2 * value)
    if kind == BINARY:
        return varint(len(value)) + value
    if kind == LIST:
        return bytes([len(value[1]) << 4 | value[0]]) + b"".join(thrift(value[0], item) for item in value[1])
    steps = (id - before for before, id in zip([0, *value], value, strict=False))
    fields = (bytes([step << 4 | field[0]]) + thrift(*field) for step, field in zip(steps, value.values(), strict=True))
    return b"".join(fields) + b"\0"


def page(body, values, *, size=None, encoding=PLAIN, is_dictionary=False):
    own = {1: (I32, values), 2: (I32, encoding)} | ({} if is_dictionary else {3: (I32, RLE), 4: (I32, RLE)})
    header = {1: (I32, 2 if is_dictionary else 0), 2: (I32, size or len(body)), 3: (I32, len(body))}
    return thrift(STRUCT, header | {7 if is_dictionary else 5: (STRUCT, own)}) + body


def write(root, pages, *, rows=1, values=None, physical=INT64, codec=UNCOMPRESSED, repetition=REQUIRED, encoding=PLAIN):
    """The footer claims small sizes, whatever the pages hold."""
    chunk = b"".join(pages)
    leaf = {1: (I32, physical), 3: (I32, repetition), 4: (BINARY, b"x")}
    leaf |= {6: (I32, 0)} if physical == BYTE_ARRAY else {}
    column = {1: (I32, physical), 2: (LIST, (I32, [encoding])), 3: (LIST, (BINARY, [b"x"])), 4: (I32, codec)}
    column |= {5: (I64, values or rows), 6: (I64, 8), 7: (I64, len(chunk)), 9: (I64, 4)}
    group = {1: (LIST, (STRUCT, [{2: (I64, 4), 3: (STRUCT, column)}])), 2: (I64, 8), 3: (I64, rows)}
    schema = [{4: (BINARY, b"schema"), 5: (I32, 1)}, leaf]
    footer = {1: (I32, 1), 2: (LIST, (STRUCT, schema)), 3: (I64, rows), 4: (LIST, (STRUCT, [group]))}
    footer = thrift(STRUCT, footer)
    (root / "t.parquet").write_bytes(b"PAR1" + chunk + footer + struct.pack("<I", len(footer)) + b"PAR1")


def run(count, value):
    """So many times one byte, as a run of levels with its length before it."""
    encoded = varint(count << 1) + bytes([value])
    return struct.pack("<I", len(encoded)) + encoded


def claims_a_huge_page(root):
    write(root, [page(pa.compress(bytes(8), "snappy", asbytes=True), 1, size=MOST)], codec=SNAPPY)


def claims_a_huge_dictionary(root):
    pages = [page(bytes(8), MOST, is_dictionary=True), page(b"\1\2\0", 1, encoding=RLE_DICTIONARY)]
    write(root, pages, encoding=RLE_DICTIONARY)


def gzip_bomb(root):
    """The header says 8 bytes, and the page holds 4 GiB."""
    write(root, [page(gzip.compress(bytes(16 << 20), zlib.Z_BEST_COMPRESSION) * 256, 1, size=8)], codec=GZIP)


def many_large_pages(root):
    """An honest file, in which each of 128 rows has a page of 16 MiB."""
    body = struct.pack("<I", 16 << 20) + b"x" * (16 << 20)
    pages = [page(pa.compress(body, "zstd", asbytes=True), 1, size=len(body))] * 128
    write(root, pages, rows=128, physical=BYTE_ARRAY, codec=ZSTD)


def large_pages_in_many_files(root):
    """Eight files in `many/`. Each takes 200 MiB to decode, and has 60,000 small rows."""
    body = bytes(200 << 20)
    write(root, [page(pa.compress(body, "zstd", asbytes=True), 20_000, size=len(body))] * 3, rows=60_000, codec=ZSTD)
    (root / "many").mkdir()
    for number in range(8):
        (root / f"many/{number}.parquet").hardlink_to(root / "t.parquet")


def endless_list(root):
    """One row, whose list has two billion items."""
    levels = varint(1 << 1) + b"\0" + varint((MOST - 1) << 1) + b"\1"
    body = struct.pack("<I", len(levels)) + levels + run(MOST, 1) + b"\1" + varint(MOST << 1) + b"\0"
    pages = [page(bytes(8), 1, is_dictionary=True), page(body, MOST, encoding=RLE_DICTIONARY)]
    write(root, pages, values=MOST, repetition=REPEATED, encoding=RLE_DICTIONARY)


def claims_billions_of_lengths(root):
    """The lengths of a page's texts are decoded all at once, and their count is in the page."""
    body = varint(1 << 31) + varint(1) + varint(MOST) + varint(0) + b"\0\0"
    pages = [page(body, MOST, encoding=DELTA_LENGTH_BYTE_ARRAY)]
    write(root, pages, physical=BYTE_ARRAY)


def dictionary_that_falls_back(root):
    """One entry of 1 MiB is in every row but the last, whose plain page makes the library copy them all."""
    rows, entry = 16_000, struct.pack("<I", 1 << 20) + b"x" * (1 << 20)
    keys = page(b"\1" + varint((rows - 1) << 1) + b"\0", rows - 1, encoding=RLE_DICTIONARY)
    pages = [page(entry, 1, is_dictionary=True), keys, page(b"\1\0\0\0y", 1)]
    write(root, pages, rows=rows, physical=BYTE_ARRAY, encoding=RLE_DICTIONARY)


def large_pages_late(root):
    """An honest file. Its first batches are small, so the sandbox takes over in the middle of the row group."""
    texts = ["x" * (24 << 20) if 40_000 <= row < 40_006 else "y" for row in range(100_000)]
    rows = pa.table({"id": range(100_000), "x": texts})
    pq.write_table(rows, root / "t.parquet", compression="zstd", use_dictionary=False, write_batch_size=1)


def many_files(root):
    """8,000 names for one small file. They are long, so that few make a long list."""
    (parts := root / "parts").mkdir()
    pq.write_table(pa.table({"a": [1]}), parts / "first.parquet")
    for number in range(1, 8000):
        (parts / f"{'part-' * 46}{number}.parquet").hardlink_to(parts / "first.parquet")


def many_files_in_the_second_batch(root):
    many_files(root)
    (root / "1").mkdir()
    (root / "1/first.parquet").hardlink_to(root / "parts/first.parquet")
    (root / "parts").rename(root / "2")
    for batch in "12":
        (root / batch / "_SUCCESS").touch()


def enormous_second_batch(root):
    """Not `t.parquet`, but a stream. Its second batch has 60,000 files, with long paths so that these are enough."""
    for batch, files in (("1", 1), ("2", 60_000)):
        (folder := root / batch).mkdir()
        pq.write_table(pa.table({"a": [1]}), folder / "0.parquet")
        for number in range(1, files):
            (folder / f"{number}.parquet").hardlink_to(folder / "0.parquet")
        (folder / "_SUCCESS").touch()
        (stream := root.joinpath(*["d" * 250] * 14)).mkdir(parents=True, exist_ok=True)
        folder.rename(stream / batch)


def thousands_of_features(root):
    """Not `t.parquet`, but 200,000 claims, and 5,000 decimals for each of their 64 regions."""
    features = pa.array(range(1000, 1064)).cast(pa.decimal128(38, 18))
    tables = {
        "claims": {"claim_id": range(200_000), "region": [claim % 64 for claim in range(200_000)]},
        "features": {"region": range(64)} | {f"f{n}": features for n in range(5000)},
    }
    for name, columns in tables.items():
        (root / name).mkdir()
        pq.write_table(pa.table(columns), root / name / "all.parquet")
