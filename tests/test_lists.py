"""A list of runs that is paged and filtered, and the removal of old runs."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, wait_for
from harness.feed import FedRun
from harness.secured import SecuredCluster, request


def submit(ask, data, number):
    sql = "SELECT 1 // ($iteration - 1) AS n" if number % 20 == 0 else "SELECT 1 AS n"
    workflow = f"name: w{number % 2}\nloop: {{iterations: 1}}\nsteps: {{s: {sql}}}\nsinks: {{out: {{from: s}}}}"
    body = {"id": f"run-{number}", "workflow": workflow, "data": str(data), "owner": f"owner-{number % 3}"}
    wait_for("the submission", lambda: ask("POST", "/v1/runs", body=body).status == 200)


def lines(client, *command):
    return [json.loads(line) for line in client.command(*command, "--json").stdout.splitlines()]


def test_pages_and_filters_agree_with_the_whole_list(tmp_path):
    with Cluster(tmp_path / "cluster", 3) as cluster, ThreadPoolExecutor(4) as pool:

        def ask(method, path, **more):
            return request(cluster.nodes("worker")[0]["address"], method, path, **more)

        oldest = FedRun(cluster, tmp_path / "run")
        list(pool.map(lambda number: submit(ask, tmp_path, number), range(56)))
        wait_for("their end", lambda: [run["id"] for run in lines(cluster, "status", "--active")] == [oldest.id])
        whole = ask("GET", "/v1/runs").json
        assert len(whole) == 57 and whole == sorted(whole, key=lambda run: run["id"])
        whole.sort(key=lambda run: -run["submitted_at_ms"])

        for wanted in [{}, {"owner": "owner-1"}, {"phase": "failed"}, {"name": "w1", "owner": "owner-2"}]:
            found, query = [], "".join(f"&{key}={value}" for key, value in wanted.items())
            while len(found) % 4 == 0:
                after = f"&after={found[-1]['submitted_at_ms']}:{found[-1]['id']}" if found else ""
                found += (page := ask("GET", f"/v1/runs?limit=4{query}{after}").json)
                if not page:
                    break
            want = [run["id"] for run in whole if wanted.items() <= run.items()]
            assert [run["id"] for run in found] == want and want
            options = [f"--{key}={value}" for key, value in wanted.items()]
            assert {run["id"] for run in lines(cluster, "status", "--limit=5", *options)} == set(want[:5])
        for bad in ("limit=0", "limit=1001", "after=x", "phase=over", "colour=red"):
            assert ask("GET", f"/v1/runs?{bad}").status == 400

        table = cluster.command("status")
        assert oldest.id in table.stdout and table.stdout.count("owner-") == 50 and "--limit" in table.stderr

        # A worker remembers where a page has ended, but it may end later the next time.
        cluster.command("delete", whole[1]["id"])
        assert ask("GET", "/v1/runs?limit=4").json == [whole[0], *whole[2:5]]


def test_only_ones_own_runs_that_ended_long_enough_ago_are_deleted(tmp_path):
    with SecuredCluster(tmp_path, 3) as cluster:
        ann, bob = cluster.analyst("ann"), cluster.analyst("bob")

        def run(analyst, number):
            submit(lambda *call, body: cluster.request(*call, analyst.token, body), cluster.data, number)
            cluster.wait_for_phase(f"run-{number}", "finished")

        going = FedRun(ann, cluster.data / "run")
        run(ann, 1)
        run(bob, 2)
        time.sleep(1)
        assert lines(cluster, "delete", "--ended-before", "1h") == []
        assert [it["deleted"] for it in lines(cluster, "delete", "--ended-before", "1s", "--dry-run")] == [False] * 2
        assert cluster.command("delete", "run-1", "--dry-run", check=False).returncode == 2
        assert list(cluster.folder.glob("*/checkpoints*/run-1@*"))
        assert lines(ann, "delete", "--ended-before", "1s") == [{"id": "run-1", "deleted": True}]
        assert {it["id"] for it in lines(cluster, "status")} == {going.id, "run-2"}
        wait_for("its files to go", lambda: not list(cluster.folder.glob("*/checkpoints*/run-1@*")))
        going.finish()
