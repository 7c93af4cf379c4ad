"""How much memory the tests may count on."""

import os
from pathlib import Path


def usable_bytes(groups: Path = Path("/sys/fs/cgroup"), membership: Path = Path("/proc/self/cgroup")) -> int:
    """The machine's memory, or the least limit of this process's control groups and of those above them."""
    limits = [os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")]
    for line in membership.read_text().splitlines():
        _, controllers, path = line.split(":", 2)
        if controllers and "memory" not in controllers.split(","):
            continue
        name = "memory.limit_in_bytes" if controllers else "memory.max"
        group = Path(path.lstrip("/"))
        files = [groups / controllers / folder / name for folder in (group, *group.parents)]
        limits += [int(text) for file in files if file.is_file() and (text := file.read_text().strip()) != "max"]
    return min(limits)
