"""`check --fix` declares the columns that are read of CSV files which have yet to come."""

from datetime import date

import pytest

from harness.command import baton
from harness.queries import refusal, rows, rows_of, write

REST = "loop: {iterations: 2}\nsteps:\n  q: %s  # the query\nsinks: {out: {from: q}}\n"
COLUMNS = "columns: {id: BIGINT STRICT, paid: DOUBLE STRICT}"
BATCHES = ["id,paid,note\n7,1.5,$9\n", "id,paid,note\n9,2,$8\n"]


def stream(folder, inputs, sql="SELECT id / 2, paid FROM t", batches=BATCHES):
    files = {f"{n}/{name}": it for n, text in enumerate(batches, 1) for name, it in [("a.csv", text), ("_SUCCESS", "")]}
    workflow, data = write(folder, files, sql)
    workflow.write_bytes((inputs + REST % sql).encode())
    return workflow, data


def fix(workflow, data):
    return baton("check", workflow, "--data", data, "--fix", check=False)


LAYOUTS = {
    "a path": ("inputs:\n  t: ./{iteration}/  # é\n", f'inputs:\n  t: {{path: "./{{iteration}}/", {COLUMNS}}}  # é\n'),
    "in quotes": ('inputs: {t: "{iteration}/"}\n', f'inputs: {{t: {{path: "{{iteration}}/", {COLUMNS}}}}}\n'),
    "in braces": ('inputs: {t: {path: "{iteration}/",}}\n', f'inputs: {{t: {{path: "{{iteration}}/", {COLUMNS},}}}}\n'),
    "a block": (
        "inputs:\n  t:  # a & b\n    path: ./{iteration}/  # é\n\n",
        f"inputs:\n  t:  # a & b\n    path: ./{{iteration}}/  # é\n    {COLUMNS}\n\n",
    ),
    "from Windows": (
        "\ufeffinputs:\r\n  t:\r\n    path: ./{iteration}/\r\n",
        f"\ufeffinputs:\r\n  t:\r\n    path: ./{{iteration}}/\r\n    {COLUMNS}\r\n",
    ),
    "some columns": (
        "inputs:\n  t:\n    columns:\n      id: int  # small\n    path: ./{iteration}/\n",
        "inputs:\n  t:\n    columns:\n      id: int  # small\n      paid: DOUBLE STRICT\n    path: ./{iteration}/\n",
    ),
    "no columns": (
        "inputs:\n  t:\n    columns: {}\n    path: ./{iteration}/\n",
        f"inputs:\n  t:\n    {COLUMNS}\n    path: ./{{iteration}}/\n",
    ),
}


@pytest.mark.parametrize("layout", LAYOUTS)
def test_the_columns_are_added_and_all_else_is_kept(layout, cluster, tmp_path):
    before, after = LAYOUTS[layout]
    workflow, data = stream(tmp_path, before)
    done = fix(workflow, data)
    assert done.returncode == 0 and "paid: DOUBLE" in done.stdout, done.stderr
    assert workflow.read_bytes().decode() == after + REST % "SELECT id // 2, paid FROM t"
    assert rows(cluster, workflow, data) == [(3, 1.5), (4, 2.0)]


@pytest.mark.parametrize("sql", ["SELECT * FROM t", 'SELECT upper("x, y") FROM t'])
@pytest.mark.parametrize("texts", [("F", "M"), ("T", "Y"), ("25/01/2024", "2/3/2024"), ("1,5", "1,50")])
def test_what_the_release_before_read_as_text_stays_text(texts, sql, cluster, tmp_path):
    workflow, data = stream(tmp_path, "inputs:\n  t: ./{iteration}/\n", sql, [f'"x, y"\n"{it}"\n' for it in texts])
    assert fix(workflow, data).returncode == 0
    assert rows(cluster, workflow, data) == [(it,) for it in texts]


def test_and_all_else_keeps_its_type(cluster, tmp_path):
    batches = ["a;b;c\ntrue;2024-01-25;1,5\n"] * 2
    workflow, data = stream(tmp_path, "inputs:\n  t: ./{iteration}/\n", "SELECT * FROM t", batches)
    assert fix(workflow, data).returncode == 0
    assert rows(cluster, workflow, data) == [(True, date(2024, 1, 25), 1.5)] * 2


@pytest.mark.parametrize(
    ("first", "later"),
    [
        ("12345", "01234"),
        ("250.1", "038.9"),
        ("4420", "+4420"),
        ("7", "(7)"),
        ("9" * 20, "0" + "9" * 19),
        ("true", "no"),
        ("2024-01-25", "2024-01-26 00:00:00"),
    ],
)
def test_a_later_cell_that_did_not_fit_still_fails(first, later, cluster, tmp_path):
    batches = [f"id,x\n1,{it}\n" for it in (first, later)]
    workflow, data = stream(tmp_path, "inputs:\n  t: ./{iteration}/\n", "SELECT x FROM t", batches)
    assert fix(workflow, data).returncode == 0
    status = cluster.wait_for_phase(cluster.submit(workflow, data), "failed")
    assert status["saved_version"] == 1 and f"`2/a.csv` has `{later}` in `x` on line 2" in status["reason"]
    assert "Without STRICT" in status["reason"] and ("{x: VARCHAR}" in status["reason"] or later[0] != "0")


def test_what_was_declared_by_hand_takes_what_it_took(cluster, tmp_path):
    inputs = "inputs:\n  t: {path: './{iteration}/', columns: {id: INT}}\n"
    workflow, data = stream(tmp_path, inputs, "SELECT id, paid FROM t", ["id,paid\n7,1\n", "id,paid\n008,2\n"])
    assert fix(workflow, data).returncode == 0
    assert rows(cluster, workflow, data) == [(7, 1), (8, 2)]


def test_a_fork_may_drop_strict(cluster, tmp_path):
    workflow, data = stream(tmp_path, "inputs:\n  t: ./{iteration}/\n", "SELECT id FROM t", ["id\n7\n", "id\n008\n"])
    assert fix(workflow, data).returncode == 0
    cluster.wait_for_phase(run := cluster.submit(workflow, data), "failed")
    workflow.write_text(workflow.read_text().replace(" STRICT", ""))
    fork = cluster.command("fork", run, "--at", 1, "--file", workflow).stdout.split()[-1]
    assert rows_of(cluster, fork)[-1] == (8,)


def test_a_strict_type_of_a_fixed_file_is_checked_at_once(tmp_path):
    options = {"columns": {"x": "decimal(9, 2) strict"}}
    said = refusal(*write(tmp_path, {"t.csv": "x\n1.5\n007\n"}, "SELECT x FROM t", options))
    assert "`007` in `x` on line 3" in said and "`columns: {x: VARCHAR}`" in said


def test_a_refreshed_file_gets_them_too(tmp_path):
    workflow, data = stream(tmp_path, "inputs:\n  t: {path: 1/a.csv, refresh: 1}\n", "SELECT id, paid FROM t")
    assert fix(workflow, data).returncode == 0
    assert f"refresh: 1, {COLUMNS}}}" in workflow.read_text()


def test_an_ambiguous_column_is_left_to_the_user(tmp_path):
    workflow, data = stream(tmp_path, "inputs:\n  t: ./{iteration}/\n", "SELECT * FROM t")
    assert fix(workflow, data).returncode != 0
    assert COLUMNS in workflow.read_text() and "`$9` in `note`" in refusal(workflow, data)


def test_so_are_options_that_inputs_share(tmp_path):
    inputs = "inputs:\n  u: &shared {path: '{iteration}/'}\n  t: *shared\n"
    workflow, data = stream(tmp_path, inputs, "SELECT t.id, u.paid FROM t JOIN u USING (id)")
    before = workflow.read_text()
    done = fix(workflow, data)
    assert done.returncode != 0 and "columns: {id: BIGINT}" in done.stderr and workflow.read_text() == before
