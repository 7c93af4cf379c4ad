"""Workers fail under load while markers go through the grid, which only a much larger worker group would use by itself.

Of seven workers, six are relays and two are hubs.
"""

import pytest

from .fleet import Fleet
from .test_partitions import survive

GRID = {"BATON_ROUTING": "grid", "BATON_STRATEGY": "shuffle"}


@pytest.mark.parametrize("how", ["kill", "freeze"])
def test_a_hub_or_a_relay_fails(how, load, tmp_path):
    with load(Fleet(tmp_path, 7, **GRID)) as trial:
        for victim in trial.fleet.workers[:2]:
            with trial.fault(f"{how} a worker"):
                victim.kill() if how == "kill" else victim.pause()
                trial.outlast()
            victim.start() if how == "kill" else victim.wake()


def test_the_coordinator_is_cut_off_from_a_hub(load, namespaces, tmp_path):
    with load(Fleet(tmp_path, 7, network=namespaces, **GRID)) as trial:
        survive(trial, ["coordinator from one worker"], one_way=False)


def test_a_gateway_fails(load, tmp_path):
    """With two or three workers on each machine, most messages pass through others on their way."""
    with load(Fleet(tmp_path, 7, machines=3, **GRID)) as trial:
        frozen, killed = trial.fleet.workers[1:3]
        with trial.fault("freeze a worker"):
            frozen.pause()
            trial.outlast()
        frozen.wake()
        with trial.fault("kill a worker"):
            killed.kill()
            trial.outlast()
        killed.start()
