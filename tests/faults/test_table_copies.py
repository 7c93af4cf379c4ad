"""Each machine has a copy of its own of a Delta or Iceberg table, and a minority of them decides nothing."""

import contextlib
import itertools
import shutil
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from pyiceberg.catalog.sql import SqlCatalog

import harness
import oracle
from harness.client import Client
from harness.data import damage

from .fleet import kill, start
from .test_inputs import ROOT, mount, mounted_fleet, refusal, totals

pytestmark = pytest.mark.on_disk

# Each file has so many, and is pinned column by column.
ROWS = 100_000
CENTS, FEES = np.random.default_rng(1).integers(0, 1 << 40, (2, 2 * ROWS))


class Table:
    """`t/` in `source`. Its two files have the ids below `ROWS`, and the others."""

    def __init__(self, kind, tmp_path):
        self.kind, self.folder = kind, tmp_path / "source/t"
        self.rows = pa.table({"id": range(2 * ROWS), "cents": CENTS, "fees": FEES})
        if kind == "iceberg":
            catalog = SqlCatalog("lake", uri=f"sqlite:///{tmp_path}/catalog.db", warehouse=f"file://{tmp_path}")
            catalog.create_namespace("core")
            self.iceberg = catalog.create_table("core.t", self.rows.schema, location=f"file://{self.folder}")

    def append(self, half):
        rows = self.rows.slice(half * ROWS, ROWS)
        if self.kind == "delta":
            write_deltalake(self.folder, rows, mode="append")
            return
        self.iceberg.append(rows)
        (self.folder / "metadata/version-hint.text").write_text(self.iceberg.metadata_location.rpartition("/")[2])


def give_copies(workers, tmp_path):
    for worker in workers:
        shutil.copytree(tmp_path / "source", copy_of(worker))
        mount(worker, copy_of(worker))


def copy_of(worker):
    return worker.dir.with_suffix(".data")


def flip(worker, column):
    """Changes one value in each file. The dictionaries of such numbers are hardly compressed, so it stays readable."""
    for file in copy_of(worker).glob("t/**/*.parquet"):
        sound, contents = pq.read_table(file), bytearray(file.read_bytes())
        chunk = pq.read_metadata(file).row_group(0).column(sound.column_names.index(column))
        for offset in range(chunk.dictionary_page_offset + 200_000, chunk.data_page_offset):
            contents[offset] ^= 1
            try:
                if pq.read_table(pa.BufferReader(contents)) != sound:
                    break
            except (OSError, pa.ArrowInvalid):
                pass
            contents[offset] ^= 1
        file.write_bytes(contents)


def workflow(tmp_path, total, condition="true", iterations=2):
    (tmp_path / "workflow.yaml").write_text(
        f"inputs: {{t: t/}}\nloop: {{iterations: {iterations}}}\nsinks: {{total: {{from: total}}}}\n"
        f"steps:\n  total: SELECT {total} AS total FROM t WHERE {condition}\n"
    )
    return tmp_path / "workflow.yaml"


def total_of(fleet, run):
    fleet.command("results", run, "--out", fleet.folder / run, "--follow")
    return totals(fleet.folder / run)[-1]


@pytest.mark.parametrize("kind", ["delta", "iceberg"])
def test_neither_a_stale_nor_a_damaged_copy_decides_a_run_or_its_fork(kind, tmp_path):
    table = Table(kind, tmp_path)
    with mounted_fleet(tmp_path, 5) as fleet:
        stale, damaged, sound, *_ = fleet.workers
        table.append(0)
        give_copies([stale], tmp_path)
        table.append(1)
        give_copies(fleet.workers[1:], tmp_path)
        for column in ("cents", "fees"):
            flip(damaged, column)
        for worker in (stale, damaged, sound):
            client = Client(worker.address, 5)
            run = client.submit(workflow(tmp_path, "sum(cents)", f"id >= {ROWS}"), ROOT)
            assert total_of(fleet, run) == CENTS[ROWS:].sum()
            fork = client.command("fork", run, "--at", 1, "--file", workflow(tmp_path, "sum(fees)")).stdout.strip()
            assert total_of(fleet, fork) == FEES.sum()
        mount(stale, tmp_path / "empty")
        assert total_of(fleet, Client(stale.address, 5).submit(workflow(tmp_path, "sum(cents)"), ROOT)) == CENTS.sum()
        kill([fleet.workers[-1]])
        file = workflow(tmp_path, "sum(cents)")
        harness.wait_for("the reason", lambda: "too few workers confirm what is in `t/`" in refusal(sound, file))


def test_nor_does_a_plain_copy_that_is_damaged_only_where_the_parent_never_read(tmp_path):
    (tmp_path / "source/t").mkdir(parents=True)
    pq.write_table(pa.table({"cents": CENTS, "fees": FEES}), tmp_path / "source/t/0.parquet")
    with mounted_fleet(tmp_path, 3) as fleet:
        give_copies(fleet.workers, tmp_path)
        flip(fleet.workers[0], "fees")

        def fork_at(worker):
            client = Client(worker.address, 3)
            assert total_of(fleet, run := client.submit(workflow(tmp_path, "sum(cents)"), ROOT)) == CENTS.sum()
            return client.command("fork", run, "--at", 1, "--file", workflow(tmp_path, "sum(fees)"), check=False)

        assert "most machines see other files" in fork_at(fleet.workers[0]).stderr
        assert total_of(fleet, fork_at(fleet.workers[1]).stdout.strip()) == FEES.sum()


def test_one_machines_damaged_statistics_prune_nothing(tmp_path):
    table = Table("delta", tmp_path)
    for half in (0, 1):
        table.append(half)
    with mounted_fleet(tmp_path, 3) as fleet:
        give_copies(fleet.workers, tmp_path)
        commit = copy_of(fleet.workers[0]) / f"t/_delta_log/{0:020}.json"
        assert ":99999" in commit.read_text()
        commit.write_text(commit.read_text().replace(":99999", ":19999"))
        run = Client(fleet.workers[0].address, 3).submit(workflow(tmp_path, "count(*)", "id >= 50000"), ROOT)
        assert total_of(fleet, run) == 2 * ROWS - 50_000


@pytest.mark.parametrize("kind", ["delta", "iceberg"])
def test_a_bit_that_flips_in_mid_run_changes_neither_that_run_nor_one_after_the_mend(kind, tmp_path):
    table = Table(kind, tmp_path)
    for half in (0, 1):
        table.append(half)
    with mounted_fleet(tmp_path, 4) as fleet:
        give_copies(fleet.workers, tmp_path)
        run = fleet.submit(workflow(tmp_path, "sum(cents)", "cents > -$iteration", 10**6), ROOT)
        fleet.wait_for_version(run, 1)
        fleet.command("pause", run)
        saved = fleet.wait_for_phase(run, "paused")["saved_version"]
        kill(fleet.workers)
        for worker in fleet.workers:
            shutil.rmtree(worker.dir / "cache", ignore_errors=True)
        for worker in fleet.workers[:2]:
            flip(worker, "cents")
        start(fleet.workers)
        fleet.wait_for_workers()
        fleet.command("resume", run)
        fleet.wait_for_version(run, saved + 1)
        fleet.command("cancel", run)
        with fleet.stream("table", run, "sinks/total", "--from", saved, "--to", saved + 1) as command:
            assert pa.ipc.open_stream(command.stdout).read_all()["total"].to_pylist() == [CENTS.sum()] * 2
        for worker in fleet.workers[:2]:
            shutil.copytree(tmp_path / "source", copy_of(worker), dirs_exist_ok=True)
        assert total_of(fleet, fleet.submit(workflow(tmp_path, "sum(cents)"), ROOT)) == CENTS.sum()


@contextlib.contextmanager
def repeating(action, seconds):
    is_over = Event()

    def repeat():
        while not is_over.wait(seconds):
            action()

    with ThreadPoolExecutor() as pool:
        repeater = pool.submit(repeat)
        try:
            yield
        finally:
            is_over.set()
        repeater.result()


def test_a_shared_table_is_submitted_while_commits_keep_coming(tmp_path):
    def append():
        write_deltalake(folder, pa.table({"id": [1]}), mode="append")

    write_deltalake(folder := tmp_path / "run/data/t", pa.table({"id": [1]}))
    with mounted_fleet(tmp_path, 5) as fleet, repeating(append, 0.05):
        for _ in range(10):
            before = DeltaTable(folder).version()
            total = total_of(fleet, fleet.submit(workflow(tmp_path, "sum(id)"), ROOT))
            assert before < total <= DeltaTable(folder).version() + 1


def commit_nothing(folder, version):
    (draft := folder / "_delta_log/.tmp").write_text('{"commitInfo": {}}')
    draft.rename(draft.with_name(f"{version:020}.json"))


def test_also_if_a_commit_falls_into_every_vote(tmp_path):
    folder, versions = tmp_path / "run/data/t", itertools.count(1)

    def commit():
        commit_nothing(folder, next(versions))

    write_deltalake(folder, pa.table({"id": [7]}))
    with mounted_fleet(tmp_path, 5) as fleet:
        for _ in range(1000):
            commit()
        DeltaTable(folder).create_checkpoint()
        with repeating(commit, 0.002):
            run = fleet.submit(workflow(tmp_path, "sum(id)"), ROOT)
        assert total_of(fleet, run) == 7


def test_so_are_copies_that_never_have_one_newest_version(tmp_path):
    folder, steps = tmp_path / "source/t", itertools.count(1)
    write_deltalake(folder, pa.table({"id": [7]}))
    with mounted_fleet(tmp_path, 5) as fleet:
        stale, *busy = fleet.workers
        give_copies([stale], tmp_path)
        write_deltalake(folder, pa.table({"id": [10]}), mode="append")
        for place, worker in enumerate(busy):
            for version in range(max(2, 200 * place + 1), 200 * place + 201):
                commit_nothing(folder, version)
            DeltaTable(folder).create_checkpoint()
            give_copies([worker], tmp_path)

        def commit():
            step = next(steps)
            for place, worker in enumerate(busy, 1):
                commit_nothing(copy_of(worker) / "t", 200 * place + step)

        with repeating(commit, 0.01):
            run = Client(busy[0].address, 5).submit(workflow(tmp_path, "sum(id)"), ROOT)
        assert total_of(fleet, run) == 17


def test_also_if_a_majority_needs_a_copy_that_trails(tmp_path):
    write_deltalake(tmp_path / "source/t", pa.table({"id": [7]}))
    with mounted_fleet(tmp_path, 4) as fleet:
        give_copies(fleet.workers, tmp_path)
        versions = {worker.name: itertools.count(1) for worker in fleet.workers}

        def commit(workers=fleet.workers):
            for worker in workers:
                commit_nothing(copy_of(worker) / "t", next(versions[worker.name]))

        for _ in range(30):
            commit(fleet.workers[:2])
        with repeating(commit, 0.02):
            run = Client(fleet.workers[0].address, 4).submit(workflow(tmp_path, "sum(id)"), ROOT)
        assert total_of(fleet, run) == 7


def test_so_is_such_an_iceberg_table_with_its_newest_columns(tmp_path):
    table, versions = Table("iceberg", tmp_path), itertools.count(1)
    table.append(0)
    table.iceberg.update_schema().rename_column("cents", "paid").commit()
    with mounted_fleet(tmp_path, 5) as fleet:
        log = shutil.copytree(table.folder, tmp_path / "run/data/t") / "metadata"
        newest = (log / table.iceberg.metadata_location.rpartition("/")[2]).read_bytes()
        (log / "version-hint.text").write_text("1")

        def commit():
            (draft := log / ".tmp").write_bytes(newest)
            draft.rename(log / f"v{next(versions)}.metadata.json")

        for _ in range(1000):
            commit()
        with repeating(commit, 0.002):
            run = fleet.submit(workflow(tmp_path, "sum(paid)"), ROOT)
        assert total_of(fleet, run) == CENTS[:ROWS].sum()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/R2-N-lake-a-busy-delta-table-was-refused.md"
)
def test_and_such_copies_of_an_iceberg_table(tmp_path):
    """Every vote finds them as here: each has one commit more than the one before."""
    table = Table("iceberg", tmp_path)
    with mounted_fleet(tmp_path, 3) as fleet:
        for worker in fleet.workers:
            table.append(0)
            give_copies([worker], tmp_path)
        marks = (copy_of(fleet.workers[0]) / f"t/metadata/{number}-m0.avro" for number in itertools.count())
        with repeating(lambda: next(marks).touch(), 0.01):
            Client(fleet.workers[0].address, 3).submit(workflow(tmp_path, "sum(cents)"), ROOT, "--timeout", 5)


def test_the_main_job_over_a_stale_and_a_damaged_copy_outlasts_a_kill(claims, tmp_path):
    main_job, rows = harness.ROOT / "examples/calibrate.yaml", pq.read_table(claims / "claims")
    oracle.run(oracle.Workflow.parse(main_job.read_text()), claims, tmp_path / "want")
    for name in ("policies", "providers"):
        shutil.copytree(claims / name, tmp_path / "source" / name)
    with mounted_fleet(tmp_path, 5) as fleet:
        stale, damaged, *sound = fleet.workers
        write_deltalake(tmp_path / "source/claims", rows.slice(0, len(rows) // 2))
        give_copies([stale], tmp_path)
        write_deltalake(tmp_path / "source/claims", rows.slice(len(rows) // 2), mode="append")
        give_copies([damaged, *sound], tmp_path)
        for file in copy_of(damaged).glob("claims/*.parquet"):
            damage(file, "amount_cents")
        run = Client(stale.address, 5).submit(main_job, ROOT)
        used = fleet.wait_for_version(run, 1)["workers"]
        kill([max(sound, key=lambda worker: worker.name in used)])
        fleet.command("results", run, "--out", tmp_path / "got", "--follow")
    oracle.compare(tmp_path / "want", tmp_path / "got")
