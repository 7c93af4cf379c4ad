"""Which tests a change is likely to touch. This is a guess: only the whole gate decides."""

import subprocess
from pathlib import Path

# For each group of crates and folders, the Python tests that most often fail when it is broken.
LIKELY = {
    "sql expr plan optimizer columns functions operators types": "test_cases test_functions test_hints",
    "connectors inputs submission datagen": "test_types test_pinning test_data_roots faults/test_inputs formats kafka",
    "cluster catalog protocol store node": "test_orders faults/test_saving faults/test_evidence formats",
    "coordinator runtime net host": "test_examples test_sinks faults/test_feared faults/test_replicas",
    "scheduler sandbox": "test_analysts test_quota",
    "api client frontend cli http": "test_commands test_client test_launcher test_descriptions test_why",
    "security api": "test_security test_groups",
    "delivery": "test_postgres",
    "console": "test_console test_console_changes test_console_cluster test_console_values test_console_versions",
    "python": "test_python",
    "examples": "test_examples",
    "docs": "test_manual test_tutorial test_handbook test_configuration test_descriptions",
}


def git(*arguments: str) -> list[str]:
    return subprocess.run(["git", *arguments], check=True, stdout=subprocess.PIPE, text=True).stdout.splitlines()


def changed_files(since: str) -> list[Path]:
    """What differs from the commit at which this branch left `since`, whether it is committed or not."""
    names = git("diff", "--name-only", "--merge-base", since) + git("ls-files", "--others", "--exclude-standard")
    return [Path(name) for name in names]


def crates(files: list[Path]) -> list[str]:
    named = {file.parts[1] for file in files if file.parts[0] == "crates"}
    return sorted(name for name in named if Path("crates", name, "Cargo.toml").exists())


def python_tests(files: list[Path]) -> list[str]:
    places = {*crates(files), *(file.parts[0] for file in files)}
    names = {name for group, tests in LIKELY.items() if places & set(group.split()) for name in tests.split()}
    likely = {f"tests/{name}" if Path("tests", name).is_dir() else f"tests/{name}.py" for name in names}
    return sorted(likely | {str(file) for file in files if file.match("test_*.py") and file.exists()})
