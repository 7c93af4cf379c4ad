"""A workflow that has all that a fork or an amendment must get right, and the oracle's answers to changes of it."""

import json
import tempfile
from pathlib import Path

import duckdb

import oracle

from .cases import Case

# `rules` has no `next`, and yet a `next` applies it. `extra` is a column that no rule names at first.
WORKFLOW = """
params: {least: 30}
inputs: {accounts: accounts/, today: "days/{iteration}/"}
loop: {iterations: 24, in_flight: 3}
state:
  knob:
    start: SELECT 0 AS k, 0 AS cents, 0 AS extra
    next: SELECT (k + n + rule_score(rules)) % 50, k, 1 FROM knob CROSS JOIN load
  rules:
    start: SELECT * FROM (VALUES (1, 'cents > 20', 10), (2, 'cents % 3 = 0', 25)) r(rule_id, predicate, weight)
carry:
  totals:
    key: [account]
    start: SELECT account, 0 AS total FROM accounts
    update: SELECT account, total + cents FROM totals JOIN sums USING (account)
steps:
  enriched: SELECT id, account, cents, extra FROM today JOIN accounts USING (account) WHERE cents >= $least
  scored: SELECT id, account, cents, rule_score(rules) AS score FROM enriched
  flagged: >
    SELECT id, account, score, total FROM scored JOIN totals USING (account)
    WHERE score > (SELECT k FROM knob) - 20
  sums: SELECT account, sum(score) AS cents FROM flagged GROUP BY account
  load: SELECT count(*) AS n FROM flagged
sinks:
  queue: {from: flagged, order_by: [id]}
"""
DATA = {
    "accounts/": "SELECT i AS account, i % 4 AS extra FROM range(300) t(i)",
    "days/{iteration}/": "SELECT 1 + i % 24 AS batch, i AS id, i * 7 % 311 AS account, "
    "i * 37 % 101 AS cents FROM range(960) t(i)",
}
CASE = Case("experiments", WORKFLOW, DATA)


def rules(predicate, weight):
    return f"SELECT * FROM (VALUES (7, '{predicate}', {weight}), (3, 'cents > 90', 5)) r(rule_id, predicate, weight)"


def given(folder, table, query, ending="csv"):
    """`--state`, with the rows of a query."""
    file = Path(tempfile.mkdtemp(dir=folder), f"rows.{ending}")
    duckdb.connect().execute(f"COPY ({query}) TO '{file}'")
    return f"--state={table}={file}"


def answers(client, *command):
    return [json.loads(line) for line in client.command(*command, "--json").stdout.splitlines()]


def check_output(client, run, data, *, after=0, workflow=WORKFLOW, **changes):
    """The run ends with the versions `after` this one of the sequential program, given `oracle.run`'s `changes`."""
    folder = Path(tempfile.mkdtemp(dir=data.parent))
    oracle.run(oracle.Workflow.parse(workflow), data, folder / "want", **changes)
    for file in folder.glob("want/*/*/*"):
        if int(file.stem) <= after:
            file.unlink()
    client.command("results", run, "--out", folder / "got", "--follow")
    oracle.compare(folder / "want", folder / "got")
    return oracle.read_output(folder / "got")
