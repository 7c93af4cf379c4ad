"""O6: Two kinds of sink are accepted although no table can ever take their rows, so `baton run` never returns.

What happens. 1. A sink has a column called `xmin` (or `xmax`, `cmin`, `cmax`, `ctid`, `tableoid`), as the bounds of
a range may well be. PostgreSQL has those names itself, so no table can have them, and there is nothing that anyone
could mend. 2. One sink goes to `queue` and another to `public.queue`. Their rows collide in the primary key that
Baton has made. The run is accepted and finishes. Its delivery, with that of its other sinks, waits for ever. The
status does give the reason.

The cause is in journal/bugs/O6-an-accepted-sink-can-never-be-delivered.md.
"""

from _fleet import BUG, HELD, Fleet, NotReached, main, postgres, until

WORKFLOW = """
loop: {iterations: 1}
steps: {rows: SELECT 1 AS COLUMN}
sinks:
  first: {from: rows, postgres: {connection: claims, table: FIRST}}
  second: {from: rows, postgres: {connection: claims, table: SECOND}}
"""


def check(folder):
    with postgres() as database, Fleet(folder, 2, BATON_POSTGRES_CLAIMS=database.url) as fleet:

        def why_it_waits(run, column, first, second):
            workflow = WORKFLOW.replace("COLUMN", column).replace("FIRST", first).replace("SECOND", second)
            if fleet.submit(run, workflow, folder, check=run == "control").returncode:
                return None
            is_delivered = until(lambda: fleet.status(run)["deliveries"][0]["version"] == 1, 15)
            return None if is_delivered else fleet.status(run)["deliveries"][0]["reason"]

        if why_it_waits("control", "lowest", "a", "b"):
            raise NotReached("the control failed")
        reasons = [why_it_waits("column", "xmin", "c", "d"), why_it_waits("alias", "lowest", "queue", "public.queue")]
        if stuck := list(filter(None, reasons)):
            return BUG, f"accepted, and never delivered: {'; '.join(stuck)}"
        return HELD, "both were refused or delivered"


main(check)
