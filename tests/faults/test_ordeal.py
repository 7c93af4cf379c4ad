"""Orders, amendments, forks, inputs that change and backups, all at once, through power cuts."""

import pytest

from .ordeal import Ordeal
from .scenes import SCENES

pytestmark = pytest.mark.on_disk


def test_no_promise_is_broken_in_the_brief_scene(namespaces, cache, tmp_path):
    ordeal = Ordeal(SCENES["brief"], tmp_path / "brief", cache, seed=1)
    ordeal.play(namespaces)
    assert not ordeal.judge(times_followers=False)
