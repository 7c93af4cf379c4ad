"""Runs of the release before pause after one stop, and their forks go on delivering with no gap and no duplicate."""

import json
import os
import re
import shlex
import shutil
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
        baton(*({"w.yaml": file, "ROOT": self.data}.get(word, word) for word in check), env=self.cluster.processes.env)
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
        upgrade.way_on(run)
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
    cluster.command("preview", "small", "s")
    upgrade.stop_once(present)
    assert cluster.command("table", "small", "sinks/out", "--format", "csv").stdout == rows
    assert json.loads(cluster.command("show", "small", "--json").stdout)["workflow"] == SMALL
    refused = cluster.command("preview", "small", "s", check=False)
    assert refused.returncode == 1 and "another release" in refused.stderr


@pytest.mark.parametrize(
    "edit",
    [("", ""), ("total / 2", "floor(total) / 2"), ("'n >= 4'", "'n / ' || '2 >= 2'")],
    ids=["with a mend", "without", "not to be compiled"],
)
def test_a_fork_keeps_the_order_of_a_carried_tables_columns(upgrade, edit):
    present, cluster, workflow = upgrade.begin(), upgrade.cluster, LIVE.replace("RULE", "n >= 4")
    submit(cluster, upgrade.data, workflow.replace(*edit).replace("queue", "other"), "other", upgrade.data)
    cluster.wait_for_version("other", 5)
    upgrade.stop_once(present)
    swapped = workflow.replace("total / 2", "total // 2").replace("0 AS k, 0 AS total", "0 AS total, 0 AS k")
    (file := upgrade.data / "w.yaml").write_text(swapped)
    refused = cluster.command("fork", "other", "--at", 5, "--file", file, "--fix", check=False)
    assert refused.returncode == 1 and "with these columns: k, total" in refused.stderr


def test_a_fork_needs_none_of_the_old_batches(upgrade):
    upgrade.stop_once(upgrade.begin())
    for batch in range(1, 6):
        shutil.rmtree(upgrade.data / f"days/{batch}")
    cluster, file = upgrade.cluster, upgrade.data / "w.yaml"
    file.write_text(cluster.command("show", "live", "--workflow").stdout)
    fork = "fork", "live", "--at", 5, "--file", file, "--deliver"
    assert "//" in cluster.command(*fork, check=False).stderr
    upgrade.assert_delivers(cluster.command(*fork, "--fix").stdout.split()[-1], 9)


def test_a_fork_that_has_saved_nothing_still_starts_its_new_tables(upgrade):
    present, cluster, file = upgrade.begin(), upgrade.cluster, upgrade.data / "more.yaml"
    more = LIVE.replace("RULE", "n >= 4").replace("state:", "state:\n  u: {start: SELECT 7 AS seven}")
    more = more.replace("carry:", "carry:\n  v: {key: [j], start: SELECT 7 AS j}")
    file.write_text(more.replace("totals, t\n", "totals, t, u, v WHERE seven = j\n"))
    wait_for("the delivery", lambda: delivery(cluster, "live")["version"] == 5)
    cluster.command("fork", "live", "--at", 5, "--file", file, "--deliver", "--id", "more")
    cluster.command("delete", "live", "--force")
    upgrade.stop_once(present)
    upgrade.assert_delivers(cluster.command(*upgrade.way_on("more")).stdout.strip(), 9)


def test_a_backup_of_the_release_before_is_restored_and_forked(upgrade, tmp_path):
    present = upgrade.begin()
    wait_for("the delivery", lambda: delivery(upgrade.cluster, "live")["version"] == 5)
    upgrade.cluster.command("backup", "--to", tmp_path / "backups")
    upgrade.cluster.processes.kill()
    upgrade.cluster = Cluster(tmp_path / "restored", 3, BATON_POSTGRES_CLAIMS=upgrade.database.url)
    assert upgrade.cluster.binary == present
    upgrade.cluster.up()
    upgrade.cluster.command("restore", "--from", tmp_path / "backups")
    upgrade.cluster.command("allow-delivery")
    upgrade.assert_delivers(upgrade.cluster.command(*upgrade.way_on("live")).stdout.strip(), 9)


RANKED = """
loop: {iterations: 2}
state: {t: {start: SELECT 7 AS c}}
steps:
  ranked: SELECT id, nullif(id, 2) * c / 2 AS half FROM (VALUES (1), (2), (3)) v(id), t ORDER BY 2 DESC LIMIT 2
sinks: {out: {from: ranked, order_by: [half]}}
"""
READER = "inputs: {old: {run: ranked, table: sinks/out}}\nloop: {iterations: 1}\nsteps: {s: SELECT sum(half) AS n FROM old}\nsinks: {out: {from: s}}"  # noqa: E501


def test_a_run_that_no_longer_compiles_keeps_its_rows_and_is_explained_and_read_by_others(upgrade):
    present, cluster = upgrade.begin(), upgrade.cluster
    submit(cluster, upgrade.data, RANKED, "ranked", upgrade.data)
    cluster.wait_for_phase("ranked", "finished")
    questions = [("table", "ranked", "sinks/out", "--format", "csv"), ("why", "ranked", "out", 3)]
    before = [cluster.command(*question).stdout for question in questions]
    wait_for("the figures", lambda: cluster.command("explain", "ranked", check=False).returncode == 0)
    upgrade.stop_once(present)
    assert [cluster.command(*question).stdout for question in questions] == before
    assert "step `ranked`" in cluster.command("explain", "ranked").stdout
    submit(cluster, upgrade.data, READER, "reader", upgrade.data)
    cluster.wait_for_phase("reader", "finished")
    assert cluster.command("table", "reader", "sinks/out", "--format", "csv").stdout.split()[1] == "1,10"


TYPES = """
inputs:
  today: days/{iteration}/
  odd: odd.csv
  legacy: {postgres: {connection: claims, table: legacy}, refresh: 2}
loop: {iterations: 4}
state:
  t: {start: SELECT * FROM stays WHERE k = 1}
carry:
  c:
    key: [k]
    start: SELECT * FROM stays JOIN odd USING (k)
    update: SELECT c.* REPLACE (c.k + n * 10 AS k) FROM c, today WHERE c.k < 10
    delete: SELECT k FROM c WHERE k >= 10
steps:
  stays: SELECT *, (at - TIMESTAMPTZ '2023-12-30 14:00:00Z') * 2 AS stay FROM legacy
  s: SELECT n, c.*, t.stay AS first_stay, o.paid AS paid_now, o.day AS day_now
    FROM today, t, c JOIN odd o ON o.k = c.k % 10
sinks: {out: {from: s}}
"""


def test_a_fork_gives_the_rows_that_the_release_before_would_have_whatever_their_types(upgrade):
    present, cluster = upgrade.begin(), upgrade.cluster
    upgrade.database.query(
        """CREATE TABLE legacy AS SELECT k::bigint, k::smallint AS small, 'P1'::char(4) AS policy, 1.5::real AS share,
           1.25::numeric(9, 2) AS fee, timestamptz '2024-01-01 10:00Z' AS at,
           ARRAY[k] AS ks, NULL::int AS nothing, md5(k::text)::uuid AS id FROM generate_series(1, 2) k"""
    )
    (upgrade.data / "odd.csv").write_text("k;paid;day;flag;code\n1;1,50;2024-03-01;t;007\n2;1234,25;;f;012\n")
    submit(cluster, upgrade.data, TYPES, "whole", upgrade.data)
    cluster.wait_for_phase("whole", "finished")
    (upgrade.data / "days/3/_SUCCESS").unlink()
    submit(cluster, upgrade.data, TYPES, "half", upgrade.data)
    cluster.wait_for_version("half", 2)
    upgrade.stop_once(present)
    (upgrade.data / "days/3/_SUCCESS").touch()
    fork = cluster.command(*upgrade.way_on("half")).stdout.strip()
    cluster.wait_for_phase(fork, "finished")
    rows = [
        cluster.command("table", run, "sinks/out", "--from", 3, "--format", "csv").stdout for run in (fork, "whole")
    ]
    assert rows[0] == rows[1] and rows[0].count("\n") == 9


def test_an_earlier_runs_files_get_more_copies_and_their_loss_is_told(earlier, tmp_path):
    def heads():
        return sorted(cluster.folder.glob("worker-*/*/small@*/0-1-3-*"))

    cluster = Cluster(tmp_path / "cluster", 7, threads=1)
    cluster.binary, present = earlier, cluster.binary
    try:
        baton("up", "--dir", cluster.folder, *cluster.options, env=cluster.processes.env, binary=earlier)
        submit(cluster, tmp_path, SMALL, "small", tmp_path)
        cluster.wait_for_phase("small", "finished")
        baton("down", "--dir", cluster.folder, binary=earlier)
        assert len({file.parent for file in heads()}) <= 3
        cluster.binary = present
        cluster.up()
        wait_for("more copies", lambda: len({file.parent for file in heads()}) > 3)
        baton("down", "--dir", cluster.folder)
        kept = {file: file.read_bytes() for file in heads()}
        for file in kept:
            file.unlink()
        cluster.up()
        refused = cluster.command("table", "small", "sinks/out", "--timeout", 20, check=False)
        assert (
            refused.returncode and "cannot be computed again" in refused.stderr and "another release" in refused.stderr
        )
        baton("down", "--dir", cluster.folder)
        for file, contents in kept.items():
            file.write_bytes(contents)
        cluster.up()
        assert cluster.command("table", "small", "sinks/out", "--format", "csv").stdout.count("\n") == 4
    finally:
        cluster.processes.kill()
