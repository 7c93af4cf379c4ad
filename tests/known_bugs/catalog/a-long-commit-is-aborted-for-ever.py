"""H19: A version whose COMMIT takes over a minute is never delivered: the sink writer ends its own transaction, again
and again.

What happens. The table has a constraint that is checked at the commit, like a foreign key that is `DEFERRABLE
INITIALLY DEFERRED`, and the version is large enough for those checks to take 66 s. (Here a deferred trigger takes a
second for each of 66 rows.) The table accepts every row. After 60 s the sink writer gives up on the commit, which
goes on. Its next attempt finds the progress row locked, and terminates the session that holds it, which is its own.
That rolls the version back, and it all begins again. The database stays busy for ever, no later version arrives,
and `baton run` and `status --follow` never return. The status blames "another session of the database".

The cause is in journal/bugs/H19-a-long-commit-is-aborted-for-ever.md.
"""

import time

from _fleet import BUG, HELD, Fleet, NotReached, main, postgres, until

WORKFLOW = """
loop: {iterations: 1}
inputs: {claims: claims.csv}
steps: {flagged: SELECT id FROM claims WHERE id <= ROWS}
sinks: {queue: {from: flagged, postgres: {connection: claims}}}
"""
TABLE = """
CREATE TABLE queue (_run text, _uid text, _version bigint, _row bigint, id bigint);
CREATE FUNCTION slow_check() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(1); RETURN NULL; END';
CREATE CONSTRAINT TRIGGER slow_check AFTER INSERT ON queue INITIALLY DEFERRED
  FOR EACH ROW EXECUTE FUNCTION slow_check();
"""
PATIENCE_S = 150


def check(folder):
    (folder / "data").mkdir()
    (folder / "data/claims.csv").write_text("id\n" + "".join(f"{id}\n" for id in range(1, 101)))
    with postgres() as database, Fleet(folder, 2, BATON_POSTGRES_CLAIMS=database.url) as fleet:
        database.query(TABLE)

        def arrives(run, rows, seconds):
            fleet.submit(run, WORKFLOW.replace("ROWS", str(rows)), folder / "data")
            count = "SELECT count(*) FROM queue WHERE _run = %s"
            return until(lambda: database.query(count, run)[0][0] == rows, seconds, gap=1)

        if not arrives("small", 3, 20):
            raise NotReached("the control failed")
        began = time.monotonic()
        if arrives("large", 66, PATIENCE_S):
            return HELD, f"the version arrived after {time.monotonic() - began:.0f} s"
        ended = (database.folder / "log").read_text().count("terminating connection due to administrator command")
        reason = fleet.status("large")["deliveries"][0]["reason"]
        return (
            BUG,
            f"nothing had arrived after {PATIENCE_S} s; the writer had ended {ended} of its own commits; reason: "
            f"{reason}",
        )


main(check)
