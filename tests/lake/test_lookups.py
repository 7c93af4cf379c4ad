"""What a table's reader does not find at once never becomes NULL, an older version, an empty table or plain files."""

import gzip
import json
import shutil
import uuid
from datetime import UTC, date, datetime, time
from decimal import Decimal
from urllib.parse import unquote

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
from pyiceberg.typedef import Record
from pyiceberg.types import LongType

from harness import Processes, baton
from harness.s3 import Proxy

from .conftest import Lake, rows
from .test_delta import FIRST_COMMIT, edit_log
from .test_iceberg import create, newest


def partitioned(lake, schema, by, version=2):
    catalog = SqlCatalog("lake", uri=f"sqlite:///{lake.folder}/catalog.db", warehouse=f"file://{lake.root}")
    catalog.create_namespace("core")
    table = catalog.create_table("core.t", schema, f"file://{lake.root}/t", properties={"format-version": version})
    for column in by:
        table.update_spec().add_identity(column).commit()
    return table


def add_file(lake, table, contents, partition=(), **facts):
    """The file has no field ids, and the table gets no name mapping."""
    pq.write_table(contents, file := lake.folder / f"data/t/{uuid.uuid4()}.parquet")
    facts = {"content": DataFileContent.DATA, "file_format": FileFormat.PARQUET, "record_count": len(contents)} | facts
    added = DataFile.from_args(
        file_path=f"file://{file}", partition=Record(*partition), file_size_in_bytes=file.stat().st_size, **facts
    )
    added.spec_id = table.spec().spec_id
    with table.transaction() as transaction, transaction.update_snapshot().fast_append() as snapshot:
        snapshot.append_data_file(added)


def read(lake, source):
    return rows(lake.read({"t": source})["t"])


@pytest.mark.parametrize("name", ["claim type", "claim-type", "1st", "région", "類型"])
def test_a_partition_column_may_have_any_name(name, folder_lake):
    want = pa.table({"paid": [1, 2, 3], name: ["auto", "home", None]})
    (table := partitioned(folder_lake, want.schema, [name])).append(want)
    assert read(folder_lake, newest(table)) == rows(want)
    got = folder_lake.read({"t": newest(table)}, {"s": f"SELECT paid FROM t WHERE \"{name}\" = 'home'"})
    assert got["s"]["paid"].to_pylist() == [2]


def test_an_equality_delete_stays_in_its_partition_by_a_nested_field(folder_lake):
    both = pa.table({"id": [1, 1], "s": [{"r": "a"}, {"r": "b"}]})
    (table := partitioned(folder_lake, both.schema, ["s.r"])).append(both)
    deletes = {"content": DataFileContent.EQUALITY_DELETES, "equality_ids": [1]}
    add_file(folder_lake, table, pa.table({"id": [1]}), ["a"], **deletes)
    assert read(folder_lake, newest(table)) == rows(both[1:])


def test_an_equality_delete_may_go_by_nested_fields(folder_lake):
    people = [("a", 1, 0), ("a", 1, 9), ("a", 2, 0), ("b", 1, 0), (None, None, 0)]
    people = [*(dict(zip(["town", "age", "other"], it, strict=True)) for it in people), None]
    both = pa.table({"id": [1] * 6 + [2] * 6, "who": people * 2})
    (table := partitioned(folder_lake, both.schema, [])).append(both)
    ids = [table.schema().find_field(name).field_id for name in ("who.age", "id", "who.town")]
    keys = pa.table({"id": [1, 1], "who": [{"town": "a", "age": 1}, {"town": None, "age": None}]})
    add_file(folder_lake, table, keys, content=DataFileContent.EQUALITY_DELETES, equality_ids=ids)
    assert read(folder_lake, newest(table)) == rows(both.take([2, 3, *range(6, 12)]))


def test_one_by_a_whole_struct_tells_null_from_a_struct_of_nulls(folder_lake):
    both = pa.table({"who": [None, {"age": None}, {"age": 1}]})
    (table := partitioned(folder_lake, both.schema, [])).append(both)
    add_file(folder_lake, table, both[:1], content=DataFileContent.EQUALITY_DELETES, equality_ids=[1])
    assert read(folder_lake, newest(table)) == rows(both[1:])


def test_a_file_that_lacks_its_partition_columns_gets_their_values_of_any_type(folder_lake):
    key = uuid.uuid4()
    values = {  # The type, the value in a manifest, and what that means.
        "word": (pa.string(), "", ""),
        "bytes": (pa.binary(), b"ab", b"ab"),
        "pair": (pa.binary(2), b"\xff%", b"\xff%"),
        "far": (pa.float64(), float("-inf"), float("-inf")),
        "near": (pa.float32(), 0.5, 0.5),
        "amount": (pa.decimal128(30, 2), Decimal("-0.05"), Decimal("-0.05")),
        "clock": (pa.time64("us"), 1_000_002, time(0, 0, 1, 2)),
        "early": (pa.timestamp("us", "UTC"), -500_000, datetime(1969, 12, 31, 23, 59, 59, 500_000, UTC)),
        "key": (pa.uuid(), key.bytes, str(key)),
    }
    schema = pa.schema({"id": pa.int64()} | {name: it[0] for name, it in values.items()})
    table = partitioned(folder_lake, schema, values)
    add_file(folder_lake, table, pa.table({"id": [1]}), [it[1] for it in values.values()])
    assert read(folder_lake, newest(table)) == [[("id", 1), *((name, it[2]) for name, it in values.items())]]


def test_a_double_that_its_manifest_has_rounded_keeps_its_files_value(folder_lake):
    both = pa.table({"id": [1, 2], "rate": [0.1, 0.2]})
    (table := partitioned(folder_lake, both.schema, ["rate"])).append(both)
    table.delete("id = 2")
    assert rows(folder_lake.read({"t": newest(table)}, {"s": "SELECT * FROM t WHERE rate = 0.1"})["s"]) == rows(
        both[:1]
    )


def test_a_table_of_version_1_may_drop_a_partition_field_and_then_its_column(folder_lake):
    want = pa.table({"id": [1, 2], "region": ["a", "b"]})
    (table := partitioned(folder_lake, want.schema, ["region"], version=1)).append(want[:1])
    table.update_spec().remove_field("region").commit()
    table.append(want[1:])
    assert read(folder_lake, newest(table)) == rows(want)
    table.update_schema().delete_column("region").commit()
    assert read(folder_lake, newest(table)) == rows(want.select(["id"]))


def test_a_default_may_be_empty_early_or_nested(folder_lake, tmp_path):
    table = create(folder_lake, pa.table({"who": [{"age": 4}, None]}))
    metadata = json.loads((file := tmp_path / "data" / newest(table)).read_text())

    def field(id, name, kind, default):
        return {"id": id, "name": name, "type": kind, "required": False, "initial-default": default}

    fields = metadata["schemas"][0]["fields"]
    fields[0]["type"]["fields"].append(field(3, "town", "string", "Bern"))
    fields += [field(4, "note", "string", ""), field(5, "since", "timestamptz", "1960-01-01T00:00:00.5+00:00")]
    file.write_text(json.dumps(metadata | {"format-version": 3, "next-row-id": 0, "last-column-id": 5}))
    rest = [("note", ""), ("since", datetime(1960, 1, 1, 0, 0, 0, 500_000, UTC))]
    assert read(folder_lake, newest(table)) == [[("who", it), *rest] for it in (None, {"age": 4, "town": "Bern"})]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/R2-A11-sound-tables-were-refused.md")
def test_a_default_may_be_any_bytes(folder_lake, tmp_path):
    table = create(folder_lake, pa.table({"id": [1]}))
    metadata = json.loads((file := tmp_path / "data" / newest(table)).read_text())
    added = {"id": 2, "name": "mark", "type": "binary", "required": False, "initial-default": "ff"}
    metadata["schemas"][0]["fields"].append(added)
    file.write_text(json.dumps(metadata | {"format-version": 3, "next-row-id": 0, "last-column-id": 2}))
    assert read(folder_lake, newest(table)) == [[("id", 1), ("mark", b"\xff")]]


def test_a_new_column_has_no_values_of_a_dropped_one_in_other_capitals(folder_lake, tmp_path):
    old = pa.table({"id": [1], "SCORE": [90]})
    table = partitioned(folder_lake, old.schema, [])
    pq.write_table(old, file := tmp_path / "data/export.parquet")
    table.add_files([f"file://{file}"])
    table.update_schema().delete_column("SCORE").commit()
    table.update_schema().add_column("score", LongType()).commit()
    assert read(folder_lake, newest(table)) == rows(table.scan().to_arrow()) == [[("id", 1), ("score", None)]]


def test_without_ids_and_a_mapping_a_name_counts_only_if_it_has_never_changed(folder_lake):
    old = pa.table({"id": [1], "score": [90]})
    add_file(folder_lake, table := partitioned(folder_lake, old.schema, []), old)
    assert read(folder_lake, newest(table)) == rows(old)
    table.update_schema().rename_column("score", "risk").commit()
    assert "schema.name-mapping.default" in folder_lake.refusal(newest(table))
    table.update_schema().add_column("score", LongType()).commit()
    assert "schema.name-mapping.default" in folder_lake.refusal(newest(table))
    table.update_schema().delete_column("risk").commit()
    assert "schema.name-mapping.default" in folder_lake.refusal(newest(table))


def test_other_capitals_that_no_column_has_had_are_refused_in_a_file_without_ids(folder_lake):
    table = partitioned(folder_lake, pa.schema({"id": pa.int64(), "score": pa.int64()}), [])
    add_file(folder_lake, table, pa.table({"id": [1], "SCORE": [90]}))
    assert "may or may not be `SCORE`" in folder_lake.refusal(newest(table))


def test_a_data_dictionary_is_no_iceberg_table(lake, tmp_path):
    for name in ("plain", "metadata"):
        (tmp_path / "made" / name).mkdir(parents=True)
    pq.write_table(want := pa.table({"id": [1]}), tmp_path / "made/plain/a.parquet")
    (tmp_path / "made/metadata/claims.metadata.json").write_text("{}")
    lake.put(tmp_path / "made", "all")
    assert read(lake, "all/plain/") == rows(want)


def test_credentials_may_be_for_one_prefix_of_the_data_root(seaweed, readers, tmp_path):
    lake = Lake(readers, tmp_path, seaweed)
    write_deltalake(tmp_path / "d", pa.table({"id": [1], "year": [2026]}), partition_by=["year"])
    lake.put(tmp_path / "d", "ours/d")
    lake.put(tmp_path / "d/year=2026", "ours/plain")

    def policy(_, path):
        is_denied = "prefix=" in path and f"prefix={lake.prefix}/ours/" not in unquote(path)
        return (403, "AccessDenied") if is_denied else None

    with Proxy(seaweed) as proxy:
        proxy.fault, environment = policy, seaweed.environment | {"AWS_ENDPOINT": proxy.environment["AWS_ENDPOINT"]}
        assert check(lake, "ours/plain/", **environment).returncode == 0
        assert "is a Delta table" in check(lake, "ours/d/year=2026/", **environment).output


def cut_the_list_after_its_header(tmp_path):
    (file,) = tmp_path.glob("data/t/metadata/snap-*")
    header, marker, _ = file.read_bytes().partition(file.read_bytes()[-16:])
    file.write_bytes(header + marker)


def test_a_list_of_manifests_that_ends_after_its_header_is_no_empty_table(folder_lake, tmp_path):
    table = create(folder_lake, pa.table({"id": [1]}))
    cut_the_list_after_its_header(tmp_path)
    assert "cut short" in folder_lake.refusal(newest(table))


def test_nor_is_one_that_ends_between_two_blocks_a_smaller_table(folder_lake, tmp_path):
    table = create(folder_lake, pa.table({"id": [1]}))
    (shorter,) = tmp_path.glob("data/t/metadata/snap-*")
    table.append(pa.table({"id": [2]}))
    (file,) = tmp_path.glob(f"data/t/metadata/snap-{table.current_snapshot().snapshot_id}-*")
    file.write_bytes(shorter.read_bytes())  # Like such a list, it is a sound file that lacks a manifest.
    assert "cut short" in folder_lake.refusal(newest(table))


@pytest.mark.parametrize("counts", [{}, {"added-data-files": "1"}])
def test_an_append_without_totals_must_have_its_parents_files_and_its_own(counts, folder_lake, tmp_path):
    table = create(folder_lake, pa.table({"id": [1]}))
    for number in (2, 3):
        table.append(pa.table({"id": [number]}))
    metadata = json.loads((file := tmp_path / "data" / newest(table)).read_text())
    for snapshot in metadata["snapshots"]:
        snapshot["summary"] = {"operation": "append"} | counts
    file.write_text(json.dumps(metadata))
    assert check(folder_lake, newest(table)).returncode == 0
    lists = [file.with_name(it["manifest-list"].rpartition("/")[2]) for it in metadata["snapshots"]]
    lists[2].write_bytes(lists[len(counts)].read_bytes())
    assert "cut short" in check(folder_lake, newest(table)).output


def test_a_list_that_is_cut_to_nothing_is_an_empty_one_if_its_snapshot_has_no_counts(folder_lake, tmp_path):
    table = create(folder_lake, pa.table({"id": [1]}))
    metadata = json.loads((file := tmp_path / "data" / newest(table)).read_text())
    metadata["snapshots"][0]["summary"] = {"operation": "append"}
    file.write_text(json.dumps(metadata))
    cut_the_list_after_its_header(tmp_path)
    assert read(folder_lake, newest(table)) == []


def test_but_an_earlier_writer_may_have_miscounted(folder_lake, tmp_path):
    table = create(folder_lake, pa.table({"id": [1]}))
    metadata = json.loads((file := tmp_path / "data" / newest(table)).read_text())
    metadata["snapshots"][0]["summary"]["total-data-files"] = "7"
    file.write_text(json.dumps(metadata))
    table.refresh().append(pa.table({"id": [2]}))
    assert table.current_snapshot().summary["total-data-files"] == "8"
    assert len(read(folder_lake, newest(table))) == 2


def test_a_log_that_may_be_read_but_not_listed_shows_that_the_data_root_is_in_a_table(seaweed, readers, tmp_path):
    lake = Lake(readers, tmp_path, seaweed)
    write_deltalake(tmp_path / "d", pa.table({"id": [1], "year": [2026]}), partition_by=["year"])
    lake.put(tmp_path / "d", "d")
    lake.put(tmp_path / "d/year=2026", "plain/year=2026")
    with Proxy(seaweed) as proxy:
        environment = seaweed.environment | {"AWS_ENDPOINT": proxy.environment["AWS_ENDPOINT"]}

        def outcome(folder, denied):
            proxy.fault = lambda _, path: (403, "AccessDenied") if denied in path and "year" not in path else None
            return check(lake, "./", f"{lake.root}/{folder}/year=2026", **environment)

        assert "is a Delta table" in outcome("d", "prefix=").output
        assert outcome("plain", "prefix=").returncode == outcome("plain", "").returncode == 0


def test_a_partition_passes_for_plain_files_if_its_log_may_be_neither_listed_nor_read(seaweed, readers, tmp_path):
    lake = Lake(readers, tmp_path, seaweed)
    write_deltalake(tmp_path / "d", pa.table({"id": [1, 2], "year": [2026] * 2}), partition_by=["year"])
    DeltaTable(tmp_path / "d").delete("id = 1")
    lake.put(tmp_path / "d", "d")
    with Proxy(seaweed) as proxy:
        proxy.fault = lambda _, path: None if "year" in path else (403, "AccessDenied")
        environment = seaweed.environment | {"AWS_ENDPOINT": proxy.environment["AWS_ENDPOINT"]}
        assert check(lake, "./", f"{lake.root}/d/year=2026", **environment).returncode == 0


def test_the_newest_commit_is_read_whatever_the_hint_says(lake, iceberg, tmp_path):
    metadata = shutil.copytree(iceberg / "tables/vectors", tmp_path / "made") / "metadata"
    last = int((hint := metadata / "version-hint.text").read_text())
    want, plain = pq.read_metadata(iceberg / f"answers/vectors/{last}.parquet"), metadata / f"v{last}.metadata.json"
    (metadata / f"v{last}.gz.metadata.json").write_bytes(gzip.compress(plain.read_bytes()))
    plain.unlink()
    (metadata / "v1.metadata.json").unlink()
    hints = [str(last - 1), "v2.metadata.json", str(last), "1", ""]
    for number, text in enumerate([*hints, str(last + 1)]):
        hint.write_text(text)
        lake.put(metadata.parent, f"t{number}")
    for number, text in enumerate(hints):
        got = lake.read({"t": f"t{number}/"}, {"s": "SELECT count(*) AS n FROM t"})
        assert got["s"]["n"].to_pylist() == [want.num_rows], text
    assert "names no metadata file" in lake.refusal(f"t{len(hints)}/")


def check(lake, source, root=None, **environment):
    command = "check", lake.workflow({"t": source}), "--data", root or lake.root
    return baton(*command, env=Processes(**environment).env, check=False)


def test_a_hint_behind_a_file_that_a_catalog_may_have_committed_is_not_followed(folder_lake, tmp_path):
    table = create(folder_lake, pa.table({"id": [1, 2]}))
    (tmp_path / "data/t/metadata/version-hint.text").write_text(newest(table).rpartition("/")[2])
    assert len(read(folder_lake, "t/")) == 2
    table.delete("id = 1")
    assert "may have been committed" in check(folder_lake, "t/").output


def test_every_folder_of_an_iceberg_table_is_part_of_it_also_behind_checksums(lake, iceberg, tmp_path):
    table = shutil.copytree(iceberg / "tables/from_hive", tmp_path / "made")
    for number in range(20):
        (table / f"metadata/.{number}.crc").write_text("crc")
    lake.put(table, "t")
    assert len(read(lake, "t/")) == 9
    for part in ("t/old/region=1/", "t/old/", "t/**/*.parquet"):
        assert "give the table's own folder" in lake.refusal(part)


def test_a_listing_that_fails_is_not_one_without_a_log(seaweed, readers, tmp_path):
    lake = Lake(readers, tmp_path, seaweed)
    twin = create(lake, first := pa.table({"id": [1, 2], "year": [2026] * 2}))
    hint = f"{lake.prefix}/t/metadata/version-hint.text"
    seaweed.client.put_object(Bucket="lake", Key=hint, Body=newest(twin).rpartition("/")[2])
    for name in "td":
        write_deltalake(tmp_path / name, first, partition_by=["year"])
        DeltaTable(tmp_path / name).delete("id = 1")
        lake.put(tmp_path / name, name)
    lake.put(tmp_path / "d/year=2026", "plain")
    with Proxy(seaweed) as proxy:
        environment = seaweed.environment | {"AWS_ENDPOINT": proxy.environment["AWS_ENDPOINT"]}

        def outcome(source, folder, answers, root=None):
            proxy.fault = lambda _, path: answers.pop() if answers and f"prefix={folder}" in unquote(path) else None
            return check(lake, source, root, **environment)

        log = f"{lake.prefix}/d/_delta_log"
        assert "SlowDown" in outcome("t/", f"{lake.prefix}/t/_delta_log", [(503, "SlowDown")] * 99).output
        for answer in [(400, "ExpiredToken"), (403, "AccessDenied")]:
            assert "`d/_delta_log/` cannot be listed" in outcome("d/year=2026/", log, [answer] * 99).output
            assert outcome("./", log, [answer], root=f"{lake.root}/d/year=2026").returncode
        # The credentials are good for the data root alone.
        assert outcome("plain/", "_delta_log", [(403, "AccessDenied")] * 99).returncode == 0


def test_a_delta_partition_value_is_found_in_any_case_and_from_before_a_widening(folder_lake, tmp_path):
    table, old = tmp_path / "data/t", pa.table({"id": [1], "év": [5], "day": [date(2026, 1, 2)]})
    write_deltalake(table, old, partition_by=["év", "day"])
    edit_log(table, "add", partitionValues={"ÉV": "5", "Day": "2026-01-02"})
    assert read(folder_lake, "t/") == rows(old)

    types = {"id": "long", "év": "decimal(22,2)", "day": "timestamp_ntz"}
    fields = [{"name": name, "type": kind, "nullable": True, "metadata": {}} for name, kind in types.items()]
    edit_log(table, "metaData", schemaString=json.dumps({"type": "struct", "fields": fields}))
    features = dict.fromkeys(["readerFeatures", "writerFeatures"], ["timestampNtz", "typeWidening"])
    edit_log(table, "protocol", minReaderVersion=3, minWriterVersion=7, **features)
    assert read(folder_lake, "t/") == [[("id", 1), ("év", Decimal(5)), ("day", datetime(2026, 1, 2))]]

    (table / FIRST_COMMIT).write_text((table / FIRST_COMMIT).read_text().replace('"Day"', '"other"'))
    assert "a file is partitioned by `other`" in folder_lake.refusal("t/")


def test_two_spellings_in_a_plain_folder_are_refused_beyond_ascii_too(folder_lake, tmp_path):
    (folder := tmp_path / "data/t").mkdir(parents=True)
    for number, name in enumerate(["Prämie", "PRÄMIE"]):
        pq.write_table(pa.table({"id": [number], name: [100]}), folder / f"{number}.parquet")
    assert "use one spelling" in folder_lake.refusal("t/")


def test_a_refresh_waits_for_the_log_of_a_table_that_is_written_anew(folder_lake, tmp_path):
    for mode in ("error", "overwrite"):
        write_deltalake(table := tmp_path / "data/t", pa.table({"total": [300]}), mode=mode)
    run = folder_lake.begin({"path": "t/", "refresh": 1}, "SELECT sum(total) AS total FROM t")
    (table / "_delta_log").rename(tmp_path / "log")
    folder_lake.tick(2)
    status = folder_lake.cluster.wait_for_status(
        run, "a verdict", lambda it: it["saved_version"] == 2 or "has lost its delta log" in (it["reason"] or "")
    )
    assert status["saved_version"] == 1
    (tmp_path / "log").rename(table / "_delta_log")
    assert folder_lake.totals(run) == [300, 300]
