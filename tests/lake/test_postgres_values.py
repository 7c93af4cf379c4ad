"""A copy of PostgreSQL's tables is a state that they really had, and its values mean what they do there."""

import contextlib
import json
import shutil
import threading
from decimal import Decimal

import pytest

from harness import Cluster, Processes, baton, wait_for
from harness.postgres import Postgres

from .conftest import Lake
from .test_captured import table

UUID = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"
COPY = "CREATE TABLE b AS TABLE a"
PARTS = "CREATE TABLE b (n int) PARTITION BY RANGE (n); CREATE TABLE low PARTITION OF b FOR VALUES FROM (1) TO (101)"
FUNCTION = "CREATE OR REPLACE FUNCTION most() RETURNS int LANGUAGE sql STABLE AS"
# How `b` gets the 100 rows of `a`, and how it gets its 150.
RELOADS = {
    "truncated": (COPY, "TRUNCATE b; INSERT INTO b TABLE a"),
    "rewritten": (COPY, "INSERT INTO b SELECT generate_series(101, 150); ALTER TABLE b ALTER n TYPE bigint"),
    "swapped": (COPY, "CREATE TABLE c AS TABLE a; DROP TABLE b; ALTER TABLE c RENAME TO b"),
    "refreshed": ("CREATE MATERIALIZED VIEW b AS TABLE a", "REFRESH MATERIALIZED VIEW b"),
    "renamed": (
        "CREATE MATERIALIZED VIEW b AS TABLE a; CREATE MATERIALIZED VIEW c AS SELECT generate_series(1, 150) n",
        "ALTER TABLE b RENAME TO gone; ALTER TABLE c RENAME TO b",
    ),
    "replaced": (
        "CREATE VIEW b AS SELECT generate_series(1, 100) n",
        "CREATE OR REPLACE VIEW b AS SELECT generate_series(1, 150) n",
    ),
    "recalculated": (
        f"{FUNCTION} 'SELECT 100'; CREATE VIEW b AS SELECT generate_series(1, most()) n",
        f"LOCK b; {FUNCTION} 'SELECT 150'",
    ),
    "attached": (
        f"{PARTS}; INSERT INTO b TABLE a; CREATE TABLE high AS SELECT generate_series(101, 150) n",
        "LOCK b; ALTER TABLE b ATTACH PARTITION high DEFAULT",
    ),
}


@pytest.fixture(scope="module")
def database():
    with Postgres() as server:
        yield server


@pytest.fixture(scope="module")
def connected(database, tmp_path_factory):
    folder = tmp_path_factory.mktemp("connected")
    (folder / "data").mkdir()
    with Cluster(folder / "cluster", 2, BATON_POSTGRES_CLAIMS=database.url) as cluster:
        yield Lake(cluster, folder)


def values(lake, name, query, **more):
    return lake.read({"t": table(name), **more}, {"s": query})["s"].column(0).to_pylist()


@contextlib.contextmanager
def committed_once_awaited(database, statements):
    with database.connect() as session:
        session.execute(f"BEGIN; {statements}")

        def commit():
            wait_for("a reader", lambda: database.query("SELECT 1 FROM pg_locks WHERE NOT granted"))
            session.execute("COMMIT")

        (owner := threading.Thread(target=commit)).start()
        yield
        owner.join()


@pytest.mark.parametrize("read", ["b", "behind"])
@pytest.mark.parametrize("how", RELOADS)
def test_a_table_that_is_being_reloaded_is_of_the_others_moment(connected, database, how, read):
    schema, (setup, change) = f"{how}_{read}", RELOADS[how]
    database.query(
        f"""CREATE SCHEMA {schema}; SET search_path = {schema};
        CREATE TABLE a AS SELECT generate_series(1, 100) n; {setup};
        CREATE FUNCTION f() RETURNS SETOF int LANGUAGE plpgsql
            AS 'BEGIN RETURN QUERY SELECT n::int FROM {schema}.b; END';
        CREATE VIEW behind AS SELECT f() AS n"""
    )
    change = f"SET search_path = {schema}; INSERT INTO a SELECT generate_series(101, 150); {change}"
    with committed_once_awaited(database, change):
        query = "SELECT count(*) AS n FROM t UNION ALL SELECT count(*) FROM u"
        assert values(connected, f"{schema}.a", query, u=table(f"{schema}.{read}")) == [150, 150]


def test_a_view_that_is_refreshed_concurrently_is_read_at_the_first_attempt(connected, database):
    database.query(
        """CREATE TABLE live AS SELECT 1 n; CREATE MATERIALIZED VIEW watched AS TABLE live;
        CREATE UNIQUE INDEX ON watched (n); CREATE VIEW slow AS SELECT 1 n FROM pg_advisory_xact_lock_shared(7)"""
    )
    with database.connect() as session:
        session.execute("SELECT pg_advisory_lock(7)")

        def refresh():
            wait_for("a reader", lambda: database.query("SELECT 1 FROM pg_locks WHERE NOT granted"))
            database.query("INSERT INTO live VALUES (2); REFRESH MATERIALIZED VIEW CONCURRENTLY watched")
            session.execute("SELECT pg_advisory_unlock(7)")

        (job := threading.Thread(target=refresh)).start()
        assert values(connected, "slow", "SELECT u.n FROM t, u", u=table("watched")) == [1]
        job.join()


def test_an_address_is_written_as_postgresql_writes_it(connected, database):
    addresses = ["10.0.0.1", "10.1.0.0/16", "2001:db8::1"]
    database.query(f"CREATE TABLE hosts AS SELECT unnest(ips) AS ip, ips FROM (SELECT ARRAY{addresses}::inet[]) t(ips)")
    assert connected.read({"t": table("hosts")})["t"].to_pylist() == [{"ip": it, "ips": addresses} for it in addresses]


def test_a_comparison_that_text_would_answer_otherwise_is_refused(connected, database):
    database.query(
        """CREATE EXTENSION citext; CREATE TYPE risk AS ENUM ('low', 'high');
        CREATE COLLATION loose (provider = icu, locale = 'und-u-ks-level1', deterministic = false);
        CREATE TABLE typed (r risk, mail citext, ip inet, doc jsonb,
            town text COLLATE "sv-x-icu", who text COLLATE loose);
        INSERT INTO typed VALUES ('high', 'Ann@x', '9.0.0.1', '{"a": 1.0}', 'Åre', 'Zoë')"""
    )
    for query, kind in {
        "SELECT max(r) AS r FROM t": "risk",
        "SELECT r FROM t WHERE r > 'low'": "risk",
        "SELECT r FROM t WHERE mail = 'ann@x'": "citext",
        "SELECT r FROM t WHERE mail IN ('ann@x', 'b', 'c', 'd', 'e')": "citext",
        "SELECT r FROM t WHERE mail LIKE 'ann%'": "citext",
        "SELECT r FROM t WHERE mail LIKE '%a_n%'": "citext",
        "SELECT r FROM t WHERE mail ~ 'an+'": "citext",
        "SELECT DISTINCT mail FROM t": "citext",
        """SELECT r FROM t WHERE doc = '{"a": 1}'""": "jsonb",
        "SELECT r FROM t ORDER BY town LIMIT 1": 'text COLLATE "sv-x-icu"',
        "SELECT r FROM t WHERE who = 'zoe'": 'text COLLATE "loose"',
    }.items():
        workflow = connected.workflow({"t": table("typed")}, {"s": query})
        refused = connected.cluster.command("submit", workflow, "--data", connected.root, check=False)
        assert f"its type {kind} does" in refused.output, query
    sound = "SELECT r FROM t WHERE r = 'high' AND lower(mail || '') = 'ann@x' AND r || '' < 'low' AND doc LIKE '%1.0%'"
    assert values(connected, "typed", f"{sound} GROUP BY r, ip, town") == ["high"]
    assert values(connected, "typed", "SELECT r FROM t WHERE lower(mail) = 'ann@x' AND ip > '10.0.0.1'") == ["high"]
    declared = table("typed") | {"columns": {"r": "VARCHAR", "mail": "VARCHAR"}}
    assert values(connected, "typed", "SELECT max(r) AS r FROM u WHERE mail = 'Ann@x'", u=declared) == ["high"]


def test_an_item_of_an_array_of_enums_is_not_ordered_as_text(connected, database):
    database.query(
        "CREATE TYPE level AS ENUM ('low', 'high'); CREATE TABLE risks AS SELECT '{high}'::level[] AS levels"
    )
    assert values(connected, "risks", "SELECT levels[1] = 'high' AS v FROM t") == [True]
    for item in "levels[1]", "array_reverse(levels[1:2])[1]":
        workflow = connected.workflow({"t": table("risks")}, {"s": f"SELECT {item} > 'low' AS v FROM t"})
        refused = connected.cluster.command("submit", workflow, "--data", connected.root, check=False)
        assert "cannot be ordered" in refused.output


def test_a_table_whose_rows_no_policy_shows_is_refused(connected, database):
    database.query(
        "CREATE TABLE hidden AS SELECT generate_series(1, 3) n; CREATE POLICY w ON hidden FOR DELETE USING (true)"
    )
    database.query("ALTER TABLE hidden ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY")
    assert "no policy lets" in connected.refusal(table("hidden"))
    database.query("CREATE POLICY r ON hidden TO baton USING (n > 1)")
    assert values(connected, "hidden", "SELECT n FROM t") == [2, 3]


def test_a_view_that_differs_each_time_is_not_rounded(connected, database):
    database.query("CREATE VIEW drawn AS SELECT round(1 / 3.0, (random() * 19)::int + 1) AS paid")
    database.query("CREATE VIEW sampled AS SELECT paid, paid::text AS written FROM drawn")
    for _ in range(8):
        assert values(connected, "sampled", "SELECT CAST(paid AS VARCHAR) = written AS same FROM t") == [True]


def test_nor_is_a_numeric_with_very_many_places(connected, database):
    database.query("CREATE VIEW tiny AS SELECT 1e-30 AS paid; CREATE VIEW too_tiny AS SELECT 1e-80 AS paid")
    assert values(connected, "tiny", "SELECT paid FROM t") == [Decimal("1e-30")]
    assert "`paid`" in connected.refusal(table("too_tiny"))


def test_a_plain_numeric_has_the_places_that_it_is_stored_with(connected, database):
    database.query("CREATE TABLE plain AS SELECT 1001::numeric AS id, 12000000.50 AS amount, 1.15 AS rate")
    for item in "'P-' || id", "amount || ''", "amount * amount", "amount * rate * rate * rate":
        assert [tuple(values(connected, "plain", f"SELECT {item} AS v FROM t"))] == database.query(
            f"SELECT {item} FROM plain"
        )
    database.query("CREATE TABLE copied (LIKE plain)")
    assert values(connected, "copied", "SELECT count(amount) AS n FROM t") == [0]


def test_more_places_are_taken_if_no_output_or_text_shows_them(connected, database, tmp_path):
    lake, cutoff = Lake(connected.cluster, tmp_path), table("cutoff") | {"refresh": 1}
    database.query("CREATE TABLE cutoff AS SELECT 12.75 AS c")
    compared = lake.begin(cutoff, "SELECT count(*) FILTER (WHERE c BETWEEN 12.124 AND 12.126) AS total FROM t")
    written = lake.begin(cutoff, "SELECT count(*) FILTER (WHERE c || '' = '12.75') AS total FROM t")
    database.query("INSERT INTO cutoff VALUES (12.125)")
    lake.tick(2)
    assert lake.cluster.wait_for_pause(written, "other types")["saved_version"] == 1
    lake.cluster.wait_for_phase(compared, "finished")
    assert lake.totals(compared) == [0, 1]
    lake.cluster.command("cancel", written)


def test_a_refresh_may_bring_more_places_if_they_are_declared(connected, database, tmp_path):
    lake, source = Lake(connected.cluster, tmp_path), table("finer") | {"refresh": 1}
    database.query("CREATE TABLE finer AS SELECT 12.75 AS total")
    declared = lake.begin(source | {"columns": {"total": "DECIMAL(12, 4)"}}, "SELECT total FROM t")
    plain = lake.begin(source, "SELECT total FROM t")
    database.query("UPDATE finer SET total = 12.125")
    lake.tick(2)
    lake.cluster.wait_for_phase(declared, "finished")
    assert lake.totals(declared) == [Decimal("12.75"), Decimal("12.125")]
    assert "under `columns`" in lake.cluster.wait_for_pause(plain, "other types")["reason"]
    lake.cluster.command("cancel", plain)
    workflow = lake.workflow({"t": table("finer") | {"columns": {"total": "DECIMAL(12, 2)"}}})
    assert "`total`" in lake.cluster.run(workflow, lake.root, tmp_path / "cut", check=False).output


@pytest.mark.parametrize("amounts", [["12.50", "12.75", "12.1000", "NULL"], ["10 / 3.0", "20 / 3.0", "2", "NULL"]])
def test_a_refreshed_numeric_keeps_its_type(connected, database, tmp_path, amounts):
    lake, cluster = Lake(connected.cluster, tmp_path), connected.cluster
    database.query(f"DROP TABLE IF EXISTS limits; CREATE TABLE limits AS SELECT {amounts[0]} AS total")
    inputs = {"t": table("limits") | {"refresh": 1}, "ticks": "ticks/{iteration}/"}
    lake.tick(1)
    run = cluster.submit(lake.workflow(inputs, {"totals": "SELECT total FROM t, ticks"}, len(amounts)), lake.root)
    for version, amount in enumerate(amounts[1:], 1):
        cluster.wait_for_version(run, version)
        database.query(f"UPDATE limits SET total = {amount}")
        lake.tick(version + 1)
    cluster.wait_for_phase(run, "finished")
    assert tuple(lake.totals(run)) == database.query(f"SELECT {', '.join(amounts)}")[0]


def test_a_state_that_starts_from_a_whole_numeric_keeps_fractions(connected, database):
    database.query("CREATE TABLE weights AS SELECT 1.0000 AS total")
    workflow = connected.workflow({"t": table("weights")}, {"totals": "SELECT total FROM w"}, 3)
    state = {"w": {"start": "SELECT total FROM t", "next": "SELECT total * 0.9 FROM w"}}
    workflow.write_text(json.dumps(json.loads(workflow.read_text()) | {"state": state}))
    assert connected.totals(connected.cluster.submit(workflow, connected.root)) == [1, Decimal("0.9"), Decimal("0.81")]


def test_inputs_come_from_the_kind_of_server_that_the_url_asks_for(connected, database):
    with Postgres() as standby:
        database.query("CREATE TABLE which AS SELECT 1 AS on_primary")
        standby.query("CREATE TABLE which AS SELECT 1 AS on_standby")
        standby.kill()
        (standby.data / "standby.signal").touch()
        shutil.chown(standby.data / "standby.signal", standby.data.owner())
        standby.start()
        for wanted, servers, column in [
            ("read-write", (standby, database), "on_primary"),
            ("primary", (standby, database), "on_primary"),
            (None, (standby, database), "on_primary"),
            (None, (standby,), "on_standby"),
            ("any", (standby, database), "on_standby"),
            ("read-only", (database, standby), "on_standby"),
            ("standby", (database, standby), "on_standby"),
            ("prefer-standby", (database, standby), "on_standby"),
            ("prefer-standby", (database,), "on_primary"),
        ]:
            url = database.url.replace(f"localhost:{database.port}", ",".join(f"localhost:{it.port}" for it in servers))
            workflow = connected.workflow({"t": table("which")}, {"s": f"SELECT {column} FROM t"})
            with Processes(
                BATON_POSTGRES_CLAIMS=f"{url}?target_session_attrs={wanted}" if wanted else url
            ) as processes:
                baton("check", workflow, "--data", connected.root, env=processes.env)


def test_delivery_follows_a_tables_insert_rule(connected, database, tmp_path):
    database.query(
        """CREATE TABLE front (_run text, _uid text, _version bigint, _row bigint, n bigint);
        CREATE TABLE audit (n bigint);
        CREATE RULE noted AS ON INSERT TO front DO ALSO INSERT INTO audit VALUES (NEW.n)"""
    )
    parts = {"loop": {"iterations": 1}, "steps": {"s": "SELECT 7 AS n"}, "sinks": {"s": {"from": "s"} | table("front")}}
    (tmp_path / "w.yaml").write_text(json.dumps(parts))
    connected.cluster.run(tmp_path / "w.yaml", connected.root, tmp_path / "out")
    assert database.query("SELECT n FROM front UNION ALL TABLE audit") == [(7,), (7,)]
