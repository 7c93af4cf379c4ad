"""The gate fails when a stage does, and builds each dependency once."""

import runpy
import signal
import subprocess

import pytest

from harness import ROOT

STAGES = runpy.run_path(ROOT / "scripts/gate/stages.py")
Stage = STAGES["Stage"]


@pytest.fixture
def passes(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(signal, "signal", lambda *_: None)
    return lambda *stages: STAGES["Schedule"](stages, tmp_path / "logs").run()


@pytest.mark.parametrize("background", [False, True])
@pytest.mark.parametrize("failure", ["exit 3", "kill -9 $$"])
def test_a_stage_that_fails_stops_only_those_that_need_it(passes, tmp_path, capsys, failure, background):
    assert not passes(
        Stage("needy", ["touch", "needy"], needs=["bad"]),
        Stage("later", ["cp", "bad", "later"], after=["bad"]),
        Stage("bad", ["sh", "-c", f"echo the cause; sleep 0.3; touch bad; {failure}"], background=background),
    )
    assert (tmp_path / "later").exists() and not (tmp_path / "needy").exists()
    assert "the cause" in capsys.readouterr().out


def test_stages_overlap(passes):
    meet = "touch {}; until test -e {}; do sleep 0.05; done"
    assert passes(*(Stage(own, ["timeout", "60", "sh", "-c", meet.format(own, other)]) for own, other in ("ab", "ba")))


def test_each_likely_test_exists():
    names = " ".join(runpy.run_path(ROOT / "scripts/gate/changes.py")["LIKELY"].values()).split()
    paths = [ROOT / "tests" / name for name in names]
    assert not [path for path in paths if not path.is_dir() and not path.with_suffix(".py").exists()]


def test_the_tests_turn_on_no_feature_that_the_command_lacks():
    def features(*options):
        # Without a target, a tree with dev-dependencies shows one copy of a crate that build scripts use too.
        command = ["cargo", "tree", "--locked", "--target=host-tuple", "--prefix=none", "--format={p} {f}", *options]
        listed = subprocess.run(command, cwd=ROOT, check=True, capture_output=True, text=True).stdout
        return {line.removesuffix(" (*)").strip() for line in listed.splitlines()}

    assert not features("--package=baton-cli", "--edges=normal,build") - features("--workspace")


@pytest.mark.parametrize(
    ("membership", "limits"),
    [
        ("0::/", {"memory.max": "5000"}),
        ("0::/a/b", {"a/memory.max": "5000", "a/b/memory.max": "max"}),
        ("3:cpu:/c\n2:memory:/a", {"memory/a/memory.limit_in_bytes": "5000", "cpu/c/memory.limit_in_bytes": "1"}),
    ],
)
def test_the_memory_is_that_of_the_container(tmp_path, membership, limits):
    for name, text in {**limits, "membership": membership}.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text + "\n")
    usable_bytes = runpy.run_path(ROOT / "scripts/gate/memory.py")["usable_bytes"]
    assert usable_bytes(tmp_path, tmp_path / "membership") == 5000
