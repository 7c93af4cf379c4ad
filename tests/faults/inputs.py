"""What is promised about inputs that change, judged from the lines of record_inputs.py."""

from functools import cache

SOURCES, ITERATIONS = ("delta", "iceberg", "packed", "postgres"), 150


def cents_of(day):
    return range(day, 500 * day + 1, day)


def a_run_reads_each_table_as_it_was_at_submission(lines):
    """That is after the last day that was whole when it was first sent, and before any that began after its answer."""
    days = [event for event in lines if event["op"] == "day"]
    for event, rows in _tables(lines):
        tries = [it for it in lines if it["op"] == "submit" and it["run"] == _submission(lines, event["run"])["run"]]
        least = sum(day["end"] < tries[0]["start"] for day in days)
        most = sum(day["start"] < tries[-1]["end"] for day in days)
        for source in SOURCES:
            newest = {newest for (_, of), (newest, _) in rows.items() if of == source}
            if len(newest) != 1 or not least <= min(newest) <= most:
                yield f"{source} ended with the days {newest}, and not with one from {least} to {most}", event


def rows_are_those_of_the_tables_as_they_were_fixed(lines):
    """A fork reads what its parent has fixed, however either prunes it."""
    tables = {event["run"]: rows for event, rows in _tables(lines)}
    for event, rows in _tables(lines):
        made, submission = _making(lines, event["run"]), _submission(lines, event["run"])
        earlier = tables.get(submission["earlier"], {})
        handed_on = sum(cents for (version, _), (_, cents) in earlier.items() if version == ITERATIONS)
        due = {}
        for version in range(made.get("at", 0) + 1, ITERATIONS + 1):
            due[version, "earlier"] = 0, handed_on
            for source in SOURCES:
                newest, _ = tables[submission["run"]].get((1, source), (0, 0))
                due[version, source] = newest, sum(_total(day, version) for day in range(made["since"], newest + 1))
        if rows != due:
            yield f"the run has {event['phase']}, and differs at {min(rows.items() ^ due.items())}", event


@cache
def _total(day, version):
    return sum(cents % (version + 1) for cents in cents_of(day))


def _tables(lines):
    """Each answer, and by version and source its newest day and its total."""
    for event in (event for event in lines if event["op"] == "table" and event["exit"] == 0):
        fields = (line.split(",") for line in event["value"].splitlines()[1:])
        rows = {(int(version), source): (int(day or 0), int(cents or 0)) for version, source, day, cents in fields}
        yield event | {"value": None}, rows


def _making(lines, run):
    return next(event for event in lines if event["op"] in ("submit", "fork") and event["run"] == run)


def _submission(lines, run):
    return _making(lines, _making(lines, run).get("parent", run))


PROMISES = [a_run_reads_each_table_as_it_was_at_submission, rows_are_those_of_the_tables_as_they_were_fixed]
