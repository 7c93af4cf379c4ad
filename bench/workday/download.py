"""A plain download of the bytes that a workflow needs, which is the floor of its cold run."""

import json
import multiprocessing
import os
import time
from functools import cache

import boto3
import pyarrow as pa
import pyarrow.parquet as pq

from .books import TABLES
from .jobs import Job
from .options import Options

FOOTER_BYTES = 256 << 10
PROCESSES_A_CORE = 3

Range = tuple[str, str, int, int]


def measure(options: Options, start: float) -> None:
    """This machine's share, from the Unix time `start` on. The footers are read before that."""
    bucket, _, prefix = options.data.removeprefix("s3://").partition("/")
    share, shares = map(int, options.share.split("/"))
    days = range(share - 1, options.days, shares)
    text = Job("all", options.workflows[0], days).plain_text()
    files = [(bucket, f"{prefix}/{name}/booked={day}/part-0.snappy.parquet", text) for day in days for name in TABLES]
    with multiprocessing.Pool(PROCESSES_A_CORE * len(os.sched_getaffinity(0))) as pool:
        ranges = [it for ranges in pool.starmap(_needed, files, chunksize=1) for it in ranges]
        time.sleep(start - time.time())
        received = sum(pool.imap_unordered(_fetch, sorted(ranges, key=hash), chunksize=4))
        print(json.dumps({"seconds": round(time.time() - start, 2), "bytes": received}))


@cache
def _client() -> "boto3.client":
    return boto3.client("s3", endpoint_url=os.environ.get("AWS_ENDPOINT"))


def _needed(bucket: str, key: str, workflow: str) -> list[Range]:
    """The chunks of the columns that the workflow names. Neighbours are joined."""
    tail = _client().get_object(Bucket=bucket, Key=key, Range=f"bytes=-{FOOTER_BYTES}")["Body"].read()
    footer, starts = pq.read_metadata(pa.BufferReader(tail)), dict[int, int]()
    for group in map(footer.row_group, range(footer.num_row_groups)):
        for chunk in map(group.column, range(group.num_columns)):
            if chunk.path_in_schema in workflow.replace(".", " ").replace(",", " ").split():
                first = chunk.dictionary_page_offset or chunk.data_page_offset
                near = next((end for end in starts if 0 <= first - end < 4096), None)
                starts[first + chunk.total_compressed_size] = first if near is None else starts.pop(near)
    return [(bucket, key, first, end) for end, first in starts.items()]


def _fetch(wanted: Range) -> int:
    bucket, key, first, end = wanted
    return len(_client().get_object(Bucket=bucket, Key=key, Range=f"bytes={first}-{end - 1}")["Body"].read())
