"""Every route that the router has, tried with every role on a restricted run. See docs/security.md."""

import json
from functools import partial

import pytest

from harness import wait_for
from harness.feed import FedRun
from harness.secured import SecuredCluster

ROLES = ["no token", "revoked", "outsider", "insider", "owner", "admin"]
ANYONE, TOKEN, GROUP, OWNER, ADMIN = (ROLES[first:] for first in (0, 2, 3, 4, 5))
METHODS = ["GET", "POST", "PUT", "PATCH", "DELETE", "OPTIONS", "TRACE"]

# Who may, and the query. The console's files share one row.
ROUTES = {
    "GET /": (ANYONE, ""),
    "GET /console/": (ANYONE, ""),
    "GET /health": (ANYONE, ""),
    "GET /ready": (ANYONE, ""),
    "GET /openapi.yaml": (ANYONE, ""),
    "GET /metrics": (TOKEN, ""),
    "GET /metrics/cluster": (TOKEN, ""),
    "GET /v1/addresses": (TOKEN, ""),
    "GET /v1/workers": (TOKEN, ""),
    "GET /v1/whoami": (TOKEN, ""),
    "GET /v1/restrictions": (TOKEN, ""),
    "GET /v1/runs": (TOKEN, ""),
    "POST /v1/runs": (GROUP, ""),
    "POST /v1/sweeps": (GROUP, ""),
    "POST /v1/checks": (GROUP, ""),
    "POST /v1/queries": (GROUP, ""),
    "GET /v1/runs/{id}": (GROUP, ""),
    "GET /v1/runs/{id}/state": (GROUP, ""),
    "GET /v1/runs/{id}/explain": (GROUP, ""),
    "GET /v1/runs/{id}/show": (GROUP, ""),
    "GET /v1/runs/{id}/files": (GROUP, ""),
    "GET /v1/runs/{id}/cuts": (GROUP, ""),
    "GET /v1/runs/{id}/role": (GROUP, ""),
    "GET /v1/runs/{id}/page": (GROUP, "sinks=true"),
    "GET /v1/runs/{id}/rows": (GROUP, "uid={uid}&sink=0&offset=0&rows=1&file=2-1-2-0"),
    "GET /v1/runs/{id}/tables": (GROUP, ""),
    "GET /v1/runs/{id}/csv": (GROUP, "table=sinks/{sink}"),
    "GET /v1/runs/{id}/sinks/{sink}": (GROUP, ""),
    "GET /v1/runs/{id}/sinks/{sink}/why": (GROUP, "key=1"),
    "GET /v1/runs/{id}/sinks/{sink}/why-not": (GROUP, "key=-1"),
    "GET /v1/runs/{id}/sinks/{sink}/diff/{other}": (GROUP, "key=account"),
    "GET /v1/runs/{id}/preview/{step}": (GROUP, ""),
    "POST /v1/runs/{id}/fork": (GROUP, ""),
    "POST /v1/runs/{id}/amend": (OWNER, ""),
    "GET /v1/runs/{id}/turn": (GROUP, ""),
    "POST /v1/runs/{id}/answer": (OWNER, ""),
    "POST /v1/runs/{id}/{control}": (OWNER, ""),
    "DELETE /v1/runs/{id}": (OWNER, ""),
    "POST /v1/workers/{name}/drain": (ADMIN, ""),
    "POST /v1/workers/{name}/forget": (ADMIN, ""),
    "GET /v1/tokens/scope": (ADMIN, "name=x"),
    "POST /v1/tokens/revoke": (ADMIN, ""),
    "POST /v1/restrictions/lift": (ADMIN, ""),
    "GET /v1/backup": (ADMIN, ""),
    "GET /v1/backup/runs": (ADMIN, ""),
    "POST /v1/backup/runs/{id}/pin": (ADMIN, "holder=1"),
    "PUT /v1/backup/runs/{id}/pin": (ADMIN, "holder=1"),
    "DELETE /v1/backup/runs/{id}/pin": (ADMIN, "holder=1"),
    "GET /v1/backup/runs/{id}/file": (ADMIN, ""),
    "GET /v1/restore": (ADMIN, ""),
    "POST /v1/restore": (ADMIN, ""),
    "POST /v1/restore/runs": (ADMIN, ""),
    "PUT /v1/restore/runs/{id}/file": (ADMIN, ""),
    "POST /v1/restore/allow-delivery": (ADMIN, ""),
}
# An admin gets past the guard of these, and is then told that the request makes no sense here.
POINTLESS = ("/drain", "/forget", "/file", "POST /v1/restore", "/restore/runs", "/allow-delivery")
# The same for a run that has no client. test_turns.py has one that does.
POINTLESS += ("/turn", "/answer")


@pytest.fixture
def cluster(tmp_path):
    (tmp_path / "data/siu").mkdir(parents=True)
    (tmp_path / "data/siu/t.csv").write_text("id\n1\n")
    logging = {"BATON_LOG": "info,baton_api=debug", "BATON_LOG_FORMAT": "json"}
    options = "--restrict-data", f"{tmp_path}/data/siu=siu", "--restrict-postgres", "spare=siu"
    with SecuredCluster(tmp_path, 2, *options, **logging) as cluster:
        yield cluster


def served(cluster, token):
    """A worker logs its router's paths. Their methods are those that it does not call unknown."""
    lines = [json.loads(line) for line in cluster.logs().splitlines() if '"serving"' in line]
    for template in sorted({line["route"] for line in lines}):
        for method in METHODS:
            answer = cluster.request(method, template.replace("{", "").replace("}", ""), token)
            if answer.status != 405 and b"has nothing at" not in answer.content:
                yield method, template


def row(method, template):
    return f"{method} {'/console/' if template.startswith('/console/') else template}"


def body(template, role, data):
    new = {"id": f"by-{role}{len(template)}".replace(" ", "-")}
    submission = new | {"workflow": "params: {p: 1}\nloop: {iterations: 1}", "data": str(data)}
    return {
        "/v1/runs": submission,
        "/v1/checks": submission,
        "/v1/queries": {"sql": "SELECT * FROM 't.csv'", "data": str(data.parent.parent)},
        "/v1/sweeps": submission | {"values": {"p": [1]}},
        "/v1/runs/{id}/fork": new | {"version": 1},
        "/v1/runs/{id}/amend": new | {"table": "knob", "rows": {"json": [{"k": 1}]}},
        "/v1/runs/{id}/answer": {"iteration": 1, "digest": "0" * 32, "state": {}},
        "/v1/restrictions/lift": {"name": "spare"},
        "/v1/tokens/revoke": {"name": "x", "up_to_ms": 1},
    }.get(template)


def within_an_epoch(cluster, method, path, *more):
    """A run has no figures between two epochs, so `explain` then says to ask again."""

    def ask():
        answer = cluster.request(method, path, *more)
        return (answer.status != 503 or "/explain" not in path) and answer

    return wait_for("an epoch", ask)


def test_every_route_with_every_role(cluster):
    owner = cluster.analyst("ann", "--groups", "siu")
    tokens = {"no token": None, "revoked": cluster.token("eve", "--admin", "--groups", "siu"), "owner": owner.token}
    # The outsider has the owner's name, so that only the group keeps them out.
    tokens |= {"outsider": cluster.token("ann", "--groups", "motor"), "insider": cluster.token("cy", "--groups", "siu")}
    tokens["admin"] = cluster.token("op", "--admin")
    assert cluster.request("POST", "/v1/tokens/revoke", tokens["admin"], {"name": "eve", "up_to_ms": 1}).status == 200
    routes = list(served(cluster, tokens["admin"]))
    assert {row(*route) for route in routes} == set(ROUTES)

    secret, public = (FedRun(owner, cluster.data / place) for place in ("siu/run", "open"))
    for run in secret, public:
        run.advance(2)
    sink = cluster.request("GET", f"/v1/runs/{secret.id}/tables", owner.token).json["sinks"][0]["name"]
    usual = {"id": secret.id, "uid": cluster.status(secret.id)["uid"], "sink": sink, "step": sink, "name": "worker-1"}

    def variants(method, template):
        if "{other}" in template:
            return [{"other": public.id}, {"id": public.id, "other": secret.id}]
        if "{control}" in template:
            spare = owner.submit(secret.workflow, secret.data)
            return [{"id": spare, "control": control} for control in ("pause", "resume", "cancel")]
        if (method, template) == ("DELETE", "/v1/runs/{id}"):
            return [{"id": owner.submit(secret.workflow, secret.data)}]
        return [{}]

    wrong = []
    for method, template in routes:
        allowed, query = ROUTES[row(method, template)]
        for role in ROLES:
            refusal = 403 if role in TOKEN else 401
            wanted = refusal if role not in allowed else 400 if row(method, template).endswith(POINTLESS) else 200
            sent = body(template, role, secret.data) if method == "POST" else None
            ask = partial(within_an_epoch, cluster) if wanted == 200 else cluster.request
            for names in variants(method, template):
                path = f"{template}?{query}".format(**usual | names)
                for spelling in [method, "HEAD"] if method == "GET" else [method]:
                    answer = ask(spelling, path, tokens[role], sent)
                    tells = role not in GROUP and secret.id not in path and secret.id.encode() in answer.content
                    if answer.status != wanted or tells:
                        wrong.append((spelling, path, role, answer.status, answer.content[:200]))
    assert not wrong, "\n".join(map(str, wrong))
