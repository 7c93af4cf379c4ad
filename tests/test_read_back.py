"""Whatever was saved can be read and restored, within the memory in which it was made."""

import shutil

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
import yaml

from harness import Cluster, baton, wait_for
from harness.postgres import Postgres
from harness.secured import request

LONG, SHORT = 4_000_000, len("none")

TODAY = {"path": "days/{iteration}/", "columns": {"quarter": "BIGINT"}}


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


def add_batches(data, *days):
    for day in days:
        (batch := data / f"days/{day}").mkdir(parents=True)
        (batch / "rows.csv").write_text(f"quarter\n{day % 4}\n")
        (batch / "_SUCCESS").touch()


def has_stopped(status):
    reason = status["reason"] or ""
    return status["phase"] in ("finished", "failed") or reason.startswith(("too little room", "halted"))


def assert_finishes(cluster, run):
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
        inputs={"claims": "claims/", "today": TODAY},
        loop={"iterations": 17},
        carry={"profiles": {"key": ["claim_id"], "start": start, "update": update}},
        steps={"total": "SELECT count(*) AS claims, min(n) AS least, max(n) AS most FROM profiles"},
        sinks={"out": {"from": "total"}},
    )

    add_batches(data, *range(1, 17))
    with Cluster(tmp_path / "cluster", 2, "--memory", "512MiB") as cluster:
        run = cluster.submit(workflow, data)
        cluster.wait_for_version(run, 16)
        cluster.command("pause", run)
        cluster.command("resume", run)
        add_batches(data, 17)
        assert_finishes(cluster, run)
        cluster.command("results", run, "--out", tmp_path / "got")
    last = pq.read_table(tmp_path / "got/sinks/out").sort_by("_version").to_pylist()[-1]
    assert last == {"_version": 17, "claims": 1_000_000, "least": 4, "most": 4}


def test_states_in_flight_are_saved_in_files_of_bounded_size(claims, tmp_path):
    """No message can hold a file of any size. These states take 64 MB, which is enough to show the cut."""
    weights = {
        "start": "SELECT claim_id, CAST(0 AS BIGINT) AS n, repeat('x', 60) AS note FROM claims",
        "next": "SELECT claim_id, n + 1, note FROM weights",
    }
    workflow = write(
        tmp_path,
        inputs={"claims": "claims/", "today": TODAY},
        loop={"iterations": 9, "in_flight": 8},
        state={"weights": weights},
        steps={"total": "SELECT sum(n) AS n FROM weights WHERE EXISTS (SELECT 1 FROM today)"},
        sinks={"out": {"from": "total"}},
    )
    shutil.copytree(claims / "claims", tmp_path / "data/claims")
    add_batches(tmp_path / "data", 1)
    with Cluster(tmp_path / "cluster", 2, "--memory", "2GiB") as cluster:
        run = cluster.submit(workflow, tmp_path / "data")
        cluster.wait_for_version(run, 1)
        cluster.command("pause", run)
        sizes = [file.stat().st_size for file in cluster.folder.glob(f"*/checkpoints-*/{run}@*/0-*[0-9a-f]")]
        assert max(sizes) <= 17 << 20 < sum(sizes)
        cluster.command("resume", run)
        add_batches(tmp_path / "data", *range(2, 10))
        cluster.command("results", run, "--follow", "--out", tmp_path / "got")
    totals = pq.read_table(tmp_path / "got/sinks/out").sort_by("_version")["n"].to_pylist()
    assert totals == [0] * 8 + [100_000]


def test_a_state_that_repeats_a_text_is_held_to_its_own_limit_and_no_other(tmp_path):
    """Written out, the first state takes 300 MB, which is more than one batch may, and the second 5 GB."""
    with Cluster(tmp_path / "cluster", 2, "--memory", "1GiB") as cluster:
        for rows, length in ((30, 10_000_000), (1_000_000, 5000)):
            state = {"notes": {"start": f"SELECT value, repeat('x', {length}) AS note FROM range({rows})"}}
            (tmp_path / "notes.yaml").write_text(yaml.safe_dump({"loop": {"iterations": 1}, "state": state}))
            run = cluster.submit(tmp_path / "notes.yaml", tmp_path)
            status = cluster.wait_for_status(run, "its end", has_stopped)
            assert "belongs under `carry`" in status["reason"]


@pytest.mark.alone
def test_a_state_of_over_512_mib_is_sent_and_saved(claims, tmp_path):
    """The two workers take about 10 GB together."""
    workflow = write(
        tmp_path,
        loop={"iterations": 1, "max_state_bytes": 1 << 30},
        state={"notes": {"start": "SELECT claim_id, repeat('x', 5400) AS note FROM claims"}},
        sinks={"out": {"from": "total"}},
        steps={"total": "SELECT count(*) AS n FROM notes"},
    )
    with Cluster(tmp_path / "cluster", 2, "--memory", "12GiB") as cluster:
        run = cluster.submit(workflow, claims)
        status = cluster.wait_for_status(run, "its end", lambda it: it["phase"] == "finished" or it["epoch"] > 10)
        assert status["phase"] == "finished", status["reason"]


@pytest.mark.alone
def test_a_row_of_over_1_gib_names_the_limit_and_asks_for_no_memory(claims, tmp_path):
    """A worker takes several GB."""
    steps = {"total": "SELECT count(*) AS n FROM claims"}
    for part in range(12):
        notes = (f"repeat('x', 31000000 + n % 2 + {note}) AS note{note}" for note in range(3 * part, 3 * part + 3))
        steps[f"part{part}"] = f"SELECT n, {', '.join(notes)} FROM total"
    steps["notes"] = "SELECT * FROM total" + "".join(f" JOIN part{part} USING (n)" for part in range(12))
    workflow = write(tmp_path, loop={"iterations": 1}, sinks={"out": {"from": "notes"}}, steps=steps)
    with Cluster(tmp_path / "cluster", 2, "--memory", "12GiB") as cluster:
        reason = cluster.wait_for_status(cluster.submit(workflow, claims), "its end", has_stopped)["reason"]
        assert reason.startswith("halted") and "no more than 1024 MiB" in reason and "memory" not in reason, reason


def test_a_rule_set_that_has_grown_goes_on_after_a_restart(tmp_path):
    """Each iteration adds rules that take about a twentieth of the time that one version's may take to compile."""
    more = """
        SELECT * FROM rules UNION ALL
        SELECT $iteration * 100 + value, 'abs(day' || repeat('+day', 120) || ') > ' || ($iteration * 100 + value), 1
        FROM range(8)
    """
    workflow = write(
        tmp_path,
        inputs={"today": TODAY},
        loop={"iterations": 41},
        state={"rules": {"start": "SELECT 0 AS rule_id, 'day > 1' AS predicate, 1 AS weight", "next": more}},
        steps={"days": "SELECT quarter AS day FROM today", "total": "SELECT sum(rule_score(rules)) AS n FROM days"},
        sinks={"out": {"from": "total"}},
    )
    add_batches(tmp_path / "data", *range(1, 41))
    with Cluster(tmp_path / "cluster", 2) as cluster:
        run = cluster.submit(workflow, tmp_path / "data")
        cluster.wait_for_version(run, 40)
        baton("down", "--dir", cluster.folder)
        add_batches(tmp_path / "data", 41)
        cluster.up()
        assert_finishes(cluster, run)
