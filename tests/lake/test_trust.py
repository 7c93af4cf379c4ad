"""What a file's name, its statistics and its bytes are taken to prove."""

import struct

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import convert_to_deltalake, write_deltalake
from pyiceberg.catalog.sql import SqlCatalog

from harness import Cluster
from harness.experiments import answers
from harness.s3 import S3, Proxy

from .conftest import Lake
from .test_iceberg import newest, store_options


def outcome(lake, query, source="t/"):
    """The query's one value, or the run's error."""
    workflow = lake.workflow({"t": source}, {"out": query})
    done = lake.cluster.run(workflow, lake.root, out := workflow.with_suffix(""), check=False)
    return done.output if done.returncode else pq.read_table(out / "sinks/out")["x"][0].as_py()


def test_a_file_that_is_added_again_to_an_iceberg_table_of_version_1_gives_its_new_rows(lake, tmp_path):
    place, options = lake.root if lake.s3 else f"file://{lake.root}", store_options(lake.environment)
    catalog = SqlCatalog("lake", uri=f"sqlite:///{tmp_path}/catalog.db", warehouse=place, **options)
    catalog.create_namespace("core")
    schema, properties = pa.schema({"paid": pa.int64()}), {"format-version": "1"}
    table = catalog.create_table("core.t", schema, location=f"{place}/t", properties=properties)
    (tmp_path / "raw").mkdir()
    for paid in (120, 210):
        pq.write_table(pa.table({"paid": [paid] * 1000}), tmp_path / "raw/day.parquet")
        lake.put(tmp_path / "raw", "raw")
        table.add_files([f"{place}/raw/day.parquet"])
        assert outcome(lake, "SELECT sum(paid) AS x FROM t", newest(table)) == 1000 * paid
        table.delete("paid > 0")


def write_with_false_bound(file, values, true, false):
    file.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table({"other": range(len(values)), "v": values}), file)
    contents, start = file.read_bytes(), -8 - pq.read_metadata(file).serialized_size
    assert true in contents[start:]
    file.write_bytes(contents[:start] + contents[start:].replace(true, false))


KINDS = {
    "integers": (int, struct.Struct("<q").pack),
    "floats": (float, struct.Struct("<d").pack),
    "texts": (str, str.encode),
}


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("layout", ["files", "partitions", "delta"])
def test_false_statistics_in_what_is_read_stop_a_run_that_was_pruned_by_them(kind, layout, folder_lake, tmp_path):
    """The writer overstates every minimum. A run that does not rely on them is right, and fills the cache."""
    (typed, encode), folder = KINDS[kind], tmp_path / "data/t" / ("day=1" if layout == "partitions" else "")
    for first in (1000, 2000):
        values = [typed(value) for value in range(first, first + 1000)]
        write_with_false_bound(folder / f"{first}.parquet", values, encode(values[0]), encode(values[500]))
    if layout == "delta":
        convert_to_deltalake(folder)
    assert outcome(folder_lake, "SELECT count(v) AS x FROM t") == 2000
    said = outcome(folder_lake, f"SELECT count(v) AS x FROM t WHERE v < {typed(2200)!r}")
    assert "the values of `v` contradict their statistics" in str(said)


def test_false_statistics_in_a_log_exclude_no_file_whose_footer_knows_better(folder_lake, tmp_path):
    write_deltalake(tmp_path / "data/t", pa.table({"v": range(1000, 2000)}))
    commit = tmp_path / f"data/t/_delta_log/{0:020}.json"
    assert ":1999}" in commit.read_text()
    commit.write_text(commit.read_text().replace(":1999}", ":1500}"))
    assert outcome(folder_lake, "SELECT count(v) AS x FROM t WHERE v >= 1800") == 200


def test_false_statistics_in_nothing_but_what_they_exclude_are_believed(folder_lake, tmp_path):
    encode = KINDS["integers"][1]
    write_with_false_bound(tmp_path / "data/t/0.parquet", range(1000, 2000), encode(1999), encode(1500))
    said = outcome(folder_lake, "SELECT count(v) AS x FROM t WHERE v >= 1800")
    assert said == 0 == pq.read_table(tmp_path / "data/t", filters=[("v", ">=", 1800)]).num_rows


def test_a_bit_that_has_flipped_on_every_machine_before_the_submission_is_data(folder_lake, tmp_path):
    (file := tmp_path / "data/t/0.parquet").parent.mkdir(parents=True)
    pq.write_table(pa.table({"v": [1000, 1500, 2000]}), file, compression="none")
    file.write_bytes(file.read_bytes().replace(struct.pack("<q", 1500), struct.pack("<q", 1501)))
    said = outcome(folder_lake, "SELECT sum(v) AS x FROM t")
    assert said == 4501 == sum(pq.read_table(file)["v"].to_pylist())


def test_a_tables_file_that_is_overwritten_gives_no_old_rows(lake, tmp_path):
    (folder := tmp_path / "made").mkdir()
    for paid in (120, 210):
        pq.write_table(pa.table({"paid": [paid] * 1000}), folder / "day.parquet")
        convert_to_deltalake(folder, mode="ignore")
        lake.put(folder, "t")
        assert outcome(lake, "SELECT sum(paid) AS x FROM t") == 1000 * paid


def test_nor_does_it_give_new_rows_to_a_run_that_has_pinned_it(lake, tmp_path):
    (folder := tmp_path / "made").mkdir()

    def write(fee):
        pq.write_table(pa.table({"paid": [1] * 1000, "fee": [fee] * 1000}), folder / "day.parquet")
        convert_to_deltalake(folder, mode="ignore")
        lake.put(folder, "t")

    write(120)
    run = lake.cluster.submit(lake.workflow({"t": "t/"}, {"out": "SELECT sum(paid) AS x FROM t"}), lake.root)
    lake.cluster.wait_for_phase(run, "finished")
    write(210)
    said = lake.cluster.command("preview", run, "t", "--at", 1, check=False)
    assert said.returncode and "day.parquet" in said.stderr


def test_in_a_bucket_with_versions_that_run_still_gets_the_old_ones(tmp_path):
    (folder := tmp_path / "made").mkdir()
    with S3() as s3, Proxy(s3) as proxy, Cluster(tmp_path / "cluster", 3, **proxy.environment) as cluster:
        bucket = s3.new_bucket(versioned=True)

        def write(fee):
            pq.write_table(pa.table({"paid": [1], "fee": [fee]}), folder / "day.parquet")
            convert_to_deltalake(folder, mode="ignore")
            s3.upload(folder, bucket, "t")

        write(120)
        workflow = Lake(cluster, tmp_path).workflow({"t": "t/"}, {"out": "SELECT sum(paid) AS x FROM t"})
        cluster.wait_for_phase(run := cluster.submit(workflow, f"s3://{bucket}"), "finished")
        write(210)
        assert answers(cluster, "preview", run, "t", "--at", 1) == [{"paid": 1, "fee": 120}]
