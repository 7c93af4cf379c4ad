"""A copy of a fleet compares all that it has computed itself with what the original has delivered."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from harness import wait_for
from harness.postgres import Postgres
from harness.secured import request
from test_backup_commits import amend, feed
from test_delivery_histories import DELIVERED
from test_postgres import delivery

from .fleet import Fleet, kill, pause, start
from .test_copies import copy_folder
from .test_evidence import with_an_embedded_catalog

RUNS = [f"run-{number}" for number in range(8)]


def test_a_copy_that_is_followed_from_its_start_takes_none_of_its_versions_for_the_originals(tmp_path):
    def reach(version):
        wait_for("the deliveries", lambda: all(delivery(live, run)["version"] == version for run in RUNS))

    def is_decided(it):
        return it["version"] == 4 or "differs" in (it["reason"] or "")

    feed(data := tmp_path / "data", 1, 2)
    live, copy = (with_an_embedded_catalog(Fleet(tmp_path / name, 8, members=1)) for name in ("live", "copy"))
    with Postgres() as database, contextlib.ExitStack() as stack:
        for worker in live.workers + copy.workers:
            worker.variables["BATON_POSTGRES_CLAIMS"] = database.url
        stack.enter_context(live)
        stack.push(copy)
        (workflow := tmp_path / "workflow.yaml").write_text(DELIVERED)
        for run in RUNS:
            live.command("submit", workflow, "--data", data, "--id", run, "--workers", 2)
        reach(2)
        kill(live.nodes)
        for source, target in zip(live.nodes, copy.nodes, strict=True):
            copy_folder(source.dir, target.dir)
        start(live.nodes)
        live.wait_until_ready()
        for run in RUNS:
            amend(live, data, run)
        feed(data, 3)
        reach(3)
        kill(live.nodes[:-1])
        # The copy waits 2 s for this silent worker, and followers ask for addresses within those.
        pause(live.nodes[-1:])
        feed(data, 4)
        start(copy.nodes[:-1])
        with ThreadPoolExecutor(60) as followers:
            for number in range(60):
                followers.submit(request, copy.workers[number % 7].address, "GET", "/v1/addresses")
                time.sleep(0.1)
        start(copy.nodes[-1:])
        copy.wait_until_ready()
        copy.command("allow-delivery")
        kill(live.nodes[-1:])
        wait_for("the comparisons", lambda: all(is_decided(delivery(copy, run)) for run in RUNS))
        assert database.query("SELECT DISTINCT array_agg(c ORDER BY _version) FROM queue GROUP BY _run") == [
            ([0, 1, 100],)
        ]
