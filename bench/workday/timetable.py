"""When each machine dies, returns and is upgraded. Each works that out for itself, so none has to reach another."""

import heapq
import itertools
import random
from collections.abc import Iterator
from typing import Literal

from .options import Options

Event = tuple[float, Literal["die", "return", "upgrade"]]


def events(options: Options, host: str) -> Iterator[Event]:
    """In order, by seconds into the day."""
    turn = options.hosts.index(host) / len(options.hosts)
    upgrade: Event = (options.upgrade_at + turn * options.upgrade_takes, "upgrade")
    yield from heapq.merge([upgrade], _deaths(options, host))


def _deaths(options: Options, host: str) -> Iterator[Event]:
    chance = random.Random(options.seed)
    for number in itertools.count() if options.death_every else ():
        if chance.choice(options.hosts) == host:
            yield (number + 0.5) * options.death_every, "die"
            yield (number + 1) * options.death_every, "return"
