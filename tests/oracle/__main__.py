"""The oracle as a command: `python tests/oracle run ...` and `python tests/oracle diff ...`."""

import argparse
import sys
import time
from pathlib import Path

sys.path[0] = str(Path(__file__).resolve().parent.parent)

import oracle  # noqa: E402


def run(options):
    began = time.perf_counter()
    workflow = oracle.Workflow.parse(options.file.read_text())
    last = oracle.run(workflow, options.data, options.out, views=options.views, threads=options.threads)
    print(f"{last} iterations in {time.perf_counter() - began:.2f} s")


def diff(options):
    print(f"same: {oracle.compare(options.want, options.got, exact=options.exact)} rows")


def main():
    parser = argparse.ArgumentParser(prog="oracle", description=oracle.__doc__)
    commands = parser.add_subparsers(required=True)
    command = commands.add_parser("run", help="write the answer, laid out like `baton run --out`")
    command.add_argument("file", type=Path)
    command.add_argument("--data", type=Path, required=True)
    command.add_argument("--out", type=Path, required=True)
    command.add_argument("--views", action="store_true", help="recompute a shared step for each reader")
    command.add_argument("--threads", type=int)
    command.set_defaults(act=run)
    command = commands.add_parser("diff", help="exit 0 if two outputs agree, row for row")
    command.add_argument("want", type=Path)
    command.add_argument("got", type=Path)
    command.add_argument("--exact", action="store_true", help="the same types, and floats to the last bit")
    command.set_defaults(act=diff)
    options = parser.parse_args()
    try:
        options.act(options)
    except (oracle.Difference, oracle.IterationFailed) as error:
        sys.exit(str(error))


main()
