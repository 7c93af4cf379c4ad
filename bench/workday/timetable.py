"""When each machine dies, returns and is upgraded, in seconds into the day. Each works that out for itself."""

import itertools
import random
from collections.abc import Iterator
from typing import Literal

from .options import Options


def upgrade(options: Options, host: str) -> float:
    """The earliest time. Only a hasty upgrade does not also wait for the machine before."""
    return options.upgrade_at + options.hosts.index(host) / len(options.hosts) * options.upgrade_takes


def deaths(options: Options, host: str) -> Iterator[tuple[float, Literal["die", "return"]]]:
    chance = random.Random(options.seed)
    for number in itertools.count() if options.death_every else ():
        if chance.choice(options.hosts) == host:
            yield (number + 0.5) * options.death_every, "die"
            yield (number + 1) * options.death_every, "return"
