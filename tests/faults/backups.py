"""What is promised about backups, judged from the lines of record_backups.py and of record_experiments.py."""

import json

from . import experiments


def a_backup_has_all_that_was_acknowledged_before_it(lines, original):
    for made, restored in _restored(lines):
        deleted = {event["run"] for event in original if event["op"] == "delete" and event["start"] < made["end"]}
        for event in original:
            if event["exit"] != 0 or event["end"] > made["start"] or event["run"] in deleted:
                continue
            if event["run"] not in restored:
                yield f"{made['value'].strip()} lacks the run", event | {"value": None}
                continue
            amendments, table = restored[event["run"]]
            if event["op"] == "amend" and event["id"] not in amendments:
                yield f"{made['value'].strip()} lacks the amendment", event
            if event["op"] == "status" and json.loads(event["value"])["saved_version"] > table["through"]:
                yield f"{made['value'].strip()} has only version {table['through']}", event


def a_restored_run_has_the_rows_that_its_amendments_give(lines, original):
    changes = [event for event in original if event["op"] in ("amend", "fork")]
    for _, restored in _restored(lines):
        for run, (amendments, table) in restored.items():
            kept = [it for it in changes if it["op"] == "fork" or it["run"] != run or it["id"] in amendments]
            yield from experiments.rows_are_those_of_the_sequential_program(experiments.Record([*kept, table]))


def _restored(lines):
    """Each backup that was restored, and by run the ids of its amendments and the answer that has its rows."""

    def answered(op, backup=None):
        return [event for event in lines if event["op"] == op and event["exit"] == 0 and event.get("backup") == backup]

    for made in answered("backup"):
        if answered("restore", backup := json.loads(made["value"])["backup"]):
            shown = {it["run"]: json.loads(it["value"])["amendments"] for it in answered("show", backup)}
            yield made, {it["run"]: ({one["id"] for one in shown[it["run"]]}, it) for it in answered("table", backup)}


PROMISES = [a_backup_has_all_that_was_acknowledged_before_it, a_restored_run_has_the_rows_that_its_amendments_give]
