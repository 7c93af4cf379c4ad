"""H27: A finished run's files are lost, and it cannot be computed again. Its readers are told for ever that it will
be.

What happens. A run has finished. All copies of its files go out of reach, and its input has changed since. The
replay fails, as it must. But `baton status` says `finished` with no reason, and `baton results` says `if no other
worker does, they are computed again`. With `--follow` it waits for ever, and has the run computed again over and
over, each time in a new epoch. Nothing tells the user that the input has changed, or that a disk must be brought
back. The control is the same loss with the input intact, from which the run recovers. All settings are the default
ones.

The cause is in journal/bugs/H27-a-finished-run-that-is-lost-never-says-so.md.
"""

import subprocess

from _fleet import BATON, Fleet, Inconclusive, main, wait_for

WORKFLOW = """
name: copy
inputs: {claims: claims.csv}
loop: {iterations: 2}
steps:
  rows: SELECT id, cents + $iteration AS cents FROM claims
sinks:
  out: {from: rows, order_by: [id]}
"""
PATIENCE_S = 45


def history(folder, changes_input):
    """Gives the follower's exit code if it has ended, all that it and the status have said, and the run's epoch."""
    (folder / "data").mkdir(parents=True)
    (folder / "data" / "claims.csv").write_text("id,cents\n1,10\n2,20\n")
    (folder / "copy.yaml").write_text(WORKFLOW)
    with Fleet(folder / "fleet", 3) as fleet:
        fleet.submit(folder / "copy.yaml", folder / "data", "run")
        if not fleet.wait_for_status("run", lambda it: it["phase"] == "finished", 60):
            raise Inconclusive("the run did not finish")
        for worker in fleet.workers:
            worker.kill()
        for worker in fleet.workers:
            for file in worker.saved_files().values():
                file.unlink()
            worker.start()
        if changes_input:
            (folder / "data" / "claims.csv").write_text("id,cents\n1,11\n2,20\n")
        fleet.wait_until_up()

        command = [BATON, "results", "run", "--follow", "--out", folder / "out", "--cluster", fleet.cluster()]
        with (folder / "said").open("w") as said, subprocess.Popen(command, stdout=said, stderr=said) as follower:
            wait_for(lambda: follower.poll() is not None, PATIENCE_S)
            code = follower.poll()
            follower.kill()
        status = fleet.status("run")
        return code, f"{(folder / 'said').read_text()} {status['reason'] or ''}".strip(), status["epoch"]


def check(folder):
    if (control := history(folder / "control", False))[0] != 0:
        raise Inconclusive(f"with its input intact the run was not computed again: {control}")
    code, said, epoch = history(folder / "trial", True)
    is_explained = any(words in said for words in ("cannot be computed", "has changed", "claims.csv"))
    ending = "is still waiting" if code is None else f"has ended with {code}"
    return (
        is_explained,
        f"the follower {ending}, the run is in epoch {epoch}, and the last word is: {said.splitlines()[-1]}",
    )


main(check)
