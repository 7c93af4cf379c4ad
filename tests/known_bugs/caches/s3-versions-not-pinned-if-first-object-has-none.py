"""O8: In a bucket that keeps versions, no object of a large folder is pinned by its version if the first has none.

What happens. The first object of a folder of 140 was written before versioning was switched on, and the others
after. While the run waits for a batch, one of the later objects is overwritten, and the workers are restarted. The
run fails for good with "it has been written again", although the bucket still has the version that it was submitted
with. With 100 objects the same run finishes.

The cause is in journal/bugs/O8-s3-versions-not-pinned-if-first-object-has-none.md.
"""

from _common import Cluster, broken, held, inconclusive, main
from _s3 import S3, variables

WORKFLOW = """
inputs: {claims: claims/, today: "days/{iteration}/"}
loop: {iterations: 2}
steps:
  total: SELECT sum(c.amount) AS total FROM claims c, today
sinks: {total: {from: total}}
"""


def survives(s3, cluster, objects):
    """Whether the run gives the answer for the versions at submission; and its last status."""
    bucket = s3.new_bucket()

    def put(key, amount=1):
        s3.client.put_object(Bucket=bucket, Key=f"data/{key}", Body=f"amount\n{amount}\n".encode())

    put("claims/000.csv")
    s3.client.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
    for key in [*(f"claims/{number:03}.csv" for number in range(1, objects)), "days/1/a.csv", "days/1/_SUCCESS"]:
        put(key)
    run = cluster.submit(WORKFLOW, f"s3://{bucket}/data")
    if cluster.wait(run, 40, lambda status: status["saved_version"] == 1)["saved_version"] != 1:
        inconclusive("the first version was not saved")
    cluster.down()
    put("claims/050.csv", 7)
    put("days/2/a.csv")
    put("days/2/_SUCCESS")
    status = cluster.up().wait(run, 40)
    return cluster.rows(run, "total") == [(1, objects), (2, objects)], status


def check(folder):
    with S3() as s3, Cluster(folder / "cluster", 2, BATON_CACHE_DISK="0", **variables(s3)) as cluster:
        is_right, status = survives(s3, cluster, 100)
        if not is_right:
            inconclusive(f"a folder of 100 objects does not survive either: {status['reason']}")
        is_right, status = survives(s3, cluster, 140)
    if not is_right:
        broken(f"with 140 objects the run has {status['phase']}: {status['reason']}")
    held("the run reads the versions that were there at submission")


main(check)
