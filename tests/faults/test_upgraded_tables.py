"""Runs over lake tables that the release before has begun."""

import json

import pyarrow as pa
from deltalake import write_deltalake
from pyiceberg.catalog.sql import SqlCatalog

from harness import baton
from harness.queries import rows_of

from .fleet import Fleet
from .test_upgrades import upgrade

TABLES = ("delta", "plain", "mapped")
WORKFLOW = {
    "inputs": {name: {"path": f"core/{name}/", "refresh": 1} for name in TABLES} | {"day": "days/{iteration}/"},
    "loop": {"iterations": 2},
    "steps": {"s": "SELECT " + ", ".join(f"(SELECT sum(paid) FROM {it}) AS {it}" for it in TABLES) + " FROM day"},
    "sinks": {"out": {"from": "s"}},
}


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
