"""What Baton tells other tools of itself is true: docs/openapi.yaml, the workflow's JSON Schema, the completions."""

import json
import re
import subprocess

import pytest
import yaml
from jsonschema import Draft7Validator, Draft202012Validator
from openapi_spec_validator import validate

from harness import ROOT, baton, load_cases
from harness.cases import CASES
from harness.secured import SecuredCluster

API = yaml.safe_load((ROOT / "docs/openapi.yaml").read_text())
METHODS = r"\b(get|post|put|patch|delete|any)\("
OPERATIONS = {
    operation["operationId"]: (method.upper(), path, operation)
    for path, methods in API["paths"].items()
    for method, operation in methods.items()
}


@pytest.fixture(scope="module")
def secured(claims, tmp_path_factory):
    with SecuredCluster(tmp_path_factory.mktemp("described"), 3, more_roots=[claims]) as cluster:
        yield cluster


def test_the_description_is_openapi_and_has_every_route():
    validate(API)
    source = "".join(file.read_text() for file in (ROOT / "crates/api/src").rglob("*.rs"))
    routes = re.findall(r'\.route\(\s*"([^"]+)",\s*((?:\.?\w+\(\w+\))+)', source)
    served = {(method.upper(), path) for path, rest in routes for method in re.findall(METHODS, rest)}
    assert served == {(method, path) for method, path, _ in OPERATIONS.values()}


def test_only_what_is_described_as_public_needs_no_token(secured):
    for method, path, operation in OPERATIONS.values():
        answer = secured.request(method, re.sub(r"\{\w+\}", "pause", path))
        assert answer.status == (200 if operation.get("security") == [] else 401), path


class Describer:
    """Makes requests as the description says, and holds each answer to it. A field that it lacks is an error."""

    def __init__(self, cluster):
        self.cluster, self.token, self.done = cluster, cluster.token("root", "--admin"), set()
        self.parameters = API["components"]["parameters"]
        schemas = API["components"]["schemas"].items()
        self.components = {"schemas": {name: schema | {"additionalProperties": False} for name, schema in schemas}}

    def __call__(self, name, body=None, /, *, status=200, token=None, **values):
        method, path, operation = OPERATIONS[name]
        parameters = [
            self.parameters[it["$ref"].split("/")[-1]] if "$ref" in it else it for it in operation.get("parameters", [])
        ]
        values = {key.rstrip("_"): value for key, value in values.items()}
        assert values.keys() <= {parameter["name"] for parameter in parameters}
        query = "&".join(f"{key}={value}" for key, value in values.items() if f"{{{key}}}" not in path)
        if body:
            self.check(body, operation["requestBody"]["content"]["application/json"])
        answer = self.cluster.request(method, f"{path.format(**values)}?{query}", token or self.token, body)
        assert (answer.status, answer.headers["Baton-Api"]) == (status, API["info"]["version"]), answer.content
        response = operation["responses"]["200"] if status == 200 else API["components"]["responses"]["Refused"]
        self.check(answer.json, response["content"][answer.headers.get_content_type()])
        self.done.add(name)
        return answer.content if answer.json is None else answer.json

    def check(self, value, content):
        Draft202012Validator(content.get("schema", {}) | {"components": self.components}).validate(value)


def test_every_answer_is_as_described(secured, claims):
    ask, ann = Describer(secured), secured.token("ann")
    assert yaml.safe_load(ask("openapi")) == API
    for name in ("health", "ready", "whoami", "addresses", "workers"):
        ask(name)
    submission = {"id": "a", "workflow": (ROOT / "examples/calibrate.yaml").read_text(), "data": str(claims)}
    ask("submit", submission)
    secured.wait_for_phase("a", "finished")
    for name in ("status", "explain", "role", "show"):
        ask(name, id="a")
    assert ask("files", id="a", offset=1)["files"]
    assert ask("cuts", id="a", from_=1)["cuts"] == []
    ask("csv", id="a", table="sinks/review_queue", version=1)
    assert ask("state", id="a", from_=1, wait_ms=10)["versions"]
    ask("page", id="a", from_=1, wait_ms=10, sinks="true")
    ask("rows", id="a", uid=secured.status("a")["uid"], sink=0, offset=1, rows=2, file="2-1-100-0")
    sink = next(sink for sink in ask("tables", id="a")["sinks"] if sink["name"] == "review_queue")
    row = ask("released", id="a", sink=sink["name"], version=100, offset=1, limit=1)["table"]["rows"][0]
    assert ask("why", id="a", sink=sink["name"], key=row[sink["key"]], from_=100)["appearances"]
    ask("released", id="a", sink=sink["name"], filter="region%3D3", sort="score", descending="true")
    assert ask("preview", id="a", step="flagged", version=7, limit=2)["table"]["total"] == 2
    ask("whyNot", id="a", sink=sink["name"], key=-1, version=7)
    ask("fork", {"id": "f", "version": 99, "state": {"thresholds": {"json": [{"region": 3, "cutoff": 9}]}}}, id="a")
    secured.wait_for_phase("f", "finished")
    assert ask("diff", id="a", sink=sink["name"], other="f", key="claim_id")
    assert ask("query", {"sql": "SELECT 7 AS n FROM 'claims/' LIMIT 1", "data": str(claims)}, format="csv") == b"n\n7\n"
    assert ask("check", submission)["tables"]
    ask("sweep", submission | {"workflow": "{params: {n: 1}, loop: {iterations: 1}}", "values": {"n": [1, 2]}})

    endless = "{loop: {iterations: 1000000000}, state: {s: {start: SELECT 1 AS n}}}"
    orders = ask("submit", submission | {"id": "b", "workflow": endless, "owner": "x", "workers": 2})["orders"]
    ask("control", id="b", control="pause", orders=orders, command=7, uid=secured.status("b")["uid"])
    ask("amend", {"id": "x", "table": "s", "rows": {"json": [{"n": 2}]}}, id="b")
    assert ask("show", id="b")["amendments"]
    driven = "{loop: {iterations: 2}, state: {s: {start: SELECT 1 AS n, next: {client: []}}}}"
    ask("submit", submission | {"id": "d", "workflow": driven})
    secured.wait_for_version("d", 1)
    digest = ask("turn", id="d", wait_ms=30_000)["turn"]["digest"]
    assert ask("answer", {"iteration": 1, "digest": digest, "state": {"s": {"json": [{"n": 2}]}}}, id="d")["taken"]
    secured.wait_for_phase("d", "finished")
    assert ask("tables", id="d")["state"][0]["client"] == []
    for name in ("runs", "metrics", "clusterMetrics"):
        ask(name)
    ask("control", id="a", control="pause", status=400)
    ask("runs", token="forged", status=401)
    ask("delete", id="b", token=ann, status=403)
    ask("status", id="c", status=404)
    ask("submit", submission | {"id": "c", "workflow": "loop: {}"}, status=422)
    ask("delete", id="b", orders=orders, status=503)
    ask("delete", id="b")
    again = submission | {"id": "b", "workflow": "loop: {iterations: 1}"}
    ask("submit", again, orders=ask("submit", again, orders=0, status=409)["outdated"])
    ask("runs", limit=1, after="9999999999999:a", owner="root", phase="finished", ended_before_ms=2**60)
    ask("tokenScope", name="ann")
    assert ask("backupRuns", after="")["runs"]
    pinned = ask("pin", id="a", holder=1)
    file = pinned["run"] | {"file": "{group}-{epoch}-{version}-{digest}".format(**pinned["files"][0])}
    assert ask("backupFile", **file)
    ask("renewPin", id="a", holder=1)
    ask("unpin", id="a", holder=1)
    ask("restoredBackup")
    ask("beginRestore", ask("backupFacts"), status=400)
    ask("restoreFile", **file, offset=0, bytes=0, status=400)
    ask("restoreRun", pinned["record"], status=400)
    ask("allowDelivery", status=400)
    ask("revoke", {"name": "ann", "up_to_ms": 1})
    ask("restrictions")
    ask("lift", {"name": "none"}, status=404)
    ask("drain", name="worker-2")
    ask("forget", name="worker-0", status=400)
    assert ask.done == OPERATIONS.keys()


@pytest.fixture(scope="module")
def schema():
    schema = json.loads(baton("schema").stdout)
    Draft7Validator.check_schema(schema)
    return Draft7Validator(schema)


def test_the_schema_takes_every_workflow_that_baton_does(schema):
    folders = [folder.name for folder in CASES.iterdir() if folder.name != "refused"]
    texts = [case.workflow for case in load_cases(*folders)]
    texts += [file.read_text() for file in (ROOT / "examples").glob("*.yaml")]
    assert len(texts) > 100
    for text in texts:
        schema.validate(yaml.safe_load(text))


def test_the_schema_and_baton_agree_on_every_key(schema, tmp_path):
    """Each key is in turn taken out, misspelt, and given a value of another shape."""
    whole = {
        "name": "all",
        "inputs": {"t": "t.csv"},
        "loop": {"iterations": 3, "in_flight": 2, "until": "SELECT false", "max_state_bytes": 9999},
        "retain": {"versions": 2},
        "state": {"s": {"start": "SELECT 1 AS a", "next": "SELECT 2"}},
        "carry": {"c": {"key": ["a"], "start": "SELECT 1 AS a", "update": "SELECT 2", "delete": "SELECT 1"}},
        "steps": {"x": "SELECT 1 AS a"},
        "sinks": {"o": {"from": "x", "order_by": "a", "postgres": {"connection": "db", "table": "s.t"}}},
    }

    def variants(mapping):
        for key, value in mapping.items():
            rest = {other: mapping[other] for other in mapping if other != key}
            # Without its step the sink has a mistake that no schema can see.
            yield from [] if key in ("steps", "x") else [rest]
            yield from (mapping | {key.upper(): value}, mapping | {key: [[]]})
            if isinstance(value, int):
                yield from (mapping | {key: number} for number in (0, 1024, 1025, 10**9, 2**30, 2**30 + 1))
            if isinstance(value, dict):
                yield from (mapping | {key: changed} for changed in variants(value))

    (tmp_path / "t.csv").write_text("a\n1\n")
    for workflow in [whole, *variants(whole)]:
        (tmp_path / "w.yaml").write_text(yaml.safe_dump(workflow))
        done = baton("check", tmp_path / "w.yaml", "--data", tmp_path, check=False)
        assert schema.is_valid(workflow) == (done.returncode == 0), f"{workflow}\n{done.output}"

    # A key that is new to Baton shows in the hint for one that it does not know.
    known = set(re.findall(r'"(\w+)": \{', json.dumps(schema.schema)))
    for place in (whole, whole["loop"], whole["state"]["s"], whole["carry"]["c"], whole["sinks"]["o"]):
        place["zzzzzzzzzz"] = 1
    (tmp_path / "w.yaml").write_text(yaml.safe_dump(whole))
    hints = baton("check", tmp_path / "w.yaml", "--data", tmp_path, "--json", check=False).stdout
    offered = set(", ".join(re.findall(r'the keys are (.*?)"', hints)).split(", "))
    assert "max_state_bytes" in offered and offered <= known


def test_bash_completes_commands_and_options():
    def complete(*words):
        call = f"COMP_WORDS=({' '.join(words)}); COMP_CWORD={len(words) - 1}; _baton baton {words[-1]} {words[-2]}"
        script = f'{baton("completions", "bash").stdout}\n{call}; echo "${{COMPREPLY[@]}}"'
        return subprocess.run(["bash"], input=script, capture_output=True, text=True, check=True).stdout.split()

    assert set(complete("baton", "res")) == {"restore", "results", "resume"}
    assert complete("baton", "worker", "--allow-d") == ["--allow-data"]
    assert all("allow-data" in baton("completions", shell).stdout for shell in ("zsh", "fish"))
