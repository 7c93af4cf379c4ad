"""Iceberg tables that `pyiceberg` and Spark have written and changed give the rows that their writers read."""

import datetime
import gzip
import json
import os
import shutil
import uuid

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.transforms import BucketTransform
from pyiceberg.types import DoubleType

from faults.fleet import Fleet, kill, start
from harness import Cluster
from harness.s3 import KEY, SECRET
from harness.seaweed import IcebergCatalog
from harness.secured import SecuredCluster

from .conftest import Lake, rows
from .test_delta import claims


def store_options(environment):
    keys = {"s3.access-key-id": KEY, "s3.secret-access-key": SECRET, "s3.region": "us-east-1"}
    return keys | {"s3.endpoint": environment["AWS_ENDPOINT"]} if environment else {}


def create(lake, first):
    warehouse, options = lake.root if lake.s3 else f"file://{lake.root}", store_options(lake.environment)
    catalog = SqlCatalog("lake", uri=f"sqlite:///{lake.folder}/catalog.db", warehouse=warehouse, **options)
    catalog.create_namespace("core")
    table = catalog.create_table("core.t", first.schema, location=f"{warehouse}/t")
    table.append(first)
    return table


def newest(table):
    return "t/metadata/" + table.metadata_location.rpartition("/")[2]


def test_a_table_is_read_as_it_is_after_each_change_and_as_it_was(lake):
    table, seen = create(lake, claims(0, 30)), {}
    for change in [
        lambda: table.update_spec().add_identity("office").add_field("id", BucketTransform(2)).commit(),
        lambda: table.append(claims(30, 60)),
        lambda: table.delete("id > 20 and id < 40"),
        lambda: table.upsert(claims(50, 70, cents=[1] * 20), join_cols=["id"]),
        lambda: table.update_schema().rename_column("cents", "paid").commit(),
        lambda: table.update_schema().add_column("cents", DoubleType()).commit(),
        lambda: table.delete("id >= 0"),
    ]:
        change()
        want = rows(table.scan().to_arrow())
        assert rows(lake.read({"t": newest(table)})["t"]) == want
        seen.setdefault(table.current_snapshot().snapshot_id, want)
    got = lake.read({f"t{snapshot}": {"path": newest(table), "version": snapshot} for snapshot in seen})
    assert [rows(it) for it in got.values()] == list(seen.values())
    assert "no snapshot 7" in lake.refusal({"path": newest(table), "version": 7})
    assert "without a version hint" in lake.refusal("t/")


@pytest.mark.parametrize(
    "name", ["positions", "vectors", "equality", "evolved", "types", "partition_types", "from_hive"]
)
def test_sparks_tables_have_the_rows_that_spark_reads_after_each_change(name, lake, iceberg):
    """Each is read by a run of its own, so a cache must not take one version of a file's rows for another."""
    lake.put(iceberg / "tables" / name, "t")
    for answer in sorted((iceberg / "answers" / name).iterdir(), key=lambda answer: int(answer.stem)):
        want, source = pq.read_table(answer), f"t/metadata/v{answer.stem}.metadata.json"
        got = lake.read({"t": source}, {"whole": "SELECT * FROM t", "counted": "SELECT count(*) AS n FROM t"})
        assert rows(got["whole"]) == rows(want), answer
        assert got["counted"]["n"].to_pylist() == [len(want)]
    assert rows(lake.read({"t": "t/"})["t"]) == rows(want)


def test_a_filter_spares_files_by_their_statistics_also_after_columns_have_moved(folder_lake, tmp_path):
    table = create(folder_lake, claims(0, 10))
    (first,) = (tmp_path / "data/t/data").iterdir()
    table.append(claims(10, 20))
    before = newest(table)
    table.update_schema().move_first("cents").commit()
    assert len(folder_lake.read({"t": newest(table)}, {"s": "SELECT id FROM t WHERE cents >= 35"})["s"]) == 15
    first.unlink()
    assert len(folder_lake.read({"t": before}, {"s": "SELECT id FROM t WHERE id >= 10"})["s"]) == 10


def test_types_that_spark_lacks_a_default_and_compressed_metadata(folder_lake, tmp_path):
    key, noon = uuid.uuid4(), datetime.time(12, 0, 1, 2)
    table = create(folder_lake, pa.table({"key": pa.array([key.bytes], pa.uuid()), "clock": [noon]}))
    metadata = json.loads((tmp_path / "data" / newest(table)).read_text())
    added = {"id": 3, "name": "since", "type": "date", "required": True, "initial-default": "2020-02-29"}
    metadata["schemas"][0]["fields"].append(added)
    metadata |= {"format-version": 3, "next-row-id": 0, "last-column-id": 3}
    (tmp_path / "data/t/metadata/9.gz.metadata.json").write_bytes(gzip.compress(json.dumps(metadata).encode()))
    got = folder_lake.read({"t": "t/metadata/9.gz.metadata.json"})["t"].to_pylist()
    assert got == [{"key": str(key), "clock": noon, "since": datetime.date(2020, 2, 29)}]


def test_a_damaged_table_or_another_format_gives_no_rows(lake, iceberg, tmp_path):
    def cut_short(file):
        os.truncate(file, file.stat().st_size - 20)

    def flip_a_bit(file):
        contents = bytearray(file.read_bytes())
        contents[60] ^= 1
        file.write_bytes(contents)

    for number, (name, files, damage) in enumerate(
        [
            ("vectors", "metadata/snap-*", cut_short),
            ("vectors", "metadata/*-m0.avro", cut_short),
            ("vectors", "metadata/*-m0.avro", os.remove),
            ("vectors", "metadata/*.json", cut_short),
            ("vectors", "data/**/*.puffin", flip_a_bit),
            ("equality", "data/*-equal.parquet", os.remove),
        ]
    ):
        table = shutil.copytree(iceberg / "tables" / name, tmp_path / str(number))
        assert [damage(file) for file in list(table.glob(files))]
        lake.put(table, f"t{number}")
        assert f"input `t`: `t{number}" in lake.refusal(f"t{number}/"), files
    lake.put(iceberg / "tables/orc", "orc")
    assert "it has orc files" in lake.refusal("orc/")


def test_deleted_rows_stay_deleted_after_a_kill_though_the_snapshot_has_expired(iceberg, tmp_path):
    table = shutil.copytree(iceberg / "tables/positions", tmp_path / "data/t")
    with Fleet(tmp_path, 2, members=1, BATON_CACHE_DISK="0", BATON_COPY_BYTES="0") as fleet:
        lake = Lake(fleet, tmp_path)
        run = lake.begin("t/metadata/v3.metadata.json", "SELECT sum(id) AS total FROM t")
        kill(fleet.workers)
        lake.remove("t/metadata")
        assert [file.unlink() for file in list(table.glob("data/**/*-deletes.parquet"))]
        start(fleet.workers)
        lake.tick(2)
        assert lake.totals(run) == [sum(pq.read_table(iceberg / "answers/positions/3.parquet")["id"].to_pylist())] * 2


def test_added_files_are_read_only_from_the_data_root_and_by_those_who_may(tmp_path):
    for place in ("data/raw", "data/siu", "private"):
        (tmp_path / place).mkdir(parents=True)
        pq.write_table(pa.table({"word": [place.upper()]}), tmp_path / place / "a.parquet")
    with SecuredCluster(tmp_path, 2, "--restrict-data", f"{tmp_path}/data/siu=siu") as cluster:
        lake = Lake(cluster.analyst("ann"), tmp_path)
        table = create(lake, pa.table({"word": ["own"]}))
        table.add_files([f"file://{tmp_path}/data/raw/a.parquet"])
        assert lake.read({"t": newest(table)})["t"]["word"].to_pylist() == ["DATA/RAW", "own"]
        for place, cause in [("data/siu", "restricted to groups"), ("data/../private", "outside the table's folder")]:
            table.add_files([f"file://{tmp_path}/{place}/a.parquet"])
            assert cause in lake.refusal(newest(table))


@pytest.fixture
def catalog_server(tmp_path):
    with IcebergCatalog(tmp_path) as server:
        yield server


def test_a_rest_catalog_names_the_table_wherever_the_data_root_is(catalog_server, tmp_path):
    seaweed, address = catalog_server, catalog_server.create_warehouse()
    catalog = RestCatalog("lake", uri=address, warehouse="s3://warehouse/", **store_options(seaweed.environment))
    catalog.create_namespace("core")
    table = catalog.create_table("core.policies", claims(0, 1).schema)
    url = f"{address}?warehouse=s3://warehouse/"
    connections = {"BATON_ICEBERG_LAKE": url, "BATON_ICEBERG_STALE": url + "&credential=ann:hunter2"}

    def named(connection="lake", table="core.policies"):
        return {"iceberg": {"connection": connection, "table": table}}

    with Cluster(tmp_path / "cluster", 2, **connections, **seaweed.environment) as cluster:
        lake = Lake(cluster, tmp_path)
        for end, lake.root in [(10, str(tmp_path)), (20, "synthetic:claims=1000")]:
            table.append(claims(end - 10, end))
            assert rows(lake.read({"t": named()})["t"]) == rows(claims(0, end))
        assert len(lake.read({"t": named() | {"version": table.history()[0].snapshot_id}})["t"]) == 10
        assert "is not in that catalog" in lake.refusal(named(table="core.absent"))
        assert "BATON_ICEBERG_OTHER" in lake.refusal(named("other"))
        refusal = lake.refusal(named("stale"))
        assert "the login in BATON_ICEBERG_STALE" in refusal and "hunter2" not in refusal
    (root := tmp_path / "allowed").mkdir()
    with Cluster(tmp_path / "confined", 2, "--allow-data", root, **connections, **seaweed.environment) as cluster:
        assert "not under a data root that the operator allows" in Lake(cluster, root).refusal(named())
