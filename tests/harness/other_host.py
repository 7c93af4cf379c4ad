"""The variables that make a process seem to run on another host, with another clock."""

import subprocess
from pathlib import Path

from .data import made_once


def on_host(cache, name, clock_ahead_s=0):
    def compile_into(folder):
        folder.mkdir()
        source = Path(__file__).with_name("other_host.c")
        subprocess.run(["cc", "-shared", "-fPIC", source, "-o", folder / "other_host.so"], check=True)

    library = made_once(cache / "other-host", compile_into) / "other_host.so"
    return {"LD_PRELOAD": str(library), "FAKE_HOST_NAME": name, "FAKE_CLOCK_AHEAD_S": str(clock_ahead_s)}
