"""What workers have read and prepared of a file serves every later run that has that file, whichever others it has."""

import json

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake

from harness import Cluster

from .conftest import Lake

DAY_ROWS = 500


@pytest.fixture(scope="module")
def cluster(seaweed, tmp_path_factory):
    """About four days make a split."""
    with Cluster(tmp_path_factory.mktemp("appends"), 2, BATON_SPLIT_BYTES="32KiB", **seaweed.environment) as cluster:
        yield cluster


def write_day(kind, folder, day, amount=1):
    rows = {"day": [day] * DAY_ROWS, "id": range(day * DAY_ROWS, (day + 1) * DAY_ROWS), "amount": [amount] * DAY_ROWS}
    if kind == "delta":
        write_deltalake(folder, pa.table(rows), mode="overwrite", predicate=f"day = {day}")
    else:
        folder.mkdir(exist_ok=True)
        pq.write_table(pa.table(rows), folder / f"{day:03}.parquet")


def scan_of(cluster, run):
    stages = json.loads(cluster.command("explain", run, "--json").stdout)["stages"]
    (scan,) = [stage for stage in stages if stage["when"] == "once"]
    return scan


@pytest.mark.parametrize("place", ["folder", "s3"])
@pytest.mark.parametrize("kind", ["files", "delta"])
def test_only_new_and_changed_files_are_read(kind, place, cluster, seaweed, tmp_path):
    lake, made = Lake(cluster, tmp_path, seaweed if place == "s3" else None), tmp_path / "made"

    def run(condition="true"):
        """The sum of the amounts, how many days were prepared, and how many of those were decoded."""
        query = f"SELECT sum(amount) AS total FROM t WHERE {condition} AND id + $iteration > 0"
        id = cluster.submit(lake.workflow({"t": "t/"}, {"totals": query}, 2), lake.root)
        total = lake.totals(id)[-1]
        scan = scan_of(cluster, id)
        columns = 2 if condition == "true" else 3
        return total / DAY_ROWS, scan["rows"] / DAY_ROWS, scan["scanned"]["source"]["values"] / columns / DAY_ROWS

    for day in range(60):
        write_day(kind, made, day)
    lake.put(made, "t")
    assert run("day < 40") == (40, 40, 40)
    total, prepared, decoded = run("day BETWEEN 10 AND 44")
    # Only the split in which the subset begins is read again.
    assert (total, prepared) == (35, 35) and 5 <= decoded <= 13
    assert run() == (60, 60, 15)

    write_day(kind, made, 60)
    lake.put(made, "t")
    assert run() == (61, 1, 1)

    write_day(kind, made, 20, amount=2)
    lake.put(made, "t")
    total, prepared, decoded = run()
    assert total == 62 and 1 <= decoded <= prepared <= 9


def test_overlapping_ranges_of_partitions_share_their_prepared_rows(cluster, tmp_path):
    lake, days = Lake(cluster, tmp_path), [*range(40), None]
    for day in days:
        (folder := tmp_path / f"data/t/day={'__HIVE_DEFAULT_PARTITION__' if day is None else 100 + day}").mkdir(
            parents=True
        )
        pq.write_table(pa.table({"id": range(5000)}), folder / "0.parquet")

    def run(condition):
        """How many days pass, and how many were prepared."""
        query = f"SELECT count(*) AS total FROM t WHERE ({condition}) AND id + $iteration > 0"
        id = cluster.submit(lake.workflow({"t": "t/"}, {"totals": query}, 2), lake.root)
        return lake.totals(id)[-1] / 5000, scan_of(cluster, id)["rows"] / 5000

    assert run("day BETWEEN 100 AND 129") == (30, 30)
    assert run("day > 100 AND day <= 130") == (30, 1)
    assert run("true") == (41, 10)
    # These are not true of every row that pruning leaves.
    assert run("day < 110 AND day % 2 = 0") == (5, 10)
    assert run("day < 110 OR day = 120 AND id < 2500") == (10.5, 11)
    assert run("(day < 110 OR day IS NULL) AND (day >= 100 OR id < 2500)") == (10.5, 11)
