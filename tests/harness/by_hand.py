"""Killing nodes that `baton up` has started, and starting them again with other options."""

import os
import signal
import subprocess
from pathlib import Path

from .command import dying


def kill(node):
    """Gives its command line."""
    command = Path(f"/proc/{node['pid']}/cmdline").read_text().split("\0")[:-1]
    with dying(node["name"], [node["pid"]]):
        os.kill(node["pid"], signal.SIGKILL)
    return command


def start(cluster, command):
    """Gives what `kill` takes."""
    with open(cluster.folder / "logs/by-hand.log", "a") as log:
        process = subprocess.Popen(command, env=cluster.processes.env, stdin=subprocess.DEVNULL, stderr=log)
    cluster.by_hand.append(process)
    return {"name": command[1], "pid": process.pid}
