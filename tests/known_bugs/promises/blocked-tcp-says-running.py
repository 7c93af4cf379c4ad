"""O2: If a firewall blocks TCP between all machines but lets UDP through, a run says `running`, with no reason, for 40
s.

What happens. No machine can send another a byte over TCP, so nothing can be saved. The status stays `running`, with
a null reason, for about 40 s. The control: with UDP blocked too, the run is paused with its reason within 10 s.

The cause is in journal/bugs/O2-blocked-tcp-says-running.md.
"""

import sys
import time

from _counter import counting, inconclusive, saves
from _fleet import wait_for

LIMIT_S = 30


def seconds_to_say_why(fleet, verdict):
    def says_why():
        status = fleet.status("counter", fleet.workers[:1])
        return status.get("phase") == "paused" and status["reason"]

    for machine in fleet.machines:
        machine.rule(fleet.machines, verdict)
    begun = time.time()
    reason = wait_for(says_why, 75, 0.2)
    seconds = time.time() - begun
    fleet.heal()
    return seconds, reason


with counting(4, 1, "--workers", 4) as fleet:
    seconds, reason = seconds_to_say_why(fleet, "meta l4proto tcp drop")
    if not saves(fleet, "counter", 60):
        inconclusive("the run did not go on after the cut")
    time.sleep(5)
    control, _ = seconds_to_say_why(fleet, "drop")

print(f"control, all packets blocked: paused after {control:.0f} s")
if control > LIMIT_S:
    inconclusive("the control was not paused in time either")
print(f"{'BUG' if seconds > LIMIT_S else 'held'}: with TCP blocked, it took {seconds:.0f} s to say: {reason}")
sys.exit(int(seconds > LIMIT_S))
