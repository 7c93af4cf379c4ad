"""What the catalog keeps of runs with long lists of pinned files."""

import base64
import errno
import itertools
import json
import os
import random
from concurrent.futures import ThreadPoolExecutor

import pyarrow
import pyarrow.parquet

from harness import baton, wait_for
from harness.feed import FedRun

from .fleet import Fleet, kill, start
from .test_copied_inputs import irreplaceable_files
from .test_large_fleet import call_etcd, write_entries
from .test_mounts import flag_of, make_spoilable, spoil
from .test_pauses import lose_saved_files

WORKFLOW = """
# {comment}
loop: {{iterations: 1}}
inputs: {{claims: claims/}}
steps: {{total: SELECT count(id) AS n FROM claims}}
sinks: {{out: {{from: total}}}}
"""
FILES = 9600


def make_input(data, files=FILES):
    """Long names stand in for the digests of a large input. They take 2.4 MB in the catalog."""
    folder, names = data / "claims", random.Random(data.name)
    folder.mkdir(parents=True)
    pyarrow.parquet.write_table(pyarrow.table({"id": [1]}), data / "one.parquet")
    for _ in range(files):
        os.link(data / "one.parquet", folder / f"{names.randbytes(120).hex()}.parquet")
    return data


def finish_a_run(fleet, data, number):
    workflow = data / f"{number}.yaml"
    workflow.write_text(WORKFLOW.format(comment="another length " * number))
    run = fleet.submit(workflow, data)
    fleet.wait_for_phase(run, "finished")
    return run


def catalog_bytes(fleet, folder=b""):
    ends = {"key": b"baton/value%s/" % folder, "range_end": b"baton/value%s0" % folder}
    answer = call_etcd(fleet, "range", {name: base64.b64encode(end).decode() for name, end in ends.items()})
    return sum(len(base64.b64decode(pair["value"])) for pair in answer.get("kvs", []))


def entries(fleet, folder):
    """The name of each entry in a folder of the catalog, and etcd's number for its last write."""
    prefix = b"baton/revision/%s/" % folder
    ends = {"key": prefix, "range_end": prefix + b"\xff"}
    answer = call_etcd(fleet, "range", {name: base64.b64encode(end).decode() for name, end in ends.items()})
    return {base64.b64decode(it["key"])[len(prefix) :].decode(): it["mod_revision"] for it in answer.get("kvs", [])}


def holders(fleet, run):
    return [worker for worker in fleet.workers if irreplaceable_files(worker, run)]


def is_read(fleet, run, out):
    return fleet.command("results", run, "--out", out, check=False).returncode == 0


def test_runs_keep_kilobytes_in_the_catalog_whatever_their_files(tmp_path):
    with Fleet(tmp_path, 2, members=1) as fleet:
        runs = [finish_a_run(fleet, make_input(tmp_path / f"data-{number}"), 0) for number in range(2)]
        assert catalog_bytes(fleet) < 32 << 10
        assert sum(file.stat().st_size for file in irreplaceable_files(fleet.workers[0], runs[0])) > 2 << 20
        fleet.command("delete", runs[0])
        wait_for("its submission to go", lambda: not holders(fleet, runs[0]))
        assert holders(fleet, runs[1]) == fleet.workers


def test_a_large_submission_is_on_a_spare_machine_more_and_any_one_copy_restores_the_run(tmp_path):
    with Fleet(tmp_path, 5, members=1) as fleet:
        (workflow := tmp_path / "run.yaml").write_text(WORKFLOW.format(comment=""))
        run = fleet.submit(workflow, make_input(tmp_path / "data", files=400))
        assert len(holders(fleet, run)) >= 3
        fleet.wait_for_phase(run, "finished")
        lose_saved_files(fleet)
        for worker in holders(fleet, run)[1:]:
            worker.wipe()
        start(fleet.workers)
        wait_for("its rows", lambda: is_read(fleet, run, tmp_path / "out"))
        assert pyarrow.parquet.read_table(tmp_path / "out/sinks/out")["n"].to_pylist() == [400]
        wait_for("the repair", lambda: len(holders(fleet, run)) >= 4)


def test_digests_are_stored_by_column_and_still_pin_the_file(tmp_path):
    (data := tmp_path / "data" / "claims").mkdir(parents=True)
    # 32 row groups, in which each column has four blocks of 64 KiB. At least two of those are its own.
    table = pyarrow.table({name: pyarrow.array(range(1 << 20)) for name in ("id", "unread")})
    options = {"row_group_size": 1 << 15, "compression": "none", "use_dictionary": False}
    pyarrow.parquet.write_table(table, data / "all.parquet", **options)
    with Fleet(tmp_path, 2, members=1) as fleet:
        run = finish_a_run(fleet, data.parent, 0)
        key = base64.b64encode(b"baton/value/submissions/" + "".join(entries(fleet, b"submissions")).encode())
        (stored,) = call_etcd(fleet, "range", {"key": key.decode()})["kvs"]
        assert bytes(32 * 2 * 16) in base64.b64decode(stored["value"])

        kill(fleet.workers)
        for worker in fleet.workers:
            worker.wipe()
        start(fleet.workers)
        out = tmp_path / "out"
        wait_for("its rows", lambda: fleet.command("results", run, "--out", out, check=False).returncode == 0)


def test_submissions_are_put_back_once_a_copy_can_be_read_again(cache, tmp_path):
    with Fleet(tmp_path, 2, members=1) as fleet:
        data = make_input(tmp_path / "data", files=1)
        for run in ("first", "second"):
            assert is_accepted(fleet, data, run)
            fleet.wait_for_phase(run, "finished")
        before = entries(fleet, b"submissions")
        kill(fleet.nodes)
        fleet.members[0].wipe()
        make_spoilable(fleet.workers, cache, at="mirror/head")
        for worker in fleet.workers:
            spoil(worker, errno.EIO)
        start(fleet.nodes)
        wait_for("the failed reads", lambda: fleet.logged("until it can read its copy of the catalog"))
        for worker in fleet.workers:
            flag_of(worker).unlink()
        fleet.command("status")
        assert len(before) == 2 and entries(fleet, b"submissions").keys() == before.keys()


def submit_unless_full(fleet, data, run):
    """Whether it was accepted, and whether it was refused for lack of room."""
    workflow = data / "run.yaml"
    workflow.write_text(WORKFLOW.format(comment=""))
    done = fleet.command("submit", workflow, "--data", data, "--id", run, "--timeout", 1, check=False)
    return done.returncode == 0, "the catalog has no room for another run" in done.stderr


def is_accepted(fleet, data, run):
    return wait_for("an answer", lambda: any(it := submit_unless_full(fleet, data, run)) and it)[0]


def fill_up(fleet, tmp_path):
    """Submits runs that are just small enough for the catalog, until one is refused. Gives their ids and data."""
    runs, data = [], make_input(tmp_path / "data", files=120)
    for number in range(120):
        runs.append(f"large-{number}")
        if not is_accepted(fleet, data, runs[-1]):
            return runs, data
    raise AssertionError(f"the catalog has taken {catalog_bytes(fleet)} bytes")


def test_a_catalog_that_is_filling_up_refuses_new_runs_while_others_save_and_deletes_free_it(tmp_path):
    with Fleet(tmp_path, 2, members=1, BATON_CATALOG_BYTES="4MiB") as fleet:
        going = FedRun(fleet, tmp_path / "run")
        going.advance(1)
        (*accepted, refused), data = fill_up(fleet, tmp_path)
        going.finish()
        for run in accepted:
            fleet.command("delete", run)
        wait_for("room", lambda: submit_unless_full(fleet, data, refused)[0])
        fleet.wait_for_phase(refused, "finished")


def test_what_no_run_names_does_not_keep_the_catalog_full(tmp_path):
    with Fleet(tmp_path, 2, members=1, BATON_CATALOG_BYTES="4MiB") as fleet:
        kept = finish_a_run(fleet, data := make_input(tmp_path / "data", files=120), 0)
        before, numbers = catalog_bytes(fleet), itertools.count()
        # What workers leave that die in the middle of a submission, or of a delete.
        for number, family in enumerate(["submissions", "pieces", "readings"] * 7):
            write_entries(fleet, {f"{family}/{number:032x}": "x" * 300_000})
        wait_for("a refusal", lambda: submit_unless_full(fleet, data, f"early-{next(numbers)}")[1])
        wait_for("room", lambda: submit_unless_full(fleet, data, "next")[0])
        assert before <= catalog_bytes(fleet) < 4 << 20
        fleet.command("results", kept, "--out", tmp_path / "out")


def have_leftovers_removed(fleet, data):
    """Leaves a piece that no list names, and returns once it is gone. Pieces are removed last."""
    write_entries(fleet, {f"pieces/{'f' * 32}": "a leftover"})
    key, numbers = base64.b64encode(b"baton/value/pieces/" + b"f" * 32).decode(), itertools.count()

    def is_gone():
        submit_unless_full(fleet, data, f"refused-{next(numbers)}")
        return "kvs" not in call_etcd(fleet, "range", {"key": key})

    wait_for("the leftover to go", is_gone)


def test_a_record_that_cannot_be_read_keeps_its_submission_when_leftovers_are_removed(tmp_path):
    with Fleet(tmp_path, 2, members=1, BATON_CATALOG_BYTES="1KiB") as fleet:
        fleet.command("status")
        write_entries(fleet, {"runs/other": '{"of": "another release"}', f"submissions/{1:032x}": "its submission"})
        have_leftovers_removed(fleet, make_input(tmp_path / "data", files=1))
        assert catalog_bytes(fleet, b"/submissions")


def test_a_removal_of_leftovers_takes_nothing_from_runs_that_are_submitted_meanwhile(tmp_path):
    fleet = Fleet(tmp_path, 2, members=1)
    tidier, other = fleet.workers
    tidier.variables = {"BATON_CATALOG_BYTES": "1KiB"}
    with fleet, ThreadPoolExecutor(3) as pool:
        data = make_input(tmp_path / "data", files=1)
        (workflow := tmp_path / "run.yaml").write_text(text := WORKFLOW.format(comment=""))

        def submit(through, run):
            options = ["--data", data, "--id", run, "--timeout", 1 if through is tidier else 60]
            return baton("submit", workflow, *options, "--cluster", through.address, check=through is other)

        def submit_twice(run):
            submit(other, run)
            fleet.command("delete", run)
            submit(other, run)

        runs = [f"run-{number}" for number in range(30)]
        submissions, refusals = [pool.submit(submit_twice, run) for run in runs], 0
        while not all(it.done() for it in submissions):
            refusals += "no room" in submit(tidier, f"refused-{refusals}").stderr
        assert refusals and [it.result() for it in submissions]
        for run in runs:
            assert json.loads(fleet.command("show", run, "--json").stdout)["workflow"] == text
