"""H8: a run whose input folder is written anew, under other names, waits for a mount for ever instead of failing."""

from scene import SUMS, Fleet, claims, main, restart_cold, submit, within

# If only one of the files is replaced, the run fails within seconds.
PATIENCE_S = 45


def scene(folder):
    (table := folder / "data/claims").mkdir(parents=True)
    for number in range(4):
        (table / f"monday-{number}.parquet").write_bytes(claims([number]))
    with Fleet(folder, 4, members=1, threads=1) as fleet:
        run = submit(fleet, SUMS % 1_000_000, table.parent)
        fleet.command("pause", run)
        restart_cold(fleet)
        for number in range(4):
            (table / f"tuesday-{number}.parquet").write_bytes(claims([number + 4]))
            (table / f"monday-{number}.parquet").unlink()
        fleet.command("resume", run)
        if not within(PATIENCE_S, lambda: fleet.status(run)["phase"] == "failed"):
            return f"after {PATIENCE_S} s the run has not failed: {fleet.status(run)['reason']}"


main(scene)
