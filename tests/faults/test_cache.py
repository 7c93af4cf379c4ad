"""What a worker has read and prepared outlives an epoch, a run and a process. A spoilt cache costs only time."""

import contextlib
import random
import re
import shutil
import threading

import pytest

import oracle
from harness import BATON, find, wait_for
from harness.data import write_data
from harness.s3 import Proxy

from .damage import damage
from .fleet import Fleet, full, kill, start

FILES, SALES, SHOPS = 48, 96_000, 500
TABLES = {
    "sales/": f"""
        SELECT i AS id, i * 7 % {SHOPS} AS shop, i * 37 % 10007 AS cents, 'kind ' || i % 5 AS kind,
               CASE WHEN i % 11 > 0 THEN i / 8.0 END AS weight
        FROM range({SALES}) t(i)""",
    "shops.parquet": f"SELECT i AS shop, i % 7 AS region FROM range({SHOPS}) t(i)",
}
# Each file of `sales` is a split of its own.
SMALL_SPLITS = {"BATON_SPLIT_BYTES": "16KiB"}

# Its rows stay where they are read, and its first state needs all of them too.
STAYING = """
inputs: {sales: sales/, shops: shops.parquet}
loop: {iterations: 3}
state:
  limits:
    start: SELECT DISTINCT kind, 5000 AS most FROM sales
    next: SELECT kind, most - 1000 FROM limits
steps:
  totals: >
    SELECT region, count(*) AS n, sum(cents) AS cents, sum(id) AS ids
    FROM sales JOIN shops USING (shop) JOIN limits USING (kind) WHERE cents < most GROUP BY region
sinks:
  totals: {from: totals, order_by: [region]}
"""
STAYING_VALUES = 4 * SALES + 2 * SHOPS
# It has two columns in common with that, and one of its own.
OTHER = """
inputs: {sales: sales/}
loop: {iterations: 2}
steps:
  totals: SELECT kind, count(weight) AS n, sum(weight) AS weight FROM sales WHERE id % 3 = $iteration GROUP BY kind
sinks:
  totals: {from: totals, order_by: [kind]}
"""
GROWING = """
inputs: {{claims: claims/}}
loop: {{iterations: 2}}
steps:
  totals: SELECT max({}) AS most FROM claims
sinks:
  totals: {{from: totals}}
"""
FETCHING = """
inputs: {{sales: sales/, shops: shops.parquet}}
loop: {{iterations: 2}}
steps:
  totals: SELECT count(*) AS n, sum(({value}) % (70 + $iteration)) AS total FROM sales s {join} {table} h ON {on}
sinks:
  totals: {{from: totals}}
"""
# Before the loop, the first shuffles its rows into a stage, and the second into a table.
SHUFFLES = {
    "stage": "SELECT * FROM (SELECT id % 30011 AS k, count(*) AS n, sum(cents) AS cents FROM sales GROUP BY 1)",
    "table": "SELECT id, sum(cents * $iteration) OVER (PARTITION BY id % 30011) AS cents, 1 AS n FROM sales",
}
SHUFFLING = """
inputs: {{sales: sales/}}
loop: {{iterations: 2}}
steps:
  keyed: {}
  totals: SELECT count(*) AS groups, sum(n) AS n, sum(cents % (100 + $iteration)) AS cents FROM keyed
sinks:
  totals: {{from: totals}}
"""


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    folder = tmp_path_factory.mktemp("data")
    write_data(folder, TABLES, files=FILES)
    return folder


class Runs:
    """Runs workflows on a fleet, and holds every answer to the oracle's."""

    def __init__(self, fleet, data, root=None):
        self.fleet, self.data, self.root, self.count = fleet, data, root or data, 0

    def submit(self, text):
        self.count += 1
        workflow = self.fleet.folder / f"workflow-{self.count}.yaml"
        workflow.write_text(text)
        return self.fleet.submit(workflow, self.root)

    def check(self, run, text):
        status, folder = self.fleet.wait_for_phase(run, "finished"), self.fleet.folder / run
        self.fleet.command("results", run, "--out", folder / "got")
        oracle.run(oracle.Workflow.parse(text), self.data, folder / "want", threads=1)
        oracle.compare(folder / "want", folder / "got")
        return status

    def run(self, text):
        """Gives how many values it has read from the source, from disk and from memory."""
        before = self.values()
        self.status = self.check(self.submit(text), text)
        return tuple(after - before for after, before in zip(self.values(), before, strict=True))

    def values(self):
        return [self.fleet.metric(f"baton_scan_{origin}_values_total") for origin in ("source", "disk", "memory")]

    def wait_until_written(self):
        wait_for("the cache to be written", lambda: self.fleet.metric("baton_cache_unwritten_entries") == 0)

    @contextlib.contextmanager
    def restart(self):
        self.wait_until_written()
        kill(self.fleet.workers)
        yield
        start(self.fleet.workers)
        self.fleet.wait_for_workers()


def cache_files(fleet, kind="*"):
    return sorted(file for worker in fleet.workers for file in find(worker.dir, f"cache/*/{kind}/*"))


def test_another_workflow_and_a_restarted_fleet_read_no_column_twice(data, tmp_path):
    with Fleet(tmp_path, 3, members=1, **SMALL_SPLITS) as fleet:
        runs = Runs(fleet, data)
        assert runs.run(STAYING) == (STAYING_VALUES, 0, 0)
        assert runs.run(OTHER) == (SALES, 0, 2 * SALES)
        assert re.search(r"from memory: .* with 192,000 values", fleet.command("explain", runs.status["id"]).stdout)
        with runs.restart():
            assert all(file.stat().st_mode & 0o077 == 0 for file in cache_files(fleet))
        assert runs.run(STAYING) == (0, 0, 0)
        assert fleet.metric("baton_cache_restored_bytes_total") > 0
        assert runs.run(OTHER.replace("id % 3", "(id + cents) % 3")) == (0, 4 * SALES, 0)


def test_a_scrape_whose_connection_is_reset_leaves_no_worker_out_of_the_count(data, namespaces, tmp_path):
    with Fleet(tmp_path, 3, members=1, network=namespaces, **SMALL_SPLITS) as fleet:
        runs = Runs(fleet, data)
        values = runs.run(STAYING)
        every_other = f"ip saddr {namespaces.CLIENTS} tcp flags == syn numgen inc mod 2 == 0 reject with tcp reset"
        namespaces.shell(f"nft add rule ip cuts incoming {every_other}", fleet.workers[0].host)
        with pytest.warns(match="worker-0 gave no metrics"):
            assert tuple(runs.values()) == values


def test_a_deleted_run_takes_its_tables_and_columns_off_the_disks(data, tmp_path):
    """Most of these workers have none of its checkpoints."""
    with Fleet(tmp_path, 7, members=1, **SMALL_SPLITS) as fleet:
        runs = Runs(fleet, data)
        runs.run(STAYING)
        with runs.restart():
            assert cache_files(fleet, "columns") and cache_files(fleet, "tables")
        fleet.command("delete", runs.status["id"])
        wait_for("the files to go", lambda: not cache_files(fleet))
        assert runs.run(STAYING) == (STAYING_VALUES, 0, 0)


def test_fetched_columns_serve_another_workflow_that_asks_the_same_table_for_the_same_keys(data, tmp_path):
    shops = "(SELECT shop, region, shop * 3 AS size FROM shops WHERE shop % 9 > 0)"
    with Fleet(tmp_path, 3, members=1, BATON_STRATEGY="fetch", **SMALL_SPLITS) as fleet:
        runs = Runs(fleet, data)

        def reused(value, join="LEFT JOIN", table=shops, on="h.shop = s.shop"):
            before = fleet.metric("baton_cache_reused_matches_total")
            runs.run(FETCHING.format(value=value, join=join, table=table, on=on))
            return fleet.metric("baton_cache_reused_matches_total") - before

        assert reused("region * size") == 0
        assert reused("size + cents") == reused("region + id", join="JOIN") == SALES
        assert reused("size + cents", table=shops.replace("* 3", "* 4")) == 0
        assert reused("region + cents", table=shops.replace("% 9", "% 8")) == 0
        assert reused("region + cents", on="h.size = s.shop") == 0


def test_a_run_that_outgrows_memory_spills_rather_than_drop_the_columns_that_it_will_read(tmp_path):
    fleet = Fleet(tmp_path, 2, members=1, threads=1, BATON_CACHE_DISK="0")
    for worker in fleet.workers:
        worker.arguments += ["--memory", "320MiB"]
    with fleet:
        runs = Runs(fleet, "synthetic:claims=4000000")
        for count in (1, 12):
            roots = " + ".join(f"ln($iteration + sqrt(amount_cents + policy_id * {n + 1}))" for n in range(count))
            fleet.wait_for_phase(runs.submit(GROWING.format(roots)), "finished")
        assert fleet.metric("baton_spilled_bytes_total") > 0
        assert runs.values() == [8_000_000, 0, 8_000_000]


def test_a_changed_file_is_not_answered_from_the_cache(data, tmp_path):
    shutil.copytree(data, tmp_path / "data")
    with Fleet(tmp_path, 2, members=1, **SMALL_SPLITS) as fleet:
        runs = Runs(fleet, tmp_path / "data")
        runs.run(OTHER)
        with runs.restart():
            write_data(runs.data, {"sales/": TABLES["sales/"].replace("i / 8.0", "i / 4.0")}, files=FILES)
        assert runs.run(OTHER) == (3 * SALES, 0, 0)


def test_columns_outlive_an_upgrade(data, tmp_path):
    program = bytearray(BATON.read_bytes())
    program[re.search(rb"\x04\0\0\0.\0\0\0\x03\0\0\0GNU\0", program).end()] ^= 1
    (other_build := tmp_path / "baton").write_bytes(program)
    other_build.chmod(0o755)
    with Fleet(tmp_path, 2, members=1, **SMALL_SPLITS) as fleet:
        runs = Runs(fleet, data)
        runs.run(STAYING)
        with runs.restart():
            for worker in fleet.workers:
                worker.binary = other_build
        source, disk, memory = runs.run(STAYING)
        assert source == 0 < disk and disk + memory >= STAYING_VALUES


def rot(files):
    damage(files, random.Random(1))


def tear(files):
    """As a power cut may leave files that were never fsynced."""
    for number, file in enumerate(files):
        contents = file.read_bytes()
        file.write_bytes([b"", contents[: len(contents) // 2], bytes(len(contents))][number % 3])


def swap(files):
    """Every file is sound, and holds another's rows."""
    contents = [file.read_bytes() for file in files]
    for file, others in zip(files, contents[1:] + contents[:1], strict=True):
        file.write_bytes(others)


def from_another_build(files):
    """One that also reads files in another way."""
    for number, folder in enumerate({file.parent.parent for file in files}):
        folder.rename(folder.with_name(f"{'0' * 31}{number:x}"))


def test_a_spoilt_cache_is_a_miss_and_costs_one_epoch_at_most(data, tmp_path):
    with Fleet(tmp_path, 3, members=1, **SMALL_SPLITS) as fleet:
        runs = Runs(fleet, data)
        runs.run(STAYING)
        for spoil in (rot, tear, swap, from_another_build):
            with runs.restart():
                spoil(cache_files(fleet))
            source, *_ = runs.run(STAYING)
            assert runs.status["epoch"] <= 2
            assert source >= STAYING_VALUES or spoil is rot
            assert (fleet.metric("baton_cache_damaged_files_total") > 0) == (spoil is not from_another_build)
        assert not [file for file in cache_files(fleet) if "0" * 31 in file.parent.parent.name]


def test_the_cache_keeps_to_its_budget_and_gives_way_on_a_disk_that_fills(data, namespaces, tmp_path):
    fleet = Fleet(tmp_path, 3, members=1, network=namespaces, **SMALL_SPLITS)
    limited, filling, roomy = fleet.workers
    limited.variables["BATON_CACHE_DISK"] = "256KiB"
    disk = fleet.network.mount_small_disk(filling.dir, 16)

    def count(folder):
        return len(find(folder, "cache/*/*/*"))

    with fleet:
        runs = Runs(fleet, data)
        runs.run(STAYING)
        runs.wait_until_written()
        assert 0 < count(limited.dir) <= 4 < min(count(disk), count(roomy.dir))
        with full(disk):
            wait_for("the cache to give up its files", lambda: count(disk) == 0)
            assert runs.run(OTHER) == (SALES, 0, 2 * SALES)
            runs.wait_until_written()
            assert count(disk) == 0


@contextlib.contextmanager
def held_up(fleet, proxy, file):
    """An epoch's requests for the file get no answer until the block ends. Those of the submission pass."""
    is_asked, is_over = threading.Event(), threading.Event()

    def fault(_, path):
        if file in path and not is_over.is_set() and fleet.metric("baton_worker_runs"):
            is_asked.set()
            is_over.wait()

    proxy.fault = fault
    try:
        yield is_asked
    finally:
        is_over.set()


@contextlib.contextmanager
def loading(s3, data, folder, text, memory="1GiB", **variables):
    """A fleet that loads a run, and is held up at its last split. A worker dies in the block."""
    bucket = s3.new_bucket()
    s3.upload(data, bucket, "data")
    # The smallest file is the last to be dealt out.
    last = min(sorted((data / "sales").iterdir(), reverse=True), key=lambda file: file.stat().st_size).name
    with contextlib.ExitStack() as stack:
        proxy = stack.enter_context(Proxy(s3))
        fleet = Fleet(folder, 4, members=1, **SMALL_SPLITS, **proxy.environment, **variables)
        for worker in fleet.workers:
            worker.arguments += ["--memory", memory]
        stack.enter_context(fleet)
        runs = Runs(fleet, data, f"s3://{bucket}/data")
        with held_up(fleet, proxy, last) as is_asked:
            run = runs.submit(text)
            wait_for("the last file to be asked for", is_asked.is_set)
            yield runs, run
            wait_for("the epoch to end", lambda: fleet.status(run)["epoch"] > 1)
        runs.check(run, text)
        runs.final_values, runs.resumed_rows = runs.values(), fleet.metric("baton_cache_resumed_rows_total")


def kill_one(fleet, run, is_coordinator):
    coordinator = fleet.status(run)["coordinator"]
    next(worker for worker in fleet.workers if (worker.name == coordinator) == is_coordinator).kill()


@pytest.mark.parametrize("is_coordinator", [False, True])
def test_a_death_while_loading_costs_the_dead_workers_splits(s3, data, tmp_path, is_coordinator):
    with loading(s3, data, tmp_path, STAYING) as (runs, run):
        wait_for("the other splits", lambda: runs.values()[0] >= STAYING_VALUES - 4 * SALES // FILES)
        kill_one(runs.fleet, run, is_coordinator)
        at_death = runs.values()
    source, disk, memory = runs.final_values
    # The survivors have read every split once between them, and only the first state has needed theirs again.
    assert 4 * SALES <= source <= STAYING_VALUES and disk == 0
    assert memory <= at_death[0] / 4 + 2 * SHOPS


@pytest.mark.parametrize(("into", "memory"), [("stage", "1GiB"), ("table", "1GiB"), ("stage", "1MiB")])
def test_a_shuffle_goes_on_where_a_death_has_stopped_it(s3, data, tmp_path, into, memory):
    text, variables = SHUFFLING.format(SHUFFLES[into]), {"BATON_WAVE_BYTES": "1", "BATON_STRATEGY": "shuffle"}
    with loading(s3, data, tmp_path, text, memory, **variables) as (runs, run):
        wait_for("the other splits", lambda: runs.values()[0] >= 2 * (SALES - SALES // FILES))
        kill_one(runs.fleet, run, False)
    assert runs.resumed_rows > SALES / 4
