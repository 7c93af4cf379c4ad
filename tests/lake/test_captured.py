"""Tables of PostgreSQL and of other runs are read as they were at submission, by those who may."""

import datetime
import json
import threading
from decimal import Decimal

import pytest

from faults.fleet import Fleet, kill, start
from harness import Cluster, Processes, baton
from harness.postgres import Postgres
from harness.secured import SecuredCluster

from .conftest import Lake, rows

# A type, a value of it, and what a workflow sees.
VALUES = [
    ("boolean", "t", True),
    ("smallint", "-3", -3),
    ("bigint", str(2**63 - 1), 2**63 - 1),
    ("real", "0.5", 0.5),
    ("double precision", "-Infinity", float("-inf")),
    ("numeric(12, 2)", "-0.1", Decimal("-0.10")),
    ("numeric(2, -3)", "99000", Decimal(99000)),
    ("numeric", "123456789012345678901234.56789", Decimal("123456789012345678901234.56789")),
    ("amount", "1.25", Decimal("1.25")),
    ("text", "", ""),
    ("char(5)", "ü", "ü"),
    ("verdict", "fraud", "fraud"),
    ("jsonb", '{"a":1}', '{"a": 1}'),
    ("bytea", "\\x00ff", b"\0\xff"),
    ("date", "0001-01-01", datetime.date(1, 1, 1)),
    ("time", "23:59:59.5", datetime.time(23, 59, 59, 500000)),
    ("timestamp", "1969-12-31 23:00", datetime.datetime(1969, 12, 31, 23)),
    ("timestamptz", "2027-01-01 01:00+01", datetime.datetime(2027, 1, 1, tzinfo=datetime.UTC)),
    ("integer[]", "{1,NULL}", [1, None]),
    ("verdict[]", "{}", []),
    ("numeric[]", "{1,0.125}", [Decimal(1), Decimal("0.125")]),
]


def table(name, connection="claims"):
    return {"postgres": {"connection": connection, "table": name}}


@pytest.fixture(scope="module")
def database():
    with Postgres() as server:
        server.query("CREATE SCHEMA fraud; CREATE TYPE verdict AS ENUM ('fraud'); CREATE DOMAIN amount numeric(9, 2)")
        yield server


@pytest.fixture(scope="module")
def connected(database, tmp_path_factory):
    folder = tmp_path_factory.mktemp("connected")
    (folder / "data").mkdir()
    with database.pooler() as pooler, Cluster(folder / "cluster", 2, BATON_POSTGRES_CLAIMS=pooler) as cluster:
        yield Lake(cluster, folder)


def test_each_type_keeps_its_meaning_also_by_way_of_another_run(connected, database):
    columns = ", ".join(f"'{text}'::{kind} AS c{place}" for place, (kind, text, _) in enumerate(VALUES))
    database.query(f'CREATE TABLE fraud."All Types" AS SELECT {columns}; INSERT INTO fraud."All Types" DEFAULT VALUES')
    got = connected.read({"t": table("fraud.All Types")})["t"]
    assert [column.to_pylist() for column in got.columns] == [[value, None] for *_, value in VALUES]

    workflow = connected.workflow({"t": table("fraud.All Types")})
    run = connected.cluster.submit(workflow, connected.root)
    connected.cluster.wait_for_phase(run, "finished")
    assert connected.read({"t": {"run": run, "table": "sinks/t"}})["t"] == got
    with Processes(BATON_POSTGRES_CLAIMS=database.url) as processes:
        baton("check", workflow, "--data", connected.root, env=processes.env)


def test_what_cannot_be_read_is_refused_by_name(connected, database):
    for number, (value, cause) in enumerate(
        [
            ("interval '1 day'", "`odd` has the type interval"),
            ("date 'infinity'", "`odd` has a value"),
            ("timestamp '-infinity'", "`odd` has a value"),
            ("numeric 'NaN'", "`odd` has a value"),
            ("1e38", "`odd` has a value"),
            ("ARRAY[[1], [2]]", "`odd` has a value"),
            ("1 / (20000 - n)", "SQLSTATE 22012"),
        ]
    ):
        database.query(f"CREATE VIEW odd{number} AS SELECT {value} AS odd FROM generate_series(1, 20000) n")
        assert cause in connected.refusal(table(f"odd{number}")), value
    assert 'no table or view "absent"' in connected.refusal(table("absent"))
    assert "BATON_POSTGRES_OTHER" in connected.refusal(table("odd0", "other"))
    assert "`table` cannot be" in connected.refusal(table('odd0"; DROP VIEW odd0; --'))
    assert "only one source" in connected.refusal(table("odd0") | {"path": "t/"})


def test_tables_are_of_one_moment_while_they_change(connected, database):
    database.query("CREATE TABLE paid AS SELECT generate_series(1, 100000) n; CREATE TABLE due (n int)")
    done = threading.Event()

    def move_rows():
        with database.connect() as session:
            while not done.wait(0.002):
                one = "DELETE FROM paid WHERE ctid = (SELECT ctid FROM paid LIMIT 1) RETURNING n"
                session.execute(f"WITH one AS ({one}) INSERT INTO due SELECT n FROM one")

    inputs = {"paid": table("paid"), "due": table("due")}
    steps = {"sums": "SELECT (SELECT sum(n) FROM paid) AS a, (SELECT coalesce(sum(n), 0) FROM due) AS b"}
    seen = connected.read(inputs, steps)["sums"].to_pylist()
    (mover := threading.Thread(target=move_rows)).start()
    try:
        seen += [connected.read(inputs, steps)["sums"].to_pylist()[0] for _ in range(3)]
    finally:
        done.set()
        mover.join()
    assert {it["a"] + it["b"] for it in seen} == {sum(range(100001))} and seen[0] != seen[-1]


def test_a_run_keeps_its_rows_through_a_kill_though_their_sources_are_gone(database, tmp_path):
    database.query("CREATE TABLE fraud.verdicts AS SELECT n, md5(n::text) AS note FROM generate_series(1, 200000) n")
    counter = {"start": "SELECT 10 AS n", "next": "SELECT n + 10 FROM counter"}
    (tmp_path / "first.yaml").write_text(json.dumps({"loop": {"iterations": 3}, "state": {"counter": counter}}))
    with Fleet(tmp_path, 3, members=1, BATON_CACHE_DISK="0", BATON_POSTGRES_CLAIMS=database.url) as fleet:
        lake, first = Lake(fleet, tmp_path), fleet.submit(tmp_path / "first.yaml", tmp_path)
        fleet.wait_for_phase(first, "finished")
        newest = {"run": first, "table": "state/counter"}
        assert "has not saved a version 4" in lake.refusal(newest | {"version": 4})
        assert "it has state/counter" in lake.refusal(newest | {"table": "counter"})
        sources = [table("fraud.verdicts"), newest, newest | {"version": 2}]
        runs = [lake.begin(source, "SELECT sum(n) AS total FROM t") for source in sources]
        shown = json.loads(fleet.command("show", runs[1], "--json").stdout)["inputs"][0]
        assert (shown["path"], shown["version"]) == (f"run:{first}/state/counter", 3)

        database.query("DROP TABLE fraud.verdicts")
        fleet.command("delete", first)
        assert f"there is no run {first}" in lake.refusal(newest)
        kill(fleet.workers)
        start(fleet.workers)
        lake.tick(2)
        assert [lake.totals(run) for run in runs] == [[sum(range(200001))] * 2, [30, 30], [20, 20]]


def test_sweeps_and_forks_have_the_first_rows_unless_they_refresh_them(connected, database):
    database.query("CREATE TABLE rates AS SELECT 1 AS n")
    workflow = connected.workflow({"t": table("rates")}, {"totals": "SELECT n * $times AS total FROM t"}, 2)
    workflow.write_text(json.dumps(json.loads(workflow.read_text()) | {"params": {"times": 1}}))
    swept = connected.cluster.command("sweep", workflow, "--data", connected.root, "--set", "times=2,3", "--json")
    runs = [json.loads(line)["id"] for line in swept.stdout.splitlines()]
    assert [connected.totals(run) for run in runs] == [[2, 2], [3, 3]]
    database.query("UPDATE rates SET n = 10")
    forks = [connected.cluster.command("fork", runs[1], "--at", 1, *more) for more in ([], ["--refresh", "t"])]
    connected.cluster.command("delete", runs[1])
    assert [connected.totals(fork.stdout.strip()) for fork in forks] == [[3], [30]]


def test_a_refresh_names_the_input_that_cannot_be_read(connected, database):
    database.query("CREATE TABLE dropped AS SELECT 1 AS n")
    cluster, workflow = connected.cluster, connected.workflow({"t": table("dropped") | {"refresh": 2}}, None, "endless")
    run = cluster.submit(workflow, connected.root)
    database.query("DROP TABLE dropped")
    cluster.wait_for_status(run, "the reason", lambda it: "input `t` cannot be read" in (it["reason"] or ""))
    cluster.command("cancel", run)


def test_rows_stay_with_those_who_may_use_their_connection(database, tmp_path):
    database.query("CREATE TABLE informers AS SELECT 'classified' AS name")
    with SecuredCluster(
        tmp_path,
        2,
        "--restrict-postgres",
        "claims=siu",
        **database.for_secured("claims", "open"),
    ) as cluster:
        insider, outsider = (
            Lake(cluster.analyst("ann", "--groups", "siu"), tmp_path),
            Lake(cluster.analyst("bob"), tmp_path),
        )
        source = table("informers")
        for _ in range(3):
            assert "group" in outsider.refusal(source)
            run = insider.cluster.submit(insider.workflow({"t": source}), insider.root)
            insider.cluster.wait_for_phase(run, "finished")
            assert "restricted to groups" in outsider.cluster.command("status", run, check=False).output
            source = {"run": run, "table": "sinks/t"}
        assert rows(insider.read({"t": source})["t"]) == [[("name", "classified")]]

        delivery = {"from": "t", "postgres": {"connection": "claims", "table": "delivered"}}
        parts = {"inputs": {"t": source}, "loop": {"iterations": 1}, "sinks": {"out": delivery}}
        (tmp_path / "w.yaml").write_text(json.dumps(parts))
        insider.cluster.run(tmp_path / "w.yaml", insider.root, tmp_path / "out")
        assert insider.read({"t": table("delivered", "open")}, {"s": "SELECT name FROM t"})["s"][
            "name"
        ].to_pylist() == ["classified"]
        assert "holds the rows of runs" in outsider.refusal(table("delivered", "open"))
