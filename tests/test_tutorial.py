"""docs/tutorial.md works as it is written, and prints what it says."""

import re

from harness.manual import blocks, shell

PAGE = "docs/tutorial.md"


def shortened(text):
    """The last digits of `exp` may depend on the system's library."""
    return re.sub(r"(\.\d{6})\d+", r"\1", " ".join(text.split()))


def test_the_tutorial(tmp_path):
    (workflow,) = blocks(PAGE, "yaml")
    (tmp_path / "queue.yaml").write_text(workflow)
    printed = shell("".join(blocks(PAGE, "sh")), tmp_path, PIP_NO_INDEX="1")
    assert len(blocks(PAGE, "text")) == 4
    for shown in blocks(PAGE, "text"):
        assert shortened(shown) in shortened(printed)
