"""Evaluates a query clause by clause, for every row."""

from sqlglot import exp

from . import groups
from .expressions import Scope, operands, positions
from .joins import Matcher, as_key, join, kept
from .values import ERROR, Row, Table, aggregated, settled_by


class Query:
    """`tables` are those that a query may read, and `parameters` has `iteration` and `last`.

    In a correlated subquery, `outer` has the columns and the values of the outer row.
    """

    def __init__(self, tables, parameters, outer=((), ())):
        self.tables, self.parameters, self.outer = tables, parameters, outer

    def rows(self, node):
        match node:
            case exp.Table():
                return self.tables[node.name].named(node.alias_or_name)
            case exp.Subquery():
                return self.rows(node.this).named(node.alias, node.alias_column_names)
            case exp.Values():
                value = Scope(self, []).value
                rows = [Row(tuple(value(cell)(()) for cell in row.expressions)) for row in node.expressions]
                return Table([], rows).named(node.alias, node.alias_column_names)
            case exp.Union():
                left, right = self.rows(node.left), self.rows(node.right)
                both = Table(left.columns, left.rows + right.rows)
                return Table(both.columns, groups.distinct(both)) if node.args["distinct"] else both
        return self._select(node)

    def _select(self, node):
        table = self._from(node)
        holds = Scope(self, table.columns).all_of(_where(node))
        table, scope = self._grouped(node, kept(table, holds))
        table = self._projected(node, self._with_windows(node, table, scope), scope)
        if node.args.get("distinct"):
            table = Table(table.columns, groups.distinct(table))
        if limit := node.args.get("limit"):
            order = groups.order_of(node.args["order"], Scope(self, table.columns))
            table = Table(table.columns, groups.first_rows(table, order, limit.expression.to_py()))
        return table

    def _from(self, node):
        table = self.rows(node.args["from_"].this) if node.args.get("from_") else Table([], [Row(())])
        clauses = node.args.get("joins", [])
        kinds = [it.kind if it.kind in ("SEMI", "ANTI") else it.side or "INNER" for it in clauses]
        for at, (clause, kind) in enumerate(zip(clauses, kinds, strict=True)):
            right, conditions = self.rows(clause.this), operands(clause.args.get("on"))
            if kind == "INNER" and not {"RIGHT", "FULL"} & set(kinds[at:]):
                conditions += [it for it in _where(node) if as_key(it, table.columns, right.columns)]
            table = join(self, table, right, kind, conditions)
        return table

    def _grouped(self, node, table):
        scope, having = Scope(self, table.columns), node.args.get("having")
        calls = [it for it in _own(node, exp.AggFunc) if not isinstance(it.parent, exp.Window)]
        keys = node.args["group"].expressions if node.args.get("group") else []
        keys = [node.expressions[key.to_py() - 1].unalias() if key.is_int else key for key in keys]
        if not keys and not calls:
            return table, scope
        rows = groups.grouped(
            table.rows, [scope.value(key) for key in keys], [(it.key, *groups.argument(it, scope)) for it in calls]
        )
        table = Table([("", "")] * len(keys + calls), list(rows))
        scope = Scope(self, table.columns, {it: at for at, it in enumerate(keys + calls)})
        return kept(table, scope.all_of(operands(having and having.this))), scope

    def _with_windows(self, node, table, scope):
        """Appends the result of each window function to the rows, and tells `scope` where it is."""
        rows, width = table.rows, len(table.columns)
        for at, call in enumerate(_own(node, exp.Window), width):
            results = groups.window(rows, call, scope, width)
            rows = [Row((*row.values, result), row.failed) for row, result in zip(rows, results, strict=True)]
            scope.computed[call] = at
        return Table(table.columns, rows)

    def _projected(self, node, table, scope):
        items, unnested = [], None
        for item in node.expressions:
            if item.is_star:
                wanted = item.table if isinstance(item, exp.Column) else None
                items += [exp.column(name, alias) for alias, name in table.columns if wanted in (None, alias)]
            elif isinstance(call := item.unalias(), exp.Explode):
                unnested = len(items)
                items.append(exp.alias_(call.this, item.alias))
            else:
                items.append(item)
        values = [scope.value(item) for item in items]
        rows = [Row(tuple(value(row.values) for value in values), row.failed) for row in table.rows]
        if unnested is not None:
            rows = [part for row in rows for part in _unnested(row, unnested)]
        return Table([("", item.alias_or_name) for item in items], rows)

    def subquery(self, node, outer):
        """`EXISTS`, `IN` or a scalar subquery, as a function of the outer row's values."""
        select = node.args["query"].this if isinstance(node, exp.In) else node.this
        if _is_deeply_correlated(node, select):
            return lambda values: self._for_outer_row(node, select, outer, values)
        if isinstance(node, exp.In):
            return self._membership(node, outer, self.rows(select).named("__list", ["item"]))
        inner = self._from(select)
        matcher = Matcher(self, outer.columns, inner, _where(select))
        if isinstance(node, exp.Exists):
            return matcher.has_match
        if all(positions(it, inner.columns) or it.name.startswith("__") for it in select.find_all(exp.Column)):
            value = _only_value(self.rows(select).rows)
            return lambda values: value
        # A row with an error for a key might belong to any outer row.
        if matcher.with_bad_keys:
            return lambda values: ERROR
        call = select.expressions[0]
        argument, _ = groups.argument(call, Scope(self, inner.columns))

        def total(values):
            pairs = [(inner.rows[at], holds) for at, holds in matcher.pairs(values)]
            if matcher.has_bad_key(values) or any(row.failed or holds is ERROR for row, holds in pairs):
                return ERROR
            return aggregated(call.key, [argument(row.values) for row, _ in pairs])

        return total

    def _for_outer_row(self, node, select, scope, values):
        columns, earlier = self.outer
        own = ([*scope.columns, *columns], (*values[: len(scope.columns)], *earlier))
        table = Query(self.tables, self.parameters, own).rows(select)
        if isinstance(node, exp.In):
            return self._membership(node, scope, table.named("__list", ["item"]))(values)
        if isinstance(node, exp.Exists):
            return settled_by(True, (ERROR if row.failed else True for row in table.rows))
        return _only_value(table.rows)

    def _membership(self, node, outer, items):
        value, equality = outer.value(node.this), exp.column("item", "__value").eq(exp.column("item", "__list"))
        matcher = Matcher(self, [("__value", "item")], items, [equality])
        is_whole_condition = isinstance(node.find_ancestor(exp.Where, exp.Not, exp.Or, exp.Select), exp.Where)
        has_failed, has_null = any(row.failed for row in items.rows), any(row.values == (None,) for row in items.rows)

        def is_member(values):
            if (found := matcher.has_match((own := value(values),))) or is_whole_condition:
                return found
            return ERROR if has_failed else None if items.rows and (own is None or has_null) else False

        return is_member


def _is_deeply_correlated(node, select):
    """Whether a subquery names an outer table, and is more than a join whose condition is the subquery's `WHERE`."""
    own = {it.alias_or_name for it in select.find_all(exp.Table, exp.Subquery)}
    outer = [it for it in select.find_all(exp.Column) if it.table and it.table not in own]
    is_in_where = all(it.find_ancestor(exp.Where, exp.Select) is select.args.get("where") for it in outer)
    return bool(outer) and (isinstance(node, exp.In) or not is_in_where or bool(select.args.get("having")))


def _only_value(rows):
    return ERROR if len(rows) > 1 or any(row.failed for row in rows) else rows[0].values[0] if rows else None


def _where(node):
    return operands(node.args["where"].this) if node.args.get("where") else []


def _own(select, kind):
    """The distinct expressions of a kind that belong to this query, and not to one inside it."""
    return list(dict.fromkeys(it for it in select.find_all(kind) if it.find_ancestor(exp.Select) is select))


def _unnested(row, at):
    before, items, after = row.values[:at], row.values[at], row.values[at + 1 :]
    return [Row(row.values, True)] if items is ERROR else [Row((*before, it, *after), row.failed) for it in items or ()]
