"""The Delta tables in S3, partitioned by the day `booked`. Many machines upload the files, and one commits them."""

import contextlib
import io
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import boto3
import polars as pl
import pyarrow as pa
import yaml
from deltalake import DeltaTable, Schema
from deltalake.exceptions import TableNotFoundError
from deltalake.transaction import AddAction, create_table_with_add_actions

from .books import TABLES, book
from .jobs import Job
from .options import Options
from .source import DAYS_ASKED_ABOUT, DEAREST, TOTALS, Question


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

    def submission(self, job: Job) -> tuple[str, str]:
        workflow = yaml.safe_load(job.plain_text())
        for name in list(workflow["inputs"]):
            workflow["inputs"][f"all_{name}"] = workflow["inputs"].pop(name)
            # The table's snapshot alone decides whether a run over all claims has the new day.
            is_whole = (job.size, name) == ("all", "claims")
            where = "" if is_whole else f" WHERE booked BETWEEN {job.days[0]} AND {job.days[-1]}"
            workflow["steps"][name] = f"SELECT * EXCLUDE (booked) FROM all_{name}{where}"
        return str(yaml.safe_dump(workflow, sort_keys=False)), self._options.data

    def write_plain_files(self, job: Job, folder: Path) -> None:
        for day in job.days:
            for name, rows in book(self._options, day).items():
                rows.write_parquet(folder / name / f"{day}.parquet", mkdir=True)

    def questions(self) -> list[Question]:
        """Polars works out their answers from the same rows."""
        options, questions = self._options, []
        for day in range(options.days - DAYS_ASKED_ABOUT, options.days):
            claims, where = book(options, day)["claims"], f"WHERE booked = {day}"
            totals = claims.group_by("claim_type").agg(n=pl.len(), most=pl.max("amount_cents")).sort("claim_type")
            dearest = claims.sort("amount_cents", "claim_id", descending=True, nulls_last=True).select("claim_id")
            questions.append(Question(options.data, TOTALS.format(where=where), totals.to_dicts()))
            questions.append(Question(options.data, DEAREST.format(where=where), dearest.head(5).to_dicts()))
        return questions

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
