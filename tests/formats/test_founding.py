"""Disks of format 8 may be old ones of a cluster that has grown since, so they found none without its other workers."""

import json
import subprocess

import pytest

from harness import wait_for

from .host import WORKERS
from .test_formats import HERE, assert_as_frozen, host  # noqa: F401


@pytest.mark.on_disk
@pytest.mark.parametrize(("archive", "kind"), [(HERE / "8.tar.xz", "embedded")])
def test_the_first_start_waits_for_as_many_workers_as_any_founding(host):  # noqa: F811
    cluster = json.loads((host.own / "cluster/cluster.json").read_text())

    def start(role, name, machine, address, **_):
        words = [host.binary, role, "--dir", host.cluster / name, "--listen", address]
        if role == "worker":
            words += ["--name", name, "--machine", machine, "--catalog", cluster["catalog"], "--threads", "1"]
            words += ["--bootstrap-expect", str(WORKERS + 1)]
        subprocess.Popen(words, env=host.env)

    for node in cluster["nodes"]:
        start(**node)

    def is_waiting():
        done = host.command("status", "--timeout", 2, check=False)
        assert done.returncode != 0, "the cluster was founded"
        return "Start at least 1 more" in done.stderr

    wait_for("the reason", is_waiting)
    start("worker", "worker-9", "machine-9", "127.0.0.1:22300")
    wait_for("the cluster to answer", lambda: host.command("status", check=False).returncode == 0)
    assert_as_frozen(host)
