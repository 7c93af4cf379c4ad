"""Delta tables that `deltalake` and Spark have written and changed give the rows that their writers read."""

import json
import os
import re
import shutil

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, QueryBuilder, write_deltalake

from faults.fleet import Fleet, kill, start
from harness import Cluster, Processes, baton, wait_for
from harness.s3 import Proxy
from harness.secured import SecuredCluster, request

from .conftest import Lake, rows

CHECKPOINTED = ["classic", "multi_part", "v2_json", "v2_parquet"]
FIRST_COMMIT = f"_delta_log/{0:020}.json"


def claims(first, end, **more):
    ids, offices = range(first, end), ["a b/ü%41", "007", None]
    return pa.table({"id": ids, "office": [offices[n % 3] for n in ids], "cents": [n * 7 for n in ids]} | more)


class Table:
    """The table `t` of a lake, as `deltalake` writes and reads it."""

    def __init__(self, lake):
        self.uri, self.options = f"{lake.root}/t", {"storage_options": lake.environment}

    def write(self, table, mode="append", **options):
        write_deltalake(self.uri, table, mode=mode, partition_by=["office"], **self.options, **options)

    def at(self, version=None):
        return DeltaTable(self.uri, version, **self.options)

    def rows(self, version=None):
        return rows(pa.table(QueryBuilder().register("t", self.at(version)).execute("SELECT * FROM t").read_all()))

    def vacuum(self):
        assert self.at().vacuum(retention_hours=0, dry_run=False, enforce_retention_duration=False)


def edit_log(table, action, **fields):
    """Changes every such action of the first commit."""
    lines = [json.loads(line) for line in (table / FIRST_COMMIT).read_text().splitlines()]
    edited = [{action: line[action] | fields} if action in line else line for line in lines]
    (table / FIRST_COMMIT).write_text("\n".join(map(json.dumps, edited)))


def test_a_table_is_read_as_it_is_after_each_change_and_as_it_was(lake):
    table = Table(lake)

    def merge():
        merging = table.at().merge(claims(50, 70), "s.id = t.id", source_alias="s", target_alias="t")
        merging.when_matched_delete().when_not_matched_insert_all().execute()

    for change in [
        lambda: table.write(claims(0, 30)),
        lambda: table.write(claims(30, 60)),
        lambda: table.at().delete("id % 4 = 0"),
        lambda: table.at().update({"cents": "cents + 1"}, predicate="id > 40"),
        lambda: table.at().create_checkpoint(),
        merge,
        lambda: table.write(claims(70, 73, who=[{"name": "ann"}] * 3), schema_mode="merge"),
        lambda: table.write(claims(73, 76, who=[{"name": "bob", "age": 4}] * 3), schema_mode="merge"),
        lambda: table.at().optimize.compact(),
        lambda: table.at().delete(),
        lambda: table.at().restore(2),
        lambda: table.write(claims(0, 5, cents=list("abcde")), "overwrite", schema_mode="overwrite"),
    ]:
        change()
        assert rows(lake.read({"t": "t/"})["t"]) == table.rows()
    versions = range(table.at().version() + 1)
    got = lake.read({f"v{version}": {"path": "t", "version": version} for version in versions})
    assert list(map(rows, got.values())) == list(map(table.rows, versions))
    assert f"has no version 99; its newest is {versions[-1]}" in lake.refusal({"path": "t", "version": 99})
    table.vacuum()
    assert rows(lake.read({"t": "t/"})["t"]) == table.rows()


@pytest.mark.parametrize(
    "name", [*CHECKPOINTED, "deletion_vectors", "by_name", "by_id", "widened", "types", "partition_types"]
)
def test_each_version_of_sparks_tables_has_the_rows_that_spark_reads(name, lake, spark):
    """The versions share files, and each is read by a run of its own, so a cache must not take one for another."""
    lake.put(spark / "tables" / name, "t")
    answers = sorted((spark / "answers" / name).iterdir(), key=lambda answer: int(answer.stem))
    for answer in answers:
        want, source = pq.read_table(answer), {"path": "t/", "version": int(answer.stem)}
        got = lake.read({"t": source}, {"whole": "SELECT * FROM t", "counted": "SELECT count(*) AS n FROM t"})
        assert rows(got["whole"]) == rows(want), answer
        assert got["counted"]["n"].to_pylist() == [len(want)]
    assert rows(lake.read({"t": "t/"})["t"]) == rows(want)


@pytest.mark.parametrize("name", CHECKPOINTED)
def test_a_checkpoint_stands_for_the_commits_that_were_cleaned_up(name, lake, spark, tmp_path):
    table = shutil.copytree(spark / "tables" / name, tmp_path / "made")
    for file in [*table.glob(f"_delta_log/{'0' * 19}[012].*"), *table.glob("_delta_log/*.crc")]:
        file.unlink(missing_ok=True)
    lake.put(table, "t")
    assert rows(lake.read({"t": "t/"})["t"]) == rows(pq.read_table(spark / "answers" / name / "4.parquet"))
    assert "no longer has version 1; its log begins with 3" in lake.refusal({"path": "t/", "version": 1})


def test_columns_are_found_by_their_ids_if_the_table_says_so(folder_lake, spark, tmp_path):
    table = shutil.copytree(spark / "tables/by_id", tmp_path / "data/t", ignore=shutil.ignore_patterns("*.crc"))
    (table / FIRST_COMMIT).write_text(re.sub("col-", "old-", (table / FIRST_COMMIT).read_text(), count=3))
    got = folder_lake.read({"t": {"path": "t/", "version": 1}})["t"]
    assert rows(got) == rows(pq.read_table(spark / "answers/by_id/1.parquet"))


def test_what_baton_lacks_is_refused_by_name(folder_lake, spark, tmp_path):
    folder_lake.put(spark / "tables", "")
    for feature in ("timeWarp", "catalogManaged"):
        write_deltalake(tmp_path / "data" / feature, claims(0, 3))
        features = {"readerFeatures": [feature], "writerFeatures": [feature, "inCommitTimestamp"]}
        edit_log(tmp_path / "data" / feature, "protocol", minReaderVersion=3, minWriterVersion=7, **features)
        (tmp_path / "data" / feature).rename(tmp_path / "data" / feature[0])
    for source, cause in [
        ("t/", "timeWarp"),
        ("c/", "catalogManaged"),
        ("variant/", "`details` has the type variant"),
        ("clone/", "shallow clone"),
        ("classic/region=1/", "is inside `classic/`, which is a Delta table"),
        ("classic/*/*.parquet", "give the table's own folder"),
        ({"path": "classic/", "columns": {"id": "VARCHAR"}}, "whose log gives the types"),
    ]:
        assert cause in folder_lake.refusal(source)


def cut_short(file):
    file.write_bytes(file.read_bytes()[:-30])


def flip_a_bit(file):
    contents = bytearray(file.read_bytes())
    contents[-6] ^= 1
    file.write_bytes(contents)


def test_a_damaged_log_gives_no_rows(lake, spark, tmp_path):
    for number, (name, files, damage, version) in enumerate(
        [
            ("deletion_vectors", "_delta_log/*01.json", os.remove, 3),
            ("deletion_vectors", "_delta_log/*02.json", cut_short, 3),
            ("deletion_vectors", "_delta_log/*01.json", lambda file: file.write_text(""), 1),
            ("deletion_vectors", "**/deletion_vector_*", os.remove, 3),
            ("deletion_vectors", "**/deletion_vector_*", flip_a_bit, 3),
            ("classic", "_delta_log/*.checkpoint.parquet", cut_short, 4),
            ("v2_json", "_delta_log/_sidecars/*", os.remove, 4),
        ]
    ):
        table = shutil.copytree(spark / "tables" / name, tmp_path / str(number), ignore=shutil.ignore_patterns("*.crc"))
        assert [damage(file) for file in list(table.glob(files))]
        lake.put(table, f"t{number}")
        assert f"input `t`: `t{number}" in lake.refusal({"path": f"t{number}/", "version": version}), files


def test_a_submission_needs_only_the_log(seaweed, readers, tmp_path):
    lake = Lake(readers, tmp_path, seaweed)
    Table(lake).write(pa.table({"id": range(60), "office": range(60)}))
    with Proxy(seaweed) as proxy:
        environment = Processes(**seaweed.environment | {"AWS_ENDPOINT": proxy.environment["AWS_ENDPOINT"]}).env
        baton("check", lake.workflow({"t": "t/"}), "--data", lake.root, env=environment)
    # The planner looks at two footers.
    assert len(proxy.log) <= 4, proxy.log


def test_a_table_that_was_just_read_is_only_listed_and_yet_never_stale(seaweed, tmp_path):
    table = tmp_path / "t"
    write_deltalake(table, pa.table({"id": [1, 2, 3], "day": [1, 2, 3]}), partition_by=["day"])
    commit = (table / FIRST_COMMIT).read_text()
    with (
        Proxy(seaweed) as proxy,
        Cluster(
            tmp_path / "c", 2, **seaweed.environment | {"AWS_ENDPOINT": proxy.environment["AWS_ENDPOINT"]}
        ) as cluster,
    ):
        lake, steps = Lake(cluster, tmp_path, seaweed), {"s": "SELECT id, day FROM t WHERE day > 2"}

        def read():
            # A client may turn to another worker, which has not read the table.
            workflow = lake.workflow({"t": "t/"}, steps)
            body = {"id": workflow.stem, "workflow": workflow.read_text(), "data": lake.root, "owner": "ann"}
            address, out = cluster.nodes("worker")[0]["address"], workflow.with_suffix("")
            wait_for("its acceptance", lambda: request(address, "POST", "/v1/runs", body=body).status != 503)
            cluster.command("results", workflow.stem, "--out", out, "--follow")
            return pq.read_table(out / "sinks/s", columns=["id", "day"]).sort_by("id").to_pydict()

        lake.put(table, "t")
        assert read() == {"id": [3], "day": [3]}
        proxy.log.clear()
        assert read() == {"id": [3], "day": [3]}
        of_log = [path for _, path, *_ in proxy.log if "_delta_log" in path]
        assert of_log and all("list-type" in path for path in of_log), of_log
        # With the same name and size.
        (table / FIRST_COMMIT).write_text(commit.replace('{"day":"3"}', '{"day":"4"}'))
        lake.put(table, "t")
        assert read() == {"id": [3], "day": [4]}
        write_deltalake(table, pa.table({"id": [5], "day": [5]}), mode="append")
        lake.put(table, "t")
        assert read() == {"id": [3, 5], "day": [4, 5]}


@pytest.mark.parametrize("change", ["rewritten", "vacuumed", "made_anew"])
def test_a_table_that_changes_in_mid_run_gives_the_pinned_rows_or_a_stop(change, lake, tmp_path):
    table = Table(lake)
    table.write(claims(0, 100))
    with Fleet(tmp_path, 3, members=1, BATON_CACHE_DISK="0", BATON_COPY_BYTES="0", **lake.environment) as fleet:
        lake.cluster = fleet
        run = lake.begin("t/", "SELECT sum(id) AS total FROM t")
        kill(fleet.workers)
        if change == "made_anew":
            lake.remove("t")
        table.write(claims(100, 200), "overwrite")
        if change == "vacuumed":
            table.vacuum()
        start(fleet.workers[1:])
        lake.tick(2)
        if change == "rewritten":
            assert lake.totals(run) == [sum(range(100))] * 2
        else:
            status = fleet.wait_for_pause(run, "no longer in the bucket" if lake.s3 else "no worker sees")
            assert "t/office=" in status["reason"]
            assert status["saved_version"] == 1


def test_deleted_rows_stay_deleted_after_a_kill_though_the_log_and_the_vectors_are_gone(spark, tmp_path):
    table = shutil.copytree(spark / "tables/deletion_vectors", tmp_path / "data/t")
    with Fleet(tmp_path, 2, members=1, BATON_CACHE_DISK="0") as fleet:
        lake = Lake(fleet, tmp_path)
        run = lake.begin({"path": "t/", "version": 3}, "SELECT sum(id) AS total FROM t")
        kill(fleet.workers)
        lake.remove("t/_delta_log")
        assert [file.unlink() for file in list(table.glob("**/deletion_vector_*"))]
        start(fleet.workers)
        lake.tick(2)
        ids = pq.read_table(spark / "answers/deletion_vectors/3.parquet")["id"].to_pylist()
        assert lake.totals(run) == [sum(ids)] * 2


def test_a_log_leads_to_nothing_outside_its_table(spark, tmp_path):
    secret = tmp_path / "private/secret.parquet"
    secret.parent.mkdir()
    pq.write_table(pa.table({"word": ["classified"]}), secret)
    with SecuredCluster(tmp_path, 2) as cluster:
        lake, table = Lake(cluster.analyst("ann"), tmp_path), cluster.data / "t"
        write_deltalake(table, pa.table({"word": ["harmless"]}), configuration={"delta.enableDeletionVectors": "true"})
        assert lake.read({"t": "t/"})["t"]["word"].to_pylist() == ["harmless"]
        (table / "link.parquet").symlink_to(secret)
        os.mkfifo(table / "pipe.parquet")
        outside, vector = "not a relative path inside the table's folder", {"sizeInBytes": 34, "cardinality": 1}
        for fields, cause in [
            ({"path": "../../private/secret.parquet"}, outside),
            ({"path": "%2E%2E%2F%2E%2E%2Fprivate/secret.parquet"}, outside),
            ({"path": str(secret)}, outside),
            ({"path": secret.as_uri()}, outside),
            ({"path": "link.parquet"}, "leads out of the data roots"),
            ({"path": "pipe.parquet"}, "not a regular file"),
            ({"deletionVector": vector | {"storageType": "p", "pathOrInlineDv": secret.as_uri()}}, outside),
            ({"deletionVector": vector | {"storageType": "u", "pathOrInlineDv": "../../private" + "0" * 20}}, outside),
        ]:
            edit_log(table, "add", size=secret.stat().st_size, **fields)
            refusal = lake.refusal("t/")
            assert cause in refusal and "classified" not in refusal, fields

        lake.put(spark / "tables/v2_json", "v2")
        (checkpoint,) = cluster.data.glob("v2/_delta_log/*.checkpoint.*.json")
        checkpoint.write_text(re.sub(r'(?<="sidecar":{"path":")[^"]*', secret.as_uri(), checkpoint.read_text()))
        assert outside in lake.refusal("v2/")
