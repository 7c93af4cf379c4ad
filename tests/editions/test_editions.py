"""No change of meaning goes unnoticed. `crates/sql/tests/editions.rs` shows that each one on the lists pauses a run."""

import json
import lzma
import re

import pytest

from harness import ROOT
from peers.engines import Baton

from .answers import FROZEN, changed, list_of


@pytest.mark.parametrize("frozen", FROZEN)
def test_every_answer_that_has_changed_is_listed(cluster, tmp_path, frozen):
    found, listed = changed(Baton(cluster, tmp_path), frozen), list_of(frozen).read_text().splitlines()
    assert set(found) == set(listed), "see `How to change what a workflow means` in CONTRIBUTING.md"


def test_every_function_that_counts_as_unchanged_is_compared():
    source = (ROOT / "crates/sql/src/edition/syntax.rs").read_text()
    lists = re.findall(r'"(.*?)"', re.search(r"const FUNCTIONS.*?\n\];", source, re.S)[0], re.S)
    for names, frozen in zip(lists, FROZEN, strict=True):
        compared = re.findall(r"(\w+)\(", " ".join(json.loads(lzma.decompress(frozen.read_bytes()))))
        # These need more than an expression. The clusters in `formats/` have rules.
        assert set(re.findall(r"\w+", names)) - set(compared) <= {"rule_score", "rules_hit", "predict"}
