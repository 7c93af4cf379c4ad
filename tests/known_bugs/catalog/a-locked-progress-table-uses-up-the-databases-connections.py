"""O5: While `baton_progress` is locked, Baton leaves ever more sessions in the database, until no one else can
connect.

What happens. An administrator holds a lock on `baton_progress` for a while, as `VACUUM FULL`, a restore, or an
`ALTER TABLE` that stands behind a backup does. Baton's question about the progress waits for that lock. After 5 s
Baton drops the socket and asks again in a new session, but PostgreSQL does not notice the loss of a client while it
waits for a lock. Meanwhile every other worker with the connection does the same, to see whether it should take
over. With 16 workers the server's 100 connections are used up in about a minute, and the investigators are locked
out of their database.

The cause is in journal/bugs/O5-a-locked-progress-table-uses-up-the-databases-connections.md.
"""

import psycopg
from _fleet import BUG, HELD, Fleet, NotReached, main, need, postgres, until

WORKFLOW = """
loop: {iterations: 3}
steps: {rows: SELECT $iteration AS id}
sinks: {queue: {from: rows, postgres: {connection: claims}}}
"""
WORKERS, LOCK_S = 16, 90
ALLOWED = 5 + WORKERS


def check(folder):
    with (
        postgres() as database,
        Fleet(folder, WORKERS, BATON_POSTGRES_CLAIMS=database.url) as fleet,
        database.connect("admin") as observer,
        database.connect("admin") as administrator,
    ):

        def sessions():
            query = "SELECT count(*) FROM pg_stat_activity WHERE application_name LIKE 'baton%'"
            return observer.execute(query).fetchone()[0]

        def is_locked_out():
            try:
                return database.connect().close()
            except psycopg.OperationalError as error:
                return str(error).rpartition("FATAL:")[2].strip()

        fleet.submit("r", WORKFLOW, folder)
        need("the delivery", lambda: fleet.status("r")["deliveries"][0]["version"] == 3)
        if (before := sessions()) > 5:
            raise NotReached("the control failed")
        administrator.execute("BEGIN; LOCK TABLE baton_progress")
        refusal = until(is_locked_out, LOCK_S, gap=1)
        if (during := sessions()) <= ALLOWED:
            return HELD, f"Baton had {during} sessions after {LOCK_S} s of the lock"
        return (
            BUG,
            f"Baton's sessions grew from {before} to {during}; another user's connection: "
            f"{refusal or 'still accepted'}",
        )


main(check)
