"""H10: A run pauses for lack of room when most of its workers die. They all come back, and it stays paused for ever.

What happens. A run saves versions on eight workers of 512 MiB. Six are killed, and the run rightly pauses with `too
little room`, as it does not fit the other two. The six are started again. The run never goes on, although the
cluster is just what it was. The control: `baton resume` makes it go on at once. All settings are the default ones.

The cause is in journal/bugs/H10-a-run-paused-for-room-ignores-returning-workers.md.
"""

from _fleet import Fleet, Inconclusive, main, must

WORKFLOW = """
name: spread
inputs: {claims: claims/}
loop: {iterations: 100000}
steps:
  parts: SELECT claim_id, unnest(range(0, 1500 + line_items % 2)) AS part FROM claims
  pairs: >
    SELECT claim_id * 1000003 + part * 7919 + $iteration AS a, claim_id - part AS b, count(*) AS n, sum(part * 1e0) AS s
    FROM parts GROUP BY 1, 2
  total: SELECT count(*) AS n, max(s) AS s, sum(n) AS m FROM pairs
sinks:
  out: {from: total, order_by: [n]}
"""
PATIENCE_S = 75


def check(folder):
    must("gen", folder / "data", "--claims", 20000)
    (folder / "spread.yaml").write_text(WORKFLOW)
    with Fleet(folder / "fleet", 8, memory="512MiB") as fleet:
        fleet.submit(folder / "spread.yaml", folder / "data", "run", "--workers", 8)
        if not fleet.wait_for_status("run", lambda it: it["saved_version"] > 0, 60):
            raise Inconclusive(f"the run does not fit eight workers: {fleet.status('run')}")
        # The two that are left have the checkpoint, so that nothing has to be computed again.
        for worker in sorted(fleet.workers, key=lambda worker: -len(worker.saved_files()))[2:]:
            worker.kill()
        paused = fleet.wait_for_status("run", lambda it: "too little room" in (it["reason"] or ""), 60)
        if not paused:
            raise Inconclusive(f"the run did not pause on two workers: {fleet.status('run')}")

        for worker in fleet.workers:
            worker.start()
        fleet.wait_until_up()
        has_gone_on = lambda it: it["saved_version"] > paused["saved_version"]  # noqa: E731
        if fleet.wait_for_status("run", has_gone_on, PATIENCE_S):
            return True, "the run went on by itself when its workers were back"
        status = fleet.status("run")
        must("resume", "run", "--cluster", fleet.cluster())
        if not fleet.wait_for_status("run", has_gone_on, 60):
            raise Inconclusive(f"the run does not go on after a resume either: {fleet.status('run')}")
        return False, (
            f"{PATIENCE_S} s after all workers were back, the run was still {status['phase']} ({status['reason']}); "
            "a resume made it go on"
        )


main(check)
