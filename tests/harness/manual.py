"""The examples that the manual prints."""

import os
import re
import subprocess
import sys

from . import BATON, ROOT, Processes


def blocks(page, language):
    found = re.findall(r"```(\w*)\n(.*?)```", (ROOT / page).read_text(), re.DOTALL)
    return [text for written_in, text in found if written_in == language]


def shell(script, folder, **variables):
    """Stops at the first command that fails, and returns what was printed."""
    path = os.pathsep.join([str(BATON.parent), os.path.dirname(sys.executable), os.environ["PATH"]])
    with Processes(PATH=path, **variables) as processes:
        command = ["bash", "-ec", script]
        done = subprocess.run(command, cwd=folder, env=processes.env, stdout=subprocess.PIPE, text=True, check=True)
    return done.stdout
