"""The catalog's launcher reads etcd's private files, so it runs only the releases of etcd that it was tested with."""

import os
import subprocess

import pytest

from harness import BATON


@pytest.mark.parametrize("release", ["3.4.22", "3.4.230", "3.5.16"])
def test_an_untested_etcd_is_refused_before_its_data_is_touched(tmp_path, release):
    etcd = tmp_path / "etcd"
    etcd.write_text(f"#!/bin/sh\necho 'etcd Version: {release}'\n")
    etcd.chmod(0o755)
    address = "127.0.0.1:7410"
    done = subprocess.run(
        [BATON, "catalog", "--dir", tmp_path / "catalog", "--listen", address, "--members", address, "--insecure"],
        env={**os.environ, "PATH": str(tmp_path)},
        capture_output=True,
        text=True,
        timeout=60,
    )
    assert done.returncode != 0
    assert f"has not been tested with etcd {release}; install etcd 3.4.23" in done.stderr
    assert not (tmp_path / "catalog/etcd").exists()
