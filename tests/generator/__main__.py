import sys
from pathlib import Path

sys.path[0] = str(Path(__file__).resolve().parent.parent)

from generator import random_case  # noqa: E402

print(random_case(int(sys.argv[1])), end="")
