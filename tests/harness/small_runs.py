"""Runs of workflows that are written as dictionaries, over a few rows."""

import json
import tempfile
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

import oracle


class SmallRuns:
    """`data` is their data root, and `root` the path at which the workers see it."""

    def __init__(self, cluster, folder, root=None):
        self.cluster, self.folder, self.data = cluster, folder, folder / "data"
        self.data.mkdir(parents=True, exist_ok=True)
        self.root = root or self.data

    def put(self, name, columns, **options):
        """Writes a Parquet file, in place if it is there."""
        (self.data / name).parent.mkdir(parents=True, exist_ok=True)
        pq.write_table(pa.table(columns), self.data / name, **options)

    def batch(self, number, columns, stream="days"):
        self.put(f"{stream}/{number}/part.parquet", columns)
        (self.data / f"{stream}/{number}/_SUCCESS").touch()

    def file(self, workflow):
        path = Path(tempfile.mkdtemp(dir=self.folder), "workflow.yaml")
        path.write_text(workflow if isinstance(workflow, str) else json.dumps(workflow, indent=1))
        return path

    def submit(self, workflow, *options):
        return self.cluster.submit(self.file(workflow), self.root, *options)

    def finish(self, workflow, *options):
        return self.cluster.wait_for_phase(self.submit(workflow, *options), "finished")["id"]

    def fork(self, run, version, *options):
        return self.cluster.command("fork", run, "--at", version, *options).stdout.strip()

    def column(self, run, name, table="sinks/out"):
        """In all versions, once the run has finished."""
        self.cluster.wait_for_phase(run, "finished")
        self.cluster.command("results", run, "--out", out := tempfile.mkdtemp(dir=self.folder))
        return oracle.read_output(out)[table][name].to_pylist()

    def failure(self, run):
        return self.cluster.wait_for_phase(run, "failed")["reason"]

    def refusal(self, *command):
        done = self.cluster.command(*command, check=False)
        assert done.returncode == 1, done.output
        return done.stderr
