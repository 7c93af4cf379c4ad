"""One of four workers gets listings but no rows, from a store that takes 12 s for the others' reads.

Its history and cause are in journal/bugs/R3-G17-*.md.
"""

import time

from _lake import main

main(4, 4, lambda read: read.worker == "worker-2" or time.time() < read.asked + 12)
