"""What a cluster has run before never changes an answer.

Two workflows that differ in one detail run on a cluster that lives on from test to test. Each must give the oracle's
rows, and the same bits as on a fresh cluster. To replay one pair: `pytest tests/test_pairs.py --seeds SEED`.
"""

import shutil

import pytest

import oracle
from generator.pairs import ITERATIONS, Workflow, case_text, changes
from harness import Case, Cluster, baton

# Of the seeds that the other random tests run by default, every so-manieth.
SEED_GAP = 3


def pytest_generate_tests(metafunc):
    if "seed" in metafunc.fixturenames:
        first, _, end = metafunc.config.getoption("seeds").partition(":")
        metafunc.parametrize("seed", range(int(first), int(end or int(first) + 1), SEED_GAP))


@pytest.fixture(scope="module")
def used_clusters(tmp_path_factory):
    """With one thread a worker, a run is sure to meet what the thread remembers of the run before."""
    with (
        Cluster(tmp_path_factory.mktemp("used"), 2, threads=1) as usual,
        Cluster(tmp_path_factory.mktemp("used-shuffling"), 3, threads=1, BATON_STRATEGY="shuffle") as shuffling,
    ):
        yield usual, shuffling


class Subject:
    """A workflow over shared data, with the oracle's answer."""

    def __init__(self, folder, data, *workflows):
        self.folder, self.data, self.file = folder, data, folder / "workflow.yaml"
        self.case = Case.parse(folder.name, case_text(*workflows))
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir()
        self.file.write_text(self.case.workflow)
        self.want = self.case.answer(data, folder / "want")

    def run_fresh(self):
        baton("run", self.file, "--data", self.data, "--out", self.folder / "fresh", "--workers", 2)
        oracle.compare(self.want, self.folder / "fresh")

    def check(self, name):
        oracle.compare(self.want, self.folder / name)
        oracle.compare(self.folder / "fresh", self.folder / name, exact=True)


def test_random_pair(seed, used_clusters, tmp_path):
    cluster = used_clusters[seed % 2]
    _, data = Case.parse("data", case_text(Workflow(seed))).write(tmp_path)
    first = Subject(tmp_path / "first", data, Workflow(seed))
    # A detail that does not change the answer would show nothing.
    for change in changes(seed):
        second = Subject(tmp_path / "second", data, Workflow(seed, change))
        if oracle.read_output(second.want) != oracle.read_output(first.want):
            break
    print(f"{first.case.workflow}\nWith another {change}:\n\n{second.case.workflow}")

    for subject in (first, second):
        subject.run_fresh()
    for subject in (first, second):
        cluster.run(subject.file, data, subject.folder / "used")
        subject.check("used")
    pause_and_resume(cluster, data, first, second)

    # Within one workflow, the planner must not take the two for one.
    both = Subject(tmp_path / "both", data, Workflow(seed, None, "_1"), Workflow(seed, change, "_2"))
    cluster.run(both.file, data, both.folder / "used")
    oracle.compare(both.want, both.folder / "used")


def pause_and_resume(cluster, data, *subjects):
    """Pauses each run halfway, where it waits for its stream. Each then resumes after the other has had the workers."""
    halfway = ITERATIONS // 2
    next_batch = data / f"ticks/{halfway + 1}/_SUCCESS"
    next_batch.unlink()
    runs = []
    for subject in subjects:
        runs.append(cluster.submit(subject.file, data))
        cluster.wait_for_version(runs[-1], halfway)
        cluster.command("pause", runs[-1])
    next_batch.touch()
    for subject, run in zip(subjects, runs, strict=True):
        cluster.command("resume", run)
        cluster.command("results", run, "--follow", "--out", subject.folder / "resumed")
        subject.check("resumed")
