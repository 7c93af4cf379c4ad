"""Data and connections that are restricted to groups, and who may then read a run. See docs/security.md."""

import re
import shutil
import uuid

import pytest
import yaml

from harness import ROOT, baton
from harness.feed import FedRun
from harness.s3 import S3, Proxy
from harness.secured import SecuredCluster

SECRET = "classified"


def make_cluster(folder, *options, **variables):
    """Below the allowed root are `open/`, `siu/`, and within that `siu/police/`. Each has a table `t/`."""
    for place, value in [("open", "harmless"), ("siu", SECRET), ("siu/police", SECRET), ("siu2", "harmless")]:
        (folder / "data" / place / "t").mkdir(parents=True)
        (folder / "data" / place / "t/a.csv").write_text(f"{value}\n{value} row\n")
    return SecuredCluster(folder, 2, *options, **variables)


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    folder = tmp_path_factory.mktemp("groups")
    options = ["--restrict-data", f"{folder}/data/siu=siu,audit", "--restrict-data", f"{folder}/data/siu/police=police"]
    options += ["--restrict-postgres", "queue=reviewers"]
    with make_cluster(folder, *options, BATON_POSTGRES_QUEUE="postgres://nobody@127.0.0.1:1/db") as cluster:
        cluster.insider, cluster.outsider = cluster.token("ann", "--groups", "siu"), cluster.token("bob")
        yield cluster


def submit(cluster, token, root, path="t/", *, id=None, query="SELECT * FROM t", sink=None):
    parts = {"inputs": {"t": path}, "loop": {"iterations": 1}, "steps": {"s": query}}
    workflow = yaml.safe_dump({"name": "w", "sinks": {"out": {"from": "s"} | (sink or {})}} | parts)
    body = {"id": id or uuid.uuid4().hex, "workflow": workflow, "data": str(root)}
    return cluster.request("POST", "/v1/runs", token, body)


def test_no_spelling_gets_an_outsider_in(fleet):
    data = fleet.data
    for root, path in [
        (data / "siu", "t/"),
        (f"{data}//./siu/", "./t/a.csv"),
        (data / "siu/t", "a.csv"),
        (data, "siu/t/"),
        (data, ".//siu/./t/"),
        (data, "siu/{iteration}/"),
        (data, "{iteration}/"),
        (data, "siu/absent/"),
    ]:
        answer = submit(fleet, fleet.outsider, root, path, query="SELECT no FROM t")
        assert answer.status == 403 and "only for the group siu or audit" in answer.json["forbidden"], (root, path)
    for root, path in [(f"{data}/open/../siu", "t/"), (data / "open", "../siu/t/"), (data / "open", f"{data}/siu/t/")]:
        answer = submit(fleet, fleet.outsider, root, path, query="SELECT no FROM t")
        assert answer.status == 422 and SECRET not in answer.content.decode(), (root, path)
    for root, path in [(data / "open", "t/"), (data, "open/t/"), (data / "siu2", "t/")]:
        assert submit(fleet, fleet.outsider, root, path).status == 200


def test_nested_restrictions_must_all_be_met(fleet):
    tokens = [fleet.token("cy", "--groups", groups) for groups in ("siu", "police", "audit,police")]
    assert [submit(fleet, token, fleet.data / "siu", "police/t/").status for token in tokens] == [403, 403, 200]


def test_no_link_makes_restricted_rows_look_open(fleet):
    """Not for an insider either, since everyone could then read that run."""
    links = fleet.data / "links"
    (links / "mixed").mkdir(parents=True)
    for name, target in {"root": "../siu", "folder": "../siu/t", "mixed/a.csv": "../../siu/t/a.csv"}.items():
        (links / name).symlink_to(target)
    (fleet.data / "siu/inner").symlink_to("police/t")
    (fleet.data / "siu/outer").symlink_to("../open/t")
    answers = [submit(fleet, fleet.insider, fleet.data / "siu", "inner/")]
    for token in (fleet.outsider, fleet.insider):
        answers += [submit(fleet, token, links, path) for path in ("root/t/", "folder/", "mixed/")]
        answers.append(submit(fleet, token, links / "root"))
    for answer in answers:
        assert "leads into a restricted folder" in answer.json["diagnostics"][0]["cause"]
    assert submit(fleet, fleet.insider, fleet.data / "siu", "outer/").status == 200


def test_a_later_batch_that_leads_in_fails_the_run(fleet):
    run = FedRun(fleet, fleet.data / "stream")
    run.advance(2)
    batch = run.folder / "held-back/3"
    batch.symlink_to(shutil.move(batch, fleet.data / "siu/batch"))
    run.feed(run.last)
    status = fleet.wait_for_phase(run.id, "failed")
    assert status["saved_version"] == 2 and "restricted folder" in status["reason"]


def test_no_route_shows_an_outsider_anything_of_the_run(fleet):
    run = FedRun(fleet.analyst("ann", "--groups", "siu"), fleet.data / "siu/run")
    run.advance(2)
    sink = fleet.request("GET", f"/v1/runs/{run.id}/tables", fleet.insider).json["sinks"][0]["name"]
    colleague, namesake = fleet.token("dee", "--groups", "motor,audit"), fleet.token("ann")
    bodies = {"fork": {"id": "f", "version": 1}, "amend": {"id": "a", "table": "knob", "rows": {"json": [{"k": 1}]}}}
    bodies["answer"] = {"iteration": 1, "digest": "0" * 64, "state": {"knob": {"json": [{"k": 1}]}}}
    for template, operations in yaml.safe_load((ROOT / "docs/openapi.yaml").read_text())["paths"].items():
        names = {"id": run.id, "other": run.id, "sink": sink, "step": sink}
        path = re.sub(r"\{(\w+)\}", lambda part, names=names: names.get(part[1], "cancel"), template)
        path += {"why": "?key=1", "why-not": "?key=-1"}.get(path.rpartition("/")[2], "")
        path += "?key=account" * ("/diff/" in path)
        path += f"?uid={fleet.status(run.id)['uid']}&sink=0&offset=0&rows=1&file=2-1-2-0" * path.endswith("/rows")
        for method in map(str.upper, operations):
            if path.startswith(("/v1/backup", "/v1/restore", "/v1/tokens/scope")):
                for token in fleet.outsider, namesake, colleague:
                    answer = fleet.request(method, path, token)
                    assert answer.status == 403 and "only an admin" in answer.json["forbidden"], path
                    assert run.id.encode() not in answer.content, path
                continue
            for token, worker in [(fleet.outsider, 0), (namesake, 1)]:
                answer = fleet.request(method, path, token, bodies.get(template.rpartition("/")[2]), worker)
                if "{id}" not in template:
                    assert run.id.encode() not in answer.content, path
                else:
                    assert answer.status == 403 and "restricted" in answer.json["forbidden"], path
            if method == "GET":
                # Past the guard, a run that no client drives has no turn to show.
                assert fleet.request(method, path, colleague).status == (400 if path.endswith("/turn") else 200), path
    for path in ("/v1/runs", "/metrics/cluster"):
        assert run.id.encode() in fleet.request("GET", path, colleague).content
    run.finish()


def test_a_taken_id_tells_nothing_and_a_freed_one_keeps_no_readers(fleet):
    assert submit(fleet, fleet.insider, fleet.data / "siu", id="shared").status == 200
    guesses = [submit(fleet, fleet.outsider, fleet.data / place, id="shared") for place in ("siu", "open")]
    assert [guess.status for guess in guesses] == [403, 403] and guesses[0].content == guesses[1].content
    fleet.command("delete", "shared")
    bob = fleet.analyst("bob")
    (fleet.data / "w.yaml").write_text("loop: {iterations: 1}")
    bob.submit(fleet.data / "w.yaml", fleet.data / "open", "--id", "shared")
    bob.command("delete", "shared")
    fleet.submit(fleet.data / "w.yaml", fleet.data / "siu/t", "--id", "shared")
    assert "restricted" in bob.command("status", "shared", check=False).stderr


def test_a_connection_is_only_for_its_groups(fleet):
    sink = {"postgres": {"connection": "queue", "table": "t"}}
    refused = submit(fleet, fleet.insider, fleet.data / "open", sink=sink)
    assert "the connection queue is only for the group reviewers" in refused.json["forbidden"]
    assert submit(fleet, fleet.token("eve", "--groups", "reviewers"), fleet.data / "open", sink=sink).status == 200


def test_old_runs_follow_new_restrictions_and_revoked_groups(tmp_path):
    with make_cluster(tmp_path) as cluster:
        ann, bob = cluster.token("ann", "--groups", "siu"), cluster.token("bob", "--groups", "audit")

        def readers(run):
            return [cluster.request("GET", f"/v1/runs/{run}", token).status == 200 for token in (ann, bob)]

        def restart(restriction):
            baton("down", "--dir", cluster.folder)
            baton("up", "--dir", cluster.folder, "--restrict-data", restriction, env=cluster.processes.env)

        submit(cluster, bob, cluster.data, "siu/t/", id="before")
        assert readers("before") == [True, True]
        while_up = baton("up", "--dir", cluster.folder, "--restrict-data", f"{cluster.data}=siu", check=False)
        assert "run `baton down` first" in while_up.stderr
        restart(f"{cluster.data}/siu=siu")
        submit(cluster, ann, cluster.data, "siu/t/", id="after")
        assert readers("before") == readers("after") == [True, False]
        restart(f"{cluster.data}/siu/=audit")
        assert readers("before") == readers("after") == [False, True]

        cluster.command("revoke", "bob")
        bob = cluster.token("bob")
        assert readers("after") == [False, False]
        # A restriction whose option has gone missing stays.
        restart(f"{cluster.data}/siu2=siu")
        assert readers("after") == [False, False] and cluster.status("after")["owner"] == "ann"


def test_old_runs_follow_a_restriction_of_where_their_links_led(tmp_path):
    """The links are gone by then, so only what was noted when they were read can tell."""
    with make_cluster(tmp_path) as cluster:
        bob, links = cluster.token("bob"), cluster.data / "links"
        (links / "mixed").mkdir(parents=True)
        targets = {"root": "../siu", "folder": "../siu/t", "mixed/a.csv": "../../siu/t/a.csv", "open": "../siu2/t"}
        # The folder of this file holds the restricted one.
        shutil.copy(cluster.data / "open/t/a.csv", cluster.data)
        for name, target in (targets | {"a.csv": "../a.csv"}).items():
            (links / name).symlink_to(target)
        inputs = {"root": "root/t/", "folder": "folder/", "file": "mixed/", "open": "open/", "beside": "a.csv"}
        for run, path in inputs.items():
            assert submit(cluster, bob, links, path, id=run).status == 200
            cluster.wait_for_phase(run, "finished")
        stream = FedRun(cluster, cluster.data / "stream")
        batch = stream.folder / "held-back/3"
        batch.symlink_to(shutil.move(batch, cluster.data / "siu/batch"))
        stream.finish()
        baton("down", "--dir", cluster.folder)
        shutil.rmtree(links)
        (stream.batches / "3").unlink()
        restriction = f"{cluster.data}/siu=siu"
        baton("up", "--dir", cluster.folder, "--restrict-data", restriction, env=cluster.processes.env)

        def readable(token):
            runs = [*inputs, stream.id]
            return [run for run in runs if cluster.request("GET", f"/v1/runs/{run}/state", token).status != 403]

        assert readable(bob) == ["open", "beside"]
        assert readable(cluster.token("ann", "--groups", "siu")) == [*inputs, stream.id]


def test_a_prefix_in_s3(tmp_path):
    (tmp_path / "t").mkdir()
    (tmp_path / "t/a.csv").write_text(f"{SECRET}\n1\n")
    with S3() as s3, Proxy(s3) as proxy:
        bucket = s3.new_bucket()
        for prefix in ("siu/t", "siu2/t"):
            s3.upload(tmp_path / "t", bucket, prefix)
        root = f"s3://{bucket}"
        options = ["--restrict-data", f"{root}/siu/=siu"]
        with SecuredCluster(tmp_path, 2, *options, more_roots=[root], **proxy.environment) as cluster:
            ann, bob = cluster.token("ann", "--groups", "siu"), cluster.token("bob")
            assert submit(cluster, ann, f"{root}/siu").status == submit(cluster, bob, f"{root}/siu2").status == 200
            assert submit(cluster, bob, f"{root}/siu").status == submit(cluster, bob, root, "siu//t/").status == 403
            for data, path in [
                (f"{root}//siu", "t/"),
                (f"{root}/%73iu", "t/"),
                (root, "%73iu/t/"),
                (root, "siu%2Ft/"),
                (root, "siu2/%2e%2e/siu/t/"),
                (root, "siu\\t/"),
            ]:
                assert submit(cluster, bob, data, path).status in (403, 422), (data, path)


def test_restrictions_that_would_protect_nothing_are_refused(tmp_path):
    data = tmp_path / "data"
    data.mkdir()
    up = ["up", "--dir", tmp_path / "cluster", "--workers", 2, "--allow-data", data]
    for options, why in [
        (["--restrict-data", f"{data}=a"], "only a secured cluster"),
        (["--secure", "--restrict-data", data], "must end in `=`"),
        (["--secure", "--restrict-data", f"{data}/typo=a"], "typo"),
        (["--secure", "--restrict-data", "/usr=a"], "not under a data root"),
        (["--secure", "--restrict-data", f"{data}=a", "--restrict-data", f"{data}/=b"], "restricted twice"),
        (["--secure", "--restrict-postgres", "CLAIMS=a"], "lower case"),
    ]:
        assert why in baton(*up, *options, check=False).stderr
