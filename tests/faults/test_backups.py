"""A backup and a restore while machines fail, beside the usual load."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from harness.experiments import CASE, answers, check_output, given, rules
from harness.feed import FedRun

from .fleet import Fleet

READER = """
inputs: {today: "days/{iteration}/", queue: {run: RUN, table: sinks/queue, version: 6}}
loop: {iterations: 24}
steps: {n: "SELECT count(*) AS n, sum(queue.id) AS ids FROM queue, today"}
sinks: {n: {from: n}}
"""


def test_forks_amendments_copies_and_captured_tables_outlive_their_cluster(load, fleet, tmp_path):
    place, made = tmp_path / "backups", []
    with ThreadPoolExecutor() as pool, Fleet(tmp_path / "new", 3, members=1) as new:
        with load(fleet) as trial:
            run = FedRun(fleet, tmp_path, case=CASE)
            run.advance(6)
            # More than a record holds.
            for weight in range(10):
                query = rules("extra = 1", weight)
                (answer,) = answers(fleet, "amend", run.id, given(tmp_path, "rules", query))
                made.append((answer["version"], "rules", query))
            fleet.command("fork", run.id, "--at", 5, "--id", "fork")
            (tmp_path / "reader.yaml").write_text(READER.replace("RUN", run.id))
            fleet.submit(tmp_path / "reader.yaml", run.data, "--id", "reader")
            captured = fleet.command("table", run.id, "sinks/queue", "--from", 6, "--format", "csv").stdout
            victim, saving = trial.coordinator(), pool.submit(answers, fleet, "backup", "--to", place)
            time.sleep(trial.random.uniform(0, 0.2))
            with trial.fault("kill a worker"):
                victim.kill()
                (backup,) = saving.result()
            victim.start()
            for id in run.id, "fork", "reader":
                fleet.command("cancel", id)

        whole = shutil.copytree(run.data, tmp_path / "whole")
        shutil.copytree(tmp_path / "held-back", whole / "days", dirs_exist_ok=True)
        shutil.rmtree(run.data / "accounts")
        restoring = pool.submit(answers, new, "restore", "--from", place)
        time.sleep(trial.random.uniform(0, 0.2))
        new.workers[0].kill()
        assert restoring.result()[0]["runs"] == backup["runs"] >= 3
        new.workers[0].wipe()
        new.workers[0].start()

        run.feed(run.last)
        check_output(new, run.id, whole, amendments=made)
        new.command("delete", run.id)
        check_output(new, "fork", whole, after=5)
        check_output(new, new.command("fork", "fork", "--at", 6).stdout.strip(), whole, after=6)
        new.wait_for_phase("reader", "finished")
        last = new.command("table", "reader", "sinks/n", "--from", 24, "--format", "csv").stdout.splitlines()[1]
        assert int(last.split(",")[1]) == 40 * (len(captured.splitlines()) - 1) > 0
