"""H28: Saved versions are lost, and the batch that they need is gone. The run says `running` for ever, and never
pauses.

What happens. A run over a stream has saved versions 1 to 4. Batches 2 and 3 are removed, as a retention policy
would (batch 1 stays, since it gives the columns to every new submission). Then all copies of the run's checkpoint
go out of reach. The run begins to compute its versions again, and waits for `_SUCCESS` in days/2/ as if that batch
were still to come. It stays `running`, holds its workers, says that the versions "are being computed again", and
names no worker whose disk would help. The control is the same loss with all batches in place, from which the run
recovers. All settings are the default ones.

The cause is in journal/bugs/H28-a-replay-that-cannot-be-done-never-says-so.md.
"""

import shutil

from _fleet import Fleet, Inconclusive, main

WORKFLOW = """
name: daily
inputs: {today: "days/{iteration}/"}
loop: {iterations: 5}
steps:
  rows: SELECT id, cents FROM today
sinks:
  out: {from: rows, order_by: [id]}
"""
PATIENCE_S = 60


def add_batch(data, day):
    batch = data / "days" / str(day)
    batch.mkdir(parents=True)
    (batch / "rows.csv").write_text("id,cents\n" + "".join(f"{n},{n * day}\n" for n in range(100)))
    (batch / "_SUCCESS").touch()


def history(folder, removed):
    """Gives the run's status once it has finished or has paused for the loss, or else at the end of the wait."""
    folder.mkdir()
    (folder / "daily.yaml").write_text(WORKFLOW)
    for day in range(1, 5):
        add_batch(folder / "data", day)
    with Fleet(folder / "fleet", 3) as fleet:
        fleet.submit(folder / "daily.yaml", folder / "data", "run")
        if not fleet.wait_for_status("run", lambda it: it["saved_version"] == 4, 60):
            raise Inconclusive("the run did not save four versions")
        for worker in fleet.workers:
            worker.kill()
        for worker in fleet.workers:
            for file in worker.saved_files().values():
                file.unlink()
        for day in removed:
            shutil.rmtree(folder / "data" / "days" / str(day))
        add_batch(folder / "data", 5)
        for worker in fleet.workers:
            worker.start()
        is_settled = lambda it: it["phase"] == "finished" or is_paused_for_the_loss(it)  # noqa: E731
        return fleet.wait_for_status("run", is_settled, PATIENCE_S) or fleet.status("run")


def is_paused_for_the_loss(status):
    return status["phase"] == "paused" and "out of reach" in (status["reason"] or "")


def check(folder):
    if (control := history(folder / "control", []))["phase"] != "finished":
        raise Inconclusive(f"the control did not recover: {control}")
    status = history(folder / "trial", [2, 3])
    return is_paused_for_the_loss(status), f"the run is {status['phase']}, with the reason: {status['reason']}"


main(check)
