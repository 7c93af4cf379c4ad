"""Each way to install Baton gives a command that runs the main job, without Rust and outside the checkout."""

import os
import shutil
import subprocess
import sys
import uuid

import nbclient
import nbformat
import pytest
from traitlets.config import Config

from harness import BATON, ROOT, Processes, baton
from harness.command import TARGET


@pytest.fixture
def building(tmp_path):
    """Cargo finds everything built. The binary is linked to another place, as maturin takes it away for a while."""
    return os.environ | {
        "CARGO_BUILD_BUILD_DIR": str(TARGET),
        "CARGO_TARGET_DIR": str(tmp_path / "target"),
        "PATH": os.pathsep.join([os.path.dirname(sys.executable), os.environ["PATH"]]),
        "MATURIN_PEP517_ARGS": "--compression-method stored",
        "PIP_NO_BUILD_ISOLATION": "0",  # This is pip's way to say no.
        "PIP_NO_INDEX": "1",
    }


def pip_install(what, tmp_path, env):
    options = "--no-deps", "--ignore-installed", "--no-cache-dir", "--prefix", tmp_path / "prefix"
    subprocess.run([sys.executable, "-m", "pip", "install", *options, what], env=env, check=True)
    (package,) = (tmp_path / "prefix").rglob("baton/py.typed")
    (command,) = (tmp_path / "prefix").rglob("bin/baton")
    return package.parent, command


def check_main_job(command, workflow, folder):
    baton("gen", folder / "data", "--claims", 20_000)
    digests = set()
    for name, binary in ("installed", command), ("built", BATON):
        with Processes(PATH="", HOME=str(folder)) as processes:
            job = [binary, "run", workflow, "--data", "data", "--out", name, "--workers", "2"]
            subprocess.run(job, cwd=folder, env=processes.env, check=True)
        digests.add(baton("digest", folder / name).stdout)
    assert len(digests) == 1


def test_one_command_builds_a_wheel_and_an_archive(building, tmp_path):
    options = "--profile", "release", "--compression-method", "stored"
    subprocess.run([ROOT / "scripts/package", "packages", *options], cwd=tmp_path, env=building, check=True)
    archive, wheel = sorted((tmp_path / "packages").iterdir())
    assert wheel.match("baton_dataflow-*-py3-none-manylinux_*.whl")

    subprocess.run(["tar", "-xf", archive], cwd=tmp_path, check=True)
    unpacked = tmp_path / archive.name.removesuffix(".tar.gz")
    check_main_job(unpacked / "baton", unpacked / "examples/calibrate.yaml", tmp_path / "by-archive")
    _, command = pip_install(wheel, tmp_path, {"PATH": "", "PIP_NO_INDEX": "1"})
    check_main_job(command, unpacked / "examples/calibrate.yaml", tmp_path / "by-wheel")


def test_pip_installs_from_a_git_url(building, tmp_path):
    """To cargo, pip's clone is all new. So that nothing is compiled again, it is shown this checkout in its place."""
    cargo = tmp_path / "cargo"
    cargo.write_text(f"""#!/bin/bash
set -o pipefail
[[ $1 == rustc ]] || exec {shutil.which("cargo")} "$@"
clone=$(git rev-parse --show-toplevel)
cd {ROOT} && {shutil.which("cargo")} "${{@/$clone/{ROOT}}}" | sed "s|{ROOT}/crates|$clone/crates|g"
""")
    cargo.chmod(0o755)
    _, command = pip_install(f"git+file://{ROOT}", tmp_path, building | {"CARGO": str(cargo)})
    check_main_job(command, ROOT / "examples/calibrate.yaml", tmp_path)


def test_pip_installs_the_checkout_and_the_notebook_runs_on_it(building, tmp_path):
    package, command = pip_install(ROOT, tmp_path, building)
    notebook = nbformat.read(ROOT / "examples/calibrate.ipynb", as_version=4)
    checks = f"""
assert baton._command.binary() == {str(command)!r}
assert 0.005 < shares.iloc[-1].min() <= shares.iloc[-1].max() < 0.015 and cutoffs.shape == (100, 64)"""
    notebook.cells.append(nbformat.v4.new_code_cell(checks))
    # Over TCP, a kernel is given ports that were free seconds before it binds them.
    config = Config(KernelManager={"transport": "ipc", "ip": f"@{uuid.uuid4()}"})
    client = nbclient.NotebookClient(notebook, config=config, resources={"metadata": {"path": tmp_path}})
    with Processes(PYTHONPATH=str(package.parent), IPYTHONDIR=str(tmp_path)) as processes:
        client.execute(env=processes.env)
    assert any("image/png" in output.get("data", {}) for cell in notebook.cells for output in cell.get("outputs", []))
