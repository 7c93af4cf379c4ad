"""Aggregates, windows and `LIMIT`: the operations whose results depend on several rows."""

from collections import defaultdict
from operator import itemgetter

from sqlglot import exp

from .values import ERROR, Row, aggregated, sort


def argument(call, scope):
    """An aggregate's argument, and whether it is `DISTINCT`."""
    if isinstance(call.this, exp.Distinct):
        return scope.value(call.this.expressions[0]), True
    return (lambda row: 1) if isinstance(call.this, exp.Star) else scope.value(call.this), False


def grouped(rows, keys, calls):
    """For each group: its keys, then each of `calls`, which are triples of a name, an argument and `DISTINCT`."""
    groups = defaultdict(list, {} if keys else {(): []})
    for row in rows:
        groups[tuple(key(row.values) for key in keys)].append(row)
    for key, members in groups.items():
        failures = [row.failed or ERROR in key for row in members]
        results = [
            ERROR if any(failures) else aggregated(name, [value(row.values) for row in members], distinct)
            for name, value, distinct in calls
        ]
        yield Row((*key, *results), bool(keys) and all(failures))


def distinct(table):
    return list(grouped(table.rows, [itemgetter(at) for at in range(len(table.columns))], []))


def order_of(clause, scope):
    keys = clause.expressions if clause else []
    return [(scope.value(key.this), bool(key.args.get("desc")), bool(key.args.get("nulls_first"))) for key in keys]


def by_columns(width):
    return [(itemgetter(at), False, False) for at in range(width)]


def first_rows(table, order, limit):
    """The selected columns break ties, so an error in any of them leaves the order open."""
    order = order + by_columns(len(table.columns))
    if any(row.failed or any(key(row.values) is ERROR for key, *_ in order) for row in table.rows):
        return [Row(table.placeholder(), True)] * min(limit, len(table.rows))
    return [Row(values) for values in sort((row.values for row in table.rows), order)[:limit]]


def window(rows, node, scope, width):
    """The result of a window function for each row. The first `width` columns break ties."""
    call, order = node.this, order_of(node.args.get("order"), scope)
    keys = [scope.value(key) for key in node.args.get("partition_by") or []]
    value = argument(call, scope)[0] if call.this and not isinstance(call, exp.Ntile) else lambda row: None
    partitions = defaultdict(list)
    for at, row in enumerate(rows):
        partitions[tuple(key(row.values) for key in keys)].append((*row.values, at))
    results = [ERROR] * len(rows)
    if any(ERROR in key for key in partitions):
        return results
    needed = [value, *(key for key, *_ in order)]
    errors_first = [(lambda row, at=at: row[at] is not ERROR, False, False) for at in range(width)]
    for members in partitions.values():
        if not any(rows[row[-1]].failed or any(it(row) is ERROR for it in needed) for row in members):
            members = sort(members, order + by_columns(width) + errors_first)
            peers = [tuple(key(row) for key, *_ in order) for row in members]
            for row, result in zip(members, _results(node, peers, [value(row) for row in members]), strict=True):
                results[row[-1]] = result
    return results


def _results(node, peers, values):
    call, frame, count = node.this, node.args.get("spec"), len(values)
    ends = {key: at + 1 for at, key in enumerate(peers)}
    starts = {key: at for at, key in reversed(list(enumerate(peers)))}
    groups = {key: number for number, key in enumerate(ends, 1)}
    for at, key in enumerate(peers):
        match call:
            case exp.RowNumber():
                yield at + 1
            case exp.Rank():
                yield starts[key] + 1
            case exp.DenseRank():
                yield groups[key]
            case exp.PercentRank():
                yield starts[key] / max(count - 1, 1)
            case exp.CumeDist():
                yield ends[key] / count
            case exp.Ntile():
                size, larger = divmod(count, call.this.to_py())
                yield 1 + (at // (size + 1) if at < larger * (size + 1) else (at - larger) // size)
            case exp.Lag() | exp.Lead():
                offset = call.args["offset"].to_py() if call.args.get("offset") else 1
                other = at + (offset if isinstance(call, exp.Lead) else -offset)
                yield values[other] if 0 <= other < count else None
            case _ if frame:
                start, end = frame.args["start"], frame.args.get("end")
                first = 0 if start == "UNBOUNDED" else max(at - start.to_py(), 0)
                yield aggregated(call.key, values[first : at + 1 + (end.to_py() if end else 0)])
            case _:
                yield aggregated(call.key, values[: ends[key]])
