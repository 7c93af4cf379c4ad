"""Runs over lake tables that the release before has begun."""

import json
from datetime import date, datetime

import pyarrow as pa
from deltalake import write_deltalake
from pyiceberg.catalog.sql import SqlCatalog

from harness import baton
from harness.queries import rows_of, write

from .fleet import Fleet
from .test_upgrades import upgrade

TABLES = ("delta", "plain", "mapped")
WORKFLOW = {
    "inputs": {name: {"path": f"core/{name}/", "refresh": 1} for name in TABLES} | {"day": "days/{iteration}/"},
    "loop": {"iterations": 2},
    "steps": {"s": "SELECT " + ", ".join(f"(SELECT sum(paid) FROM {it}) AS {it}" for it in TABLES) + " FROM day"},
    "sinks": {"out": {"from": "s"}},
}


def fleet_of(release, folder):
    fleet = Fleet(folder, 3, members=1)
    for node in fleet.nodes:
        node.binary = release
    return fleet


def test_a_run_goes_on_refreshing_ordinary_tables(tmp_path, earlier):
    data, row = tmp_path / "lake", pa.table({"paid": [1], "Prämie": [1]})
    catalog = SqlCatalog("lake", uri=f"sqlite:///{tmp_path}/catalog.db", warehouse=f"file://{data}")
    catalog.create_namespace("core")
    first = row.rename_columns(["old", "Prämie"])
    tables = {name: catalog.create_table(f"core.{name}", first.schema) for name in TABLES[1:]}
    mapping = {"schema.name-mapping.default": tables["mapped"].schema().name_mapping.model_dump_json()}
    tables["mapped"].transaction().set_properties(mapping).commit_transaction()
    for table in tables.values():
        table.append(first)
        table.update_schema().rename_column("old", "paid").commit()

    def feed(version):
        write_deltalake(data / "core/delta", row, mode="append")
        for name, table in tables.items():
            table.append(row)
            (data / f"core/{name}/metadata/version-hint.text").write_text(table.metadata_location.rpartition("/")[2])
        (batch := data / f"days/{version}").mkdir(parents=True)
        (batch / "a.csv").write_text("k\n1\n")
        (batch / "_SUCCESS").touch()

    (workflow := tmp_path / "workflow.yaml").write_text(json.dumps(WORKFLOW))
    feed(1)
    fleet = Fleet(tmp_path, 4, members=1)
    for node in fleet.nodes:
        node.binary = earlier
    with fleet:
        fleet.wait_for_version(before := fleet.submit(workflow, data), 1)
        upgrade(fleet, fleet.workers[:1])
        meanwhile = baton("submit", workflow, "--data", data, "--cluster", fleet.workers[0].address).stdout.strip()
        fleet.wait_for_version(meanwhile, 1)
        upgrade(fleet, fleet.workers[1:])
        feed(2)
        for run in (before, meanwhile):
            assert rows_of(fleet, run) == [(1, 2, 2), (2, 3, 3)]


def test_only_one_that_has_read_a_wrong_partition_value_is_paused(tmp_path, earlier):
    plain = {"n": [1, 2], "word": ["a b", None], "day": [date(2026, 1, 2)] * 2, "at": [datetime(2026, 1, 2, 3)] * 2}
    data, rows = tmp_path / "lake", pa.table(plain | {"id": [1, 2], "rate": [0.1, 0.2], "claim type": ["a", "b"]})
    catalog = SqlCatalog("lake", uri=f"sqlite:///{tmp_path}/catalog.db", warehouse=f"file://{data}")
    catalog.create_namespace("core")
    write_deltalake(data / "delta", rows, partition_by=[*plain, "rate"])
    paths = ["delta/"]
    for number, by in enumerate([plain, ["rate"], ["claim type"]]):
        table = catalog.create_table(f"core.t{number}", rows.schema)
        for column in by:
            table.update_spec().add_identity(column).commit()
        table.append(rows)
        if by == ["rate"]:
            table.delete("id = 2")
        paths.append(table.metadata_location.removeprefix(f"file://{data}/"))
    fleet, runs = Fleet(tmp_path, 3, members=1), []
    for node in fleet.nodes:
        node.binary = earlier
    with fleet:
        for path in paths:
            text = {"inputs": {"t": path}, "loop": {"iterations": 10**6}, "sinks": {"out": {"from": "t"}}}
            (workflow := tmp_path / "workflow.yaml").write_text(json.dumps(text))
            runs.append(run := fleet.submit(workflow, data))
            fleet.command("pause", run)
        upgrade(fleet, fleet.workers)
        for run in runs[:2]:
            saved = fleet.wait_for_phase(run, "paused")["saved_version"]
            fleet.command("resume", run)
            fleet.wait_for_version(run, saved + 1)
            fleet.command("cancel", run)
        for run in runs[2:]:
            fleet.command("resume", run)
            fleet.wait_for_pause(run, "a partition value of")


def test_files_that_differ_from_their_folders_fail_no_upgraded_run(tmp_path, earlier):
    file = pa.table({"day": [datetime(2024, 1, 15, 10, 30)]})
    ticks = {"ticks": "t/{iteration}/"}
    kinds = {
        "fixed": {"t": "t/1/"},
        "refreshed": {"t": {"path": "t/1/", "refresh": 1}},
        "stream": {"t": ticks["ticks"]},
    }

    def feed(kind, version):
        found = {f"t/{version}/day=2024-01-15/a.parquet": file, f"t/{version}/_SUCCESS": ""}
        sql = "SELECT t.day FROM t, ticks"
        return write(tmp_path / kind, found, sql, inputs=kinds[kind] | ticks, loop={"iterations": 2})

    with fleet_of(earlier, tmp_path) as fleet:
        runs = [fleet.submit(*feed(kind, 1)) for kind in kinds]
        for run in runs:
            fleet.wait_for_version(run, 1)
        upgrade(fleet, fleet.workers)
        for kind in kinds:
            feed(kind, 2)
        for run in runs:
            assert fleet.wait_for_pause(run, "other values in `day`")["saved_version"] == 1


def test_only_one_that_goes_by_such_a_column_is_paused(tmp_path, earlier):
    kinds = {
        "pruned": ("SELECT id FROM t, ticks WHERE band > 120", {"band": [149]}),
        "copied": ("SELECT band FROM t, ticks", {"band": [149]}),
        "unread": ("SELECT min(id) AS n FROM t, ticks", {"band": [149]}),
        "agreeing": ("SELECT id FROM t, ticks WHERE band < 120", {"band": [100]}),
        "lacking": ("SELECT id FROM t, ticks WHERE band < 120", {}),
    }

    def feed(kind, version):
        sql, own = kinds[kind]
        found = {f"{version}/a.csv": "k\n1\n", f"{version}/_SUCCESS": ""}
        if version == 1:
            found["t/band=100/a.parquet"] = pa.table({"id": [1]} | own)
            found["t/band=200/a.parquet"] = pa.table({"id": [2]} | dict.fromkeys(own, (200,)))
        return write(tmp_path / kind, found, sql, inputs={"t": "t/", "ticks": "{iteration}/"}, loop={"iterations": 2})

    with fleet_of(earlier, tmp_path) as fleet:
        runs = [fleet.submit(*feed(kind, 1)) for kind in kinds]
        for run in runs:
            fleet.wait_for_version(run, 1)
        (tmp_path / "copied/data/t/band=100/a.parquet").unlink()
        upgrade(fleet, fleet.workers)
        for kind in kinds:
            feed(kind, 2)
        for run in runs[:2]:
            assert fleet.wait_for_pause(run, "other values in `band`")["saved_version"] == 1
        for run in runs[2:]:
            assert rows_of(fleet, run) == [(1,)] * 2


def test_a_fork_that_begins_to_read_such_a_column_is_refused(tmp_path, earlier):
    found = {"t/day=2024-01/a.parquet": pa.table({"id": [1], "day": [date(2024, 1, 15)]})}
    workflow, data = write(tmp_path / "run", found, "SELECT id FROM t", inputs={"t": "t/"}, loop={"iterations": 2})
    with fleet_of(earlier, tmp_path) as fleet:
        fleet.wait_for_phase(run := fleet.submit(workflow, data), "finished")
        upgrade(fleet, fleet.workers)
        workflow.write_text(workflow.read_text().replace("SELECT id", "SELECT day"))
        refused = fleet.command("fork", run, "--at", 1, "--file", workflow, check=False)
        assert refused.returncode and "other values in `day`" in refused.output
