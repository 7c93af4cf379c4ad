"""O4: Once etcd is full, one restart of its leader makes the catalog unreadable, and hides the reason.

What happens. etcd has raised its alarm for lack of space. (The script raises it through etcd's own API, in place of
writing 8 GiB.) Finished runs can still be read, and the status gives the true reason. Then the leader is restarted,
so there is an election. From then on nothing can be read, and the status says `no catalog quorum`, although two
members never stopped. After 15 s the launchers give up the sound disk of one of those two, and rebuild the cluster
from the other alone, which helps nothing.

The cause is in journal/bugs/O4-a-full-etcd-is-unreadable-after-an-election.md.
"""

import time

from _fleet import BUG, HELD, Fleet, NotReached, Stream, http, main, need, until

WORKFLOW = """
loop: {iterations: COUNT}
inputs: {today: "days/{iteration}/"}
steps: {rows: SELECT id FROM today}
sinks: {out: {from: rows}}
"""


def check(folder):
    stream = Stream(folder / "data")
    with Fleet(folder, 3, etcd=3) as fleet:

        def ask(member, method, request):
            return http(fleet.members[member], f"/v3/maintenance/{method}", "POST", request)[1]

        def reason():
            status = fleet.status("going")
            return status.get("reason") or status.get("error") or ""

        fleet.submit("going", WORKFLOW.replace("COUNT", "3"), stream.root)
        fleet.wait_for("going", "to save version 1", lambda it: it.get("saved_version") == 1)
        statuses = {member: ask(member, "status", {}) for member in fleet.members}
        leader = next(member for member, it in statuses.items() if it["leader"] == it["header"]["member_id"])
        ask(leader, "alarm", {"action": "ACTIVATE", "alarm": "NOSPACE", "memberID": statuses[leader]["leader"]})
        need("the status to say that etcd is full", lambda: "refuses to write" in reason(), 40)
        if fleet.baton("state", "going", check=False).returncode:
            raise NotReached("the control failed")

        fleet.kill(leader)
        time.sleep(1)
        fleet.start_member(leader)
        time.sleep(25)
        says_why = until(lambda: "refuses to write" in reason() or "full" in reason(), 20)
        state = fleet.baton("state", "going", check=False)
        yielded = [member for member in fleet.members if "setting its data aside" in fleet.log(member)]
        if says_why:
            return HELD, f"the status still says why: {reason()}"
        return (
            BUG,
            f"the reason is now `{reason()}`; `baton state` exits with {state.returncode}; disks given up: {yielded}",
        )


main(check)
