"""H5: a run that S3 refuses keeps its claim on the workers' memory, so a run that needs no S3 stays queued."""

import numpy as np
from scene import S3, SUMS, Fleet, Proxy, claims, main, restart_cold, saved, submit, within

# Behind a run that works, a turn comes after 30 s.
PATIENCE_S = 90


def scene(folder):
    with S3() as s3, Proxy(s3, host="127.0.0.1") as proxy:
        bucket, contents = s3.new_bucket(), claims(np.tile([3**34, 5**22], 3_000_000))
        (folder / "data/claims").mkdir(parents=True)
        for number in range(6):
            s3.client.put_object(Bucket=bucket, Key=f"claims/{number}.parquet", Body=contents)
            (folder / f"data/claims/{number}.parquet").write_bytes(contents)
        fleet = Fleet(folder, 2, members=1, threads=1, **proxy.environment)
        for worker in fleet.workers:
            worker.arguments += ["--memory", "384MiB"]
        with fleet:
            long = submit(fleet, SUMS % 1_000_000, f"s3://{bucket}")
            fleet.wait_for_version(long, 1)
            proxy.fault = lambda *_: (403, "InvalidAccessKeyId")
            restart_cold(fleet)
            fleet.wait_for_status(long, "the refusal", lambda it: "403" in str(it["reason"]))
            short = submit(fleet, SUMS % 3, folder / "data")
            if not within(PATIENCE_S, lambda: saved(fleet, short)):
                return f"after {PATIENCE_S} s the other run is {fleet.status(short)['phase']}"


main(scene)
