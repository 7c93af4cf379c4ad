"""H23: A run whose only input file has been deleted says `running` for ever.

What happens. The input is the one file `claims.parquet` in the data root. The run is paused, the file is deleted,
the workers restart, and the run is resumed. Every machine sees that the file is gone. If the data root has any
other entry, as in the control, the run fails at once. If it has none, the run stays `running` with "is it
mounted?", and begins one epoch after another. The folder is the very one that was listed at submission, with the
same device and inode, so it is no missing mount.

The cause is in journal/bugs/H23-removed-input-never-ends-the-run.md.
"""

import pyarrow as pa
import pyarrow.parquet as pq
from _common import ENDED, Cluster, broken, held, inconclusive, main, write

WORKFLOW = """
inputs: {claims: claims.parquet}
loop: {iterations: 100000000}
steps: {total: SELECT sum(cents % ($iteration + 1)) AS cents FROM claims}
sinks: {total: {from: total}}
"""
PATIENCE_S = 60


def attempt(folder, has_neighbour):
    data = folder / "data"
    data.mkdir(parents=True)
    pq.write_table(pa.table({"cents": range(1000)}), data / "claims.parquet")
    if has_neighbour:
        write(data / "README.md", "claims")
    with Cluster(folder / "cluster", 3, BATON_CACHE_DISK="0") as cluster:
        run = cluster.submit(write(folder / "total.yaml", WORKFLOW), data)
        cluster.wait(run, lambda status: status["saved_version"])
        cluster.command("pause", run)
        (data / "claims.parquet").unlink()
        cluster.kill(cluster.nodes())
        cluster.up()
        cluster.command("resume", run)
        return cluster.wait(run, lambda status: status["phase"] in ENDED, PATIENCE_S)


def check(folder):
    if (status := attempt(folder / "control", True))["phase"] != "failed":
        inconclusive(f"the control is {status['phase']}: {status['reason']}")
    status = attempt(folder / "trial", False)
    if status["phase"] not in ("failed", "paused"):
        broken(
            f"{PATIENCE_S} s after its input was deleted, "
            f"the run is {status['phase']} in epoch {status['epoch']}: {status['reason']}"
        )
    held(f"the run has stopped, as {status['phase']}: {status['reason']}")


main(check)
