"""A case is one YAML file with two documents: a workflow, then its data and what should come of it."""

from dataclasses import dataclass, field
from pathlib import Path

import yaml

import oracle

from .command import ROOT
from .data import write_data

CASES = ROOT / "tests/cases"
DIAGNOSTIC = "<- here"


@dataclass
class Case:
    """The fields after `workflow` are the keys of the second document, which tests/README.md describes."""

    name: str
    workflow: str
    data: dict = field(default_factory=dict)
    expect: dict = field(default_factory=dict)
    oracle_steps: dict = field(default_factory=dict)
    fails_at: int | None = None
    mentions: list = field(default_factory=list)

    @staticmethod
    def parse(name, text):
        workflow, facts = text.split("\n---\n")
        return Case(name, workflow + "\n", **yaml.safe_load(facts))

    def write(self, folder, **layout):
        """Writes the workflow and its data under `folder`, and returns their paths."""
        folder = Path(folder)
        (folder / "data").mkdir(parents=True)
        (folder / "workflow.yaml").write_text(self.workflow)
        streams = any("{iteration}" in path for path in self.data)
        batches = min(500, yaml.safe_load(self.workflow)["loop"]["iterations"]) if streams else 0
        write_data(folder / "data", self.data, batches=batches, **layout)
        return folder / "workflow.yaml", folder / "data"

    def answer(self, data, out):
        """Writes the oracle's answer. For a case that fails, that is the versions before the failure."""
        workflow = oracle.Workflow.parse(self.workflow, self.oracle_steps)
        try:
            oracle.run(workflow, data, out, threads=1)
        except oracle.IterationFailed as failure:
            if failure.iteration != self.fails_at:
                raise
        else:
            assert self.fails_at is None, "the oracle does not fail"
        return out

    def check(self, want, got):
        """Compares an output with the rows that the case spells out, and its other tables with the oracle's."""
        tables = oracle.read_output(got)
        for name, rows in self.expect.items():
            found = [[row.pop("_version"), *row.values()] for row in tables[name].to_pylist()]
            assert found == rows, f"{name}: want {rows}, got {found}"
        oracle.compare(want, got, ignore=self.expect, partial=self.fails_at is not None)

    def lines_with_mistakes(self):
        return [number for number, line in enumerate(self.workflow.splitlines(), 1) if DIAGNOSTIC in line]


def load_case(name):
    return Case.parse(name, (CASES / f"{name}.yaml").read_text())


def load_cases(*folders):
    files = sorted(file for folder in folders for file in (CASES / folder).glob("*.yaml"))
    return [load_case(f"{file.parent.name}/{file.stem}") for file in files]
