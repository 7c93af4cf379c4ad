"""What the analysts submit, in order. It follows from the options alone, so every answer is known beforehand."""

import random
import re
from dataclasses import dataclass
from pathlib import Path

from basics import ROOT, WORKFLOW_FOLDERS

from .options import Options

SHARES = {"small": 0.85, "medium": 0.14, "all": 0.01}
SUBSETS = {"small": 8, "medium": 3, "all": 1}
UNTUNED_SHARE = 1 / 3


@dataclass(frozen=True)
class Job:
    size: str
    workflow: str
    days: range
    iterations: int | None = None

    def __str__(self) -> str:
        return f"{self.workflow}-{self.days[0]}-{self.days[-1]}"

    def plain_text(self) -> str:
        """The workflow for tables that have only these days."""
        files = (Path(ROOT, folder, f"{self.workflow}.yaml") for folder in WORKFLOW_FOLDERS)
        text = next(file for file in files if file.exists()).read_text()
        return re.sub(r"iterations: \d+", f"iterations: {self.iterations}", text) if self.iterations else text


def runs_before_the_append(options: Options) -> int:
    return options.runs // 3


def schedule(options: Options) -> list[Job]:
    """Subsets are popular by Zipf's law, the newest most. All move on by a day when the table does."""
    chance = random.Random(options.seed)
    sizes = [size for size, share in SHARES.items() for _ in range(max(1, round(share * options.runs)))]
    chance.shuffle(sizes)
    jobs: list[Job] = []
    for number, size in enumerate(sizes):
        days = options.days + (options.has_store and number >= runs_before_the_append(options))
        width = {"small": 1, "medium": max(2, options.days // 50), "all": days}[size]
        ranks = range(min(SUBSETS[size], days // width))
        end = days - width * chance.choices(ranks, [1 / (rank + 1) for rank in ranks])[0]
        if size == "all":
            workflow = chance.choice(options.giants) if any(job.size == "all" for job in jobs) else "rings"
        else:
            workflow = chance.choice(options.untuned if chance.random() < UNTUNED_SHARE else options.workflows)
        iterations = options.rings_iterations if workflow == "rings" else None
        jobs.append(Job(size, workflow, range(end - width, end), iterations))
    return jobs
