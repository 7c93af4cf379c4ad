"""docs/tutorial.md works as it is written, and prints what it says."""

import os
import re
import subprocess
import sys

from harness import BATON, ROOT, Processes


def blocks(language):
    return re.findall(f"```{language}\n(.*?)```", (ROOT / "docs/tutorial.md").read_text(), re.DOTALL)


def shortened(text):
    """The last digits of `exp` may depend on the system's library."""
    return re.sub(r"(\.\d{6})\d+", r"\1", " ".join(text.split()))


def test_the_tutorial(tmp_path):
    (workflow,) = blocks("yaml")
    (tmp_path / "queue.yaml").write_text(workflow)
    path = os.pathsep.join([str(BATON.parent), os.path.dirname(sys.executable), os.environ["PATH"]])
    with Processes(PATH=path, PIP_NO_INDEX="1") as processes:
        command = ["bash", "-ec", "".join(blocks("sh"))]
        done = subprocess.run(command, cwd=tmp_path, env=processes.env, stdout=subprocess.PIPE, text=True, check=True)
    assert len(blocks("text")) == 3
    for shown in blocks("text"):
        assert shortened(shown) in shortened(done.stdout)
