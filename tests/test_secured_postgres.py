"""What a secured cluster does with a PostgreSQL connection unless it is told otherwise."""

from harness.command import wait_for
from harness.postgres import Postgres
from harness.secured import SecuredCluster
from harness.small_runs import SmallRuns


def hindrance(runs, connection):
    """The complaint about the certificate that keeps a row from being delivered, or `None` once it is."""
    runs.put("t.parquet", {"n": [1]})
    sink = {"from": "t", "postgres": {"connection": connection, "table": connection}}
    run = runs.finish({"inputs": {"t": "t.parquet"}, "loop": {"iterations": 1}, "sinks": {"out": sink}})

    def outcome():
        [delivery] = runs.cluster.status(run)["deliveries"]
        return (delivery["version"] or "certificate" in (delivery["reason"] or "")) and delivery

    delivery = wait_for("the delivery or its failure", outcome)
    return None if delivery["version"] else delivery["reason"]


def test_a_url_without_sslmode_checks_its_server_and_sends_no_plain_text(tmp_path):
    with Postgres() as database:
        ends = {"BARE": "", "KNOWN": f"?sslrootcert={database.authority}", "LAX": "?sslmode=prefer", "PLAIN": ""}
        urls = {f"BATON_POSTGRES_{name}": database.url + end for name, end in ends.items()}
        with SecuredCluster(tmp_path, 2, **urls) as cluster:
            runs = SmallRuns(cluster, tmp_path)
            assert hindrance(runs, "known") is None
            assert hindrance(runs, "bare")
            database.reconfigure("hostnossl all all all scram-sha-256")
            assert hindrance(runs, "lax") is None and hindrance(runs, "plain")


def test_a_connection_for_delivery_is_not_thereby_open_for_reading(tmp_path):
    def reading(connection):
        source = {"postgres": {"connection": connection, "table": "payroll"}}
        return {"inputs": {"t": source}, "loop": {"iterations": 1}, "sinks": {"out": {"from": "t"}}}

    with Postgres() as database:
        database.query("CREATE TABLE payroll AS SELECT 240000 AS salary")
        with SecuredCluster(tmp_path, 2, BATON_POSTGRES_QUEUE=f"{database.url}?sslmode=require") as cluster:
            runs = SmallRuns(cluster.analyst("bob"), tmp_path)
            assert hindrance(runs, "queue") is None
            assert "only for delivery" in runs.refusal("submit", runs.file(reading("queue")), "--data", runs.data)
        cluster.processes.env |= database.for_secured("hr")
        with cluster:
            runs = SmallRuns(cluster.analyst("bob"), tmp_path)
            assert runs.column(runs.submit(reading("hr")), "salary") == [240000]
            assert "only for delivery" in runs.refusal("submit", runs.file(reading("queue")), "--data", runs.data)
