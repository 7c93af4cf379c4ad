"""Runs of the release before pause after one stop, and their forks go on delivering with no gap and no duplicate."""

import json
import os
import re
import shlex
import signal

import pytest

from harness import Cluster, baton, wait_for
from harness.postgres import Postgres
from test_backup import submit
from test_backup_commits import feed
from test_postgres import delivery

# It has all that a mend changes: a `/` of integers, also in a rule, and CSV inputs that declare nothing.
LIVE = """
inputs:
  today: days/{iteration}/
  rates: {path: rates.csv, refresh: 3}
loop: {iterations: endless, in_flight: 2}
retain: {versions: 50}
state:
  t: {start: SELECT 0 AS c, next: SELECT c + 1 FROM t}
  rules: {start: "SELECT 1 AS rule_id, 'RULE' AS predicate, 1 AS weight"}
carry:
  totals:
    key: [k]
    start: SELECT 0 AS k, 0 AS total
    update: SELECT k, total + n * rate FROM totals, today, rates
steps:
  s: SELECT n, total / 2 AS half, rule_score(rules) AS score FROM today, totals, t
sinks:
  queue: {from: s, postgres: {connection: claims}}
"""
SMALL = "loop: {iterations: 3}\nsteps: {s: SELECT $iteration / 2 AS half}\nsinks: {out: {from: s}}\n"


def row_of(n):
    """What iteration `n` gives, in either release."""
    return n, n, 3 * n * (n - 1) // 2 // 2, int(n >= 4)


class Upgrade:
    def __init__(self, earlier, database, folder):
        self.earlier, self.database, self.data = earlier, database, folder / "data"
        self.cluster = Cluster(folder / "cluster", 3, BATON_POSTGRES_CLAIMS=database.url)
        self.data.mkdir()
        (self.data / "rates.csv").write_text("rate\n3\n")
        self.fed = 0

    def feed_up_to(self, version):
        feed(self.data, *range(self.fed + 1, version + 1))
        self.fed = version

    def begin(self, rule="n >= 4"):
        cluster = self.cluster
        cluster.binary, present = self.earlier, cluster.binary
        baton("up", "--dir", cluster.folder, *cluster.options, env=cluster.processes.env, binary=self.earlier)
        self.feed_up_to(5)
        submit(cluster, self.data, LIVE.replace("RULE", rule), "live", self.data)
        cluster.wait_for_version("live", 5)
        return present

    def stop_once(self, present):
        baton("down", "--dir", self.cluster.folder, binary=self.earlier)
        self.cluster.binary = present
        self.cluster.up()

    def way_on(self, run):
        """Follows the commands in the run's reason up to the fork, and gives that one's words."""
        status = self.cluster.wait_for_pause(run, "another release")
        assert status["reason_code"] == "other_release"
        show, check, fork = (shlex.split(it)[1:] for it in re.findall("`(.*?)`", status["reason"]))
        (file := self.data / "w.yaml").write_text(self.cluster.command(*show[:-1]).stdout)
        baton(*({"w.yaml": file, "ROOT": self.data}.get(word, word) for word in check))
        return [file if word == "w.yaml" else word for word in fork]

    def assert_delivers(self, run, last):
        self.feed_up_to(last)
        wait_for("the delivery", lambda: delivery(self.cluster, run)["version"] == last)
        rows = self.database.query("SELECT _version, n, half, score FROM queue ORDER BY 1")
        assert [tuple(row) for row in rows] == [row_of(n) for n in range(1, last + 1)]


@pytest.fixture
def upgrade(earlier, tmp_path):
    with Postgres() as database:
        upgrade = Upgrade(earlier, database, tmp_path)
        try:
            yield upgrade
        finally:
            upgrade.cluster.processes.kill()


@pytest.mark.parametrize("history", ["running", "paused", "undelivered", "forked", "just forked"])
def test_a_fork_goes_on_delivering_while_a_worker_is_killed(upgrade, history):
    present, cluster, run = upgrade.begin(), upgrade.cluster, "live"
    if history == "paused":
        cluster.command("pause", run)
    elif history == "undelivered":
        wait_for("the delivery", lambda: delivery(cluster, run)["version"] == 5)
        upgrade.database.query("ALTER TABLE queue ADD CONSTRAINT held CHECK (n < 6)")
        upgrade.feed_up_to(7)
        cluster.wait_for_version(run, 7)
    elif "forked" in history:
        wait_for("the delivery", lambda: delivery(cluster, run)["version"] == 5)
        cluster.command("cancel", run)
        run = cluster.command("fork", run, "--at", 5, "--deliver").stdout.strip()
        if history == "forked":
            upgrade.feed_up_to(7)
            cluster.wait_for_version(run, 7)
    upgrade.stop_once(present)
    if history == "paused":
        cluster.command("resume", run)
    elif history == "undelivered":
        upgrade.database.query("ALTER TABLE queue DROP CONSTRAINT held")
    last = upgrade.fed
    upgrade.feed_up_to(last + 2)
    fork = cluster.command(*upgrade.way_on(run)).stdout.strip()
    cluster.wait_for_version(fork, last + 2)
    coordinator = cluster.status(fork)["coordinator"]
    os.kill(next(it["pid"] for it in cluster.nodes() if it["name"] == coordinator), signal.SIGKILL)
    wait_for("the parent's delivery", lambda: history == "just forked" or delivery(cluster, run)["version"] == last)
    upgrade.assert_delivers(fork, 14)
    assert (cluster.status(run)["saved_version"] or last) == last


def test_a_rule_that_needs_mending_is_named_and_can_be_given(upgrade):
    upgrade.stop_once(upgrade.begin("n / 2 >= 2"))
    fork = upgrade.way_on("live")
    refused = upgrade.cluster.command(*fork, check=False)
    assert refused.returncode == 1 and "--state rules=" in refused.stderr and "//" in refused.stderr
    (rules := upgrade.data / "rules.csv").write_text("rule_id,predicate,weight\n1,n // 2 >= 2,1\n")
    upgrade.assert_delivers(upgrade.cluster.command(*fork, "--state", f"rules={rules}").stdout.strip(), 9)


@pytest.mark.parametrize(("old", "table"), [("0 AS total", "carried table `totals`"), ("0 AS c", "state table `t`")])
def test_a_fork_keeps_the_types_of_the_stored_tables(upgrade, old, table):
    upgrade.stop_once(upgrade.begin())
    fork = upgrade.way_on("live")
    file = upgrade.data / "w.yaml"
    file.write_text(file.read_text().replace(old, old.replace("0", "0::DOUBLE")))
    refused = upgrade.cluster.command(*fork, check=False)
    assert refused.returncode == 1 and table in refused.stderr


def test_a_finished_run_is_read_whole_and_never_computed_again(upgrade):
    present, cluster = upgrade.begin(), upgrade.cluster
    submit(cluster, upgrade.data, SMALL, "small", upgrade.data)
    cluster.wait_for_phase("small", "finished")
    rows = cluster.command("table", "small", "sinks/out", "--format", "csv").stdout
    upgrade.stop_once(present)
    assert cluster.command("table", "small", "sinks/out", "--format", "csv").stdout == rows
    assert json.loads(cluster.command("show", "small", "--json").stdout)["workflow"] == SMALL
    refused = cluster.command("preview", "small", "s", check=False)
    assert refused.returncode == 1 and "another release" in refused.stderr
