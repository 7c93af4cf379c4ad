"""Random histories on one warm cluster. Each output is that of a cold run of the sequential program."""

import random
import shutil
from dataclasses import dataclass, replace

import numpy as np
import pytest

import oracle
from harness.client import is_settled
from harness.experiments import answers, check_output
from harness.small_runs import SmallRuns

ITERATIONS, STEPS = 5, 14
WORKFLOW = """
params: {{least: {least}}}
inputs: {{{inputs}}}
loop: {{iterations: {iterations}, in_flight: 2}}
state:
  bar:
    start: SELECT count(*) % 7 AS cutoff FROM picked
    next: SELECT (cutoff + (SELECT coalesce(sum(total), 0) FROM sums)) % 500 FROM bar
carry:
  ledger:
    key: [region]
    start: SELECT DISTINCT region, 0 AS cents FROM picked
    update: SELECT region, (cents + total) % 1000003 FROM ledger JOIN sums USING (region)
steps:
  picked: SELECT region, {amount} % 1000 AS amount FROM {claims} WHERE month >= $least AND {condition}
  sums: SELECT region, sum(amount) + {arrived} AS total FROM picked, bar WHERE amount > cutoff GROUP BY region
sinks: {{sums: {{from: sums}}, ledger: {{from: ledger}}}}
"""
# The large ones have over 1 MiB, so they are pinned by column.
SMALL, LARGE = 600, 90_000
FILES = {"claims/small.parquet": SMALL, "claims/large.parquet": LARGE}
FILES |= {f"days/{day}/part.parquet": LARGE if day == 4 else SMALL for day in range(1, ITERATIONS + 1)}


@dataclass(frozen=True)
class Variant:
    """A workflow, over the files as they were after so many `corrections`."""

    amount: str
    condition: str
    least: int
    has_stream: bool
    corrections: int

    def text(self, folders=None):
        """The oracle has a folder for the files after each correction, and opens them all."""
        own = "" if folders is None else self.corrections
        places = {"": ""} if folders is None else {number: f"{number}/" for number in folders}
        inputs = [f"claims{number}: {place}claims/" for number, place in places.items()]
        inputs += [f'today{n}: "{place}days/{{iteration}}/"' for n, place in places.items() if self.has_stream]
        arrived = f"(SELECT sum({self.amount} % 1000) FROM today{own} WHERE {self.condition})" if self.has_stream else 0
        parts = {"inputs": ", ".join(inputs), "claims": f"claims{own}", "arrived": arrived, "iterations": ITERATIONS}
        return WORKFLOW.format(**vars(self), **parts)


class History:
    """A run's **lineage** has, by version, the variant that takes over after it."""

    def __init__(self, cluster, folder, seed):
        self.cluster, self.runs, self.past = cluster, SmallRuns(cluster, folder), folder / "past"
        self.chance, numbers = random.Random(seed), np.random.default_rng(seed)
        self.corrections, self.columns, self.finished, self.paused = 0, {}, {}, {}
        for name, rows in FILES.items():
            self.columns[name] = {
                "denied": numbers.random(rows) < 0.5,
                "paid": numbers.integers(0, 10**12, rows),
                "region": numbers.integers(0, 4, rows),
                "month": np.arange(rows) * 12 // rows,
                "audited": numbers.random(rows) < 0.5,
                "fee": numbers.integers(0, 10**12, rows),
            }
            self.write(name)
            (self.runs.data / name).with_name("_SUCCESS").touch()
            assert ((self.runs.data / name).stat().st_size > 1 << 20) == (rows == LARGE)
        shutil.copytree(self.runs.data, self.past / "0")

    def write(self, name):
        self.runs.put(
            name, self.columns[name], row_group_size=FILES[name] // 2, use_dictionary=False, compression="none"
        )

    def variant(self, **fixed):
        choose = self.chance.choice
        condition = choose(["true", "true", "NOT denied", "audited"])
        drawn = Variant(
            choose(["paid + fee"] * 4 + ["paid", "fee"]),
            condition,
            choose([0, 0, 7]),
            choose([False, True]),
            self.corrections,
        )
        return replace(drawn, **fixed)

    def correct(self):
        """Values change places within a row group, so each file keeps its size and its footer."""
        for name in self.chance.sample(sorted(FILES), 5):
            for column in self.chance.sample(["denied", "audited", "paid", "fee"], 3):
                first = self.chance.choice([0, FILES[name] // 2])
                values = self.columns[name][column][first : first + 200]
                values[:] = np.roll(values, 1)
            self.write(name)
        self.corrections += 1
        shutil.copytree(self.runs.data, self.past / str(self.corrections))
        self.fork()
        # What has been computed before is what a cache could give again.
        for lineage in list(self.finished.values())[-3:]:
            self.repeat(lineage)

    def repeat(self, lineage):
        run, again = None, {}
        for version, variant in lineage.items():
            again = again | {version: replace(variant, corrections=self.corrections)}
            run = self.runs.fork(run, version, *self.options(variant)) if run else self.runs.submit(variant.text())
            self.judge(run, again)

    def options(self, variant):
        return "--file", self.runs.file(variant.text()), f"--set=least={variant.least}"

    def submit(self):
        self.repeat({0: self.variant()})

    def pause(self):
        run = self.runs.submit((variant := self.variant()).text())
        self.cluster.command("pause", run, check=False)
        self.paused[run] = {0: variant}

    def resume(self):
        while self.paused:
            run, lineage = self.paused.popitem()
            self.cluster.command("resume", run, check=False)
            self.judge(run, lineage)

    def sweep(self):
        workflow = self.runs.file((variant := self.variant()).text())
        for run in answers(self.cluster, "sweep", workflow, "--data", self.runs.data, "--set=least=7,0", "--workers=3"):
            self.judge(run["id"], {0: replace(variant, least=run["params"]["least"])})

    def fork(self):
        parent, lineage = self.chance.choice([it for it in self.finished.items() if max(it[1]) + 1 < ITERATIONS])
        version, old = self.chance.randrange(max(lineage) + 1, ITERATIONS), lineage[max(lineage)]
        variant = self.variant(has_stream=old.has_stream)
        options = [*self.options(variant), "--refresh=claims", *["--refresh=today"] * old.has_stream]
        if self.chance.random() < 0.7:
            variant, options = replace(variant, corrections=old.corrections), self.options(variant)
        done, lineage = (
            self.cluster.command("fork", parent, "--at", version, *options, check=False),
            lineage | {version: variant},
        )
        if done.returncode == 0:
            self.judge(done.stdout.strip(), lineage)
        else:
            self.excuse(done.stderr, lineage)

    def excuse(self, error, lineage):
        is_outdated = any(variant.corrections < self.corrections for variant in lineage.values())
        assert is_outdated and "changed" in error, (error, lineage)

    def judge(self, run, lineage):
        status = self.cluster.wait_for_status(run, "its end", is_settled)
        if status["phase"] != "finished":
            return self.excuse(status["reason"], lineage)
        folders = {variant.corrections for variant in lineage.values()}
        forks = {version: oracle.Workflow.parse(it.text(folders)) for version, it in lineage.items() if version}
        check_output(self.cluster, run, self.past, after=max(lineage), workflow=lineage[0].text(folders), forks=forks)
        # Whether an outdated run finishes depends on the caches, and the history must not.
        if all(variant.corrections == self.corrections for variant in lineage.values()):
            self.finished[run] = lineage


@pytest.mark.parametrize("seed", range(6))
def test_no_output_depends_on_what_ran_before_it(cluster, tmp_path, seed):
    history = History(cluster, tmp_path, seed)
    weights = {
        history.submit: 1,
        history.fork: 6,
        history.sweep: 1,
        history.correct: 3,
        history.pause: 1,
        history.resume: 1,
    }
    for step in [
        history.submit,
        *history.chance.choices(list(weights), list(weights.values()), k=STEPS),
        history.resume,
    ]:
        step()
