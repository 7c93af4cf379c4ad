"""When each machine is slow, dies, returns and is upgraded, in seconds into the day. Each works that out for itself."""

import heapq
import itertools
import math
import random
from collections.abc import Iterator
from typing import Literal

from .fleet import members
from .options import Options

SLOW_SPELL_S = 10
Event = tuple[float, Literal["die", "return"]]


def upgrade(options: Options, host: str) -> float:
    """The earliest time. Only a hasty upgrade does not also wait for the machine before."""
    return options.upgrade_at + options.hosts.index(host) / len(options.hosts) * options.upgrade_takes


def is_slow(options: Options, host: str, seconds: float) -> bool:
    chance = random.Random(f"{options.seed}-slow-{seconds // SLOW_SPELL_S}")
    return host in chance.sample(options.hosts, math.ceil(options.slow * len(options.hosts)))


def deaths(options: Options, host: str) -> Iterator[Event]:
    return heapq.merge(_single_deaths(options, host), _joint_death(options, host))


def _single_deaths(options: Options, host: str) -> Iterator[Event]:
    chance = random.Random(options.seed)
    for number in itertools.count() if options.death_every else ():
        if chance.choice(options.hosts) == host:
            yield (number + 0.5) * options.death_every, "die"
            yield (number + 1) * options.death_every, "return"


def _joint_death(options: Options, host: str) -> Iterator[Event]:
    """A tenth of the machines, as in one rack. An operator would put no two of the catalog's members there."""
    spared = {member.partition(":")[0] for member in members(options)[1:]}
    candidates = [it for it in options.hosts if it not in spared]
    rack = random.Random(f"{options.seed}-rack").sample(candidates, math.ceil(len(options.hosts) / 10))
    if options.rack_dies_at and host in rack:
        yield options.rack_dies_at, "die"
        yield options.rack_dies_at + 30, "return"
