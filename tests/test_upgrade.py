"""Runs of earlier releases pause after an upgrade, and the fork that their reason names carries them on whole."""

import json
import os
import shutil
import signal
import subprocess

import pytest
from deltalake import DeltaTable

from harness import BATON, Cluster, baton, wait_for
from harness.postgres import Postgres
from test_backup import submit
from test_backup_commits import COUNTER, feed
from test_postgres import delivery, wait_for_reason

# For 0.1.0, with all that a mend changes: a `/` of integers, also in a rule, and CSV inputs that declare nothing.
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
    def __init__(self, earlier, is_first, database, folder):
        self.earlier, self.is_first, self.database, self.data = earlier, is_first, database, folder / "data"
        self.cluster = Cluster(folder / "cluster", 3, BATON_POSTGRES_CLAIMS=database.url)
        self.data.mkdir()
        (self.data / "rates.csv").write_text("rate\n3\n")
        self.fed = 0

    def feed_up_to(self, version):
        feed(self.data, *range(self.fed + 1, version + 1))
        self.fed = version

    def in_its_words(self, workflow):
        if self.is_first:
            return workflow
        workflow = workflow.replace("days/{iteration}/\n", '{path: "days/{iteration}/", columns: {n: BIGINT}}\n')
        return workflow.replace("refresh: 3}", "refresh: 3, columns: {rate: BIGINT}}").replace(" / ", " // ")

    def submit(self, workflow, run, *options):
        (file := self.data / f"{run}.yaml").write_text(self.in_its_words(workflow))
        self.cluster.submit(file, self.data, "--id", run, *options)

    def amend(self, run, table, rows):
        (file := self.data / "given.csv").write_text(self.in_its_words(rows))
        return json.loads(self.cluster.command("amend", run, "--state", f"{table}={file}", "--json").stdout)["version"]

    def rows(self, run):
        return self.cluster.command("table", run, "sinks/out", "--format", "csv").stdout.split()[1:]

    def carry_on(self, run):
        return self.cluster.command(*self.cluster.way_on(run)).stdout.strip()

    def begin(self, rule="n >= 4"):
        cluster = self.cluster
        cluster.binary, present = self.earlier, cluster.binary
        baton("up", "--dir", cluster.folder, *cluster.options, env=cluster.processes.env, binary=self.earlier)
        self.feed_up_to(5)
        self.submit(LIVE.replace("RULE", rule), "live")
        cluster.wait_for_version("live", 5)
        return present

    def stop_once(self, present):
        baton("down", "--dir", self.cluster.folder, binary=self.earlier)
        self.cluster.binary = present
        self.cluster.up()

    def assert_delivers(self, run, last):
        self.feed_up_to(last)
        wait_for("the delivery", lambda: delivery(self.cluster, run)["version"] == last)
        rows = self.database.query("SELECT _version, n, half, score FROM queue ORDER BY 1")
        assert [tuple(row) for row in rows] == [row_of(n) for n in range(1, last + 1)]


@pytest.fixture
def upgrade(request, tmp_path):
    """From 0.1.0, whose workflows need the most mends, unless the test names another."""
    release = getattr(request, "param", "first_release")
    with Postgres() as database:
        upgrade = Upgrade(request.getfixturevalue(release), release == "first_release", database, tmp_path)
        try:
            yield upgrade
        finally:
            upgrade.cluster.processes.kill()


from_both = pytest.mark.parametrize("upgrade", ["first_release", "earlier"], indirect=True)
from_the_last = pytest.mark.parametrize("upgrade", ["earlier"], indirect=True)


@from_both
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
        cluster.way_on(run)
        cluster.command("resume", run)
    last = upgrade.fed
    upgrade.feed_up_to(last + 2)
    fork = upgrade.carry_on(run)
    assert upgrade.carry_on(run) == fork
    cluster.wait_for_version(fork, last + 2)
    if history == "undelivered":
        wait_for_reason(cluster, fork, "has yet to deliver")
        upgrade.database.query("ALTER TABLE queue DROP CONSTRAINT held")
    coordinator = cluster.status(fork)["coordinator"]
    os.kill(next(it["pid"] for it in cluster.nodes() if it["name"] == coordinator), signal.SIGKILL)
    wait_for("the parent's delivery", lambda: history == "just forked" or delivery(cluster, run)["version"] == last)
    upgrade.assert_delivers(fork, 14)
    assert (cluster.status(run)["saved_version"] or last) == last


RULED = """
inputs:
  today: days/{iteration}/
loop: {iterations: 10, in_flight: 3}
state:
  rules:
    start: SELECT 1 AS rule_id, 'n / 2 >= 1' AS predicate, 10 AS weight
    next: SELECT rule_id, predicate, weight + 1 FROM rules
steps:
  s: SELECT n, rule_score(rules) AS score FROM today
sinks: {out: {from: s}}
"""


@from_both
def test_saved_rules_are_mended_in_every_version_and_amendment(upgrade):
    """Also by a command that was read before the run had saved its last versions."""
    present, cluster = upgrade.begin(), upgrade.cluster
    upgrade.submit(RULED, "ruled")
    cluster.wait_for_version("ruled", 5)
    assert upgrade.amend("ruled", "rules", "rule_id,predicate,weight\n1,n / 3 = 2 AND '/' <> '',50\n") == 8
    upgrade.stop_once(present)
    upgrade.feed_up_to(10)
    want = [f"{n},{n},{score}" for n, score in enumerate([0, 10, 10, 11, 12, 13, 14, 50, 0, 0], 1)]
    cluster.wait_for_phase(fork := upgrade.carry_on("ruled"), "finished")
    saved = cluster.command("table", fork, "state/rules", "--format", "csv").stdout
    assert "n // 2 >= 1" in saved and "n // 3 = 2 AND '/' <> ''" in saved
    cluster.wait_for_phase(stale := cluster.command("fork", "ruled", "--at", 2).stdout.strip(), "finished")
    assert upgrade.rows("ruled") + upgrade.rows(fork) == want and upgrade.rows(stale) == want[2:]


@from_the_last
def test_a_whole_quotient_of_fractions_is_mended_in_a_saved_rule(upgrade):
    present, cluster = upgrade.begin(), upgrade.cluster
    upgrade.submit(RULED.replace("n / 2 >= 1", "n // 2 // 2.0 > 3.5 / 2"), "ruled")
    cluster.wait_for_version("ruled", 5)
    upgrade.stop_once(present)
    upgrade.feed_up_to(10)
    cluster.wait_for_phase(fork := upgrade.carry_on("ruled"), "finished")
    assert "n // 2 / 2.0 > 3.5 / 2" in cluster.command("table", fork, "state/rules", "--format", "csv").stdout


def test_a_rule_that_no_mend_fits_is_named_and_can_be_given(upgrade):
    present = upgrade.begin()
    upgrade.amend("live", "rules", "rule_id,predicate,weight\n1,floor(n) / 2 >= 2,1\n")
    upgrade.stop_once(present)
    fork = upgrade.cluster.way_on("live")
    refused = upgrade.cluster.command(*fork, check=False)
    assert refused.returncode == 1 and "--state rules=" in refused.stderr and "floor(n) / 2" in refused.stderr
    (rules := upgrade.data / "rules.csv").write_text("rule_id,predicate,weight\n1,n // 2 >= 2,1\n")
    upgrade.assert_delivers(upgrade.cluster.command(*fork, "--state", f"rules={rules}").stdout.strip(), 9)


UNSAVED = """
params: {cutoff: 100, rows: 1}
loop: {iterations: 3}
state: {t: {start: SELECT 0 AS weight}}
steps:
  slow: SELECT count(*) AS n FROM generate_series(1, $rows) a, generate_series(1, $rows) b WHERE md5(a.value || '' || b.value) > ''
  s: SELECT $cutoff AS cutoff, weight FROM t, slow WHERE n > 0
sinks: {out: {from: s}}
"""  # noqa: E501


@from_both
def test_a_run_that_has_saved_nothing_keeps_its_parameters_and_amendments(upgrade):
    present, cluster = upgrade.begin(), upgrade.cluster
    upgrade.submit(UNSAVED, "night", "--set", "cutoff=900", "--set", "rows=200000")
    cluster.command("pause", "night")
    assert upgrade.amend("night", "t", "weight\n7\n") == 2
    upgrade.stop_once(present)
    words = cluster.way_on("night")
    assert "amend" in cluster.command(*words, "--state", f"t={upgrade.data / 'given.csv'}", check=False).stderr
    cluster.wait_for_phase(fork := cluster.command(*words, "--set", "rows=1").stdout.strip(), "finished")
    assert upgrade.rows(fork) == ["1,900,0", "2,900,7", "3,900,7"]


RATED = """
inputs:
  today: days/{iteration}/
  rates: {path: odd.csv, refresh: 2}
loop: {iterations: 9}
steps: {s: "SELECT n FROM today, rates WHERE n / rate > 1"}
sinks: {out: {from: s}}
"""


def test_mends_go_by_the_pinned_types_and_not_by_todays_files(upgrade):
    present, cluster, rates = upgrade.begin(), upgrade.cluster, upgrade.data / "odd.csv"
    rates.write_text("rate\n2.5\n")
    upgrade.submit(RATED, "rated")
    cluster.wait_for_version("rated", 5)
    upgrade.stop_once(present)
    rates.write_text("rate\n6\n")
    upgrade.feed_up_to(9)
    baton("check", file := upgrade.data / "rated.yaml", "--data", upgrade.data, "--fix")
    refused = cluster.command(*cluster.way_on("rated"), "--file", file, "--refresh", "rates", check=False)
    assert refused.returncode == 1 and "`rate` is Int64, not Float64" in refused.stderr
    cluster.wait_for_phase(fork := upgrade.carry_on("rated"), "finished")
    assert upgrade.rows(fork) == [f"{n},{n}" for n in range(6, 10)]


FOLLOWER = """
inputs:
  today: days/{iteration}/
  tuned: {run: live, table: sinks/queue, refresh: 1}
loop: {iterations: endless}
steps: {s: "SELECT tuned.n FROM today, tuned"}
sinks: {out: {from: s}}
"""


@from_the_last
def test_nothing_follows_a_run_that_will_never_move(upgrade):
    present, cluster, file = upgrade.begin(), upgrade.cluster, upgrade.data / "follower.yaml"
    upgrade.submit(FOLLOWER, "follower")
    cluster.wait_for_version("follower", 5)
    upgrade.stop_once(present)
    words = cluster.way_on("follower")
    for refused in words, ["submit", file, "--data", upgrade.data]:
        assert "`tuned` is refreshed from run live" in cluster.command(*refused, check=False).stderr
    upgrade.feed_up_to(6)
    cluster.wait_for_version(tuner := upgrade.carry_on("live"), 6)
    file.write_text(file.read_text().replace("run: live", f"run: {tuner}"))
    cluster.wait_for_version(fork := cluster.command(*words, "--file", file, "--refresh", "tuned").stdout.strip(), 6)
    assert upgrade.rows(fork) == ["6,6"]


KEYED = """
params: {night: 1, ends: 1}
inputs:
  today: days/{iteration}/
loop: {iterations: 7, until: SELECT $iteration >= $ends}
steps: {s: "SELECT value AS k, $night AS night, n FROM range($night, 3), today"}
sinks: {out: {from: s, postgres: {connection: claims, table: verdicts, key: [k]}}}
"""


@from_the_last
def test_a_keyed_run_keeps_its_place_before_later_runs(upgrade):
    present, cluster = upgrade.begin(), upgrade.cluster
    upgrade.submit(KEYED, "first", "--set", "ends=7")
    wait_for("the delivery", lambda: delivery(cluster, "first")["version"] == 5)
    upgrade.submit(KEYED, "second", "--set", "night=2")
    cluster.command("status", "second", "--follow")
    upgrade.stop_once(present)
    upgrade.feed_up_to(7)
    cluster.command("status", upgrade.carry_on("first"), "--follow")
    assert upgrade.database.query("SELECT k, night, n FROM verdicts ORDER BY k") == [(1, 1, 7), (2, 2, 2)]


DRIVEN = """
loop: {iterations: 3, in_flight: 1}
state: {w: {start: SELECT 1 AS w, next: {client: [s]}}}
steps: {s: SELECT w * 2 AS twice FROM w}
sinks: {out: {from: s}}
"""


def drive(cluster, run, turns):
    """Answers so many turns with twice the weight."""
    words = [cluster.binary, "drive", run, "--cluster", cluster.addresses]
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as driver:
        try:
            for _ in range(turns):
                twice = json.loads(driver.stdout.readline())["rows"]["s"]["json"][0]["twice"]
                print(json.dumps({"w": {"json": [{"w": twice}]}}), file=driver.stdin, flush=True)
                assert json.loads(driver.stdout.readline())["taken"]
        finally:
            driver.kill()


@from_the_last
def test_a_driven_run_still_takes_the_answer_that_it_has_asked_for(upgrade):
    present, cluster = upgrade.begin(), upgrade.cluster
    upgrade.submit(DRIVEN, "driven")
    cluster.wait_for_version("driven", 1)
    upgrade.stop_once(present)
    assert "drive it" in cluster.command(*cluster.way_on("driven"), check=False).stderr
    drive(cluster, "driven", 1)
    drive(cluster, fork := upgrade.carry_on("driven"), 1)
    cluster.wait_for_phase(fork, "finished")
    assert upgrade.rows("driven") + upgrade.rows(fork) == ["1,2", "2,4", "3,8"]


@pytest.mark.parametrize(("old", "table"), [("0 AS total", "carried table `totals`"), ("0 AS c", "state table `t`")])
def test_a_fork_keeps_the_types_of_the_stored_tables(upgrade, old, table):
    upgrade.stop_once(upgrade.begin())
    file = upgrade.data / "live.yaml"
    file.write_text(file.read_text().replace(old, old.replace("0", "0::DOUBLE")))
    refused = upgrade.cluster.command(*upgrade.cluster.way_on("live"), "--file", file, "--fix", check=False)
    assert refused.returncode == 1 and table in refused.stderr


@from_the_last
def test_a_run_whose_next_has_another_zone_than_its_start_goes_on_as_it_was(upgrade):
    present, cluster = upgrade.begin(), upgrade.cluster
    late = (
        "SELECT 1 AS k, (TIMESTAMP '2024-01-01 21:00' + n * INTERVAL 1 DAY) AT TIME ZONE 'America/New_York' FROM today"
    )
    constant = "SELECT 1 AS k, CAST(NULL AS TIMESTAMPTZ) AS x"
    in_tokyo = (
        "SELECT 1 AS k, (TIMESTAMP '2024-01-01' + rate * INTERVAL 1 DAY) AT TIME ZONE 'Asia/Tokyo' AS x FROM rates"
    )
    workflow = {
        "state": {"a": {"start": constant, "next": "FROM late"}, "b": {"start": in_tokyo, "next": "FROM late"}},
        "carry": {"c": {"key": ["k"], "start": constant, "update": "FROM late"}},
        "steps": {
            "late": late,
            "s": "SELECT hour(a.x) * 10000 + hour(b.x) * 100 + hour(c.x) AS h FROM a, b, c WHERE $iteration > 5",
        },
        "sinks": {"out": {"from": "s"}},
    }
    head = LIVE[: LIVE.index("retain")].replace(", in_flight: 2", "")
    upgrade.submit(head + "".join(f"{name}: {json.dumps(part)}\n" for name, part in workflow.items()), "zones")
    cluster.wait_for_version("zones", 5)
    upgrade.stop_once(present)
    fork = upgrade.carry_on("zones")
    upgrade.feed_up_to(7)
    cluster.wait_for_version(fork, 7)
    assert upgrade.rows(fork) == ["6,21102", "7,21102"]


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
    upgrade.assert_delivers(upgrade.carry_on("more"), 9)


@from_both
@pytest.mark.parametrize("delivered", [5, 8])
def test_the_fork_of_a_restored_run_goes_on_from_what_the_original_has_delivered(upgrade, delivered, tmp_path):
    upgrade.begin()
    upgrade.cluster.command("backup", "--to", tmp_path / "backups")
    upgrade.assert_delivers("live", delivered)
    upgrade.assert_delivers(restore_and_carry_on(upgrade, tmp_path), 11)


def restore_and_carry_on(upgrade, folder):
    upgrade.cluster.processes.kill()
    upgrade.cluster = Cluster(folder / "restored", 3, BATON_POSTGRES_CLAIMS=upgrade.database.url)
    upgrade.cluster.up()
    upgrade.cluster.command("restore", "--from", folder / "backups")
    fork = upgrade.carry_on("live")
    upgrade.cluster.command("allow-delivery")
    return fork


@from_the_last
def test_a_backup_from_before_the_fork_knows_what_that_has_delivered(upgrade, tmp_path):
    present = upgrade.begin()
    upgrade.cluster.command("backup", "--to", tmp_path / "backups")
    upgrade.stop_once(present)
    upgrade.assert_delivers(upgrade.carry_on("live"), 7)
    upgrade.assert_delivers(restore_and_carry_on(upgrade, tmp_path), 9)


def deliver_through_a_restore(earlier, folder, destination, **variables):
    """The release before backs a run up at version 1 and delivers 3. Its fork in a restored cluster ends with 4."""
    workflow = COUNTER.replace("{from: s}", f"{{from: s, {destination}}}")
    original = Cluster(folder / "original", 2, **variables)
    original.binary = earlier
    try:
        baton("up", "--dir", original.folder, *original.options, env=original.processes.env, binary=earlier)
        feed(folder, 1)
        submit(original, folder, workflow, "live", folder)
        original.wait_for_version("live", 1)
        original.command("backup", "--to", folder / "backups")
        feed(folder, 2, 3)
        wait_for("the delivery", lambda: delivery(original, "live")["version"] == 3)
    finally:
        original.processes.kill()
    feed(folder, 4)
    with Cluster(folder / "restored", 2, **variables) as restored:
        restored.command("restore", "--from", folder / "backups")
        restored.command("allow-delivery")
        restored.command("status", restored.command(*restored.way_on("live")).stdout.strip(), "--follow")


def test_and_so_it_does_in_a_delta_table(earlier, tmp_path):
    deliver_through_a_restore(earlier, tmp_path, f"delta: {{path: {tmp_path / 'table'}}}")
    assert sorted(DeltaTable(str(tmp_path / "table")).to_pyarrow_table()["n"].to_pylist()) == [1, 2, 3, 4]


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
    fork = upgrade.carry_on("half")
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
        submit(cluster, tmp_path, SMALL.replace("/", "//"), "small", tmp_path)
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


def test_the_fork_of_a_restored_run_that_has_ended_leaves_out_what_the_original_has_delivered(tmp_path):
    """No upgrade comes between."""
    with Postgres() as database:
        upgrade = Upgrade(BATON, False, database, tmp_path)
        try:
            upgrade.begin()
            upgrade.cluster.command("backup", "--to", tmp_path / "backups")
            upgrade.assert_delivers("live", 8)
        finally:
            upgrade.cluster.processes.kill()
        (batch := upgrade.data / "days/6/a.csv").write_text("n\nbroken\n")
        with Cluster(tmp_path / "restored", 3, BATON_POSTGRES_CLAIMS=database.url) as upgrade.cluster:
            upgrade.cluster.command("restore", "--from", tmp_path / "backups")
            upgrade.cluster.command("allow-delivery")
            upgrade.cluster.wait_for_phase("live", "failed")
            batch.write_text("n\n6\n")
            upgrade.assert_delivers(upgrade.cluster.command("fork", "live", "--at", 5, "--deliver").stdout.strip(), 10)
