"""A hostile case is one YAML file with two documents: a workflow, then its data and what must become of it."""

import importlib
from dataclasses import dataclass, field
from pathlib import Path

import yaml

from harness import write_data

CASES = Path(__file__).parent / "cases"


@dataclass
class HostileCase:
    """The fields after `workflow` are the keys of the second document, which tests/README.md describes."""

    name: str
    workflow: str
    outcome: str
    mentions: list = field(default_factory=list)
    repeat: dict = field(default_factory=dict)
    data: dict = field(default_factory=dict)
    make: str | None = None
    root: str | None = None
    expect: dict = field(default_factory=dict)
    requests: list = field(default_factory=list)
    floods: list = field(default_factory=list)
    delivery: str | None = None
    resume_and_cancel: bool = False
    most_mib: int | None = None
    falls_back: bool | None = None
    quiet: bool = False
    known_bug: str | None = None

    def write(self, folder, claims):
        """Returns the paths of the workflow and of its data root, which is `claims` unless the case has its own."""
        text = self.workflow
        for name, (piece, times) in self.repeat.items():
            copies = (piece.replace("{n}", str(n)).replace("{next}", str(n + 1)) for n in range(times))
            text = text.replace(f"@{name}@", "".join(copies))
        (folder / "workflow.yaml").write_text(text)
        if not self.data and not self.make:
            return folder / "workflow.yaml", self.root or claims
        (root := folder / "data").mkdir()
        write_data(root, self.data)
        if self.make:
            module, function = self.make.split(".")
            getattr(importlib.import_module(f"hostile.make.{module}"), function)(root)
        return folder / "workflow.yaml", root


def load_hostile_cases():
    cases = []
    for file in sorted(CASES.glob("*/*.yaml")):
        workflow, facts = file.read_text().split("\n---\n")
        cases.append(HostileCase(f"{file.parent.name}/{file.stem}", workflow + "\n", **yaml.safe_load(facts)))
    return cases
