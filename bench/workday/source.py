"""Where the day's rows come from."""

from pathlib import Path
from typing import NamedTuple, Protocol

from .jobs import Job
from .options import Options

DAYS_ASKED_ABOUT = 3
TOTALS = "SELECT claim_type, count(*) AS n, max(amount_cents) AS most FROM 'claims/' {where} GROUP BY 1 ORDER BY 1"
DEAREST = "SELECT claim_id FROM 'claims/' {where} ORDER BY amount_cents DESC, claim_id DESC LIMIT 5"


class Question(NamedTuple):
    data: str
    query: str
    rows: list[dict[str, object]]


class Source(Protocol):
    def open_for_the_day(self) -> None: ...

    def append(self) -> None: ...

    def submission(self, job: Job) -> tuple[str, str]:
        """The workflow's text, and its data root."""

    def write_plain_files(self, job: Job, folder: Path) -> None:
        """The tables that `job.plain_text()` reads."""

    def questions(self) -> list[Question]: ...


def source_of(options: Options) -> Source:
    """Only a store needs packages beyond Python's standard library, so it is imported late."""
    if options.has_store:
        from .lake import Lake

        return Lake(options)
    from .synthetic import Synthetic

    return Synthetic(options)
