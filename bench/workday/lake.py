"""The Delta tables in S3, partitioned by the day `booked`. Many machines upload the files, and one commits them."""

import contextlib
import io
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

import boto3
import polars as pl
import pyarrow as pa
from deltalake import DeltaTable, Schema
from deltalake.exceptions import TableNotFoundError
from deltalake.transaction import AddAction, create_table_with_add_actions

from .books import TABLES, book
from .options import Options


class Lake:
    def __init__(self, options: Options) -> None:
        self._options = options
        self._bucket, _, self._prefix = options.data.removeprefix("s3://").partition("/")
        self._s3 = boto3.client("s3", endpoint_url=os.environ.get("AWS_ENDPOINT"))

    def upload(self) -> None:
        """This machine's share of the days. The last of all is the one to be appended."""
        share, shares = map(int, self._options.share.split("/"))
        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            list(pool.map(self._upload_day, range(share - 1, self._options.days + 1, shares)))

    def open_for_the_day(self) -> None:
        """Makes the tables, or takes an earlier append back."""
        for name in TABLES:
            with contextlib.suppress(TableNotFoundError):
                table = DeltaTable(f"{self._options.data}/{name}")
                if name == "claims" and len(table.file_uris()) > self._options.days:
                    table.restore(0)
                continue
            self._create(name, range(self._options.days + (name != "claims")))

    def append(self) -> None:
        table = DeltaTable(f"{self._options.data}/claims")
        file = self._uploaded("claims", self._options.days)
        table.create_write_transaction([file], "append", table.schema(), partition_by=["booked"])

    def _create(self, name: str, days: range) -> None:
        with ThreadPoolExecutor(8) as pool:
            files = list(pool.map(lambda day: self._uploaded(name, day), days))
        columns = book(self._options, 0)[name].to_arrow().schema.append(pa.field("booked", pa.int32()))
        uri = f"{self._options.data}/{name}"
        create_table_with_add_actions(uri, Schema.from_arrow(columns), files, partition_by=["booked"])

    def _upload_day(self, day: int) -> None:
        for name, rows in book(self._options, day).items():
            rows.write_parquet(file := io.BytesIO(), compression="snappy")
            path, numbers = f"booked={day}/part-0.snappy.parquet", rows.select(pl.selectors.integer())
            least, greatest = (it.row(0, named=True) for it in (numbers.min(), numbers.max()))
            nulls = rows.null_count().row(0, named=True)
            stats = json.dumps({"numRecords": len(rows), "minValues": least, "maxValues": greatest, "nullCount": nulls})
            action = AddAction(path, len(file.getvalue()), {"booked": str(day)}, int(time.time() * 1000), True, stats)
            self._put(f"{name}/{path}", file.getvalue())
            self._put(f"uploaded/{name}/{day}.json", json.dumps(vars(action)).encode())

    def _put(self, path: str, body: bytes) -> None:
        self._s3.put_object(Bucket=self._bucket, Key=f"{self._prefix}/{path}", Body=body)

    def _uploaded(self, name: str, day: int) -> AddAction:
        answer = self._s3.get_object(Bucket=self._bucket, Key=f"{self._prefix}/uploaded/{name}/{day}.json")
        return AddAction(**json.load(answer["Body"]))
