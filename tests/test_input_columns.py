"""A column that is read must be in every file, in types that widen to one. One that is not read refuses nothing."""

from datetime import date, datetime
from decimal import Decimal

import pyarrow as pa
import pytest

from harness.queries import mended, paste, refusal, rows, rows_of, write

FOLDER = {"path": "./"}
SUM = "SELECT sum(paid) FROM t"


def parts(kind, *tables):
    """A file of this kind for each of the tables, which are dictionaries of lists."""

    def as_csv(table):
        return "".join(",".join(map(str, row)) + "\n" for row in [table, *zip(*table.values(), strict=True)])

    return {f"{n}.{kind}": as_csv(it) if kind == "csv" else pa.table(it) for n, it in enumerate(tables)}


def stream(folder, kind, batches, sql, **options):
    files = {f"{n}/{name}": it for n, batch in enumerate(batches, 1) for name, it in parts(kind, batch).items()}
    files |= {f"{n}/_SUCCESS": "" for n in range(1, len(batches) + 1)}
    return write(folder, files, sql, {"path": "{iteration}/", **options}, loop={"iterations": len(batches)})


kinds = pytest.mark.parametrize("kind", ["csv", "parquet"])
WITH, WITHOUT = {"id": [1], "paid": [100]}, {"id": [2], "paid_cents": [200]}


@kinds
@pytest.mark.parametrize("tables", [(WITH, WITHOUT), (WITHOUT, WITH)], ids=["renamed", "added"])
def test_a_column_that_a_file_lacks_is_refused_until_it_is_optional(kind, tables, cluster, tmp_path):
    files = parts(kind, *tables)
    assert rows(cluster, *write(tmp_path, files, "SELECT sum(id) FROM t", FOLDER)) == [(3,)]
    said, got = mended(cluster, *write(tmp_path, files, "SELECT id, paid FROM t", FOLDER))
    assert f"`{tables.index(WITHOUT)}.{kind}` lacks `paid`" in said and "`optional: [paid]`" in said
    assert got == [(1, 100), (2, None)]


@kinds
def test_a_file_without_rows_lacks_nothing(kind, cluster, tmp_path):
    assert rows(cluster, *write(tmp_path, parts(kind, {"id": []}, WITH, {"id": []}), SUM, FOLDER)) == [(100,)]


@kinds
def test_so_it_is_in_a_later_batch(kind, cluster, tmp_path):
    paid, batches = {"paid": "BIGINT"}, [WITH, WITHOUT]
    status = cluster.wait_for_phase(cluster.submit(*stream(tmp_path, kind, batches, SUM, columns=paid)), "failed")
    assert (
        status["saved_version"] == 1 and "lacks `paid`" in status["reason"] and "optional: [paid]" in status["reason"]
    )
    assert rows(cluster, *stream(tmp_path, kind, batches, SUM, columns=paid, optional=["paid"])) == [(100,), (None,)]
    unread = stream(tmp_path, kind, batches, "SELECT id FROM t", columns=paid | {"id": "INT"})
    assert rows(cluster, *unread) == [(1,), (2,)]


@kinds
def test_an_optional_column_may_come_only_later_if_it_has_a_type(kind, cluster, tmp_path):
    batches = [WITHOUT, WITH]
    assert "no column `paid`" in refusal(*stream(tmp_path, kind, batches, SUM, optional=["paid"]))
    workflow = stream(tmp_path, kind, batches, SUM, columns={"paid": "BIGINT"}, optional=["paid"])
    assert rows(cluster, *workflow) == [(None,), (100,)]


@kinds
def test_optional_does_not_excuse_another_spelling(kind, cluster, tmp_path):
    files, options = parts(kind, WITH, {"id": [2], "Paid": [200]}), FOLDER | {"optional": ["paid"]}
    assert "use one spelling" in refusal(*write(tmp_path, files, "SELECT * FROM t", options))


@pytest.mark.parametrize(
    ("one", "other", "want"),
    [
        (pa.array([-7], pa.int8()), pa.array([2**40]), [-7, 2**40]),
        (pa.array([-7], pa.int32()), pa.array([2**32 - 1], pa.uint32()), [-7, 2**32 - 1]),
        (pa.array([-7]), pa.array([2**64 - 1], pa.uint64()), [Decimal(-7), Decimal(2**64 - 1)]),
        (pa.array([1]), pa.array([2.5]), [1.0, 2.5]),
        (pa.array([0.5], pa.float32()), pa.array([0.7]), [0.5, 0.7]),
        (pa.array([Decimal("1.255")]), pa.array([Decimal("1000.5")]), [Decimal("1.255"), Decimal("1000.500")]),
        (pa.array([1]), pa.array([Decimal("2.50")]), [Decimal("1.00"), Decimal("2.50")]),
        (
            pa.array([datetime(2024, 1, 1)], pa.timestamp("ms")),
            pa.array([datetime(2024, 1, 1, microsecond=1)]),
            [datetime(2024, 1, 1), datetime(2024, 1, 1, microsecond=1)],
        ),
        (
            pa.array([date(2024, 1, 1)]),
            pa.array([datetime(2024, 1, 1, 9)]),
            [datetime(2024, 1, 1), datetime(2024, 1, 1, 9)],
        ),
        (pa.array([[1]], pa.list_(pa.int16())), pa.array([[2**40]]), [[1], [2**40]]),
    ],
    ids=range(10),
)
def test_types_are_widened_where_that_loses_nothing(one, other, want, cluster, tmp_path):
    for order, columns in enumerate([(one, other), (other, one)]):
        files = parts("parquet", *({"x": it} for it in columns))
        got = rows(cluster, *write(tmp_path / str(order), files, "SELECT x FROM t", FOLDER))
        assert repr(got) == repr([(it,) for it in want])


def test_a_filter_on_a_widened_column_skips_no_row_that_passes(cluster, tmp_path):
    files = parts("parquet", {"x": [2]}, {"x": [Decimal("0.50")]}, {"x": [Decimal("1.5")]})
    assert rows(cluster, *write(tmp_path, files, "SELECT count(*) FROM t WHERE x > 1", FOLDER)) == [(2,)]


def test_no_whole_number_is_rounded_for_it(cluster, tmp_path):
    files = parts("parquet", {"x": [2**53 + 1]}, {"x": [2.5]})
    status = cluster.wait_for_phase(cluster.submit(*write(tmp_path, files, "SELECT x FROM t", FOLDER)), "failed")
    assert "`0.parquet`" in status["reason"] and f"would round {2**53 + 1}" in status["reason"]


@pytest.mark.parametrize("other", [[None, 2.0], ["a", "b"], [[1], [2]]], ids=["double", "text", "list"])
def test_types_may_differ_in_a_column_that_is_not_read(other, cluster, tmp_path):
    tables = [{"units": [1], "paid": [4]}, {"units": other, "paid": [5, 1]}]
    assert rows(cluster, *write(tmp_path / "folder", parts("parquet", *tables), SUM, FOLDER)) == [(10,)]
    assert rows(cluster, *stream(tmp_path / "stream", "parquet", tables, SUM)) == [(4,), (6,)]


def test_types_that_do_not_widen_are_refused_until_one_is_declared(cluster, tmp_path):
    files = parts("parquet", {"x": [1]}, {"x": ["a"]})
    said, got = mended(cluster, *write(tmp_path, files, "SELECT x FROM t", FOLDER))
    assert "`1.parquet`" in said and "`x` is Utf8, not Int64" in said and got == [("1",), ("a",)]


@pytest.mark.parametrize("is_stream", [False, True])
def test_a_fork_that_reads_more_is_refused_until_its_file_adds_the_lines(is_stream, cluster, tmp_path):
    def written(sql):
        if is_stream:
            return stream(tmp_path, "csv", [WITH, WITH], sql, columns={"id": "BIGINT"})
        return write(tmp_path, parts("csv", WITH, WITHOUT), sql, FOLDER, loop={"iterations": 2})

    run = cluster.submit(*written("SELECT max(id) AS n FROM t"))
    rows_of(cluster, run)
    workflow, _ = written("SELECT max(paid) AS n FROM t")
    refused = cluster.command("fork", run, "--at", 1, "--file", workflow, check=False)
    assert refused.returncode and "`paid`" in refused.stderr
    paste(workflow, refused.stderr)
    fork = cluster.command("fork", run, "--at", 1, "--file", workflow).stdout.strip()
    assert rows_of(cluster, fork)[-1] == (100,)


def test_a_run_stores_no_cell_of_an_unread_column_so_a_fork_looks_at_the_file_again(cluster, tmp_path):
    def written(column):
        found = {"t.csv": "id,paid\n1,900\n2,#N/A\n3,1000\n"}
        return write(tmp_path, found, f"SELECT max({column}) AS n FROM t", loop={"iterations": 2})

    rows_of(cluster, run := cluster.submit(*written("id")))
    workflow, _ = written("length(CAST(paid AS VARCHAR))::BIGINT")
    fork = "fork", run, "--at", 1, "--file", workflow
    said = cluster.command(*fork, check=False).stderr
    assert "`paid`" in said and "--refresh" in said and "#N/A" not in said
    paste(workflow, cluster.command(*fork, "--refresh", "t", check=False).stderr)
    assert rows_of(cluster, cluster.command(*fork, "--refresh", "t").stdout.strip())[-1] == (4,)
