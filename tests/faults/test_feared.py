"""The three feared failures. feared.py says how each is brought about."""

import pytest

from harness import claims_data

from . import feared

MIB = 2**20


@pytest.mark.long
def test_a_skewed_join_holds_few_bytes_however_large_the_data(cache, tmp_path):
    def held(claims, name, **variables):
        data = claims_data(cache, claims)
        return feared.skewed_join(tmp_path / name, data, cache, workers=4, **variables).held_bytes

    # A million claims that use up the shuffle's credit hold 5.7 MiB or more, and ten times the data may not double
    # that. It is a constant, because whether the small run does use up its credit depends on timing.
    most = 11 * MIB
    assert held(1_000_000, "small") < most
    assert held(10_000_000, "large") < most
    assert held(10_000_000, "unbounded", **feared.UNBOUNDED) > 32 * MIB, "this run would not have shown the failure"


@pytest.mark.parametrize("one_is_slow", [False, True], ids=["one has 20 times the rows", "one is 20 times slower"])
def test_a_join_with_64_upstream_workers_holds_few_bytes(one_is_slow, cache, tmp_path):
    data = claims_data(cache, 500_000)
    assert feared.skewed_join(tmp_path, data, cache, workers=64, one_is_slow=one_is_slow).held_bytes < 32 * MIB


def test_b_iterations_37_38_and_39_overlap_and_no_record_meets_two_versions(tmp_path):
    assert feared.three_iterations_at_once(tmp_path).at_once == [37, 38, 39]


@pytest.mark.parametrize("kill_coordinator", [True, False], ids=["coordinator", "other"])
@pytest.mark.parametrize("phase", feared.PHASES)
def test_c_a_kill_with_200_markers_in_flight_saves_each_version_once(phase, kill_coordinator, cache, tmp_path):
    assert feared.kill_with_markers_in_flight(tmp_path, phase, kill_coordinator, cache).markers_in_flight >= 200
