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


def test_a_restriction_holds_at_every_worker_until_it_is_lifted(tmp_path):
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
        assert submit(cluster, bob, "his").status == 403
        cluster.command("lift", cluster.data / "siu")
        assert submit(cluster, bob, "his").status == submit(cluster, bob, "linked", "link.csv").status == 200
        assert submit(cluster, bob, "sent", "open.csv", sink).status == 403
        cluster.command("lift", "queue")
        assert submit(cluster, bob, "sent", "open.csv", sink).status == 200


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


def test_a_token_from_a_term_that_never_opens_can_be_revoked(tmp_path):
    with SecuredCluster(tmp_path, 4) as cluster:
        [catalog], workers = cluster.nodes("catalog"), cluster.nodes("worker")
        cluster.command("revoke", "someone")
        command, *commands = [kill(node) for node in (catalog, *workers)]
        lone = start(cluster, commands[3])
        for _ in range(3):
            catalog |= start(cluster, command)
            eve = token_once_it_answers(cluster, "eve")
            kill(catalog)
        kill(lone)
        shutil.rmtree(catalog["dir"])
        for words in command, *commands[:3]:
            start(cluster, words)
        assert answer(cluster, eve).status == 200
        cluster.command("revoke", "eve")
        assert submit(cluster, eve, "hers").status == 401


def token_once_it_answers(cluster, *words):
    return wait_for("a token", lambda: baton("token", *words, "--dir", cluster.authority, check=False).stdout.strip())


def test_a_fleet_is_founded_without_a_worker_that_never_starts(tmp_path):
    with SecuredCluster(tmp_path, 3) as cluster:
        nodes, tokens = cluster.nodes(), []
        for _ in range(2):
            commands = [kill(node) for node in nodes]
            for node in cluster.nodes():
                shutil.rmtree(node["dir"], ignore_errors=True)
            nodes = [start(cluster, command) for command in commands[:3]]
            tokens.append(token_once_it_answers(cluster, "ann"))
            admin = forget_in_recovery(cluster, cluster.nodes()[3:])
            assert answer(cluster, tokens[-1]).status == 200
        assert answer(cluster, tokens[0]).status == 401
        admin.command("revoke", "ann")
        assert submit(cluster, tokens[1], "hers").status == 401


def test_the_tokens_of_a_lone_worker_work_once_it_has_company(tmp_path):
    with SecuredCluster(tmp_path, 1) as cluster:
        tokens = [cluster.token("ann"), (cluster.authority / "admin.token").read_text().strip()]
        cluster.options[1] = 2
        cluster.up()
        assert [answer(cluster, token).status for token in tokens] == [200, 200]
        cluster.command("status")


def test_a_recovery_token_forgets_the_rest_once_the_catalog_has_opened(tmp_path):
    with SecuredCluster(tmp_path, 4) as cluster:
        [catalog], workers = cluster.nodes("catalog"), cluster.nodes("worker")
        old, commands = cluster.token("op", "--admin"), [kill(node) for node in (catalog, *workers)]
        # So the worker that is asked does not know its cluster.
        for node in catalog, workers[0]:
            shutil.rmtree(node["dir"])
        for command in commands[0], *commands[2:4]:
            start(cluster, command)
        wait_for(
            "their reports", lambda: "baton forget" in cluster.command("status", "--timeout", 2, check=False).output
        )
        start(cluster, commands[1])
        forget = "POST", f"/v1/workers/{workers[3]['name']}/forget"
        [group] = re.findall(r"recovery-\w+", str(answer(cluster, old, *forget).json))
        new = cluster.token("op", "--admin", "--groups", group)
        assert answer(cluster, new, *forget).status == answer(cluster, old).status == 200
        assert answer(cluster, new, *forget).status == 200
        cluster.command("revoke", "op")
        assert answer(cluster, new, *forget).status == 401


def test_a_token_stays_revoked_when_each_half_of_a_fleet_forgets_the_other(tmp_path):
    with SecuredCluster(tmp_path, 4, BATON_SPARE_MACHINES="0") as cluster:
        [catalog], workers, eve = cluster.nodes("catalog"), cluster.nodes("worker"), None
        cluster.command("revoke", "someone")
        command, *commands = [kill(node) for node in (catalog, *workers)]
        for half, others in (commands[2:], workers[:2]), (commands[:2], workers[2:]):
            shutil.rmtree(catalog["dir"])
            nodes = [start(cluster, words) for words in (command, *half)]
            admin = forget_in_recovery(cluster, others)
            if not eve:
                wait_for("an opening", lambda it=admin: it.command("revoke", "eve", check=False).returncode == 0)
                eve = cluster.token("eve")
                cluster.analyst("op", "--admin").command("revoke", "eve")
                for node in nodes:
                    kill(node)
        assert answer(cluster, eve).status == 401


def test_a_copy_takes_the_tokens_of_its_ancestors_unless_it_could_not_revoke_them(tmp_path):
    def copy_to(cluster, name):
        baton("down", "--dir", cluster.folder)
        shutil.copytree(cluster.folder, tmp_path / name / "cluster")

    with SecuredCluster(tmp_path, 2) as first:
        copy_to(first, "second")
        for _ in range(5):
            baton("down", "--dir", first.folder)
            first.up()
        first.command("revoke", "ann")
        ann = first.token("ann")
        with SecuredCluster(tmp_path / "second", 2) as second:
            second.command("revoke", "ann")
            answers, bob = [answer(second, ann).status], second.token("bob")
            copy_to(second, "third")
            second.up()
            with SecuredCluster(tmp_path / "third", 2) as third:
                answers += [answer(third, bob).status, answer(second, third.token("eve")).status]
        assert answers == [401, 200, 401]
