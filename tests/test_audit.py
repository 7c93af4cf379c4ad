"""The audit log has who asked for what and from where, before it is done, and stays small. See docs/security.md."""

import json
import os
import re
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
import yaml

from harness import ROOT, wait_for
from harness.feed import FedRun
from harness.secured import SecuredCluster
from harness.small_runs import SmallRuns


@pytest.fixture
def secured(tmp_path):
    with SecuredCluster(tmp_path, 2, BATON_LOG_FORMAT="json", BATON_LOG="error") as cluster:
        yield cluster


def audited(cluster, **wanted):
    lines = [json.loads(line) for line in cluster.logs().splitlines(keepends=True) if line.endswith("\n")]
    return [line for line in lines if line["target"] == "baton::audit" and wanted.items() <= line.items()]


def test_every_route_that_needs_a_token_is_audited(secured):
    paths = yaml.safe_load((ROOT / "docs/openapi.yaml").read_text())["paths"]
    ann = secured.token("ann")
    for template, operations in paths.items():
        path = re.sub(r"\{\w+\}", "pause", template)
        for method in (method.upper() for method, operation in operations.items() if operation.get("security") != []):
            secured.request(method, path, ann)
            kind = "read" if method == "GET" else "change"
            (line,) = audited(secured, by="ann", method=method, path=path, message=kind)
            assert line["from"].startswith("127.0.0.1:")


def test_a_submission_is_audited_before_it_is_even_checked(secured):
    """The worker cannot get on with it, as the catalog is frozen. Then the worker dies."""
    catalog, worker = secured.nodes("catalog")[0]["pid"], secured.nodes("worker")[0]["pid"]
    ann = secured.token("ann")
    os.kill(catalog, signal.SIGSTOP)
    body = {"id": "x\n\x1b[2J\u202e" + "y" * 9999, "workflow": "Mrs Claimant", "data": str(secured.data)}
    with ThreadPoolExecutor() as pool:
        pool.submit(secured.request, "POST", "/v1/runs", ann, body)
        (line,) = wait_for("its line", lambda: audited(secured, message="change"))
        os.kill(worker, signal.SIGKILL)
    assert (line["by"], line["data"]) == ("ann", str(secured.data)) and line["workflow"].startswith("12 bytes")
    assert line["run"].startswith(body["id"][:20]) and len(line["run"]) < 400
    assert "Claimant" not in secured.logs() and secured.logs().replace("\n", "").isprintable()


def test_no_spelling_hides_what_was_asked_for(secured):
    eve = secured.token("eve")
    secured.request("GET", "/v1/runs/%78/page?fr%6Fm=%31&sink%73=true&%6Bey=987654321", eve)
    assert audited(secured, message="read", path="/v1/runs/x/page", query="from=1&sinks=true")
    assert "987654321" not in secured.logs()
    padded = secured.request("GET", f"/v1/runs/x/page?from={'0' * 300}1&sinks=true", eve)
    assert padded.json == {"invalid": "the query is too long"}
    secured.request("POST", "/v1/runs", eve, {"id": "x", "workflow": "", "data": f"{secured.data}{'/.' * 300}/siu"})
    assert audited(secured, message="change", data=f"{secured.data}/siu")


def test_reads_orders_and_failed_sign_ins(secured):
    ann, bob = secured.analyst("ann"), secured.analyst("bob")
    run = FedRun(ann, secured.data / "run")
    run.finish()
    path = f"/v1/runs/{run.id}"
    assert audited(secured, by="ann", path=f"{path}/page", message="read")
    sink = secured.request("GET", f"{path}/tables", bob.token).json["sinks"][0]["name"]
    for _ in range(3):
        assert secured.request("GET", f"{path}/sinks/{sink}/why?key=987654321&from=2", bob.token).status == 200
    assert len(audited(secured, by="bob", path=f"{path}/sinks/{sink}/why", query="from=2")) == 3
    assert "987654321" not in secured.logs()

    secured.request("DELETE", path, bob.token)
    assert [line.get("status") for line in audited(secured, by="bob", method="DELETE")] == [None, 403]

    secured.command("revoke", "bob")
    for token in (None, "forged", bob.token):
        assert secured.request("POST", f"{path}/cancel", token).status == 401
    missing, forged, *revoked = audited(secured, path=f"{path}/cancel")
    assert "needs a token" in missing["reason"] and "not one of" in forged["reason"]
    assert [line["by"] for line in revoked if line["message"] == "failed sign-in"] == ["bob"]


def test_a_flood_is_counted_and_hides_no_read(secured):
    ann, requests = secured.token("ann"), 400
    for number in range(requests):
        secured.request("GET", f"/v1/{number}/{'x' * 9999}", "forged")
    secured.request("GET", "/v1/runs/sought/state", ann)
    assert audited(secured, by="ann", path="/v1/runs/sought/state")

    def accounted_for():
        counts = audited(secured, message="too many requests to list")
        return len(audited(secured, message="failed sign-in")) + sum(line["times"] for line in counts)

    wait_for("the count", lambda: accounted_for() == requests)
    assert len(secured.logs()) < requests * 300


def test_a_line_names_the_table_of_a_sheet_and_a_run_that_is_read_as_an_input(secured, tmp_path):
    runs = SmallRuns(secured.analyst("ann"), tmp_path)
    first = runs.finish({"loop": {"iterations": 1}, "steps": {"s": "SELECT 1 AS n"}, "sinks": {"out": {"from": "s"}}})
    secured.request("GET", f"/v1/runs/{first}/csv?table=sinks/out", runs.cluster.token)
    inputs = {"t": {"run": first, "table": "sinks/out"}}
    runs.submit({"inputs": inputs, "loop": {"iterations": 1}, "steps": {"s": "SELECT * FROM t"}})
    assert audited(secured, by="ann", message="read", query="table=sinks/out")
    assert wait_for("its line", lambda: audited(secured, by="ann", message="input", run=first, table="sinks/out"))


def test_no_part_of_a_kafka_password_is_shown(tmp_path):
    brokers = "127.0.0.1:1?sasl.username=baton&sasl.password=open&se.same=1"
    with SecuredCluster(tmp_path, 2, BATON_KAFKA_BUS=brokers) as cluster:
        runs = SmallRuns(cluster, tmp_path)
        topic = {"connection": "bus", "topic": "claims", "from": "2027-01-01T00:00:00Z", "every": "1s"}
        inputs = {"t": {"kafka": topic, "columns": {"n": "BIGINT"}}}
        workflow = {"inputs": inputs, "loop": {"iterations": 1}, "steps": {"s": "SELECT * FROM t"}}
        refusal = runs.refusal("submit", runs.file(workflow), "--data", runs.data)
        assert "in BATON_KAFKA_BUS" in refusal and "se.same" not in refusal + cluster.logs()
