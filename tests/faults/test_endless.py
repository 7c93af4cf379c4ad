"""Runs without an end: `retain`, `refresh` and `delete`, while machines fail."""

import json
import shutil
import tempfile
from pathlib import Path

import pytest

import oracle
from harness import Cluster, baton, wait_for
from harness.experiments import answers
from harness.postgres import Postgres

from .fleet import Fleet, kill, start
from .test_copied_inputs import NO_CACHE
from .test_pauses import lose_saved_files

PERIOD, RETAINED, ACCOUNTS = 5, 8, 7
WORKFLOW = """
inputs:
  today: {path: "days/{iteration}/", columns: {account: BIGINT, cents: BIGINT}}
  rates: {path: rates.csv, columns: {account: BIGINT, rate: BIGINT}, refresh: 5}
loop: {iterations: endless, in_flight: 3}
retain: {versions: 8}
carry:
  recent:
    key: [account]
    start: SELECT account, 0 AS total, 0 AS day FROM rates
    update: SELECT account, total, $iteration FROM charged
    delete: SELECT account FROM recent WHERE day < $iteration - 1
steps:
  charged: >
    SELECT account, rate, coalesce(total, 0) + cents * rate AS total
    FROM today JOIN rates USING (account) LEFT JOIN recent USING (account)
sinks:
  charged: {from: charged, order_by: [account]}
"""
WITH_DATABASE = WORKFLOW.replace(
    "path: rates.csv, columns: {account: BIGINT, rate: BIGINT}", "postgres: {connection: claims, table: rates}"
).replace("order_by: [account]", "order_by: [account], postgres: {connection: claims}")


def batch(day):
    return sorted({day % ACCOUNTS: day, day * day % ACCOUNTS: 2 * day}.items())


def expected(first, last):
    """The sequential program. The rate of a version is the one for which it was fixed."""
    recent, rows = dict.fromkeys(range(ACCOUNTS), (0, 0)), []
    for day in range(1, last + 1):
        rate = day - (day - 1) % PERIOD
        totals = {account: recent.get(account, (0, 0))[0] + cents * rate for account, cents in batch(day)}
        rows += [(day, account, rate, total) for account, total in totals.items() if day >= first]
        recent = {account: row for account, row in recent.items() if row[1] >= day - 1}
        recent |= {account: (total, day) for account, total in totals.items()}
    return rows


class Live:
    """The rates change with every batch, and the run is to see them only every `PERIOD` versions."""

    def __init__(self, cluster, folder, workflow=WORKFLOW, database=None):
        self.cluster, self.folder, self.data, self.database, self.day = cluster, folder, folder / "data", database, 0
        if database:
            database.query(
                f"CREATE TABLE rates AS SELECT generate_series(0::int8, {ACCOUNTS - 1}) account, 0::int8 rate"
            )
        self.deliver()
        (folder / "live.yaml").write_text(workflow)
        self.id = cluster.submit(folder / "live.yaml", self.data, "--id", "live")

    def set_rates(self, rate, accounts=ACCOUNTS):
        if self.database:
            self.database.query(f"UPDATE rates SET rate = {rate}")
        else:
            (self.data / "rates.new").write_text("account,rate\n" + "".join(f"{it},{rate}\n" for it in range(accounts)))
            (self.data / "rates.new").rename(self.data / "rates.csv")

    def deliver(self, with_rates=True):
        self.day += 1
        folder = self.data / "days" / str(self.day)
        folder.mkdir(parents=True)
        if with_rates:
            self.set_rates(self.day)
        (folder / "0.csv").write_text("account,cents\n" + "".join(f"{it},{cents}\n" for it, cents in batch(self.day)))
        (folder / "_SUCCESS").touch()

    def advance(self, through):
        while self.day < through:
            self.deliver()
            if self.day % PERIOD == 1:
                self.cluster.wait_for_version(self.id, self.day)
        return self.cluster.wait_for_version(self.id, through)

    def wait_for_oldest(self, least):
        return self.cluster.wait_for_status(self.id, "versions to go", lambda it: it["oldest_version"] >= least)

    def pause(self):
        """Gives the oldest version, which stays so until a resume."""
        self.cluster.command("pause", self.id)
        return self.cluster.status(self.id)["oldest_version"]

    def rows(self, run=None, cluster=None):
        out = Path(tempfile.mkdtemp(dir=self.folder))
        (cluster or self.cluster).command("results", run or self.id, "--out", out)
        rows = oracle.read_output(out)["sinks/charged"].to_pylist()
        return [(it["_version"], it["account"], it["rate"], it["total"]) for it in rows]


def files(worker, run):
    """The epoch and the version in the name of each."""
    names = [it.name.split("-") for it in worker.files() if it.parent.name.startswith(run)]
    return {(int(name[1]), int(name[2])) for name in names if len(name) == 4}


def test_old_versions_go_through_kills_and_the_rest_is_computed_again_without_them(fleet, tmp_path):
    with fleet:
        live = Live(fleet, tmp_path)
        live.advance(2)
        fleet.command("results", live.id, "--out", tmp_path / "early")
        for day in (10, 15, 18, 25):
            leader = live.advance(day)["coordinator"]
            victims = fleet.nodes if day == 15 or not leader else [fleet.worker(leader)]
            live.deliver()
            kill(victims)
            start(victims)
            live.advance(day + 1)
        while live.day < 30 or fleet.status(live.id)["oldest_version"] < 12:
            live.advance(live.day + 1)
        oldest, last = live.pause(), live.day
        assert last + 1 - oldest >= RETAINED and live.rows() == expected(oldest, last)

        # Of five machines, one is spare.
        assert sum((0, oldest - 1) in files(worker, live.id) for worker in fleet.workers) >= 3
        old = {(0, version) for version in range(2, oldest - 1)}
        wait_for("old files to go", lambda: not any(old & files(worker, live.id) for worker in fleet.workers))
        for command in [
            ("results", live.id, "--out", tmp_path / "early"),
            ("table", live.id, "sinks/charged", "--from", 1),
            ("table", live.id, "sinks/charged", "--from", 2),
            ("table", live.id, "sinks/charged", "--to", 1),
            ("fork", live.id, "--at", oldest - 1),
            ("why", live.id, "charged", "account=1", "--at", 2),
            ("preview", live.id, "recent", "--at", oldest - 1),
        ]:
            refused = fleet.command(*command, check=False)
            assert refused.returncode and f"the oldest that is left is {oldest}" in refused.output, refused.output
        assert f"is {oldest}" in fleet.command("results", live.id, "--out", tmp_path / "late").output
        assert answers(fleet, "why", live.id, "charged", "account=1", "--from", 2)
        listed = [(it["input"], it["version"]) for it in answers(fleet, "show", live.id)[0]["refreshes"]]
        assert listed == [("rates", it) for it in range(1, last + 1, PERIOD) if it + PERIOD > oldest]

        for day in range(1, oldest):
            shutil.rmtree(live.data / "days" / str(day))
        assert lose_saved_files(fleet)
        start(fleet.workers)
        fleet.wait_for_workers()
        wait_for("a resume", lambda: fleet.command("resume", live.id, check=False).returncode == 0)
        live.advance(last + 1)
        assert expected(live.pause(), last + 1) == live.rows()


def test_forks_previews_and_backups_have_the_inputs_as_they_were_refreshed(tmp_path):
    with Cluster(tmp_path / "cluster", 3) as cluster, Cluster(tmp_path / "restored", 2) as restored:
        live = Live(cluster, tmp_path)
        live.advance(22)
        live.wait_for_oldest(2)
        oldest = live.pause()
        for version in (oldest, 21, 22):
            rows = answers(cluster, "preview", live.id, "charged", "--at", version)
            assert sorted((version, *it.values()) for it in rows) == expected(version, version)

        (tmp_path / "fork.yaml").write_text(WORKFLOW.replace("retain:", "# retain:"))
        cluster.command("fork", live.id, "--at", oldest, "--file", tmp_path / "fork.yaml", "--id", "fork")
        cluster.command("backup", "--to", tmp_path / "backup")
        cluster.command("delete", live.id)
        cluster.wait_for_version("fork", 22)
        assert live.rows("fork") == expected(oldest + 1, 22)
        restored.command("restore", "--from", tmp_path / "backup")
        assert live.rows(cluster=restored) == expected(oldest, 22)
        restored.command("fork", live.id, "--at", oldest, "--file", tmp_path / "fork.yaml", "--id", "second")

        # Beyond its parent's refreshes, a fork makes its own.
        live.cluster, live.id = restored, "second"
        live.advance(27)
        assert live.rows() == expected(oldest + 1, 27)


def test_nothing_goes_that_a_database_lacks_and_a_refresh_waits_for_its_table(tmp_path):
    with Postgres() as database, Fleet(tmp_path, 3, BATON_POSTGRES_CLAIMS=database.url) as fleet:
        live = Live(fleet, tmp_path, WITH_DATABASE, database)

        def wait_for_delivery():
            fleet.wait_for_status(live.id, "delivery", lambda it: it["deliveries"][0]["version"] == live.day)

        live.advance(2)
        wait_for_delivery()
        database.query("ALTER TABLE charged ADD CONSTRAINT closed CHECK (_version <= 2)")
        live.advance(20)
        database.query("ALTER TABLE rates RENAME TO away")
        live.deliver(with_rates=False)
        waiting = fleet.wait_for_status(live.id, "a pause", lambda it: "refreshed for version 21" in str(it["reason"]))
        assert (waiting["phase"], waiting["saved_version"]) == ("paused", 20)

        # A run that has no database lets versions go, though it began later.
        twin = tmp_path / "twin.yaml"
        twin.write_text("{loop: {iterations: endless}, retain: {versions: 8}, state: {s: {start: SELECT 1 AS n}}}")
        fleet.submit(twin, live.data, "--id", "twin")
        status = fleet.wait_for_status("twin", "versions to go", lambda it: it["oldest_version"] > 1)
        assert status["iterations"] is None and status["expected_end_ms"] is None
        fleet.command("delete", "twin")
        assert fleet.status(live.id)["oldest_version"] == 1

        database.query("UPDATE away SET rate = 21; ALTER TABLE away RENAME TO rates")
        live.advance(21)
        database.query("ALTER TABLE charged DROP CONSTRAINT closed")
        wait_for_delivery()
        live.wait_for_oldest(2)
        delivered = database.query("SELECT _version, account, rate, total FROM charged ORDER BY _version, _row")
        assert [tuple(row) for row in delivered] == expected(1, 21)


def test_an_input_without_a_copy_may_change_once_its_last_version_is_saved(tmp_path):
    with Fleet(tmp_path, 3, BATON_COPY_BYTES="0", **NO_CACHE) as fleet:
        live = Live(fleet, tmp_path)
        while live.day < PERIOD:
            live.deliver(with_rates=False)
        live.advance(PERIOD)
        kill(fleet.workers)
        live.set_rates(PERIOD + 1)
        start(fleet.workers)
        wait_for("a refresh", lambda: "Refreshed" in fleet.command("show", live.id, check=False).stdout)
        live.deliver(with_rates=False)
        live.advance(PERIOD + 1)
        assert live.rows() == expected(1, PERIOD + 1)


def test_a_table_is_refreshed_by_a_worker_that_has_the_connection(tmp_path):
    with Postgres() as database, Fleet(tmp_path, 3, BATON_POSTGRES_CLAIMS=database.url) as fleet:
        live = Live(fleet, tmp_path, WITH_DATABASE, database)
        live.advance(3)
        kill(fleet.workers)
        del fleet.processes.env["BATON_POSTGRES_CLAIMS"]
        start(fleet.workers[:2])
        live.advance(PERIOD)
        fleet.workers[2].variables["BATON_POSTGRES_CLAIMS"] = database.url
        fleet.workers[2].start()
        live.advance(8)
        assert live.rows() == expected(1, 8)
        assert {it["rate"] for it in answers(fleet, "preview", live.id, "charged", "--at", 6)} == {6}


def test_many_refreshes_of_two_inputs_are_repeated_by_a_replay_and_by_a_fork(tmp_path):
    clock, reader = tmp_path / "clock.yaml", tmp_path / "reader.yaml"
    clock.write_text("{loop: {iterations: endless}, state: {s: {start: SELECT 1 AS n, next: SELECT n + 1 FROM s}}}")
    reader.write_text("""
inputs:
  often: {run: clock, table: state/s, refresh: 1}
  seldom: {run: clock, table: state/s, refresh: 25}
loop: {iterations: 40}
steps: {seen: "SELECT often.n AS often, seldom.n AS seldom FROM often CROSS JOIN seldom"}
sinks: {seen: {from: seen}}
""")
    with Fleet(tmp_path, 2, members=1) as fleet:

        def rows(run):
            fleet.command("results", run, "--out", out := tempfile.mkdtemp(dir=tmp_path), "--follow")
            return oracle.read_output(out)["sinks/seen"].to_pylist()

        fleet.wait_for_version(fleet.submit(clock, tmp_path, "--id", "clock"), 1)
        want = rows(run := fleet.submit(reader, tmp_path))
        fleet.command("delete", "clock")
        listed = answers(fleet, "show", run)[0]["refreshes"]
        assert len(listed) == 40 and all(want[it["version"] - 1][it["input"]] == it["table_version"] for it in listed)
        assert lose_saved_files(fleet)
        start(fleet.workers)
        assert rows(run) == want
        assert rows(fleet.command("fork", run, "--at", 20).stdout.strip()) == want[20:]


def test_an_input_that_no_longer_fits_pauses_the_run_until_it_does(tmp_path):
    with Cluster(tmp_path / "cluster", 2) as cluster:
        live = Live(cluster, tmp_path)
        live.advance(5)
        for rate, words in [("canary", "`baton check` says why"), (0.5, "`baton check` says why")]:
            live.set_rates(rate)
            if live.day == 5:
                live.deliver(with_rates=False)
            status = cluster.wait_for_status(live.id, words, lambda it, words=words: words in str(it["reason"]))
            assert (status["phase"], status["saved_version"]) == ("paused", 5) and "canary" not in json.dumps(status)
        # So many rows get another plan.
        live.set_rates(6, accounts=300_000)
        live.advance(6)
        assert live.rows() == expected(1, 6)
        live.pause()
        assert max(it["rows"] for it in answers(cluster, "explain", live.id)[0]["stages"]) >= 300_000


@pytest.mark.parametrize(
    ("right", "wrong", "words"),
    [
        ("refresh: 5", "refresh: 0", "`refresh` cannot be `0`"),
        ("refresh: 5", "refresh: 5, version: 3", "never changes"),
        ('"days/{iteration}/"', '"days/{iteration}/", refresh: 2', "a stream is new"),
        ("{versions: 8}", "{}", "has no `versions`"),
        ("endless", "forever", "or `endless`"),
    ],
)
def test_mistakes_are_refused(tmp_path, right, wrong, words):
    (tmp_path / "wrong.yaml").write_text(WORKFLOW.replace(right, wrong))
    refused = baton("check", tmp_path / "wrong.yaml", "--data", tmp_path, check=False)
    assert refused.returncode and words in refused.output, refused.output
