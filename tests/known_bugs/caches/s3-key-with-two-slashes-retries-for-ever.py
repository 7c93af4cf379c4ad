"""H25: An object whose key has two slashes in a row, or a tab, is taken for an outage of the store, and the run never
ends.

What happens. A writer that joins `days/2/` and `/part.csv` makes the key `days/2//part.csv`. The store is healthy,
but the run stays `running` for ever, and goes from epoch to epoch and from worker to worker. Often it does not even
save version 1, because each epoch ends before that. A submission over such a folder is tried for 15 s, and then
says that "most machines do not answer" and that "the run may or may not have been accepted".

The cause is in journal/bugs/H25-s3-key-with-two-slashes-retries-for-ever.md.
"""

from _common import Cluster, broken, held, inconclusive, main
from _s3 import S3, variables

WORKFLOW = """
inputs: {today: "days/{iteration}/"}
loop: {iterations: 2}
steps:
  counted: SELECT count(*) AS claims FROM today
sinks: {counted: {from: counted}}
"""


def status_with(s3, cluster, key):
    bucket = s3.new_bucket()
    for name in ["days/1/part.csv", "days/1/_SUCCESS", key, "days/2/_SUCCESS"]:
        s3.client.put_object(Bucket=bucket, Key=f"data/{name}", Body=b"claim_id\n1\n")
    run = cluster.submit(WORKFLOW, f"s3://{bucket}/data")
    return run, cluster.wait(run, 30)


def check(folder):
    with S3() as s3, Cluster(folder / "cluster", 3, **variables(s3)) as cluster:
        _, control = status_with(s3, cluster, "days/2/more/part.csv")
        if (control["phase"], control["saved_version"]) != ("failed", 1):
            inconclusive(f"a batch with an ordinary folder in it is not refused: {control}")
        run, status = status_with(s3, cluster, "days/2//part.csv")
        found = cluster.rows(run, "counted")
    if (status["phase"], found) not in [("failed", [(1, 1)]), ("finished", [(1, 1), (2, 1)])]:
        broken(
            f"after 30 s the run is {status['phase']}, in epoch {status['epoch']}, with the rows {found}: "
            f"{status['reason']}"
        )
    held(f"the batch is read or refused: the run has {status['phase']}")


main(check)
