"""H18: A workflow within all documented limits is accepted, and can never save a version. The reason blames the
machines.

What happens. The state takes about 9 MB, and 64 versions are in flight, on two healthy workers of 4 GiB. Version 1
is computed and never saved. The run stays `paused` with `a checkpoint needs 2 machines, and only 0 could keep it`,
and twice a second breaks its connections for checkpoint files, which all other runs share. No number of machines
helps. The control is the same workflow with 16 in flight. A refusal at submission, or an error that names the
limit, would also keep the promise. All settings are the default ones.

The cause is in journal/bugs/H18-a-wide-back-edge-can-never-be-saved.md.
"""

from _fleet import Fleet, Inconclusive, main, must

WORKFLOW = """
name: wide
inputs: {claims: claims/, today: "days/{iteration}/"}
loop: {iterations: 100, in_flight: IN_FLIGHT}
state:
  weights:
    start:
      SELECT claim_id, CAST(amount_cents AS BIGINT) AS a, amount_cents * 0.5e0 AS b, amount_cents * 2e0 AS c
      FROM claims
steps:
  rows: SELECT t.id, w.a FROM today t JOIN weights w ON w.claim_id = t.id
sinks:
  out: {from: rows, order_by: [id]}
"""
PATIENCE_S = 60


def check(folder):
    data = folder / "data"
    must("gen", data, "--claims", 280000)
    (data / "days" / "1").mkdir(parents=True)
    (data / "days" / "1" / "rows.csv").write_text("id\n1\n2\n3\n")
    (data / "days" / "1" / "_SUCCESS").touch()
    for in_flight in (16, 64):
        workflow = folder / f"{in_flight}.yaml"
        workflow.write_text(WORKFLOW.replace("IN_FLIGHT", str(in_flight)))
        with Fleet(folder / f"fleet-{in_flight}", 2, memory="4GiB") as fleet:
            done = fleet.command("submit", workflow, "--data", data, "--id", "run")
            has_ended = lambda it: it["saved_version"] > 0 or it["phase"] == "failed"  # noqa: E731
            ended = done.returncode == 0 and fleet.wait_for_status("run", has_ended, PATIENCE_S)
            if in_flight == 16:
                if not ended or ended["saved_version"] == 0:
                    raise Inconclusive(f"the control saved nothing: {done.stderr.strip()} {fleet.status('run')}")
            elif done.returncode != 0:
                return True, f"it was refused: {done.stderr.strip()}"
            elif ended:
                return True, f"it is {ended['phase']} at version {ended['saved_version']}"
            else:
                status = fleet.status("run")
                is_explained = (status["reason"] or "").startswith("too little room")
                return is_explained, f"nothing was saved in {PATIENCE_S} s: {status['phase']}, {status['reason']}"


main(check)
