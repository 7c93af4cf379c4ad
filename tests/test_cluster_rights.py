"""Who may do what is decided by the cluster, and not by one worker's options or disk. See docs/security.md."""

import contextlib
import json
import re
import shutil
import time

import pytest

from harness import baton, wait_for
from harness.by_hand import kill, start
from harness.secured import SecuredCluster, token_of_no_cluster


def answer(cluster, token, method="GET", path="/v1/runs", body=None):
    """The first worker's, once it can give one."""

    def ask():
        with contextlib.suppress(OSError):
            return (found := cluster.request(method, path, token, body)).status != 503 and found

    return wait_for("an answer", ask)


def submit(cluster, token, id, path="siu/a.csv", sink=None):
    workflow = {"inputs": {"t": path}, "loop": {"iterations": 1}, "steps": {"s": "SELECT * FROM t"}}
    workflow["sinks"] = {"out": {"from": "s"} | (sink or {})}
    body = {"id": id, "workflow": json.dumps(workflow), "data": str(cluster.data)}
    return answer(cluster, token, "POST", body=body)


def with_secrets(folder):
    (folder / "data/siu").mkdir(parents=True)
    (folder / "data/siu/a.csv").write_text("suspect\nQuentin\n")
    (folder / "data/open.csv").write_text("name\nJoe\n")
    (folder / "data/link.csv").symlink_to("siu/a.csv")
    return ["--restrict-data", f"{folder}/data/siu=siu", "--restrict-postgres", "queue=siu"]


def restart(cluster, number, change):
    start(cluster, change(kill(cluster.nodes("worker")[number])))

    def is_ready():
        with contextlib.suppress(OSError):
            return cluster.request("GET", "/ready", worker=number).status == 200

    wait_for("the worker", is_ready)


def test_a_restriction_holds_until_every_worker_has_started_without_it_or_is_gone(tmp_path):
    options, sink = with_secrets(tmp_path), {"postgres": {"connection": "queue", "table": "t"}}

    def without(command):
        return [word for word in command if word not in options]

    with SecuredCluster(tmp_path, 3, *options, BATON_POSTGRES_QUEUE="postgres://nobody@127.0.0.1:1/db") as cluster:
        ann, bob = cluster.token("ann", "--groups", "siu"), cluster.token("bob")
        restart(cluster, 0, without)
        assert submit(cluster, bob, "his").status == 403
        assert "leads into a restricted folder" in str(submit(cluster, bob, "his", "link.csv").json)
        assert "the connection queue is only" in str(submit(cluster, bob, "his", "open.csv", sink).json)
        assert submit(cluster, ann, "hers").status == answer(cluster, ann, path="/v1/runs/hers").status == 200
        assert answer(cluster, bob, path="/v1/runs/hers").status == 403

        restart(cluster, 1, without)
        kill(last := cluster.nodes("worker")[2])
        assert submit(cluster, bob, "his").status == 403
        cluster.command("forget", last["name"])
        assert submit(cluster, bob, "his").status == 200


def test_a_restriction_that_one_worker_is_given_closes_old_runs_at_all(tmp_path):
    options = with_secrets(tmp_path)
    with SecuredCluster(tmp_path, 2) as cluster:
        assert submit(cluster, bob := cluster.token("bob"), "his").status == 200
        restart(cluster, 1, lambda command: command + options)
        time.sleep(1)
        assert answer(cluster, bob, path="/v1/runs/his/state").status == 403


def test_no_token_is_made_for_a_cluster_that_does_not_answer(tmp_path):
    with SecuredCluster(tmp_path, 2) as cluster:
        apart = shutil.copytree(cluster.authority, tmp_path / "apart")
        assert "give --cluster" in baton("token", "eve", "--groups", "recovery-2", "--dir", apart, check=False).stderr
        baton("token", "eve", "--dir", apart, "--cluster", cluster.workers()[0])
        baton("down", "--dir", cluster.folder)
        made = baton("token", "eve", "--dir", cluster.authority, check=False)
        assert (made.returncode, made.stdout) == (1, "") and "only while its cluster answers" in made.stderr


def test_no_token_works_again_on_empty_folders(tmp_path):
    with SecuredCluster(tmp_path, 2) as cluster:
        earlier = [cluster.token("eve"), token_of_no_cluster(cluster.authority, "eve")]
        earlier.append((cluster.authority / "admin.token").read_text().strip())
        for name in "eve", "admin":
            cluster.command("revoke", name)
        cluster.up()
        assert "has been revoked" in cluster.command("revoke", "ann", check=False).stderr
        baton("down", "--dir", cluster.folder)
        for node in cluster.nodes():
            shutil.rmtree(node["dir"])
        cluster.up()
        assert [answer(cluster, token).status for token in earlier] == [401] * 3
        cluster.command("status")


def test_a_restore_leaves_the_new_token_of_a_name_that_was_once_revoked(tmp_path):
    for name in "old", "new":
        (tmp_path / name).mkdir()
    with SecuredCluster(tmp_path / "old", 2) as old, SecuredCluster(tmp_path / "new", 2) as new:
        old.command("revoke", "op")
        old.command("backup", "--to", tmp_path / "backups")
        admin = new.analyst("op", "--admin")
        admin.command("restore", "--from", tmp_path / "backups")
        admin.command("revoke", "op")
        assert "has been revoked" in admin.command("revoke", "ann", check=False).stderr


def test_a_token_for_a_copy_does_not_open_the_original(tmp_path):
    for name in "live", "copy":
        (tmp_path / name).mkdir()
    with SecuredCluster(tmp_path / "live", 2) as live:
        ann = live.token("ann")
        baton("down", "--dir", live.folder)
        shutil.copytree(live.folder, tmp_path / "copy/cluster")
        live.up()
        with SecuredCluster(tmp_path / "copy", 2) as copy:
            trainee = copy.token("trainee", "--admin")
            assert [answer(it, token).status for token in (ann, trainee) for it in (copy, live)] == [200, 200, 200, 401]


def forget_in_recovery(cluster, workers):
    """Gives the admin who did."""
    forget, asker = ["forget", *(node["name"] for node in workers)], cluster.analyst("op", "--admin")
    group = wait_for("a refusal", lambda: re.search(r"recovery-\w+", asker.command(*forget, check=False).output))
    admin = cluster.analyst("op", "--admin", "--days", 1, "--groups", group[0])
    wait_for("`forget`", lambda: admin.command(*forget, check=False).returncode == 0)
    return admin


@pytest.mark.parametrize("catalogs_disk, witnesses", [("empty", "forgotten"), ("old", "forgotten"), ("old", "empty")])
def test_a_token_stays_revoked_when_every_disk_that_knew_it_is_lost(catalogs_disk, witnesses, tmp_path):
    with SecuredCluster(tmp_path, 4, BATON_SPARE_MACHINES="0") as cluster:
        eve, [catalog], workers = cluster.token("eve"), cluster.nodes("catalog"), cluster.nodes("worker")
        cluster.command("revoke", "op")
        command = kill(catalog)
        shutil.copytree(catalog["dir"], tmp_path / "old")
        catalog |= start(cluster, command)
        assert answer(cluster, eve).status == 200
        unaware = [kill(node) for node in workers[:2]]
        wait_for("the revocation", lambda: cluster.command("revoke", "eve", check=False).returncode == 0)
        lost = [kill(node) for node in (catalog, *workers[2:])]
        for node in catalog, *workers[2:]:
            shutil.rmtree(node["dir"])
        if catalogs_disk == "old":
            shutil.copytree(tmp_path / "old", catalog["dir"])
        for command in unaware + (lost if witnesses == "empty" else lost[:1]):
            start(cluster, command)
        admin = forget_in_recovery(cluster, workers[2:]) if witnesses == "forgotten" else None
        assert answer(cluster, eve).status == 401

        admin = admin or cluster.analyst("op", "--admin")
        assert answer(cluster, cluster.token("ann")).status == answer(cluster, admin.token).status == 200
        admin.command("revoke", "op")
        assert answer(cluster, admin.token, "DELETE", "/v1/runs/x").status == 401


def test_tokens_outlast_a_forget_that_can_have_lost_nothing(tmp_path):
    with SecuredCluster(tmp_path, 3) as cluster:
        ann, [catalog], gone = cluster.token("ann"), cluster.nodes("catalog"), cluster.nodes("worker")[2]
        kill(gone)
        command = kill(catalog)
        shutil.rmtree(catalog["dir"])
        start(cluster, command)
        forget_in_recovery(cluster, [gone])
        assert answer(cluster, ann).status == 200
