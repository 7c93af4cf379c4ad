"""An order whose command has failed is not shown as done, and does not overtake a later one."""

import json

from harness.feed import FedRun
from harness.secured import request

from .fleet import Fleet, kill


def test_an_amendment_that_was_held_up_is_void_after_another_order(tmp_path):
    (workflow := tmp_path / "w.yaml").write_text(
        "loop: {iterations: 1000000000}\nstate: {dial: {start: SELECT 500 AS cutoff}}"
    )
    with Fleet(tmp_path, 2, members=1) as fleet:
        run = fleet.submit(workflow, tmp_path)
        seen = fleet.status(run)["orders"]
        fleet.command("pause", run)

        def amend(orders):
            body = {"id": "low", "table": "dial", "rows": {"json": [{"cutoff": 10}]}}
            path = f"/v1/runs/{run}/amend?orders={orders}&command=7"
            status = request(fleet.workers[0].address, "POST", path, body=body).status
            return status, len(json.loads(fleet.command("show", run, "--json").stdout)["amendments"])

        assert amend(seen) == (409, 0)
        assert amend(seen + 1) == amend(seen + 1) == (200, 1)


def test_a_run_is_listed_until_its_delete_is_confirmed(tmp_path):
    with Fleet(tmp_path, 4, members=1) as fleet:
        ended, waiting = (FedRun(fleet, tmp_path / name) for name in ("ended", "waiting"))
        ended.finish()
        waiting.advance(1)
        kill(fleet.workers[2:])
        for run in (ended, waiting):
            assert fleet.command("delete", run.id, "--timeout", 3, check=False).returncode == 1
        listed = fleet.command("status", "--json", "--timeout", 100).stdout.splitlines()
        assert {json.loads(line)["id"] for line in listed} == {ended.id, waiting.id}
        assert waiting.id in fleet.command("status", "--timeout", 100).stdout
