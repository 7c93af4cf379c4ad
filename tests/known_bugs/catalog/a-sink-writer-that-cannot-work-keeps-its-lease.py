"""H5: A sink writer that restarts with one unreadable record keeps its lease and delivers nothing, so the review queue
stops.

What happens. Three workers have the connection. The sink writer restarts, and one file in its `records-4` cannot be
read, as with a bad sector (here it is a link to itself). It takes its lease up again at once, and renews it for
ever. No run of any analyst is delivered from then on, although two healthy workers stand by. `baton status` says
"any worker with the connection takes over", and none does.

The cause is in journal/bugs/H5-a-sink-writer-that-cannot-work-keeps-its-lease.md.
"""

from _fleet import BUG, HELD, Fleet, NotReached, main, need, postgres, until

WORKFLOW = """
loop: {iterations: 3}
steps: {rows: SELECT $iteration AS id}
sinks: {queue: {from: rows, postgres: {connection: claims}}}
"""
PATIENCE_S = 60


def is_delivered(folder, database, strikes_the_writer):
    with Fleet(folder, 3, BATON_POSTGRES_CLAIMS=database.url) as fleet:

        def has_arrived(run, via=None):
            return [it["version"] for it in fleet.status(run, via).get("deliveries", [])] == [3]

        def last_claim(name):
            return max((line for line in fleet.log(name).splitlines() if "this worker delivers" in line), default="")

        fleet.submit("first", WORKFLOW, folder)
        need("the first run to be delivered", lambda: has_arrived("first"))
        unlucky = (max if strikes_the_writer else min)(fleet.addresses, key=last_claim)
        file = need("a record on its disk", lambda: next((folder / unlucky).glob("records-*/first@*"), None))
        fleet.kill(unlucky)
        file.unlink()
        file.symlink_to(file)
        fleet.start(unlucky)
        need("it to name the file in its log", lambda: file.name in fleet.log(unlucky))

        healthy = [name for name in fleet.addresses if name != unlucky]
        fleet.submit("second", WORKFLOW, folder, via=healthy)
        fleet.wait_for("second", "to finish", lambda it: it.get("phase") == "finished", via=healthy)
        outcome = until(lambda: has_arrived("second", healthy), PATIENCE_S, gap=0.5)
        victim = "the sink writer" if strikes_the_writer else "another worker"
        print(f"the bad file is on {victim}: {fleet.status('second', healthy)['deliveries']}")
        return bool(outcome)


def check(folder):
    with postgres() as database:
        if not is_delivered(folder / "control", database, False):
            raise NotReached("the control failed")
        if is_delivered(folder / "trial", database, True):
            return HELD, "a healthy worker took the delivery over"
        return BUG, f"a finished run had nothing delivered after {PATIENCE_S} s, with two healthy workers standing by"


main(check)
