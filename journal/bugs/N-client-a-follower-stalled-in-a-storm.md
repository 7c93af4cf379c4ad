# N: In a storm of faults, a follower waited 9.9 s for a version that others had seen

**State:** open. **Against:** P29.

**How it showed.** Once, in a storm of the scene `spilling`. The checker allows 5 s. No row was wrong. The host had two to seven times
as many runnable threads as cores.

**Cause.** Not found. A follower that asked a half-cut worker waited at most 1.5 s, so that alone does not explain it. The load on the
host has not been ruled out.

**Test.** None, as no short case is known that shows it. A storm alone takes half a minute, and its faults meet the runs at other moments each
time. The whole scene takes minutes, and reports every such wait: `cd tests && python -m faults.ordeal spilling --folder /tmp/ordeal`.

**Attempts.** None.
