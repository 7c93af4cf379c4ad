"""Three of seven workers get no rows from the store. Each epoch leaves one out, and takes another back.

Its history and cause are in journal/bugs/R3-G16-*.md.
"""

from _lake import main

main(7, 28, lambda read: read.worker in ("worker-0", "worker-1", "worker-2"))
