"""A run reads only what it has pinned, and whatever it keeps is named by all of its contents."""

import json
import uuid

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import Cluster
from harness.data import damage
from harness.experiments import answers

# A file with so many is pinned column by column.
ROWS = 200_000


class Desk:
    def __init__(self, cluster, folder):
        self.cluster, self.folder, self.data = cluster, folder, folder / "data"

    def put(self, path, columns, **options):
        (self.data / path).parent.mkdir(parents=True, exist_ok=True)
        pq.write_table(pa.table(columns), self.data / path, **options)

    def workflow(self, query, **parts):
        file = self.folder / f"{uuid.uuid4().hex}.yaml"
        usual = {"inputs": {"t": "t/"}, "loop": {"iterations": 4}, "steps": {"out": query}}
        file.write_text(json.dumps(usual | {"sinks": {"out": {"from": "out"}}} | parts))
        return file

    def run(self, query, **parts):
        return self.finished(self.cluster.submit(self.workflow(query, **parts), self.data))

    def fork(self, run, version, query, **parts):
        forked = self.cluster.command("fork", run, "--at", version, "--file", self.workflow(query, **parts))
        return self.finished(forked.stdout.strip())

    def finished(self, run):
        self.cluster.wait_for_phase(run, "finished")
        return run

    def answer(self, run):
        """The one row of the last version."""
        self.cluster.command("results", run, "--out", self.folder / run)
        rows = pq.read_table(self.folder / run / "sinks/out").sort_by("_version").drop_columns("_version")
        return tuple(rows.to_pylist()[-1].values())


@pytest.fixture
def desk(cluster, tmp_path):
    return Desk(cluster, tmp_path)


def amounts(seed, *names):
    random = np.random.default_rng(seed)
    return {name: random.integers(0, 10**9, ROWS) for name in names}


def test_a_fork_that_reads_one_more_column_gets_its_corrected_values(desk):
    """The flags are so few bytes that they are pinned with their neighbour, and their change leaves the footer."""
    (paid,) = amounts(1, "paid").values()
    denied = np.arange(ROWS) % 2 == 0
    for _ in range(2):
        denied[:1000] ^= True
        desk.put("t/0.parquet", {"denied": denied, "paid": paid}, compression="none")
        fork = desk.fork(desk.run("SELECT sum(paid) AS x FROM t"), 1, "SELECT sum(paid) AS x FROM t WHERE NOT denied")
        assert desk.answer(fork) == (paid[~denied].sum(),)


def test_a_fork_of_a_fork_pins_the_new_column_in_a_file_that_was_pruned_between(desk):
    years = {year: amounts(year, "paid", "fees", "other") for year in (2025, 2026)}
    for year, columns in years.items():
        desk.put(f"t/year={year}/0.parquet", columns)
    parent = desk.run("SELECT sum(paid) AS x FROM t")
    narrow = desk.fork(parent, 1, "SELECT sum(fees) AS x FROM t WHERE year = 2026")
    wide = desk.fork(narrow, 2, "SELECT sum(fees) AS x FROM t")
    assert desk.answer(wide) == (sum(columns["fees"].sum() for columns in years.values()),)


def test_a_fork_reads_the_many_files_that_its_parent_has_pruned_and_none_that_came_later(desk):
    days = [amounts(day, "paid")["paid"][:5] for day in range(81)]
    for day, paid in enumerate(days[:80]):
        desk.put(f"t/day={day}/0.parquet", {"paid": paid})
    parent = desk.run("SELECT sum(paid) AS x FROM t WHERE day = 7")
    desk.put("t/day=80/0.parquet", {"paid": days[80]})
    fork = desk.fork(parent, 1, "SELECT sum(paid) AS x FROM t WHERE day > 2")
    assert (desk.answer(parent), desk.answer(fork)) == ((days[7].sum(),), (sum(it.sum() for it in days[3:80]),))


def test_a_column_that_a_file_lacks_is_no_reason_to_pin_it_again(desk):
    desk.put("t/0.parquet", amounts(0, "paid", "other"))
    desk.put("t/1.parquet", new := amounts(1, "paid", "other", "fees"))
    inputs = {"t": {"path": "t/", "optional": ["fees"]}}
    parent = desk.run("SELECT sum(paid + fees) AS x FROM t", inputs=inputs)
    (desk.data / "t/0.parquet").touch()
    fork = desk.fork(parent, 1, "SELECT sum(fees) AS x FROM t WHERE paid > 7", inputs=inputs)
    assert desk.answer(fork) == (new["fees"][new["paid"] > 7].sum(),)


@pytest.mark.parametrize("rows", [ROWS, 500])
@pytest.mark.parametrize("source", ["t", "(SELECT * FROM t UNION ALL SELECT * FROM u)"])
def test_the_argument_of_a_distinct_call_that_reaches_no_result_is_not_read(source, rows, desk):
    columns = {name: values[:rows] for name, values in amounts(1, "paid", "policy", "other").items()}
    desk.put("t/0.parquet", columns)
    desk.put("u/0.parquet", columns)
    damage(desk.data / "t/0.parquet", "policy")
    groups = f"SELECT paid % 7, count(DISTINCT policy), sum(DISTINCT other), count(*) AS n FROM {source} GROUP BY 1"
    query = f"SELECT sum(n) AS n, (SELECT max(policy) FROM u) AS last FROM ({groups})"
    run = desk.run(query, inputs={"t": "t/", "u": "u/"})
    assert desk.answer(run) == (rows * (1 if source == "t" else 2), columns["policy"].max())


def test_synthetic_claims_have_one_digest_only_if_they_have_the_same_rows(desk):
    def digests(settings):
        run = desk.cluster.submit(desk.workflow("SELECT count(*) FROM t", inputs={"t": "claims/"}), settings)
        (shown,) = answers(desk.cluster, "show", desk.finished(run))[0]["inputs"]
        return {shown["digest"], shown["files"][0]["digest"]}

    first = digests("synthetic:claims=1000,seed=1")
    assert first == digests("synthetic:claims=1000")
    assert not first & digests("synthetic:claims=1000,seed=2")


def test_shares_of_equal_tables_that_were_scattered_apart_are_not_mixed(tmp_path):
    """Files of one size and unequal cost make workers steal splits, in another way for each table."""
    with Cluster(tmp_path / "cluster", 6, BATON_SPLIT_BYTES="64KiB") as cluster:
        desk, random, first = Desk(cluster, tmp_path), np.random.default_rng(1), 0
        for path in [*(f"t/{number:02}.parquet" for number in range(60)), "late/0.parquet"]:
            rows = int(random.choice([200, 2000, 30_000])) + first % 97
            filler = [random.bytes((400_000 - 8 * rows) // rows) for _ in range(rows)]
            desk.put(path, {"id": range(first, first := first + rows), "filler": filler})
        inputs = {f"{name}_{n}": f"{name}/" for n in range(4) for name in ("t", "late")}
        both = "SELECT id + 1 AS id FROM t_{0} UNION ALL SELECT id FROM late_{0}".format
        counts = [f"(SELECT count(*) FROM ({both(n)}) WHERE id > -{n + 1} * $iteration) AS n{n}" for n in range(4)]
        for attempt in range(10):
            # No split is stolen whose columns are cached, and another data root has none.
            desk.data = desk.data.rename(tmp_path / f"data-{attempt}")
            for _ in range(2):
                assert desk.answer(desk.run("SELECT " + ", ".join(counts), inputs=inputs)) == (first,) * 4
