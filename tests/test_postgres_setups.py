"""PostgreSQL as people set it up: with triggers, policies, views, a pooler, and certificates made by its manual."""

import contextlib
import json
import subprocess

import psycopg
import pytest
import yaml

from harness import Cluster, wait_for
from harness.postgres import Postgres, make_certificate

ADDED = "_run text, _uid text, _version bigint, _row bigint"
FOUR = "SELECT value AS id FROM range(1, 5)"


@pytest.fixture(scope="module")
def database():
    with Postgres() as database:
        with database.connect("admin") as admin:
            admin.execute("CREATE DATABASE latin OWNER baton ENCODING 'WIN1252' TEMPLATE template0")
        yield database


@pytest.fixture(scope="module")
def cluster(database, tmp_path_factory):
    with database.pooler() as pooled:
        urls = {"claims": database.url, "pooled": pooled, "latin": database.url.replace("/claims", "/latin")}
        with start(tmp_path_factory.mktemp("setups"), urls) as cluster:
            yield cluster


def start(folder, urls):
    return Cluster(folder / "cluster", 2, **{f"BATON_POSTGRES_{name.upper()}": url for name, url in urls.items()})


def workflow(folder, table, query=FOUR, connection="claims", iterations=1):
    sinks = {"s": {"from": "s", "postgres": {"connection": connection, "table": table}}}
    path = folder / "send.yaml"
    path.write_text(yaml.safe_dump({"loop": {"iterations": iterations}, "steps": {"s": query}, "sinks": sinks}))
    return path


def send(cluster, folder, *arguments, **options):
    return cluster.wait_for_delivery(cluster.submit(workflow(folder, *arguments, **options), folder))


def trigger(table, moment, body):
    return (
        f"CREATE FUNCTION on_{table}() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {body} END $$;"
        f"CREATE TRIGGER it {moment} INSERT ON {table} FOR EACH ROW EXECUTE FUNCTION on_{table}()"
    )


DROP = "IF NEW.id > 2 THEN RETURN NULL; END IF;"
# What the sink's table is, its trigger, and how many of four rows are then stored, and are not taken.
TRIGGERS = {
    "drops": ("TABLE drops () INHERITS (drops_all)", "BEFORE", f"{DROP} RETURN NEW;", 2, 2),
    "routes": ("TABLE routes (LIKE routes_all)", "BEFORE", "INSERT INTO routes_all SELECT NEW.*; RETURN NULL;", 4, 4),
    "sifts": (
        "VIEW sifts AS TABLE sifts_all",
        "INSTEAD OF",
        f"{DROP} INSERT INTO sifts_all SELECT NEW.*; RETURN NEW;",
        2,
        2,
    ),
}


@pytest.mark.parametrize("table", TRIGGERS)
def test_rows_that_a_table_does_not_take_are_counted_and_not_sent_again(table, database, cluster, tmp_path):
    relation, moment, body, stored, not_taken = TRIGGERS[table]
    database.query(f"CREATE TABLE {table}_all ({ADDED}, id bigint); CREATE {relation}; {trigger(table, moment, body)}")
    path = workflow(tmp_path, table, iterations=3)
    done = cluster.command("run", path, "--data", tmp_path, "--out", tmp_path / "out", "--json")
    assert json.loads(done.stdout)["deliveries"][0]["rows_not_taken"] == 3 * not_taken
    assert f"but for {3 * not_taken} rows that a trigger dropped or put elsewhere" in done.stderr
    want = [(version, claim + 1) for version in (1, 2, 3) for claim in range(stored)]
    assert database.query(f"SELECT _version, id FROM {table}_all ORDER BY 1, 2") == want


ODD = r"""SELECT value AS id, 'a' || chr(9) || chr(10) || chr(13) || '\N ''ü' AS note, ['x', NULL, '{"\,'] AS words,
          decode('00ff', 'hex') AS bytes, nullif(value % 2, 0) * 1e-1 AS share FROM range(9000)"""


def test_a_table_with_policies_and_a_view_get_the_same_rows_as_a_plain_table(database, cluster, tmp_path):
    assert send(cluster, tmp_path, "plain", ODD)["rows_not_taken"] == 0
    with database.connect("admin") as admin:
        admin.execute(
            "CREATE TABLE guarded (LIKE plain); ALTER TABLE guarded ENABLE ROW LEVEL SECURITY;"
            "ALTER TABLE guarded ALTER _row ADD GENERATED ALWAYS AS IDENTITY;"
            "CREATE POLICY positive ON guarded WITH CHECK (id >= 0);"
            "CREATE TABLE behind (LIKE plain);"
            "CREATE VIEW front AS SELECT * FROM behind WHERE id >= 0 WITH CHECK OPTION;"
            "GRANT INSERT ON guarded, front TO baton"
        )
        rows = "SELECT _row, id, note, words, bytes, share FROM {} ORDER BY 1".format
        for table, refusal in [("guarded", "row-level security policy"), ("front", "CHECK OPTION")]:
            assert send(cluster, tmp_path, table, ODD)["rows_not_taken"] == 0
            assert refusal in send(cluster, tmp_path, table, "SELECT -1 AS id")["reason"]
            assert admin.execute(rows(table)).fetchall() == admin.execute(rows("plain")).fetchall()


def test_a_view_hides_neither_a_narrow_column_nor_an_unlogged_table(database, cluster, tmp_path):
    database.query(
        f"CREATE TABLE narrow ({ADDED}, id real); CREATE VIEW of_narrow AS TABLE narrow;"
        f"CREATE UNLOGGED TABLE frail ({ADDED}, id bigint); CREATE VIEW of_frail AS TABLE frail"
    )
    assert "would change a value" in send(cluster, tmp_path, "of_narrow", "SELECT 16777217 AS id")["reason"]
    assert "ALTER TABLE frail SET LOGGED" in send(cluster, tmp_path, "of_frail")["reason"]
    assert database.query("SELECT id FROM narrow UNION ALL SELECT id FROM frail") == []


def test_delivery_through_a_pooler_in_transaction_mode(database, cluster, tmp_path):
    database.query(f"CREATE TABLE pooled ({ADDED}, id int)")
    run = cluster.submit(workflow(tmp_path, "pooled", connection="pooled", iterations=50), tmp_path)
    wait_for("every version", lambda: cluster.status(run)["deliveries"][0]["version"] == 50)
    want = [(version, claim) for version in range(1, 51) for claim in range(1, 5)]
    assert database.query("SELECT _version, id FROM pooled ORDER BY 1, 2") == want
    assert "prepared statement" not in (database.folder / "log").read_text(errors="replace")


WIDE = "SELECT " + ", ".join(f"{number} AS c{number}" for number in range(1100))


@pytest.mark.parametrize(
    ("table", "connection", "query", "cause"),
    [
        ("cities", "latin", "SELECT 'Łódź' AS city", "its encoding lacks a character"),
        pytest.param("wide", "claims", WIDE, "a row is too big", id="wide"),
        ("parted", "claims", FOUR, "no partition for a row"),
    ],
)
def test_an_error_names_its_cause(table, connection, query, cause, database, cluster, tmp_path):
    database.query(f"CREATE TABLE IF NOT EXISTS parted ({ADDED}, id bigint) PARTITION BY LIST (id)")
    assert cause in send(cluster, tmp_path, table, query, connection)["reason"]


@pytest.fixture
def certificates(tmp_path):
    """As in the manual's "Creating Certificates": without extensions, and with no name but the Common Name."""
    request = "req -new -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN={1} -keyout {0}.key".format
    commands = [
        f"{request(*it)} -x509 -out {it[0]}.crt" for it in [("self", "localhost"), ("root", "ca"), ("twin", "ca")]
    ]
    for name, subject, days in [("signed", "localhost", 2), ("expired", "localhost", -1), ("client", "baton", 2)]:
        commands.append(f"{request(name, subject)} -out {name}.csr")
        commands.append(f"x509 -req -in {name}.csr -days {days} -CA root.crt -CAkey root.key -out {name}.crt")
    for command in commands:
        subprocess.run(["openssl", *command.split()], cwd=tmp_path, check=True, capture_output=True)
    make_certificate(tmp_path, "modern")
    return tmp_path


ONLY_TLS = "hostssl all all all scram-sha-256"
FULL, ELSEWHERE = "sslmode=verify-full&sslrootcert=", "host=elsewhere.test&hostaddr=127.0.0.1"
# The server's certificate and rule; and options, each with the words of its refusal, if any.
SERVERS = {
    "self-signed": (
        "self",
        ONLY_TLS,
        {
            "gssencmode=disable": None,
            "sslmode=allow": None,
            "sslmode=require": None,
            f"{FULL}./self.crt": None,
            f"{FULL}./root.crt": "certificate",
            f"{FULL}./self.crt&{ELSEWHERE}": "another host's name",
            "sslmode=disable": "no pg_hba.conf entry",
        },
    ),
    "version 1": (
        "signed",
        ONLY_TLS,
        {
            f"{FULL}./root.crt": None,
            f"{FULL}./root.crt&ssl_max_protocol_version=TLSv1.2": None,
            f"sslmode=verify-ca&sslrootcert=./root.crt&{ELSEWHERE}": None,
            f"{FULL}./root.crt&{ELSEWHERE}": "another host's name",
            "sslmode=require&sslrootcert=./twin.crt": "issuer is not in `sslrootcert`",
            "sslmode=verify-full": "issuer is not in `sslrootcert`",
        },
    ),
    "expired": ("expired", ONLY_TLS, {"sslmode=require": None, f"{FULL}./root.crt": "Expired"}),
    "by certificate": (
        "modern",
        "hostssl all all all cert",
        {
            f"{FULL}./modern-ca.crt&sslcert=./client.crt&sslkey=./client.key": None,
            f"{FULL}./modern-ca.crt&{ELSEWHERE}": "not valid for name",
            "sslmode=prefer": "requires a valid client certificate",
        },
    ),
    "plain text": ("self", "hostnossl all all all scram-sha-256", {"sslsni=1": None, "sslmode=require": "pg_hba.conf"}),
}


def libpq_connects(url):
    with contextlib.suppress(psycopg.OperationalError), psycopg.connect(url):
        return True
    return False


@pytest.mark.parametrize("server", SERVERS)
def test_a_url_connects_if_and_only_if_libpq_does(server, certificates, tmp_path):
    name, rule, cases = SERVERS[server]
    with Postgres() as database:
        with database.connect("admin") as admin:
            admin.execute(f"ALTER SYSTEM SET ssl_ca_file = '{database.folder}/root.crt'")
        files = {"server_crt": f"{name}.crt", "server_key": f"{name}.key", "root_crt": "root.crt"}
        database.reconfigure(rule, **{role: certificates / file for role, file in files.items()})
        urls = {
            f"c{n}": f"{database.url}?{options.replace('./', f'{certificates}/')}" for n, options in enumerate(cases)
        }
        with start(tmp_path, urls) as cluster:
            runs = [cluster.submit(workflow(tmp_path, name, connection=name), tmp_path) for name in urls]
            for run, (table, url), refusal in zip(runs, urls.items(), cases.values(), strict=True):
                assert libpq_connects(url) == (refusal is None), url
                delivery = cluster.wait_for_delivery(run)
                if refusal:
                    assert refusal in (delivery["reason"] or ""), url
                else:
                    assert delivery["reason"] is None, url
                    assert database.query(f"SELECT count(*) FROM {table}") == [(4,)]
