import json
import shutil
import tarfile
import uuid
from pathlib import Path

import pyarrow.parquet as pq
import pytest

from harness import Cluster
from harness.data import made_once
from harness.seaweed import Seaweed


class Lake:
    """A data root, in a folder or in a bucket, and a cluster that reads it."""

    def __init__(self, cluster, folder, s3=None):
        self.cluster, self.folder, self.s3 = cluster, folder, s3
        self.prefix = uuid.uuid4().hex
        self.root = f"s3://lake/{self.prefix}" if s3 else str(folder / "data")
        self.environment = s3.environment if s3 else {}

    def put(self, folder, path):
        if self.s3:
            self.s3.upload(folder, "lake", f"{self.prefix}/{path}")
        else:
            shutil.copytree(folder, Path(self.root, path), dirs_exist_ok=True)

    def remove(self, path):
        if not self.s3:
            shutil.rmtree(Path(self.root, path))
            return
        for found in self.s3.client.list_objects_v2(Bucket="lake", Prefix=f"{self.prefix}/{path}/")["Contents"]:
            self.s3.client.delete_object(Bucket="lake", Key=found["Key"])

    def workflow(self, inputs, steps=None, iterations=1):
        """Each step is a sink, or else each input."""
        file = self.folder / f"{uuid.uuid4().hex}.yaml"
        sinks = {name: {"from": name} for name in steps or inputs}
        parts = {"inputs": inputs, "loop": {"iterations": iterations}, "steps": steps or {}, "sinks": sinks}
        file.write_text(json.dumps(parts))
        return file

    def read(self, inputs, steps=None, iterations=1):
        """The rows of each sink."""
        workflow = self.workflow(inputs, steps, iterations)
        out = workflow.with_suffix("")
        self.cluster.run(workflow, self.root, out)
        return {name: pq.read_table(out / "sinks" / name).drop_columns("_version") for name in steps or inputs}

    def refusal(self, source):
        workflow = self.workflow({"t": source})
        result = self.cluster.run(workflow, self.root, workflow.with_suffix(""), check=False)
        assert result.returncode != 0
        return result.output

    def begin(self, source, total):
        """A run that has saved one version of the query `total` over `t`, and waits for `tick(2)` to make another."""
        self.tick(1)
        steps = {"totals": f"SELECT total * one AS total FROM ({total}), ticks"}
        ticks = {"path": "ticks/{iteration}/", "columns": {"one": "BIGINT"}}
        run = self.cluster.submit(self.workflow({"t": source, "ticks": ticks}, steps, 2), self.root)
        self.cluster.wait_for_version(run, 1)
        return run

    def tick(self, iteration):
        (batch := self.folder / "tick").mkdir(exist_ok=True)
        (batch / "0.csv").write_text("one\n1\n")
        self.put(batch, f"ticks/{iteration}")
        (mark := self.folder / "mark").mkdir(exist_ok=True)
        (mark / "_SUCCESS").touch()
        self.put(mark, f"ticks/{iteration}")

    def totals(self, run):
        self.cluster.command("results", run, "--out", self.folder / run, "--follow")
        return pq.read_table(self.folder / run / "sinks/totals")["total"].to_pylist()


def rows(table):
    """In an order of their own, with the columns in the table's."""
    return sorted((list(row.items()) for row in table.to_pylist()), key=str)


@pytest.fixture(scope="session")
def seaweed(tmp_path_factory):
    with Seaweed(tmp_path_factory.mktemp("seaweed")) as server:
        yield server


@pytest.fixture(scope="session")
def readers(seaweed, tmp_path_factory):
    """It cuts even small files into pieces, and its caches hold what earlier tests have read."""
    with Cluster(tmp_path_factory.mktemp("readers"), 3, BATON_SPLIT_BYTES="4KiB", **seaweed.environment) as cluster:
        yield cluster


@pytest.fixture(params=["folder", "s3"])
def lake(request, readers, seaweed, tmp_path):
    return Lake(readers, tmp_path, seaweed if request.param == "s3" else None)


@pytest.fixture
def folder_lake(readers, tmp_path):
    return Lake(readers, tmp_path)


def unpacked(cache, name):
    def unpack(folder):
        with tarfile.open(Path(__file__).with_name(f"{name}.tar.xz")) as archive:
            archive.extractall(folder, filter="data")

    return made_once(cache / name, unpack)


@pytest.fixture(scope="session")
def spark(cache):
    """See write_with_spark.py."""
    return unpacked(cache, "spark")


@pytest.fixture(scope="session")
def iceberg(cache):
    """See write_iceberg.py."""
    return unpacked(cache, "iceberg")
