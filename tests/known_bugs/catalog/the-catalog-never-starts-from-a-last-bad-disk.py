"""H16: If the catalog's last disk has damage that the launcher's inspection misses, the catalog never starts again.

What happens. All three members start after an outage. Two have empty disks, and the third has lost its `.snap`
files. The launcher rebuilds the cluster from that one, etcd exits at once ("failed to read WAL, cannot be
repaired"), and that is repeated for ever. The workers have every record, but every command fails with "no catalog
quorum" until someone empties the third disk by hand.

The cause is in journal/bugs/H16-the-catalog-never-starts-from-a-last-bad-disk.md.
"""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from _fleet import BUG, HELD, Fleet, NotReached, http, main, need, until

WORKFLOW = """
loop: {iterations: 3}
steps: {rows: SELECT $iteration AS id}
sinks: {out: {from: rows}}
"""
PATIENCE_S = 120


def zeros_in_the_database(member):
    with open(member / "snap/db", "r+b") as file:
        file.write(bytes(4096))


def no_snapshots(member):
    for file in member.glob("snap/*.snap"):
        file.unlink()


def comes_back(folder, damage):
    with Fleet(folder, 2, etcd=3) as fleet:

        def write(count):
            with ThreadPoolExecutor(16) as threads:
                list(
                    threads.map(
                        lambda _: http(fleet.members["c0"], "/v3/kv/put", "POST", {"key": "eA=="}), range(count)
                    )
                )

        def restart(member):
            returns = fleet.log(member).count("part of a quorum")
            fleet.kill(member)
            fleet.start_member(member)
            need(f"{member} to be part of a quorum", lambda: fleet.log(member).count("part of a quorum") > returns)

        # As after some minutes of use: the third member has been restarted once, and was sent a snapshot.
        fleet.submit("r", WORKFLOW, folder)
        write(5200)
        restart("c2")
        write(100)
        time.sleep(1)
        for member in fleet.members:
            fleet.kill(member)
        time.sleep(0.5)
        shutil.rmtree(folder / "c0")
        shutil.rmtree(folder / "c1")
        damage(folder / "c2/etcd/member")
        for member in fleet.members:
            fleet.start_member(member)
        began = time.monotonic()
        is_back = until(lambda: http(fleet.addresses["w0"], "/v1/runs")[0] == 200, PATIENCE_S, gap=1)
        step = [line for line in fleet.log("c2").splitlines() if "etcd member" in line][-1].partition("launcher: ")[2]
        print(
            f"{damage.__name__}: {'back' if is_back else 'still down'} after {time.monotonic() - began:.0f} s; {step}"
        )
        return bool(is_back)


def check(folder):
    with ThreadPoolExecutor() as threads:
        damages = zeros_in_the_database, no_snapshots
        control, trial = threads.map(lambda damage: comes_back(folder / damage.__name__, damage), damages)
    if not control:
        raise NotReached("the control failed")
    if not trial:
        return BUG, f"with every member there, the catalog was still down after {PATIENCE_S} s"
    return HELD, "the catalog came back"


main(check)
