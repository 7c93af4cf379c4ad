"""What a change must pass, as stages. `scripts/test` and `scripts/quick` start this. See journal/the-gate.md."""

import os
import shutil
import sys
import tempfile
from collections.abc import Sequence
from pathlib import Path

from . import changes, memory
from .stages import Schedule, Stage

CORES = sorted(os.sched_getaffinity(0))
MEMORY_BYTES = memory.usable_bytes()
# A test that is marked `alone` takes up to 35 GB. The others take less than 2 GiB a core together.
HAS_ROOM_FOR_ALL = (40 + 2 * len(CORES)) << 30 <= MEMORY_BYTES
LEAST_CORES_TO_OVERLAP = 8
# These fill every core. Timed tests wait for them, as a virtual machine's host knows nothing of `nice`.
BUSY_RUST = ["clippy", "build-tests", "build-earlier", "simulator", "doctests", "memcheck"]
BUSY = [*BUSY_RUST, "answers"] if len(CORES) >= LEAST_CORES_TO_OVERLAP else BUSY_RUST
# Side by side, the tests sync more than one disk can take. So on a large machine only those that need it use it.
MEMORY_FOLDER = Path("/dev/shm")
HAS_ROOM_FOR_FILES = HAS_ROOM_FOR_ALL and MEMORY_FOLDER.is_dir() and shutil.disk_usage(MEMORY_FOLDER).free >= 48 << 30
SCRATCH = tempfile.TemporaryDirectory(prefix="baton-", dir=MEMORY_FOLDER if HAS_ROOM_FOR_FILES else None)
# PostgreSQL runs as another user.
os.chmod(SCRATCH.name, 0o755)
OFF_THE_DISK = ["env", f"TMPDIR={SCRATCH.name}"]

LOGS = Path("target/gate")
BUILD = ["cargo", "build", "--release", "--workspace", "--bins", "--example", "simulate"]
NEXTEST = [*OFF_THE_DISK, ".venv/servers/bin/cargo-nextest", "nextest", "run", "--release"]


def lints() -> list[Stage]:
    # Cargo locks its folder, so Clippy has one of its own, and need not wait for the build.
    clippy = "cargo clippy --quiet --release --workspace --all-targets --target-dir target/clippy -- -D warnings"
    deny = ".venv/bin/cargo-deny --locked check licenses bans sources"
    return [
        Stage("setup", ["scripts/setup"]),
        Stage("rustfmt", ["cargo", "fmt", "--all", "--check"]),
        Stage("clippy", clippy.split(), background=True),
        Stage("ruff", [".venv/bin/ruff", "check"], needs=["setup"]),
        Stage("ruff-format", [".venv/bin/ruff", "format", "--check"], needs=["setup"]),
        Stage("mypy", [".venv/bin/mypy"], needs=["setup"]),
        Stage("cargo-deny", deny.split(), needs=["setup"]),
    ]


def pytest(marks: str, processes: int, paths: Sequence[str] = ("tests",)) -> list[str]:
    options = ["--quiet", "--durations=5", f"--numprocesses={processes}", "--dist=worksteal"]
    return [".venv/bin/pytest", *options, "-m", marks, *paths]


def python_tests() -> list[Stage]:
    """The kinds that tests/conftest.py tells apart. A small machine takes them in turn, after all else."""
    marks = {"timed": "not (answers or alone or quiet or on_disk or long)"}

    def stage(name: str, processes: int, after: Sequence[str] = ()) -> Stage:
        place = [] if name == "on_disk" else OFF_THE_DISK
        command = [*place, *pytest(marks.get(name, name), processes), f"--junitxml={LOGS / name}.xml"]
        return Stage(name, command, needs=["setup", "build"], after=after)

    rust = [*BUSY_RUST, "rust-tests"]
    kinds = ["answers", "timed", "on_disk", "long"]
    quiet = stage("quiet", 1, [*rust, *kinds, "alone"])
    if len(CORES) < LEAST_CORES_TO_OVERLAP:
        in_turn = [stage(name, 2, [*rust, *kinds[:place]]) for place, name in enumerate(kinds)]
        return [*in_turn, stage("alone", 1, [*rust, *kinds]), quiet]
    return [
        stage("answers", len(CORES) * 3 // 8),
        stage("timed", len(CORES) // 2, BUSY),
        stage("on_disk", len(CORES) // 8, BUSY),
        stage("long", len(CORES) // 8, ["on_disk"]),
        stage("alone", 1, () if HAS_ROOM_FOR_ALL else [*rust, *kinds]),
        quiet,
    ]


def everything() -> list[Stage]:
    test = ["cargo", "test", "--quiet", "--release", "--workspace"]
    built = ["setup", "build-tests"]
    return [
        *lints(),
        Stage("build", [*BUILD, "--quiet"]),
        Stage("build-tests", [*test, "--no-run"], needs=["build"], background=True),
        Stage("build-earlier", ["scripts/build-earlier"], needs=["build"], after=["clippy"], background=True),
        Stage("rust-tests", [*NEXTEST, "--workspace", "-E", "not package(baton-sim)", *few_threads()], built, BUSY),
        Stage("simulator", [*NEXTEST, "--workspace", "-E", "package(baton-sim)"], needs=built, background=True),
        Stage("doctests", [*test, "--doc"], needs=built, background=True),
        Stage("memcheck", ["scripts/memcheck"], needs=built, background=True),
        *python_tests(),
        Stage("known-bugs", ["scripts/known-bugs"], needs=["setup", "build"], after=["quiet"]),
    ]


def few_threads() -> list[str]:
    """Some Rust tests go by the real clock, so they cannot be in the background. They must not crowd out the rest."""
    return [f"--test-threads={max(2, len(CORES) // 6)}"]


def likely(since: str) -> list[Stage]:
    files = changes.changed_files(since)
    stages = lints()
    if tests := changes.python_tests(files):
        command = pytest("not (alone or quiet)", max(2, len(CORES) // 2), tests)
        stages += [Stage("build", BUILD), Stage("python-tests", command, needs=["setup", "build"])]
    if crates := changes.crates(files):
        stages.append(Stage("rust-tests", ["scripts/test-crate", *crates], needs=["setup"], after=["build"]))
    return stages


chosen = likely(sys.argv[1]) if sys.argv[1:] else everything()
with SCRATCH:
    sys.exit(0 if Schedule(chosen, LOGS).run() else 1)
