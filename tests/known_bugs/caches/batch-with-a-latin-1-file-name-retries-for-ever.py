"""H26: A stream's batch with a file whose name is not UTF-8 is neither read nor refused, and the run never ends.

What happens. The second batch has the file `schäden.csv`, with its name in Latin-1, as Windows shares and old
archives give it. Every worker can read it. The run stays `running` for ever, goes from epoch to epoch, and says of
that file "No such file or directory". A submission over such a folder is refused with the same untrue words.

The cause is in journal/bugs/H26-batch-with-a-latin-1-file-name-retries-for-ever.md.
"""

import os

from _common import Cluster, broken, held, inconclusive, main, write

WORKFLOW = """
inputs: {today: "days/{iteration}/"}
loop: {iterations: 2}
steps:
  counted: SELECT count(*) AS claims FROM today
sinks: {counted: {from: counted}}
"""


def outcome(cluster, root, encoding):
    name = os.fsdecode("schäden.csv".encode(encoding))
    for file in ["days/1/part.csv", "days/1/_SUCCESS", f"days/2/{name}", "days/2/_SUCCESS"]:
        write(root / file, "claim_id\n1\n")
    run = cluster.submit(WORKFLOW, root)
    return cluster.wait(run, 30), cluster.rows(run, "counted")


def check(folder):
    read, refused = ("finished", [(1, 1), (2, 1)]), ("failed", [(1, 1)])
    with Cluster(folder / "cluster", 3) as cluster:
        control, found = outcome(cluster, folder / "utf-8", "utf-8")
        if (control["phase"], found) != read:
            inconclusive(f"a name in UTF-8 is not read: {control}")
        status, found = outcome(cluster, folder / "latin-1", "latin-1")
    if (status["phase"], found) not in (read, refused):
        broken(f"after 30 s the run is {status['phase']}, in epoch {status['epoch']}: {ascii(status['reason'])}")
    held(f"the batch is read or refused: the run has {status['phase']}")


main(check)
