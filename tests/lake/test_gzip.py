"""CSV files that are compressed with gzip read like plain ones."""

import gzip
import hashlib

TEXT = "id;city\r\n" + "".join(f'{n};"Köln\n{hashlib.md5(bytes(n % 997)).hexdigest()}"\r\n' for n in range(60000))


def test_a_packed_file_has_the_rows_of_the_plain_one(lake, tmp_path):
    (folder := tmp_path / "files").mkdir()
    plain = TEXT.encode()
    (folder / "plain.csv").write_bytes(plain)
    # `cat` and `pigz` make files of several members.
    (folder / "members.csv.gz").write_bytes(gzip.compress(plain[:15]) + gzip.compress(plain[15:], 0))
    (folder / "OLD.CSV.GZ").write_bytes(gzip.compress(TEXT.encode("cp1252")))
    (folder / "short.csv.gz").write_bytes(gzip.compress(plain)[:-9])
    (folder / "unpacked.csv.gz").write_bytes(plain)
    lake.put(folder, "t")
    old = {"path": "t/OLD.CSV.GZ", "csv": {"encoding": "windows-1252"}}
    got = lake.read({"plain": "t/plain.csv", "members": "t/members.csv.gz", "old": old, "mixed": "t/[mp]*"})
    assert got["plain"] == got["members"] == got["old"] and len(got["mixed"]) == 2 * len(got["plain"]) == 120000
    for name in ("t/short.csv.gz", "t/unpacked.csv.gz"):
        assert f"`{name}` is damaged: gzip" in lake.refusal(name)
