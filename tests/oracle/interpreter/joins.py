"""Joins, and the subqueries that ask whether a row has a match."""

from collections import defaultdict

from sqlglot import exp

from .expressions import Scope, positions
from .values import ERROR, Row, Table, settled_by


def reads_only(node, columns):
    """Whether an expression names a column, and only some of these."""
    named = [column for column in node.find_all(exp.Column) if not column.name.startswith("__")]
    return bool(named) and not node.find(exp.Select, exp.Anonymous) and all(positions(it, columns) for it in named)


def as_key(condition, left, right):
    """The two sides of a condition, the left table's first, if it is an equality between the tables."""
    if isinstance(condition, exp.EQ):
        for one, other in ((condition.left, condition.right), (condition.right, condition.left)):
            if reads_only(one, left) and reads_only(other, right):
                return one, other
    return None


class Matcher:
    """Finds the rows of `right` that go with a row which has the `left` columns."""

    def __init__(self, query, left, right, conditions):
        keys = [as_key(condition, left, right.columns) for condition in conditions]
        rest = [condition for condition, key in zip(conditions, keys, strict=True) if not key]
        self.rest = Scope(query, left + right.columns).all_of(rest)
        self.keys = [Scope(query, left).value(key[0]) for key in keys if key]
        self.right, self.by_key, self.with_bad_keys = right, defaultdict(list), []
        right_keys = [Scope(query, right.columns).value(key[1]) for key in keys if key]
        for at, row in enumerate(right.rows):
            key = tuple(value(row.values) for value in right_keys)
            if ERROR in key and self.rest((ERROR,) * len(left) + row.values) is not False:
                self.with_bad_keys.append(at)
            elif ERROR not in key and None not in key:
                self.by_key[key].append(at)

    def has_bad_key(self, values):
        is_bad = any(key(values) is ERROR for key in self.keys)
        return is_bad and self.rest(values + self.right.placeholder()) is not False

    def pairs(self, values):
        """The position of each row that may match, and the outcome of the condition: true or an error."""
        for at in self.by_key.get(tuple(key(values) for key in self.keys), ()):
            if (holds := self.rest(values + self.right.rows[at].values)) is not False:
                yield at, holds

    def has_match(self, values):
        if self.has_bad_key(values):
            return ERROR
        outcomes = [ERROR if self.right.rows[at].failed else holds for at, holds in self.pairs(values)]
        return settled_by(True, outcomes + [ERROR] * bool(self.with_bad_keys))


def kept(table, condition):
    """The rows of which a condition is true, and as failed rows those for which it is an error."""
    outcomes = ((row, condition(row.values)) for row in table.rows)
    return Table(table.columns, [Row(row.values, row.failed or it is ERROR) for row, it in outcomes if it])


def join(query, left, right, kind, conditions):
    """`kind` is INNER, LEFT, RIGHT, FULL, SEMI or ANTI."""
    matcher = Matcher(query, left.columns, right, conditions)
    if kind in ("SEMI", "ANTI"):
        return kept(left, lambda row: ERROR if (it := matcher.has_match(row)) is ERROR else it == (kind == "SEMI"))
    pads_left, pads_right = kind in ("RIGHT", "FULL"), kind in ("LEFT", "FULL")

    def part(row, is_padded, has_failed):
        """One side of a pair. Where a failed pair might have had NULLs instead, its values are errors."""
        return (ERROR,) * len(row.values) if is_padded and (row.failed or has_failed) else row.values

    rows, matched = [], set(matcher.with_bad_keys)
    for own in left.rows:
        if matcher.has_bad_key(own.values):
            rows.append(Row(part(own, pads_left, True) + right.placeholder(), True))
            continue
        pairs = list(matcher.pairs(own.values))
        for at, holds in pairs:
            other, has_failed = right.rows[at], holds is ERROR
            values = part(own, pads_left, has_failed) + part(other, pads_right, has_failed)
            rows.append(Row(values, own.failed or other.failed or has_failed))
            matched.add(at)
        if pads_right and not pairs:
            rows.append(Row(part(own, pads_left, False) + (None,) * len(right.columns), own.failed))
    rows += [Row(left.placeholder() + part(right.rows[at], pads_right, True), True) for at in matcher.with_bad_keys]
    for at, other in enumerate(right.rows):
        if pads_left and at not in matched:
            rows.append(Row((None,) * len(left.columns) + part(other, pads_right, False), other.failed))
    return Table(left.columns + right.columns, rows)
