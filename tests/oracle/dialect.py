"""Turns a workflow's SQL, which is DataFusion's, into DuckDB SQL with the same meaning.

Only differences that tests meet are bridged. DuckDB leaves tied rows in any order, so a test of ties spells the
tie-break out for the oracle.
"""

import datetime
import re

SETTINGS = ["SET integer_division = true"]
INTEGER_TYPES = {"TINYINT", "SMALLINT", "INT", "INTEGER", "BIGINT"}

_TOKEN = re.compile(
    r"""
      '(?:[^']|'')*' | "[^"]*"            # text and quoted names
    | --[^\n]* | /\*.*?\*/                # comments
    | \d+(?:\.\d*)?(?:[eE][-+]?\d+)?\b    # numbers
    | \$?\w+ | [<>=!|:~]+ | // | \S           # words and signs
    """,
    re.VERBOSE | re.DOTALL,
)
_RULE_FUNCTIONS = ("rule_score", "rules_hit")


def translate(sql, params=None):
    """The query in DuckDB's dialect. `$iteration`, `$last` and the rule functions stay for `bind`."""
    out = []
    for token in _tokens(sql):
        word = token.upper()
        if re.fullmatch(r"\d+\.\d*", token):
            token += "e0"  # A column of 0.5 is a DOUBLE. test_numbers.py and test_peers.py check that it is exact.
        elif token[0] == "$" and token[1:] in (params or {}):
            token = _constant(params[token[1:]])
        elif word in ("SEMI", "ANTI") and out[-1].upper() == "LEFT":
            out.pop()
        out.append(token)
    return " ".join(out)


def _constant(value):
    kind = {bool: "BOOLEAN", int: "BIGINT", float: "DOUBLE", datetime.date: "DATE", str: "VARCHAR"}[type(value)]
    return "CAST('" + str(value).replace("'", "''") + f"' AS {kind})"


def cast_whole(expression, to):
    """The cast of a `next` or an `update`, which must not round for an integer or a decimal."""
    if to.upper().startswith("DECIMAL"):
        is_rounded = f"TRY_CAST({expression} AS DOUBLE) <> CAST(CAST({expression} AS {to}) AS DOUBLE)"
        return f"(CASE WHEN {is_rounded} THEN error('a decimal is rounded') ELSE CAST({expression} AS {to}) END)"
    if to.upper() not in INTEGER_TYPES:
        return f"CAST({expression} AS {to})"
    has_fraction = f"TRY_CAST({expression} AS DOUBLE) % 1 <> 0"
    return f"(CASE WHEN {has_fraction} THEN error('a fraction is cut off') ELSE CAST({expression} AS {to}) END)"


def bind(sql, iteration, last, expand_rules):
    """Fills in one iteration's parameters. `expand_rules(function, table)` gives the SQL for a call on a rule set."""

    def fill(match):
        if match["function"]:
            return expand_rules(match["function"].lower(), match["table"].lower())
        return {"$iteration": f"CAST({iteration} AS BIGINT)", "$last": str(last)}.get(match[0], match[0])

    calls = rf"\b(?P<function>{'|'.join(_RULE_FUNCTIONS)})\s*\(\s*(?P<table>\w+)\s*\)"
    return re.sub(rf"'(?:[^']|'')*'|\$\w+|{calls}", fill, sql, flags=re.IGNORECASE)


def names_read(sql):
    """The tables, rule sets and parameters that a translated query reads; a table read twice is there twice."""
    tokens = [token.lower().strip('"') for token in _tokens(sql)]
    names = [token for token in tokens if token.startswith("$")]
    local = {name for name, *rest in zip(tokens, tokens[1:], tokens[2:], strict=False) if rest == ["as", "("]}
    in_from = [False]  # For each open bracket: does a comma here bring another table?
    for before, token, after in zip(["", *tokens], tokens, tokens[1:], strict=False):
        if token == "(":
            in_from.append(False)
            names += [after] if before in _RULE_FUNCTIONS else []
        elif token == ")":
            in_from.pop()
        elif token in ("select", "where", "group", "order", "having", "window") or before == "distinct":
            in_from[-1] = False
        elif token in ("from", "join") or (token == "," and in_from[-1]):
            in_from[-1] = True
            names.append(after)
    return [name for name in names if name not in local]


def _tokens(sql):
    return [token for token in _TOKEN.findall(sql) if not token.startswith(("--", "/*"))]
