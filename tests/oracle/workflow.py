"""A workflow file, read on trust: telling the analyst what is wrong with one is the engine's job."""

from collections import Counter
from dataclasses import dataclass
from graphlib import TopologicalSorter

import yaml

from .dialect import names_read, translate


@dataclass
class Workflow:
    """Every query is already in DuckDB's dialect, and `steps` is in an order in which they can run."""

    params: dict
    inputs: dict
    iterations: int | str
    in_flight: int
    until: str | None
    state: dict
    carry: dict
    steps: dict
    sinks: dict

    @staticmethod
    def parse(text, replaced_steps=None, settings=None):
        file = yaml.safe_load(text)
        loop, params = file["loop"], file.get("params", {}) | (settings or {})
        steps = {name: translate(sql, params) for name, sql in (file.get("steps", {}) | (replaced_steps or {})).items()}
        needs = {name: steps.keys() & names_read(sql) for name, sql in steps.items()}
        return Workflow(
            params=params,
            inputs={name: it["path"] if isinstance(it, dict) else it for name, it in file.get("inputs", {}).items()},
            iterations=loop["iterations"],
            in_flight=loop.get("in_flight", 1),
            until=translate(loop["until"], params) if "until" in loop else None,
            state={name: _translate_queries(table, params) for name, table in file.get("state", {}).items()},
            carry={name: _translate_queries(table, params) for name, table in file.get("carry", {}).items()},
            steps={name: steps[name] for name in TopologicalSorter(needs).static_order()},
            sinks=file.get("sinks", {}),
        )

    def streams(self):
        return [name for name, path in self.inputs.items() if "{iteration}" in path]

    def varying_steps(self):
        """The steps whose rows can differ from one iteration to the next, in order."""
        varying = {*self.streams(), *self.state, *self.carry, "$iteration", "$last"}
        for name, sql in self.steps.items():
            if varying.intersection(names_read(sql)):
                varying.add(name)
        return [name for name in self.steps if name in varying]

    def steps_fed_back(self):
        return {name for table in self.state.values() for name in names_read(table.get("next", ""))} & self.steps.keys()

    def shared_steps(self):
        readers = Counter(name for sql in self.steps.values() for name in names_read(sql))
        return {name for name in self.steps if readers[name] > 1}


def _translate_queries(table, params):
    return {key: value if key == "key" else translate(value, params) for key, value in table.items()}
