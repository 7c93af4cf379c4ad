"""The command line. The defaults are the full-sized day."""

import argparse
from pathlib import Path

from basics import ROOT, count

SYNTHETIC = "synthetic:"


class Options(argparse.Namespace):
    part: str
    dir: Path
    baton: Path
    upgrade_to: Path | None
    seed: int
    data: str
    claims: int
    days: int
    without_notes: bool
    share: str
    workflows: list[str]
    untuned: list[str]
    giants: list[str]
    rings_iterations: int | None
    analysts: int
    think: float
    runs: int
    patience: float
    oracle_up_to: int
    machines: int
    hosts: list[str]
    host: str
    workers: int
    memory: str
    start: float | None
    death_every: float
    rack_dies_at: float
    slow: float
    stalls: float
    upgrade: str
    upgrade_at: float
    upgrade_takes: float

    @property
    def has_store(self) -> bool:
        return self.data != SYNTHETIC

    @property
    def claims_a_day(self) -> int:
        return self.claims // self.days


def _words(text: str) -> list[str]:
    return text.split(",")


def parse(description: str | None) -> Options:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("part", choices=["here", "table", "machine", "alone", "analysts", "report", "commit", "append", "download"])
    add("--dir", type=Path, default=Path("/var/tmp/baton-day"), help="for nodes, logs, and a line for each run")
    add("--baton", type=Path, default=ROOT / "target/release/baton")
    add("--seed", type=int, default=1)

    add = parser.add_argument_group("the tables").add_argument
    add("--data", default="s3://lake/day", help=f"or `{SYNTHETIC}`, for a day without a store [%(default)s]")
    add("--claims", type=count, default="10b", help="in all [%(default)s]")
    add("--days", type=int, default=2000, help="a small run reads one, and a medium one 2%% of them [%(default)s]")
    add("--without-notes", action="store_true", help="no workflow reads that column, which is most of the bytes")
    add("--share", default="1/1", metavar="K/N")

    add = parser.add_argument_group("the analysts").add_argument
    add("--workflows", type=_words, default="calibrate,logistic,rulebook,bayes", help="[%(default)s]")
    add("--untuned", type=_words, default="labels,velocity,ledger,routes", help="for a third of the runs [%(default)s]")
    add(
        "--giants", type=_words, default="calibrate,logistic", help="read all claims, as does one `rings` [%(default)s]"
    )
    add("--rings-iterations", type=int, help="in place of that workflow's own")
    add("--analysts", type=int, default=120)
    add("--think", type=float, default=30, help="mean seconds before each run [%(default)s]")
    add("--runs", type=int, default=1000)
    add("--patience", type=float, default=900, help="seconds after which a run counts as never ending [%(default)s]")
    add("--oracle-up-to", type=count, default="1m", metavar="CLAIMS")

    add = parser.add_argument_group("the fleet").add_argument
    add("--machines", type=int, default=50, help="for `here` [%(default)s]")
    add("--hosts", type=_words, help="the machines; three of them also have the catalog")
    add("--host", help="this one")
    add("--workers", type=int, default=8, help="of one thread, on each machine [%(default)s]")
    add("--memory", default="3GiB", help="for each worker [%(default)s]")
    add("--start", type=float, metavar="T")
    add("--death-every", type=float, default=60, help="seconds; each lasts half of that. 0 for none [%(default)s]")
    add("--rack-dies-at", type=float, default=240, help="a tenth of the machines, for 30 s. 0 for never [%(default)s]")
    add("--slow", type=float, default=0.1, help="this share of the machines runs half of the time [%(default)s]")
    add("--stalls", type=float, default=0.01, help="this share of the reads waits for 5 s [%(default)s]")
    add(
        "--upgrade",
        choices=["restart", "drain", "hasty"],
        default="restart",
        help="`restart` is the manual's: a machine restarts once the one before is back. `drain` also drains it first. "
        "`hasty` drains and kills each by the clock, however many are still away [%(default)s]",
    )
    add("--upgrade-at", type=float, default=100, help="seconds into the day [%(default)s]")
    add("--upgrade-takes", type=float, default=100, help="least seconds for all machines [%(default)s]")
    add("--upgrade-to", type=Path, metavar="BINARY", help="[the same]")

    options = parser.parse_args(namespace=Options())
    needs = {"machine": ["hosts", "host"], "alone": ["hosts"], "analysts": ["hosts", "start"], "download": ["start"]}
    needs["report"] = ["hosts"]
    if missing := [name for name in needs.get(options.part, []) if getattr(options, name) is None]:
        parser.error(f"`{options.part}` needs --{missing[0]}")
    if options.part in ("table", "commit", "append", "download") and not options.has_store:
        parser.error(f"`{options.part}` needs a store in --data")
    return options
