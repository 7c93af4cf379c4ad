"""Upgrades from the release before, whose own binary `scripts/build-earlier` makes."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import BATON, baton, wait_for

from .fleet import Fleet, kill, start
from .test_replicas import checkpoint_files

STREAM = """
inputs: {today: "days/{iteration}/"}
loop: {iterations: 4}
steps: {s: "SELECT %s AS v FROM today"}
sinks: {out: {from: s}}
"""
LISTED, UNLISTED = "strpos('a,b', code)", "strpos('a,b', with_metadata(code, 'a', 'b'))"


def fleet_of(binary, folder, **variables):
    fleet = Fleet(folder, 4, members=1, **variables)
    for node in fleet.nodes:
        node.binary = binary
    return fleet


@pytest.fixture
def fleet(tmp_path, earlier):
    return fleet_of(earlier, tmp_path)


def upgrade(fleet, nodes):
    for node in nodes:
        node.stop()
        node.binary = BATON
        node.start()
        fleet.wait_for_member(node) if node in fleet.members else fleet.wait_until_ready([node])


def submit_and_fork_in_mid_upgrade(fleet, workflow, data):
    """Upgrades all workers, and gives both runs. Meanwhile the older workers read what this release has pinned."""
    upgrade(fleet, fleet.workers[:1])
    run = baton("submit", workflow, "--data", data, "--cluster", fleet.workers[0].address).stdout.strip()
    fleet.wait_for_version(run, 1)
    fork = baton("fork", run, "--at", 1, "--cluster", fleet.workers[1].address).stdout.strip()
    upgrade(fleet, fleet.workers[1:])
    return run, fork


def feed(fleet, *versions):
    for version in versions:
        (batch := fleet.folder / f"data/days/{version}").mkdir(parents=True)
        pq.write_table(pa.table({"code": ["a", "b"]}), batch / "a.parquet")
        (batch / "_SUCCESS").touch()


def workflow(fleet, item):
    (path := fleet.folder / "workflow.yaml").write_text(STREAM % item)
    return path


def begin(fleet, item):
    feed(fleet, 1, 2)
    run = fleet.submit(workflow(fleet, item), fleet.folder / "data")
    fleet.wait_for_version(run, 2)
    return run


def values(fleet, run):
    with fleet.stream("table", run, "sinks/out", "--timeout", 100) as reading:
        return pa.ipc.open_stream(reading.stdout).read_all()["v"].to_pylist()


def test_a_rolling_upgrade_under_load_changes_no_row(load, tmp_path, earlier):
    fleet = Fleet(tmp_path)
    for node in fleet.nodes:
        node.binary = earlier
    with load(fleet) as trial:
        for nodes in (fleet.members[:1] + fleet.workers[:2], fleet.members[1:] + fleet.workers[2:]):
            with trial.fault("upgrade"):
                upgrade(fleet, nodes)
                trial.outlast()


def test_a_run_whose_meaning_is_known_to_be_the_same_goes_on(fleet):
    with fleet:
        run = begin(fleet, LISTED)
        upgrade(fleet, fleet.workers[:2])
        feed(fleet, 3)
        fleet.wait_for_version(run, 3)
        upgrade(fleet, fleet.workers[2:])
        feed(fleet, 4)
        fleet.wait_for_phase(run, "finished")
        assert values(fleet, run) == [1, 3] * 4
        fork = fleet.command("fork", run, "--at", 2).stdout.strip()
        fleet.wait_for_phase(fork, "finished")


def test_any_other_pauses_and_cannot_be_forked_but_loses_no_version(fleet):
    with fleet:
        run = begin(fleet, UNLISTED)
        upgrade(fleet, fleet.workers)
        feed(fleet, 3, 4)
        assert fleet.wait_for_pause(run, "`with_metadata`, whose meaning may have changed")["saved_version"] == 2
        for edit in ([], ["--file", workflow(fleet, UNLISTED + " ")]):
            assert "with_metadata" in fleet.command("fork", run, "--at", 2, *edit, check=False).stderr

        kill(fleet.workers)
        for worker in fleet.workers:
            for file in checkpoint_files(worker).values():
                file.unlink()
        start(fleet.workers)
        assert values(fleet, run) == [1, 3] * 2
        assert fleet.wait_for_pause(run, "with_metadata")["saved_version"] == 2


def test_no_run_with_a_new_meaning_is_accepted_while_an_older_worker_could_compute_it(fleet):
    with fleet:
        feed(fleet, 1, 2, 3, 4)
        upgrade(fleet, fleet.workers[:2])
        words = [workflow(fleet, UNLISTED), "--data", fleet.folder / "data", "--cluster", fleet.workers[0].address]
        assert "once every worker is upgraded" in baton("submit", *words, check=False).stderr
        upgrade(fleet, fleet.workers[2:])
        run = wait_for("the new level", lambda: baton("submit", *words, check=False).stdout.strip())
        fleet.wait_for_phase(run, "finished")
        assert values(fleet, run) == [1, 3] * 4


def test_a_rule_that_would_pause_an_upgraded_run_is_refused(fleet):
    rules = "state: {rules: {start: \"SELECT 1 AS rule_id, 'true' AS predicate, 1 AS weight\"}}"
    (path := fleet.folder / "ruled.yaml").write_text(STREAM % "rule_score(rules)" + rules)
    (rows := fleet.folder / "rules.csv").write_text(f'rule_id,predicate,weight\n1,"{UNLISTED} > 1",1\n')
    with fleet:
        feed(fleet, 1)
        run = fleet.submit(path, fleet.folder / "data")
        fleet.wait_for_version(run, 1)
        upgrade(fleet, fleet.workers)
        assert "may have changed" in fleet.command("amend", run, "--state", f"rules={rows}", check=False).stderr


def test_a_fork_that_is_amid_the_versions_of_its_frozen_rules_pauses(fleet):
    def write(name, feedback):
        (path := fleet.folder / name).write_text(f"""
            inputs: {{today: "days/{{iteration}}/"}}
            loop: {{iterations: 9, in_flight: 3}}
            state:
              rules: {{start: "SELECT 1 AS rule_id, 'true' AS predicate, 1 AS weight"{feedback}}}
              score: {{start: SELECT 0 AS total, next: SELECT sum(rule_score(rules)) FROM codes}}
            steps: {{codes: SELECT code FROM today}}""")
        return path

    with fleet:
        feed(fleet, 1, 2, 3)
        growing = write("parent.yaml", ', next: "SELECT rule_id, predicate, weight + 1 FROM rules"')
        parent = fleet.submit(growing, fleet.folder / "data")
        fleet.wait_for_version(parent, 3)
        fork = fleet.command("fork", parent, "--at", 2, "--file", write("fork.yaml", "")).stdout.strip()
        fleet.wait_for_version(fork, 3)
        upgrade(fleet, fleet.workers)
        fleet.wait_for_pause(fork, "another version of a rule set")
        assert "another version of a rule set" in fleet.command("fork", fork, "--at", 3, check=False).stderr
