"""`baton sql`, `baton.sql`, `cluster.sql` and `POST /v1/queries`. See docs/queries.md."""

import http.client
import io
import json
import os
import re
import signal
import subprocess

import duckdb
import polars
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import baton as client
from harness import BATON, Cluster, baton, wait_for
from harness.client import Client
from harness.secured import SecuredCluster, request

ANSWERED = [
    "SELECT claim_type, count(*) AS n FROM 'claims/' GROUP BY ALL ORDER BY n DESC, claim_type",
    "SELECT claim_id, amount_cents FROM 'claims/' ORDER BY amount_cents DESC, claim_id",
    "SELECT claim_id FROM 'claims/' ORDER BY nullif(claim_id % 7, 0) DESC NULLS FIRST, -claim_id",
    "SELECT claim_id FROM 'claims/' ORDER BY nullif(claim_id % 7, 0) DESC, claim_id LIMIT 50 OFFSET 3",
    "SELECT claims.claim_id, policies.policy_id FROM 'claims/' JOIN 'policies/' USING (policy_id) ORDER BY 2 DESC, 1",
    "SELECT DISTINCT claim_type FROM 'claims/' UNION ALL SELECT 'zz' ORDER BY 1 DESC",
    "SELECT claim_id FROM 'claims/' WHERE claim_id < 0 ORDER BY 1",
]
# It has too many rows for the buffers between a worker and a reader that has stopped.
LARGE = "SELECT claim_id, n, md5(CAST(claim_id * n AS VARCHAR)) AS h FROM 'claims/', range(30) AS t(n)"
ENDLESS = "SELECT sum(a.claim_id % (b.claim_id + 7 + n)) FROM 'claims/' a, 'claims/' b, range(1000) AS t(n)"


@pytest.fixture(autouse=True)
def command_on_the_path(monkeypatch):
    monkeypatch.setenv("PATH", str(BATON.parent), prepend=os.pathsep)


def rows(cluster, query, data, *options):
    with cluster.stream("sql", query, "--data", data, "--format", "arrow", *options) as command:
        table = pa.ipc.open_stream(command.stdout).read_all()
    assert command.returncode == 0
    return table


def by_duckdb(query, data):
    return duckdb.sql(re.sub(r"'(\w+)/'", rf"'{data}/\1/*.parquet' AS \1", query)).fetchall()


def tuples(table):
    return list(zip(*(column.to_pylist() for column in table.columns), strict=True))


@pytest.mark.parametrize("query", ANSWERED)
def test_rows_come_in_the_written_order_by_every_plan(cluster, other_ways, claims, query):
    wanted = by_duckdb(query, claims)
    assert tuples(rows(cluster, query, claims)) == wanted
    for other in cluster, other_ways["grid"], other_ways["spilling"]:
        assert tuples(rows(other, query, claims, "--workers", other.width)) == wanted


def test_without_an_order_every_row_comes_once(cluster, other_ways, claims):
    query = "SELECT claim_id, claim_type FROM 'claims/' WHERE claim_id % 5 > 0"
    for other in cluster, other_ways["grid"]:
        assert sorted(tuples(rows(other, query, claims, "--workers", other.width))) == sorted(by_duckdb(query, claims))


@pytest.mark.parametrize("limit", [0, 5, 25, 1000])
def test_a_bare_limit_takes_the_first_rows_and_spoils_no_cache(cluster, tmp_path, limit):
    for folder in "p", "c":
        (tmp_path / folder).mkdir()
    for file in range(3):
        numbers = range(60 - 20 * file, 40 - 20 * file, -1)
        pq.write_table(pa.table({"n": numbers}), tmp_path / f"p/{file}.parquet", row_group_size=4)
        (tmp_path / f"c/{file}.csv").write_text("n\n" + "".join(f"{n}\n" for n in numbers))
    for folder in "p", "c":
        first = rows(cluster, f"SELECT n FROM '{folder}/' LIMIT {limit}", tmp_path)["n"].to_pylist()
        assert sorted(first, reverse=True) == list(range(60, 0, -1))[:limit]
        assert tuples(rows(cluster, f"SELECT count(*), sum(n) FROM '{folder}/'", tmp_path)) == [(60, 1830)]


def test_describe_and_the_formats(cluster, tmp_path):
    (tmp_path / "t.csv").write_text('id,it\'s,day\n1,=1+1,2024-01-31\n2,"a,b",\n')

    def sql(query, *options):
        return cluster.command("sql", query, "--data", tmp_path, *options).stdout

    assert sql("DESCRIBE 't.csv'", "--format", "csv") == "column_name,column_type\nid,BIGINT\nit's,VARCHAR\nday,DATE\n"
    assert sql("describe SELECT id > 1 AS b FROM 't.csv';").split() == ["column_name", "column_type", "b", "BOOLEAN"]
    assert sql("SELECT * FROM 't.csv' ORDER BY id", "--format=csv") == "id,it's,day\n1,'=1+1,2024-01-31\n2,\"a,b\",\n"
    lines = sql(f"SELECT t.*, 1 AS _version FROM '{tmp_path}/t.csv' ORDER BY id DESC", "--json").splitlines()
    assert [json.loads(line) for line in lines] == [
        {"id": 2, "it's": "a,b", "day": None, "_version": 1},
        {"id": 1, "it's": "=1+1", "day": "2024-01-31", "_version": 1},
    ]


def test_a_rewritten_csv_file_gets_its_types_anew(cluster, tmp_path):
    for cell, wanted in ("123", "BIGINT"), ("1.5", "DOUBLE"), ("123", "BIGINT"):
        (tmp_path / "t.csv").write_text(f"n\n{cell}\n")
        os.utime(tmp_path / "t.csv", (1, 1))
        assert tuples(rows(cluster, "DESCRIBE 't.csv'", tmp_path)) == [("n", wanted)]


def test_a_workflow_is_read_as_in_its_first_iteration(cluster, tmp_path):
    for batch in 1, 2:
        (tmp_path / f"feed/{batch}").mkdir(parents=True)
        pq.write_table(pa.table({"x": [batch, 10 * batch]}), tmp_path / f"feed/{batch}/a.parquet")
        (tmp_path / f"feed/{batch}/_SUCCESS").touch()
    (tmp_path / "w.yaml").write_text("""
inputs: {feed: "feed/{iteration}/", unread: absent/}
params: {bonus: 1}
loop: {iterations: 5, in_flight: 2}
state:
  rules: {start: "SELECT 1 AS rule_id, 'x > 5' AS predicate, 3 AS weight", next: "SELECT 1, 'true', 4"}
carry:
  seen: {key: [x], start: "SELECT 10::BIGINT AS x, 7 AS n", update: "SELECT x, 1 FROM feed"}
steps:
  scored: SELECT x, n, rule_score(rules) + $bonus AS s, $iteration AS i, $last AS l FROM feed LEFT JOIN seen USING (x)
  broken: SELECT y FROM feed
""")
    options = "--workflow", tmp_path / "w.yaml"
    got = rows(cluster, "SELECT * FROM scored ORDER BY x", tmp_path, *options, "--set", "bonus=100")
    assert tuples(got) == [(1, None, 100, 1, False), (10, 7, 103, 1, False)]
    refused = cluster.command("sql", "SELECT * FROM broken", "--data", tmp_path, *options, check=False)
    assert refused.returncode == 1 and "w.yaml:11:18: step `broken`" in refused.stderr
    refused = cluster.command("sql", "SELECT 1\nFROM scoerd", "--data", tmp_path, *options, check=False)
    assert "the query:2:6: there is no table `scoerd`" in refused.stderr and "did you mean `scored`" in refused.stderr


def test_an_input_with_options_or_from_a_run_comes_from_a_workflow(cluster, tmp_path):
    (tmp_path / "t.csv").write_text("n\n1\n2\n3\nnone\n4\n5\nx\n")
    assert "--workflow" in cluster.command("sql", "FROM 't.csv'", "--data", tmp_path, check=False).stderr
    (tmp_path / "w.yaml").write_text("inputs: {t: {path: t.csv, csv: {nulls: [none, x]}}}\nsinks: {o: {from: t}}")
    run = cluster.submit(tmp_path / "w.yaml", tmp_path)
    cluster.wait_for_phase(run, "finished")
    (tmp_path / "later.yaml").write_text(f"inputs: {{t: {{run: {run}, table: sinks/o}}}}")
    for file in "w.yaml", "later.yaml":
        assert tuples(rows(cluster, "SELECT sum(n) FROM t", tmp_path, "--workflow", tmp_path / file)) == [(15,)]


@pytest.mark.parametrize(
    ("query", "words"),
    [
        ("SELECT * FROM claims", "FROM 'claims/'"),
        ("SELECT * FROM 'absent/'", "the query:1:16: input `absent/`"),
        ("SELECT * FROM '../claims/'", "leads out of the data root"),
        ("SELECT * FROM (SELECT * FROM 'claims/' LIMIT 5) t", "ORDER BY"),
        ("DROP TABLE claims", "one SELECT, DESCRIBE or SUMMARIZE"),
        ("", "one SELECT, DESCRIBE or SUMMARIZE"),
        ("SELECT 1 // (claim_id - 77777) FROM 'claims/'", "zero"),
    ],
)
def test_an_error_comes_in_place_of_all_rows(cluster, claims, query, words):
    done = cluster.command("sql", query, "--data", claims, "--format", "csv", "--workers", 3, check=False)
    assert (done.returncode, done.stdout) == (1, "") and words in done.stderr


def test_without_a_cluster_and_without_a_loop(tmp_path):
    (tmp_path / "t.csv").write_text("id\n1\n2\n")
    assert baton("sql", "SELECT sum(id) AS s FROM 't.csv'", "--data", tmp_path).stdout.split() == ["s", "3"]
    (tmp_path / "w.yaml").write_text("inputs: {t: t.csv}\nsinks: {t: {from: t}}")
    baton("run", tmp_path / "w.yaml", "--data", tmp_path, "--out", tmp_path / "out", "--workers", 2)
    assert tuples(pq.read_table(tmp_path / "out/sinks/t")) == [(1, 1), (1, 2)]


def test_python(cluster, claims):
    query = "SELECT claim_id, note FROM 'claims/' JOIN Notes USING (claim_id) ORDER BY 1 DESC"
    notes = polars.DataFrame({"claim_id": [5, 6, -1], "note": ["<b>", None, "x"]})
    for sql in client.sql, client.Cluster(cluster.file).sql:
        answer = sql(query, data=claims, notes=notes)
        assert answer.to_polars().rows() == [(6, None), (5, "<b>")]
    assert "<td>6</td><td>NULL</td></tr><tr><td>5</td><td>&lt;b&gt;</td>" in answer._repr_html_()
    assert tuples(sql("SELECT sum(claim_id) FROM notes", notes=notes.head(1).to_pandas()).to_arrow()) == [(5,)]
    # Its batches come through several pipes.
    many = sql("SELECT claim_id, notes FROM 'claims/' ORDER BY 1 DESC", data=claims).to_arrow()
    assert many["claim_id"].num_chunks > 3 and many["claim_id"].to_pylist() == list(range(99_999, -1, -1))
    assert sql("SELECT 1 AS n WHERE false").to_arrow().shape == (0, 1)
    with pytest.raises(client.WorkflowError) as refusal:
        sql("SELECT absent FROM notes", notes=notes)
    assert [(it.line, it.column) for it in refusal.value.diagnostics] == [(1, 8)]
    with pytest.raises(client.BatonError, match="zero"):
        sql("SELECT 1 // (claim_id - 5) FROM notes", notes=notes)


def test_http(cluster, claims):
    address, body = cluster.nodes("worker")[0]["address"], {"sql": ANSWERED[1], "data": str(claims)}

    def ask(options, body=body):
        return request(address, "POST", f"/v1/queries{options}", body=body)

    wanted = by_duckdb(ANSWERED[1], claims)
    assert tuples(pa.ipc.open_stream(ask("?format=arrow").content).read_all()) == wanted
    assert [json.loads(line)["claim_id"] for line in ask("").content.splitlines()] == [row[0] for row in wanted]
    as_csv = ask("?format=csv")
    assert len(polars.read_csv(io.BytesIO(as_csv.content))) == int(as_csv.headers["baton-rows"]) == len(wanted)
    refused = ask("", {"sql": "SELECT x"})
    assert (refused.status, refused.json["diagnostics"][0]["column"]) == (422, 8)
    # It has no chunks, so a part of an answer would look like the whole.
    old = type("Old", (http.client.HTTPConnection,), {"_http_vsn": 10, "_http_vsn_str": "HTTP/1.0"})(address)
    old.request("POST", "/v1/queries", json.dumps(body), {"Content-Type": "application/json", "Host": address})
    with old.getresponse() as refused:
        assert refused.status == 400 and b"needs HTTP/1.1" in refused.read()


@pytest.fixture
def own(tmp_path):
    """A cluster, and a client that asks only its first worker."""
    with Cluster(tmp_path / "cluster", 3, threads=1) as cluster:
        yield cluster, Client(cluster.nodes("worker")[0]["address"], 3)


def epochs(worker):
    metrics = request(worker["address"], "GET", "/metrics").content.decode()
    return int(float(re.search(r"^baton_worker_runs\S* (\S+)", metrics, re.MULTILINE)[1]))


def await_epochs(workers, count):
    wait_for(f"{count} epochs on each worker", lambda: all(epochs(worker) == count for worker in workers))


@pytest.mark.parametrize("victim", [0, 1])
def test_a_worker_dies_before_the_first_row(own, claims, victim):
    cluster, _ = own
    workers = cluster.nodes("worker")
    query = "SELECT sum(claim_id % (n + 1)) FROM 'claims/', range(2000) AS t(n)"
    asking = Client(",".join(worker["address"] for worker in workers), 3)

    def kill_in_a_query():
        """It takes under a second, so on a busy host it may end unseen."""
        with asking.stream("sql", query, "--data", claims, "--workers", 3, "--format", "arrow") as command:
            wait_for("its epoch", lambda: all(epochs(it) == 1 for it in workers) or command.poll() is not None)
            if is_killed := command.poll() is None:
                os.kill(workers[victim]["pid"], signal.SIGKILL)
            assert tuples(pa.ipc.open_stream(command.stdout).read_all()) == by_duckdb(query, claims)
        assert command.returncode == 0
        return is_killed

    wait_for("a kill in a query", kill_in_a_query)
    del workers[victim]
    await_epochs(workers, 0)
    assert cluster.command("status", "--json").stdout == ""


@pytest.mark.parametrize("victim", [0, 1])
def test_a_worker_dies_after_the_first_row(own, claims, victim):
    cluster, first = own
    workers, body = cluster.nodes("worker"), {"sql": LARGE, "data": str(claims), "workers": 3}
    connection = http.client.HTTPConnection(workers[0]["address"])
    connection.request("POST", "/v1/queries?format=csv", json.dumps(body), {"Content-Type": "application/json"})
    answer = connection.getresponse()
    with first.stream("sql", LARGE, "--data", claims, "--workers", 3, "--json", stderr=subprocess.PIPE) as command:
        assert "claim_id" in json.loads(command.stdout.readline())
        os.kill(workers[victim]["pid"], signal.SIGKILL)
        _, notes = command.communicate()
    assert command.returncode == 1 and b"only a part of the answer" in notes
    with pytest.raises((http.client.IncompleteRead, ConnectionError)):
        answer.read()
    connection.close()


def test_ctrl_c_ends_the_work_on_every_worker(own, claims):
    cluster, first = own
    with first.stream("sql", ENDLESS, "--data", claims, "--workers", 3) as command:
        await_epochs(cluster.nodes("worker"), 1)
        command.terminate()
    await_epochs(cluster.nodes("worker"), 0)
    assert tuples(rows(first, "SELECT count(*) FROM 'claims/'", claims, "--workers", 3)) == [(100_000,)]


def test_the_limits_of_a_run(tmp_path, claims):
    with Cluster(tmp_path / "time", 2, "--max-run-time", "2s") as cluster:
        assert "--max-run-time" in cluster.command("sql", ENDLESS, "--data", claims, check=False).stderr
    with Cluster(tmp_path / "output", 2, "--max-run-output", "1KiB") as cluster:
        assert "--max-run-output" in cluster.command("sql", "SELECT * FROM range(1000)", check=False).stderr


def test_restrictions_and_the_audit_log(tmp_path):
    for folder in "data/siu", "data/open", "elsewhere":
        (tmp_path / folder).mkdir(parents=True)
        (tmp_path / folder / "t.csv").write_text("secret\n41\n")
    (tmp_path / "data/open/link.csv").symlink_to(tmp_path / "data/siu/t.csv")
    with SecuredCluster(tmp_path, 2, "--restrict-data", f"{tmp_path}/data/siu=siu") as cluster:
        insider, outsider = cluster.analyst("ann", "--groups", "siu"), cluster.analyst("bob")

        def ask(analyst, path, verb="SELECT * FROM"):
            options = "--data", cluster.data, "--table", f"named={cluster.data}/siu/t.csv", "--json"
            return analyst.command("sql", f"{verb} {path}", *options, check=False)

        assert json.loads(ask(outsider, "'open/t.csv'").stdout) == {"secret": 41}
        detours = f"'{cluster.data}/open/../siu/t.csv'", "'open/link.csv'"
        for path in "'siu/t.csv'", "'*/t.csv'", "named", f"'{cluster.data}/siu/t.csv'", *detours:
            assert path in detours or '{"secret":41}' in ask(insider, path).stdout
            for verb in "SELECT * FROM", "DESCRIBE":
                refused = ask(outsider, path, verb)
                assert (
                    refused.returncode == 1
                    and re.search("restricted|group siu|operator allows", refused.stderr)
                    and "secret" not in refused.output
                )
        assert "operator allows" in ask(insider, f"'{tmp_path}/elsewhere/t.csv'").stderr
        audited = [line for line in cluster.logs().splitlines() if "/v1/queries" in line and "bob" in line]
        assert any(str(cluster.data) in line for line in audited) and "SELECT" not in cluster.logs()
