"""Random typed expressions that have one right value.

Integers stay far from overflow and are never divided by zero, except where `hazards.py` sees to that.
 Floats are small multiples of a power of two, so
that arithmetic on them is exact in any order and they can serve as keys.
"""

KINDS = ["int", "int", "int", "float", "text", "bool"]
WORDS = ["'a'", "'b'", "''", "'ab'", "'B'", "'é'", "'a rather longer text'"]

# In a form, {int} stands for an expression of that kind.
FORMS = {
    "int": [
        "({int} + {int})",
        "({int} - {int})",
        "(({int} % 100) * ({int} % 100))",
        "({int} // nullif({int}, 0))",
        "({int} // 3)",
        "({int} % 7)",
        "abs({int})",
        "greatest({int}, {int})",
        "least({int}, {int})",
        "CAST(CAST({float} AS DOUBLE) AS BIGINT)",  # The oracles read a constant as a float, whose half goes to even.
        "CAST(length({text}) AS BIGINT)",
    ],
    "float": ["({float} + {float})", "({float} - {int})", "({float} * 0.5)", "abs({float})", "CAST({int} AS DOUBLE)"],
    "text": ["upper({text})", "({text} || {text})", "substr({text}, 1, 2)", "CAST({int} AS VARCHAR)"],
    "bool": [
        "({int} < {int})",
        "({int} >= {int})",
        "({int} = {int})",
        "({int} <> {int})",
        "({float} > {int})",
        "({text} = {text})",
        "({text} < {text})",
        "({text} LIKE 'a%')",
        "({text} IN ('a', '', 'é'))",
        "({int} IN (0, 1, 5))",
        "({int} BETWEEN -3 AND 9)",
        "({int} IS NULL)",
        "({text} IS NOT NULL)",
        "({bool} AND {bool})",
        "({bool} OR {bool})",
        "(NOT {bool})",
    ],
}
FORMS_OF_ANY_KIND = [
    "coalesce({same}, {same})",
    "(CASE WHEN {bool} THEN {same} ELSE {same} END)",
    "(CASE WHEN {bool} THEN {same} END)",
]


def expression(random, columns, kind, depth=2):
    """An expression of `kind` over `columns`, a dict from a column's SQL to its kind."""
    if depth == 0 or random.random() < 0.2:
        names = [name for name in columns if columns[name] == kind]
        if not names or random.random() >= 0.85:
            return _literal(random, kind)
        return random.endanger(random.choice(names)) if kind == "int" else random.choice(names)

    class Operands(dict):
        def __missing__(self, wanted):
            return expression(random, columns, kind if wanted == "same" else wanted, depth - 1)

    return random.choice(FORMS[kind] if random.random() < 0.8 else FORMS_OF_ANY_KIND).format_map(Operands())


def _literal(random, kind):
    choices = {
        "int": [f"CAST({n} AS BIGINT)" for n in (-2, 1000, 70000)] + ["0", "1", "2", "5", "17"],
        "float": ["0.5", "1.25", "10.0"],
        "text": WORDS,
        "bool": ["true", "true", "false"],
    }
    return random.choice(choices[kind])
