"""In the folder `tests`:

python -m editions.answers freeze EDITION    with BATON=that release; its file is made again only for new expressions
python -m editions.answers compare           writes the lists of those to which this build gives another answer
"""

import hashlib
import json
import lzma
import re
import sys
import tempfile
from pathlib import Path

import pyarrow.parquet as pq

from harness import Cluster
from peers import lines
from peers.engines import Baton, only_in, parts
from peers.table import IDS

HERE = Path(__file__).parent
FROZEN = sorted(HERE.glob("answers-*.json.xz"))


def answers(engine, expressions):
    """For each a digest of its type and its values, or None if it fails."""
    out = engine.run(expressions)[1]
    if out:
        columns = pq.read_table(out).drop_columns(["_version", "id"])
        return [hashlib.sha256(described(it.combine_chunks()).encode()).hexdigest()[:8] for it in columns]
    half = len(expressions) // 2
    return answers(engine, expressions[:half]) + answers(engine, expressions[half:]) if half else [None]


def described(column):
    # The type of a map has its column's name.
    return re.sub(r" \('v\d+'\)", "", str(column.type)) + repr(column.to_pylist())


def answers_by_expression(engine, expressions):
    found = {}
    for part in parts(expressions):
        refusals = engine.refusals(part)
        accepted = [it for it in part if it not in refusals]
        found |= dict(zip(accepted, answers(engine, accepted) if accepted else [], strict=True))
    return found


def freeze(engine, edition):
    written = [it.sql for file in [*lines.FILES, HERE / "more.sql"] for it in lines.read(file)]
    found = answers_by_expression(engine, list(dict.fromkeys(written)))
    for failing in [it for it, answer in found.items() if not answer]:
        if rows := [row for row in IDS if answers(engine, [only_in([row], failing)])[0]]:
            found |= answers_by_expression(engine, [only_in(rows, failing)])
    text = json.dumps({it: answer for it, answer in found.items() if answer}, indent=0)
    (HERE / f"answers-{edition}.json.xz").write_bytes(lzma.compress(text.encode()))


def list_of(frozen):
    return frozen.with_name(frozen.name.replace("answers", "changed-since").replace("json.xz", "txt"))


def changed(engine, frozen):
    """One that this build refuses is left out, as no run can go on with it."""
    before = json.loads(lzma.decompress(frozen.read_bytes()))
    return [it for it, answer in answers_by_expression(engine, list(before)).items() if answer != before[it]]


def main(verb, *arguments):
    with tempfile.TemporaryDirectory() as folder, Cluster(Path(folder) / "cluster", 2) as cluster:
        engine = Baton(cluster, Path(folder))
        if verb == "freeze":
            freeze(engine, *arguments)
        else:
            for frozen in FROZEN:
                list_of(frozen).write_text("".join(f"{it}\n" for it in changed(engine, frozen)))


if __name__ == "__main__":
    main(*sys.argv[1:])
