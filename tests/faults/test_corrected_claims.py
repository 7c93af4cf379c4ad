"""The main job on one cluster: cold, warm, and as a fork and a sweep after its claims were corrected."""

import shutil

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import oracle
from harness import ROOT
from harness.experiments import answers, check_output
from harness.small_runs import SmallRuns

CALIBRATE = (ROOT / "examples/calibrate.yaml").read_text().replace("iterations: 100", "iterations: 40")


def starting_at(cutoff):
    return f"params: {{cutoff: {cutoff}}}\n" + CALIBRATE.replace("400 AS cutoff", "$cutoff AS cutoff")


def write_claims(data, shift):
    """Writes the columns that the job reads into one large file, with each audit's verdict moved by so many claims."""
    rows = pq.read_table(data / "claims")
    columns = {name: rows[name] for name in sorted(rows.column_names) if f"c.{name}" in CALIBRATE}
    columns["confirmed_fraud"] = rows["confirmed_fraud"].fill_null(False).take(np.roll(np.arange(len(rows)), shift))
    for file in (data / "claims").glob("part-*"):
        file.unlink()
    pq.write_table(pa.table(columns), data / "claims/all.parquet", compression="none")


def test_the_queue_is_right_before_and_after_a_correction_although_workers_die(fleet, claims, tmp_path):
    runs, usual = SmallRuns(fleet, tmp_path / "job"), starting_at(400)
    for table in ("claims", "policies", "providers"):
        shutil.copytree(claims / table, runs.data / table)
    write_claims(runs.data, 0)
    # This one does not read the verdicts, so its fork pins more than it has.
    unaudited = usual.replace("c.confirmed_fraud", "c.line_items > 8 AS confirmed_fraud")

    def queue(run, workflow=usual, **changes):
        return check_output(fleet, run, runs.data, workflow=workflow, **changes)["sinks/review_queue"]

    def fork():
        return runs.fork(runs.finish(unaudited), 10, "--file", runs.file(usual))

    with fleet:
        cold = queue(runs.submit(usual))
        assert queue(runs.submit(usual)) == cold
        fleet.wait_for_phase(fork(), "finished")
        write_claims(runs.data, 1)

        forked = fork()
        fleet.workers[0].kill()
        queue(forked, unaudited, after=10, forks={10: oracle.Workflow.parse(usual)})
        fleet.workers[0].start()
        swept = answers(
            fleet, "sweep", runs.file(usual), "--data", runs.data, "--set=cutoff=400,300", f"--workers={fleet.width}"
        )
        fleet.workers[1].kill()
        assert queue(swept[0]["id"]) != cold
        queue(swept[1]["id"], starting_at(300))
