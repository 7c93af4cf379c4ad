"""Reads a file of expressions. tests/README.md describes the format."""

import re
from dataclasses import dataclass
from pathlib import Path

FILES = sorted(Path(__file__).with_name("expressions").glob("*.sql"))


@dataclass(frozen=True)
class Expression:
    sql: str
    note: str


def read(path):
    lists, expressions = {}, []

    def expand(text):
        choice = re.search(r"\{\{(.*?)\}\}(?!\})|@[a-z_]+", text)
        if not choice:
            return [text]
        options = (choice[1] or lists[choice[0]]).split(" ; ")
        return [it for option in options for it in expand(text[: choice.start()] + option + text[choice.end() :])]

    for line in path.read_text().splitlines():
        if named := re.fullmatch(r"(@[a-z_]+) = (.*)", line):
            lists[named[1]] = named[2]
        elif line and not line.startswith("--"):
            template, _, note = line.partition(" -- ")
            expressions += [Expression(sql, note) for sql in expand(template)]
    return list(dict.fromkeys(expressions))
