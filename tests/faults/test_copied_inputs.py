"""A run with a stream keeps its own copy of each small fixed input, so that the owner may change or delete theirs."""

import shutil

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import oracle
from harness import wait_for
from harness.feed import FedRun
from harness.s3 import S3, Proxy

from .fleet import Fleet, kill, start
from .test_forgetful_catalog import files_of
from .test_inputs import CASE, rewrite, totals, wait_for_change
from .test_majorities import write_batch
from .test_pauses import lose_saved_files

NO_CACHE = {"BATON_CACHE_DISK": "0", "BATON_CACHE_MEMORY": "0"}


def irreplaceable_files(worker, run):
    return files_of(worker, run, "0-0-1-*[0-9a-f]")


def holders(workers, run):
    """Those that have all of the copy of `CASE`'s amounts, which is an index and one chunk."""
    return [worker for worker in workers if len(irreplaceable_files(worker, run)) == 2]


def write_sum(tmp_path, lookup):
    """Each of two versions has the sum of the lookup's amounts."""
    write_batch(tmp_path / "data", 1)
    (tmp_path / "workflow.yaml").write_text(
        f'inputs: {{today: {{path: "days/{{iteration}}/", columns: {{n: BIGINT}}}}, lookup: {lookup}}}\n'
        "loop: {iterations: 2}\n"
        "sinks: {total: {from: total}}\nsteps: {total: 'SELECT sum(amount * n) AS total FROM lookup, today'}\n"
    )
    return tmp_path / "workflow.yaml", tmp_path / "data"


def finish_sum(fleet, run, tmp_path):
    write_batch(tmp_path / "data", 2)
    fleet.command("results", run, "--out", tmp_path / "got", "--follow")
    return totals(tmp_path / "got")


@pytest.mark.parametrize("change", ["rewritten", "longer", "removed", "folder removed"])
def test_the_owner_may_change_an_input_as_soon_as_submit_answers_though_two_holders_are_lost(change, tmp_path):
    with Fleet(tmp_path, 5, members=1, **NO_CACHE) as fleet:
        run = FedRun(fleet, tmp_path / "run", case=CASE)
        kill(fleet.workers)
        file = run.data / "amounts/1.csv"
        {
            "rewritten": lambda: rewrite(file),
            "longer": lambda: file.write_text(file.read_text() + "1,1\n"),
            "removed": file.unlink,
            "folder removed": lambda: shutil.rmtree(file.parent),
        }[change]()
        for worker in holders(fleet.workers, run.id)[:2]:
            worker.wipe()
        start(fleet.workers)
        run.finish()


def test_a_copy_is_repaired_drained_serves_a_replay_and_goes_with_its_run(tmp_path):
    with Fleet(tmp_path, 2, spares=2, members=1, **NO_CACHE) as fleet:
        old, new = fleet.workers[:2], fleet.workers[2:]
        run = FedRun(fleet, tmp_path / "run", case=CASE)
        shutil.rmtree(run.data / "amounts")
        run.advance(2)
        damaged = max(irreplaceable_files(old[0], run.id), key=lambda file: file.stat().st_size)
        whole = damaged.read_bytes()
        old[0].kill()
        rewrite(damaged)
        old[0].start()
        wait_for("the repair", lambda: read_or_none(damaged) == whole)
        run.advance(3)
        start(new)
        fleet.wait_for_workers()
        for worker in old:
            fleet.command("drain", worker.name)
        assert holders(fleet.workers, run.id) == new
        lose_saved_files(fleet)
        start(new)
        run.finish()
        fleet.command("delete", run.id)
        wait_for("the copy to go", lambda: not any(irreplaceable_files(worker, run.id) for worker in new))


def read_or_none(file):
    try:
        return file.read_bytes()
    except FileNotFoundError:
        return None


def test_a_run_pauses_while_both_the_original_and_the_copy_are_gone(tmp_path):
    with Fleet(tmp_path, 2, members=1, **NO_CACHE) as fleet:
        run = FedRun(fleet, tmp_path / "run", case=CASE)
        run.advance(2)
        kill(fleet.workers)
        rewrite(run.data / "amounts/1.csv")
        lost = {file: file.read_bytes() for worker in fleet.workers for file in irreplaceable_files(worker, run.id)}
        for file in lost:
            file.unlink()
        start(fleet.workers)
        run.feed(3)
        assert wait_for_change(fleet, run.id, "amounts/1.csv")["saved_version"] == 2
        for file, contents in lost.items():
            (whole := tmp_path / "whole").write_bytes(contents)
            whole.rename(file)
        fleet.command("resume", run.id)
        run.finish()


@pytest.mark.parametrize("name", ["lookup.parquet", "lookup.csv"])
def test_a_change_late_in_a_file_neither_repeats_nor_drops_the_rows_before_it(name, tmp_path):
    """The files have several chunks, and the column `unread` is left out of the Parquet file's pin."""
    (workflow, data), rows = write_sum(tmp_path, name), 400_000
    if name.endswith("csv"):
        (data / name).write_text("amount\n" + "".join(f"{row}\n" for row in range(rows)))
        old, new = b"\n333333\n", b"\n999999\n"
    else:
        table = pa.table({"amount": pa.arange(0, rows), "unread": pa.arange(rows, 2 * rows)})
        pq.write_table(table, data / name, compression="none", use_dictionary=False, row_group_size=90_000)
        old, new = (value.to_bytes(8, "little") for value in (333_333, 999_999))
    with Fleet(tmp_path, 2, members=1, BATON_SPLIT_BYTES="64MiB", **NO_CACHE) as fleet:
        run = fleet.submit(workflow, data)
        kill(fleet.workers)
        rewrite(data / name, old, new)
        start(fleet.workers)
        assert finish_sum(fleet, run, tmp_path) == [sum(range(rows))] * 2


@pytest.mark.parametrize("over", [0, 1], ids=["1 GiB is copied", "a byte more pauses"])
def test_the_limit(over, tmp_path):
    """A hole before the footer makes the file that large."""
    workflow, data = write_sum(tmp_path, "lookup.parquet")
    file = data / "lookup.parquet"

    def write(amount):
        pq.write_table(pa.table({"amount": [amount], "unread": [0]}), file)
        small = file.read_bytes()
        footer = small[-8 - int.from_bytes(small[-8:-4], "little") :]
        with file.open("r+b") as opened:
            opened.seek((1 << 30) + over - len(footer))
            opened.write(footer)

    write(5)
    with Fleet(tmp_path, 2, members=1, **NO_CACHE) as fleet:
        run = fleet.submit(workflow, data)
        kill(fleet.workers)
        write(6)
        start(fleet.workers)
        if over:
            wait_for_change(fleet, run, "lookup.parquet")
            write(5)
            fleet.command("resume", run)
        assert finish_sum(fleet, run, tmp_path) == [5, 5]


def test_objects_may_be_overwritten_and_deleted_in_a_bucket_without_versions(tmp_path):
    workflow, data = CASE.write(tmp_path / "run")
    with S3() as s3, Proxy(s3) as proxy, Fleet(tmp_path, 3, members=1, **NO_CACHE, **proxy.environment) as fleet:
        bucket = s3.new_bucket()
        for path in ("amounts", "days/1"):
            s3.upload(data / path, bucket, path)
        run = fleet.submit(workflow, f"s3://{bucket}")
        kill(fleet.workers)
        s3.client.put_object(Bucket=bucket, Key="amounts/1.csv", Body=b"id,amount\n1,1\n")
        s3.client.delete_object(Bucket=bucket, Key="amounts/2.csv")
        start(fleet.workers[1:])
        s3.upload(data / "days", bucket, "days")
        fleet.command("results", run, "--out", tmp_path / "got", "--follow")
    oracle.compare(CASE.answer(data, tmp_path / "want"), tmp_path / "got")
