"""Whether a run fails, and in which iteration, is what docs/workflows.md says, by every plan.

To replay a random workflow: `pytest tests/test_errors.py --seeds SEED`.
"""

import json
import re

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import oracle
from generator import Hazardous, Pipelines, Queries, Queues, Skips, random_case, random_corners, random_joins
from harness import Case, Cluster, load_case, load_cases
from harness.data import damage

SHAPES = [Queries, Skips, Pipelines, Queues, Skips]


def pytest_generate_tests(metafunc):
    if "seed" in metafunc.fixturenames:
        first, _, end = metafunc.config.getoption("seeds").partition(":")
        metafunc.parametrize("seed", range(int(first), int(end or int(first) + 1), 3))


@pytest.fixture
def check_every_way(cluster, other_ways, tmp_path):
    """Runs a case by every plan, compares each outcome with the interpreter's, and returns that."""

    def check(case, **layout):
        workflow, data = case.write(tmp_path, **layout)
        want = oracle.interpret(case.workflow, data)
        clusters = {"usual": cluster} | other_ways
        runs = {name: way.submit(workflow, data) for name, way in clusters.items()}
        for name, way in clusters.items():
            way.command("results", runs[name], "--out", tmp_path / name, "--follow", check=False)
            status = way.status(runs[name])
            fails_at = (status["saved_version"] or 0) + 1 if status["phase"] == "failed" else None
            assert status["phase"] in ("finished", "failed"), f"{name}: {status}"
            assert fails_at == want.fails_at, f"{name}: {status['reason']}"
            assert all(re.search(pattern, status["reason"], re.IGNORECASE) for pattern in case.mentions), status
            want.check(tmp_path / name)
        return want

    return check


@pytest.mark.parametrize("case", load_cases("errors"))
def test_case(case, check_every_way):
    assert check_every_way(case).fails_at == case.fails_at


def test_random_workflow_with_failing_rows(seed, check_every_way):
    case = Case.parse(f"hazardous/{seed}", random_case(seed, SHAPES[seed % len(SHAPES)], Hazardous))
    print(case.workflow)
    check_every_way(case, files=1 + seed % 5)


def test_random_joins_in_whatever_order_they_run(seed, check_every_way):
    case = Case.parse(f"joins/{seed}", random_joins(seed))
    print(case.workflow)
    check_every_way(case, files=1 + seed % 3)


def test_random_corner_of_the_rule(seed, check_every_way):
    case = Case.parse(f"corners/{seed}", random_corners(seed))
    print(case.workflow)
    check_every_way(case, files=1)


# Each rule's bound drifts, and nearly all rows are far below the cutoff, so they are settled and skipped.
DRIFTING = """
name: drifting
inputs: {{events: events/}}
loop: {{iterations: 30, in_flight: 2}}
state:
  rules:
    start: SELECT * FROM (VALUES (1, 'a > 990', 300), (2, 'false', 1)) v(rule_id, predicate, weight)
    next: SELECT rule_id, CASE rule_id WHEN 1 THEN predicate ELSE {predicate} END, weight FROM rules
steps:
  scored: SELECT *, rule_score(rules) AS score FROM events
  flagged: SELECT id, score FROM scored WHERE score > 250 {guard}
sinks: {{flagged: {{from: flagged}}}}
---
data:
  events/: SELECT i AS id, i * 7 % 1000 AS a, CASE WHEN i = 20100 THEN 0 ELSE 1 END AS b FROM range(40000) t(i)
"""


@pytest.mark.parametrize(
    ("predicate", "guard", "saved"),
    [
        ("'a > ' || CAST(719 - $iteration AS VARCHAR) || ' AND a // b > 5'", "", 21),
        ("'a < ' || CAST(720 - $iteration AS VARCHAR) || ' OR a // b > 5'", "", 21),
        ("'a // b > 5 AND a > ' || CAST(719 - $iteration AS VARCHAR)", "", 21),
        ("'a > ' || CAST(719 - $iteration AS VARCHAR) || ' AND a // b > 5'", "AND b > 0", 30),
    ],
)
def test_a_rule_fails_for_a_row_far_below_the_cutoff(predicate, guard, saved, cluster, other_ways, tmp_path):
    """The row whose `b` is 0 has an `a` of 700, so the rules of version 22 are the first that need its division."""
    workflow, data = Case.parse("drifting", DRIFTING.format(predicate=predicate, guard=guard)).write(tmp_path)
    assert_saved_every_way(saved, 30, workflow, data, [cluster, *other_ways.values()])


def assert_saved_every_way(saved, iterations, workflow, data, clusters):
    for way, run in [(way, way.submit(workflow, data)) for way in clusters]:
        status = way.wait_for_phase(run, "finished" if saved == iterations else "failed")
        assert (status["saved_version"] or 0) == saved, status


@pytest.mark.parametrize("writer", [b"parquet-cpp", b"another-one"])
def test_a_footer_that_takes_a_column_for_one_without_nulls_is_not_believed(writer, cluster, tmp_path):
    workflow, file = tmp_path / "workflow.yaml", tmp_path / "data/flags.parquet"
    workflow.write_text(
        "inputs: {t: flags.parquet}\nloop: {iterations: 1}\nsteps: {s: SELECT * FROM t}\nsinks: {s: {from: s}}\n"
    )
    file.parent.mkdir()
    table = pa.table({"paid": [None if row % 5 == 1 else row % 3 == 0 for row in range(20)]})
    pq.write_table(table, file, data_page_version="1.0", write_page_checksum=True, store_schema=False)
    file.write_bytes(file.read_bytes().replace(b"\x25\x02\x18\x04paid", b"\x25\x00\x18\x04paid"))
    file.write_bytes(file.read_bytes().replace(b"parquet-cpp", writer))
    said = cluster.run(workflow, file.parent, tmp_path / "out", check=False).output
    assert "is damaged" in said, said


@pytest.mark.parametrize("flaw", ["physical type", "width", "offset"])
def test_a_footer_that_contradicts_itself_or_its_values_is_not_believed(flaw, cluster, tmp_path):
    """One bit makes a DOUBLE a FLOAT, or 32 bits 16. In the third case, `b` has the offset of `a`."""
    workflow, file = tmp_path / "workflow.yaml", tmp_path / "data/t.parquet"
    workflow.write_text(
        "inputs: {t: t.parquet}\nloop: {iterations: 1}\nsteps: {s: SELECT * FROM t}\nsinks: {s: {from: s}}\n"
    )
    file.parent.mkdir()
    rows = "SELECT 100000 + i::INTEGER AS a, 200000 + i::INTEGER AS b, i / 3 AS c FROM range(4) t(i)"
    duckdb.sql(rows).write_parquet(str(file), compression="uncompressed")
    offsets = [b"\x26" + bytes([2 * pq.read_metadata(file).row_group(0).column(it).data_page_offset]) for it in (1, 0)]
    old, new = {
        "physical type": (b"\x15\x0a\x25\x02\x18\x01c", b"\x15\x08\x25\x02\x18\x01c"),
        "width": (b"\x01a\x25\x22", b"\x01a\x25\x20"),
        "offset": offsets,
    }[flaw]
    assert file.read_bytes().count(old) == 1
    file.write_bytes(file.read_bytes().replace(old, new))
    said = cluster.run(workflow, file.parent, tmp_path / "out", check=False).output
    assert "is damaged" in said, said


@pytest.mark.parametrize("surplus", [80, 20])
def test_a_page_with_more_values_than_its_levels_need_is_read(surplus, cluster, tmp_path):
    """DuckDB writes such a leaf even if its struct is NULL. With 20, the page also fits a footer with a level less."""
    workflow, file = tmp_path / "workflow.yaml", tmp_path / "data/nested.parquet"
    workflow.write_text(
        "inputs: {t: nested.parquet}\nloop: {iterations: 1}\nsteps: {s: SELECT * FROM t}\nsinks: {s: {from: s}}\n"
    )
    file.parent.mkdir()
    outer = pa.struct({"inner": pa.struct({"leaf": pa.binary(3)})})
    table = pa.table({"outer": pa.array([{"inner": {"leaf": None}}] * 20 + [{"inner": None}] * surplus, outer)})
    duckdb.from_arrow(table).write_parquet(str(file))
    cluster.run(workflow, file.parent, tmp_path / "out")
    rows = pq.read_table(tmp_path / "out/sinks/s")["outer"].to_pylist()
    assert sorted(rows, key=str) == sorted(table["outer"].to_pylist(), key=str)


def test_real_values_under_a_footer_with_a_level_too_many_are_not_taken_for_surplus_ones(cluster, tmp_path):
    workflow, file = tmp_path / "workflow.yaml", tmp_path / "data/nested.parquet"
    workflow.write_text(
        "inputs: {t: nested.parquet}\nloop: {iterations: 1}\nsteps: {s: SELECT * FROM t}\nsinks: {s: {from: s}}\n"
    )
    file.parent.mkdir()
    with duckdb.connect() as database:
        database.sql("CREATE TABLE t (shop STRUCT(owner STRUCT(id INTEGER)) NOT NULL)")
        database.sql("INSERT INTO t SELECT {'owner': {'id': i}} FROM range(20) r(i)")
        database.sql(f"COPY t TO '{file}'")
    file.write_bytes(file.read_bytes().replace(b"\x35\x00\x18\x04shop", b"\x35\x02\x18\x04shop"))
    said = cluster.run(workflow, file.parent, tmp_path / "out", check=False).output
    assert "is damaged" in said, said


@pytest.mark.parametrize(("column", "saved"), [("shop", 20), ("items", 12)])
def test_a_damaged_column_fails_the_first_iteration_that_reads_it(column, saved, cluster, other_ways, tmp_path):
    """Nothing ever reads `shop`. A rule names `items` from version 13 on."""
    case = load_case("errors/column_that_a_new_plan_reads")
    workflow, data = case.write(tmp_path, files=1)
    damage(data / "claims/part-000.parquet", column)
    assert_saved_every_way(saved, 20, workflow, data, [cluster, *other_ways.values()])


# `notes` is read only to break ties. The claims of shop 0 tie in `day` and in `id`, unless the ids are unique.
TIED = """
name: tied
inputs: {{claims: claims/}}
loop: {{iterations: 2}}
state:
  rules: {{start: "SELECT 1 AS rule_id, 'day > 3' AS predicate, 1 AS weight", next: SELECT * FROM rules}}
steps:
  described: SELECT id, shop, day, notes FROM claims
  placed: SELECT id, shop, row_number() OVER (PARTITION BY shop ORDER BY day) AS place FROM described
  kept: SELECT * FROM placed WHERE {condition}
  scored: SELECT sum(rule_score(rules)) AS total FROM claims
sinks: {{kept: {{from: kept}}, scored: {{from: scored}}}}
---
data:
  claims/: SELECT {id} AS id, i % 7 AS shop, i % 5 AS day, 'seen ' || i AS notes, i AS items FROM range(300) t(i)
"""


@pytest.mark.parametrize(("column", "saved"), [("notes", 0), ("items", 2)])
@pytest.mark.parametrize(
    ("ids", "condition"),
    [("i", "true"), ("i * sign(i % 7)", "true"), ("i * sign(i % 7)", "shop > 0")],
    ids=["no_tie", "tie", "tie_that_a_filter_may_drop"],
)
def test_a_tie_does_not_decide_whether_damage_is_noticed(column, saved, ids, condition, cluster, other_ways, tmp_path):
    """A column that could break a tie is always read. One that only a rule could name is not read because of a tie."""
    workflow, data = Case.parse("tied", TIED.format(id=ids, condition=condition)).write(tmp_path, files=1)
    damage(data / "claims/part-000.parquet", column)
    assert_saved_every_way(saved, 2, workflow, data, [cluster, *other_ways.values()])


def test_no_switch_decides_whether_damage_is_noticed(tmp_path):
    workflow, data = Case.parse("tied", TIED.format(id="i", condition="true")).write(tmp_path, files=1)
    damage(data / "claims/part-000.parquet", "items")
    with Cluster(tmp_path / "cluster", 2, BATON_DISABLED_RULES="all") as without_rules:
        assert_saved_every_way(2, 2, workflow, data, [without_rules])


@pytest.fixture(scope="module")
def tracking(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("tracking"), 2, BATON_TRACK_ERRORS="true") as cluster:
        yield cluster


@pytest.mark.parametrize("case", load_cases("sql", "rules"))
def test_tracking_errors_changes_no_answer(case, tracking, tmp_path):
    """One error anywhere gives a run the plan that tracks them, so that plan must be able to run all SQL."""
    workflow, data = case.write(tmp_path)
    tracking.run(workflow, data, tmp_path / "got")
    case.check(case.answer(data, tmp_path / "want"), tmp_path / "got")


@pytest.mark.parametrize(
    "query",
    [
        "SELECT id, note, ratio FROM ratios",
        "SELECT id, note FROM ratios WHERE ratio > 5",
        "SELECT note, max(id) AS id, sum(ratio) + 1 AS total FROM ratios GROUP BY note HAVING count(*) > 0",
        "SELECT * FROM (SELECT id, note, rank() OVER (ORDER BY ratio) + 1 AS place FROM ratios) WHERE id = 2",
        "SELECT r.id, r.note FROM ratios r JOIN t ON t.id = r.ratio",
    ],
)
def test_the_message_quotes_the_row_in_which_the_error_arose(query, cluster, other_ways, tmp_path):
    """Also if it reaches the result in another row. The column that nothing reads is not read for the message."""
    rows = "i AS id, 'cannot cast' || repeat('!', 99) AS note, 'unread' AS other, 7 AS paid, if(i = 812, 3, 9) AS items"
    duckdb.sql(f"COPY (SELECT {rows} FROM range(5000) r(i)) TO '{tmp_path}/t.parquet'")
    steps = {"ratios": "SELECT *, paid // (items - $iteration) AS ratio FROM t", "result": query}
    workflow = {"inputs": {"t": "t.parquet"}, "loop": {"iterations": 5}, "steps": steps}
    (tmp_path / "w.yaml").write_text(json.dumps(workflow | {"sinks": {"out": {"from": "result"}}}))
    for way in cluster, *other_ways.values():
        run = way.submit(tmp_path / "w.yaml", tmp_path)
        way.command("status", run, "--follow", check=False)
        status = way.status(run)
        cause, row = status["reason"].split(", in the row with ")
        assert cause.startswith("iteration 3: step `ratios`") and status["reason_code"] == "failed"
        assert row == f"id = 812, note = 'cannot cast{'!' * 49}...', paid = 7, items = 3"
        listed = map(json.loads, way.command("status", "--json", "--phase", "failed").stdout.splitlines())
        assert [it["reason"] for it in listed if it["id"] == run] == ["iteration 3: step `ratios`: division by zero"]
