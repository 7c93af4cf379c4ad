"""Whatever was saved can be read and restored, within the memory in which it was made."""

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import yaml

from harness import Cluster, baton, wait_for
from harness.postgres import Postgres
from harness.secured import request

LONG, SHORT = 4_000_000, len("none")


def write(folder, **workflow):
    (folder / "workflow.yaml").write_text(yaml.safe_dump({"inputs": {"claims": "claims/"}} | workflow))
    return folder / "workflow.yaml"


def write_reports(folder, kind, first, second, order_by, **sink):
    """Each claim gets one of two texts, by its `kind`."""
    return write(
        folder,
        loop={"iterations": 1},
        state={"reports": {"start": f"SELECT * FROM (VALUES (0, {first}), (1, {second})) AS t(kind, report)"}},
        steps={
            "kinds": f"SELECT claim_id, {kind} AS kind FROM claims",
            "rows": "SELECT k.claim_id, k.kind, r.report FROM kinds k JOIN reports r ON r.kind = k.kind",
        },
        sinks={"out": {"from": "rows", "order_by": [order_by]} | sink},
    )


def assert_finishes(cluster, run):
    def has_stopped(status):
        return status["phase"] == "finished" or "too little room" in (status["reason"] or "")

    status = cluster.wait_for_status(run, "its end", has_stopped)
    assert status["phase"] == "finished", status["reason"]


def count_and_length(batches):
    sums = [(batch.num_rows, pc.sum(pc.binary_length(batch["report"])).as_py() or 0) for batch in batches]
    return tuple(map(sum, zip(*sums, strict=True)))


def downloaded(out):
    files = map(pq.ParquetFile, out.glob("sinks/out/*.parquet"))
    return count_and_length(batch for file in files for batch in file.iter_batches(100))


def test_every_reader_gets_long_texts_that_sort_together(claims, tmp_path):
    kind = "CASE WHEN claim_id % 1000 = 7 THEN 0 ELSE 1 END"
    workflow = write_reports(tmp_path, kind, f"repeat('a', {LONG})", "'none'", "kind", postgres={"connection": "db"})
    wanted = (100_000, 100 * LONG + 99_900 * SHORT)
    with (
        Postgres() as database,
        Cluster(tmp_path / "cluster", 2, "--memory", "4GiB", BATON_POSTGRES_DB=database.url) as cluster,
    ):
        run = cluster.submit(workflow, claims)
        cluster.command("results", run, "--follow", "--out", tmp_path / "got")
        assert downloaded(tmp_path / "got") == wanted

        stream = cluster.stream("table", run, "sinks/out")
        assert count_and_length(pa.ipc.open_stream(stream.stdout)) == wanted
        assert stream.wait() == 0

        def get(path):
            return request(cluster.nodes("worker")[0]["address"], "GET", f"/v1/runs/{run}/sinks/out{path}").json

        # An answer ends with the row that fills 32 MiB.
        first = [{"claim_id": 1000 * row + 7, "kind": 0, "report": "a" * LONG} for row in range(9)]
        shown, found = get("?version=1")["table"], get("/why?key=kind%3D0")["appearances"][0]["found"]
        assert (shown["total"], found["total"]) == (100_000, 100)
        assert shown["rows"] == first and found["rows"] == first

        wait_for("its delivery", lambda: cluster.status(run)["deliveries"][0]["version"] == 1)
        assert database.query("SELECT count(*), sum(octet_length(report)) FROM out") == [wanted]


def test_a_sink_that_repeats_a_text_and_has_spilled_can_be_read(claims, tmp_path):
    workflow = write_reports(tmp_path, "claim_id % 2", "repeat('a', 8000)", "repeat('b', 8000)", "claim_id")
    with Cluster(tmp_path / "cluster", 2, "--memory", "1MiB") as cluster:
        run = cluster.submit(workflow, claims)
        assert_finishes(cluster, run)
        cluster.command("results", run, "--out", tmp_path / "got")
    assert downloaded(tmp_path / "got") == (100_000, 100_000 * 8000)


def test_a_carried_table_with_many_changes_is_restored_in_the_memory_that_made_it(tmp_path):
    """At version 16 the checkpoint is a snapshot and 15 versions of changes, which are nearly five times the table."""
    data, columns = tmp_path / "data", range(16)
    baton("gen", data, "--claims", 1_000_000)
    start = f"SELECT claim_id, 0 AS n, {', '.join(f'amount_cents / {n + 3}e0 AS x{n}' for n in columns)} FROM claims"
    update = f"""
        SELECT p.claim_id, p.n + 1, {", ".join(f"p.x{n} + 1" for n in columns)}
        FROM profiles p JOIN today t ON p.claim_id % 4 = t.quarter
    """
    workflow = write(
        tmp_path,
        inputs={"claims": "claims/", "today": "days/{iteration}/"},
        loop={"iterations": 17},
        carry={"profiles": {"key": ["claim_id"], "start": start, "update": update}},
        steps={"total": "SELECT count(*) AS claims, min(n) AS least, max(n) AS most FROM profiles"},
        sinks={"out": {"from": "total"}},
    )

    def add_batches(*days):
        for day in days:
            (batch := data / f"days/{day}").mkdir(parents=True)
            (batch / "rows.csv").write_text(f"quarter\n{day % 4}\n")
            (batch / "_SUCCESS").touch()

    add_batches(*range(1, 17))
    with Cluster(tmp_path / "cluster", 2, "--memory", "512MiB") as cluster:
        run = cluster.submit(workflow, data)
        cluster.wait_for_version(run, 16)
        cluster.command("pause", run)
        cluster.command("resume", run)
        add_batches(17)
        assert_finishes(cluster, run)
        cluster.command("results", run, "--out", tmp_path / "got")
    last = pq.read_table(tmp_path / "got/sinks/out").sort_by("_version").to_pylist()[-1]
    assert last == {"_version": 17, "claims": 1_000_000, "least": 4, "most": 4}
