"""H6: if two files of forty answer only every third request, a wide run begins again and again, and saves nothing."""

import collections
import time

from scene import S3, SUMS, Fleet, Proxy, claims, main, saved, submit, within

# If they answer every other request, the run ends after a few timeouts of 10 s.
PATIENCE_S = 110


def scene(folder):
    asked = collections.Counter()

    def fault(method, path):
        if method == "GET" and ("/07.parquet" in path or "/27.parquet" in path):
            asked[path] += 1
            if asked[path] % 3 != 1:
                time.sleep(12)
                return "hang_up"

    with S3() as s3, Proxy(s3, host="127.0.0.1") as proxy:
        bucket, proxy.fault, proxy.block_on_close = s3.new_bucket(), fault, False
        for number in range(40):
            contents = claims(range(number * 3000, (number + 1) * 3000))
            s3.client.put_object(Bucket=bucket, Key=f"claims/{number:02}.parquet", Body=contents)
        with Fleet(folder, 20, machines=10, members=1, threads=1, **proxy.environment) as fleet:
            run = submit(fleet, SUMS % 3, f"s3://{bucket}")
            if not within(PATIENCE_S, lambda: saved(fleet, run)):
                return f"no version in {PATIENCE_S} s and {fleet.status(run)['epoch']} epochs"


main(scene)
