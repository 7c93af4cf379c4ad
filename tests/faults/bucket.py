"""Serves the claims data as s3://BUCKET, with a stream that arrives by the clock, until SIGTERM.

One request in twenty fails. It prints the workers' variables, the data root, and then the lines of arrivals.py.
"""

import argparse
import json
import random
import signal
import sys
from pathlib import Path

from harness.s3 import S3, Proxy

from . import arrivals

FAULTS = ["slow", 429, 500, 503, "hang_up", "cut_short"]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--data", required=True, type=Path)
    parser.add_argument("--host", required=True)
    parser.add_argument("--seconds", required=True, type=float)
    parser.add_argument("--refuse-while", required=True, type=Path, help="no credentials are good while this exists")
    options, dice = parser.parse_args(), random.Random(1)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    with S3() as s3, Proxy(s3, host=options.host) as proxy:
        bucket = s3.new_bucket()
        for table in ("claims", "policies", "providers"):
            s3.upload(options.data / table, bucket, table)
        proxy.fault = lambda *_: 403 if options.refuse_while.exists() else dice.choice(FAULTS + [None] * 114)
        print(json.dumps(proxy.environment), f"s3://{bucket}", sep="\n", flush=True)

        def put(path, content):
            s3.client.put_object(Bucket=bucket, Key=f"live/{path}", Body=content)

        for arrival in arrivals.hand_out(options.data, put, options.seconds):
            print(json.dumps(arrival), flush=True)
        signal.pause()


if __name__ == "__main__":
    main()
