"""Most reference machines say what a folder holds. See `test_inputs.py` for mounts."""

from harness import wait_for
from harness.client import Client

from .fleet import fewest_survivors, kill, start
from .test_inputs import ROOT, mounted_fleet, refusal, totals, wait_until_awaited, write_count
from .test_majorities import mount_all, write_batch, write_stream


def fleet_with_references(tmp_path, machines, references, *others):
    fleet = mounted_fleet(tmp_path, machines)
    labels = [worker.machine for worker in fleet.workers[:references]]
    for worker in fleet.workers:
        worker.variables = {"BATON_REFERENCE_MACHINES": ", ".join([*labels, *others])}
    return fleet


@fewest_survivors
def test_named_machines_outvote_a_majority_and_do_without_it(survivors, tmp_path):
    workflow = write_count(tmp_path, "rows/")
    with fleet_with_references(tmp_path, 2 * survivors + 1, survivors) as fleet:
        mount_all(fleet.workers[survivors:], tmp_path / "lagging")
        Client(fleet.workers[4].address, 2).run(workflow, ROOT, tmp_path / "outvoted")
        kill(fleet.workers[survivors:])
        Client(fleet.workers[0].address, 2).run(workflow, ROOT, tmp_path / "alone")
    assert totals(tmp_path / "outvoted") == totals(tmp_path / "alone") == [3]


def test_a_stream_waits_for_the_named_machines_though_most_others_see_its_batch(tmp_path):
    workflow, data = write_stream(tmp_path), tmp_path / "run/data"
    write_batch(data, 1)
    with fleet_with_references(tmp_path, 5, 3) as fleet:
        fleet.wait_for_version(run := fleet.submit(workflow, ROOT), 1)
        kill(fleet.workers[1:3])
        write_batch(data, 2)
        wait_until_awaited(fleet, run, "days/2/", fleet.workers[1:3], saved=1)
        start(fleet.workers[1:2])
        fleet.command("results", run, "--out", tmp_path / "got", "--follow")
    assert totals(tmp_path / "got") == [1, 1]


def test_a_label_that_no_machine_has_stays_in_the_total(tmp_path):
    workflow = write_count(tmp_path, "rows/")
    with fleet_with_references(tmp_path, 2, 1, "misspelt") as fleet:
        wait_for("the reason", lambda: "No answer from misspelt:" in refusal(fleet.workers[0], workflow))


def test_a_batch_with_the_right_names_and_sizes_but_other_bytes_is_outvoted(tmp_path):
    workflow, data, stale = write_stream(tmp_path), tmp_path / "run/data", tmp_path / "stale"
    declared = workflow.read_text().replace('"days/{iteration}/"', '{path: "days/{iteration}/", columns: {n: BIGINT}}')
    workflow.write_text(declared.replace("count(*)", "sum(n)"))
    for store in (data, stale):
        write_batch(store, 1)
    write_batch(stale, 2)
    (stale / "days/2/0.csv").write_text("n\n7\n")
    with mounted_fleet(tmp_path, 5) as fleet:
        run = fleet.submit(workflow, ROOT)
        coordinator = fleet.worker(fleet.wait_for_version(run, 1)["coordinator"])
        mount_all(sorted(fleet.workers, key=lambda worker: worker is not coordinator)[:2], stale)
        write_batch(data, 2)
        fleet.command("results", run, "--out", tmp_path / "got", "--follow")
    assert totals(tmp_path / "got") == [1, 1]
