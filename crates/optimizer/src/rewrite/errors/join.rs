//! Errors in joins.
//!
//! A pair has failed if either of its rows has, or if the condition is an error for it. A row with an error for a key
//! could match any row of the other side. To pair it with them all could take for ever, so it is paired with one
//! **placeholder**: a row whose columns all hold that error. It is for the same outer rows, if the join has a
//! [domain](Join::domain).

use arrow::datatypes::DataType;
use baton_plan::{Expr, Join, JoinKind, NodeId, Relation, both, inline};

use super::rows::{Rows, attempt, first_error, is_set, null, only_if, raise};
use crate::rewrite::builder::{Builder, is_null, not};

/// What the planner is told of the share of rows that have an error.
const ERROR_SHARE: f64 = 0.001;

/// One side of a join.
struct Side {
    rows: Rows,
    /// NULL in place of an error.
    keys: Vec<Expr>,
    /// Its half of [`Join::domain`].
    domain: Vec<Expr>,
    /// The error of a row that is paired with a placeholder.
    key_error: Option<Expr>,
}

impl Builder<'_> {
    /// The rows of a join, in several parts.
    pub(super) fn tracked_join(&mut self, left: Rows, right: Rows, join: &Join) -> Vec<Rows> {
        let (of_left, of_right) = (left.columns.clone(), right.columns.clone());
        let (left, right) = (self.side(0, left, &of_right, join), self.side(1, right, &of_left, join));
        if !join.kind.gives_right_columns() {
            return vec![self.tracked_membership(left, right, join)];
        }
        if join.is_subquery {
            return self.tracked_subquery(left, right, join);
        }
        let (mut parts, width) = (vec![self.matches(&left, &right, join)], of_left.len());
        for (at, side, other) in [(0, left, of_right), (1, right, of_left)] {
            let Some(error) = side.key_error else { continue };
            let node = self.filter(side.rows.node, is_set(&error).with_share(ERROR_SHARE));
            let own =
                if is_padded(join.kind, at) { placeholder(&side.rows.columns, &error) } else { side.rows.columns };
            let mut columns = pair(at, own, placeholder(&other, &error));
            for ((left, right), value) in join.domain.iter().zip(side.domain) {
                let positions = left.as_column().into_iter().chain(right.as_column().map(|column| width + column));
                positions.for_each(|position| columns[position] = value.clone());
            }
            parts.push(Rows { node, columns, failure: Some(error) });
        }
        parts
    }

    /// Each left row comes out once, so no row fails that had not. A right row with an error for a key might belong to
    /// any left row, and spoils the right's columns in all of them.
    fn tracked_subquery(&mut self, left: Side, right: Side, join: &Join) -> Vec<Rows> {
        let mut matched = Rows { failure: left.rows.failure.clone(), ..self.matches(&left, &right, join) };
        let in_a_key =
            self.broadcast_within(&mut matched.node, right.rows.node, [&left.domain, &right.domain], right.key_error);
        for column in &mut matched.columns[left.rows.columns.len()..] {
            *column = self.or_error(column.clone(), in_a_key.clone());
        }
        let Some(error) = left.key_error else { return vec![matched] };
        let node = self.filter(left.rows.node, is_set(&error).with_share(ERROR_SHARE));
        let columns = [left.rows.columns, placeholder(&right.rows.columns, &error)].concat();
        vec![matched, Rows { node, columns, failure: left.rows.failure }]
    }

    fn side(&mut self, at: usize, mut rows: Rows, other: &[Expr], join: &Join) -> Side {
        let keys: Vec<Expr> = join.keys.iter().map(|(left, right)| rows.bind([left, right][at])).collect();
        let mut key_error = self.any_error(&keys).map(|error| self.column(&mut rows.node, "key_error", error));
        // The rest of the condition may rule the row out whatever it is paired with.
        if let Some((error, condition)) = key_error.as_ref().zip(join.condition.as_ref()) {
            let (may_hold, _) =
                self.test(&inline(condition, &pair(at, rows.columns.clone(), placeholder(other, error))));
            key_error = Some(self.column(&mut rows.node, "key_error", only_if(may_hold, error.clone())));
        }
        let domain = join.domain.iter().map(|(left, right)| rows.bind([left, right][at])).collect();
        Side { rows, keys: keys.iter().map(attempt).collect(), domain, key_error }
    }

    /// The pairs of rows with good keys, and those of such rows that an outer join keeps without a match.
    fn matches(&mut self, left: &Side, right: &Side, join: &Join) -> Rows {
        let mut nodes = [left, right].map(|side| self.with_good_keys(side));
        let [has_left, has_right] =
            nodes.each_mut().map(|node| self.column(node, "is_present", Expr::literal(true.into())));
        let width = self.graph.width(nodes[0]);
        let (own, other) = (&left.rows, shifted(&right.rows, width));
        let (condition, error) = self.pair_test(join, own, &other).unzip();
        let is_pair = both(has_left, has_right.renumbered(|at| width + at));
        let error = error.flatten().map(|error| only_if(is_pair, error));

        let mut columns = Vec::new();
        for (at, rows) in [own, &other].into_iter().enumerate() {
            // Had the pair not matched, these columns might have been NULL.
            let doubt = first_error([rows.failure.clone(), error.clone()]).filter(|_| is_padded(join.kind, at));
            for (position, column) in rows.columns.iter().enumerate() {
                let is_of_domain = join.domain.iter().any(|(a, b)| [a, b][at].as_column() == Some(position));
                columns.push(self.or_error(column.clone(), doubt.clone().filter(|_| !is_of_domain)));
            }
        }
        let node = self.add_join(join.kind, nodes, [left, right], join, condition);
        Rows { node, columns, failure: first_error([own.failure.clone(), other.failure, error]) }
    }

    /// A semi, anti or mark join. One good pair settles that a row has a match; without one, a failed pair is an error.
    fn tracked_membership(&mut self, left: Side, right: Side, join: &Join) -> Rows {
        let (sides, others) = ([&left, &right], self.with_good_keys(&right));
        let mut node = left.rows.node;
        // The left side gets wider as it goes, which moves the right side's columns.
        let pair_test = |builder: &Self, node: NodeId| {
            let other = shifted(&right.rows, builder.graph.width(node));
            let (may_hold, error) = builder.pair_test(join, &left.rows, &other).unzip();
            (may_hold, error.flatten(), other.failure)
        };
        let all = |first: Option<Expr>, second: Option<Expr>| first.into_iter().chain(second).reduce(both);

        let (may_hold, error, failure) = pair_test(self, node);
        let (has_fallible_condition, error) = (error.is_some(), first_error([failure, error]));
        if error.is_none() && left.key_error.is_none() && right.key_error.is_none() && join.kind != JoinKind::Mark {
            return Rows { node: self.add_join(join.kind, [node, others], sides, join, may_hold), ..left.rows };
        }
        node = self.add_join(
            JoinKind::Mark,
            [node, others],
            sides,
            join,
            all(may_hold.clone(), error.as_ref().map(is_null)),
        );
        let found = self.graph.column(node, self.graph.width(node) - 1);

        let mut in_a_pair = None;
        if let Some(error) = error {
            let (failed, message) = match right.rows.failure.as_ref().filter(|_| !has_fallible_condition) {
                Some(failure) => {
                    let failed = self.filter(others, is_set(failure).with_share(ERROR_SHARE));
                    (failed, self.broadcast_error(&mut node, failed, Some(failure.clone())))
                }
                None => {
                    let condition = all(may_hold, Some(is_set(&error)));
                    let pairs = self.add_join(JoinKind::Inner, [left.rows.node, others], sides, join, condition);
                    (others, self.broadcast_error(&mut node, pairs, Some(error)))
                }
            };
            let (may_hold, error, failure) = pair_test(self, node);
            let condition = all(may_hold, first_error([failure, error]).as_ref().map(is_set));
            node = self.add_join(JoinKind::Mark, [node, failed], sides, join, condition);
            let has_failed_pair = self.graph.column(node, self.graph.width(node) - 1);
            in_a_pair = message.map(|message| only_if(has_failed_pair, message));
        }
        let in_a_key =
            self.broadcast_within(&mut node, right.rows.node, [&left.domain, &right.domain], right.key_error.clone());
        let of_others = first_error([in_a_pair, in_a_key]).map(|error| only_if(not(&found), error));
        let found = self.or_error(found, first_error([left.key_error, of_others]));

        let mut rows = Rows { node, ..left.rows };
        match join.kind {
            JoinKind::Semi => self.keep(&rows, &found),
            JoinKind::Anti => self.keep(&rows, &not(&found)),
            _ => {
                rows.columns.push(found);
                rows
            }
        }
    }

    /// [`Builder::test`], of the join's condition if it has one.
    fn pair_test(&self, join: &Join, left: &Rows, right: &Rows) -> Option<(Expr, Option<Expr>)> {
        Some(self.test(&inline(join.condition.as_ref()?, &[&left.columns[..], &right.columns].concat())))
    }

    fn with_good_keys(&mut self, side: &Side) -> NodeId {
        let Some(error) = &side.key_error else { return side.rows.node };
        self.filter(side.rows.node, is_null(error).with_share(1.0 - ERROR_SHARE))
    }

    fn add_join(
        &mut self,
        kind: JoinKind,
        nodes: [NodeId; 2],
        sides: [&Side; 2],
        like: &Join,
        condition: Option<Expr>,
    ) -> NodeId {
        let mut fields = self.fields(nodes[0]);
        if kind.gives_right_columns() {
            fields.extend(self.fields(nodes[1]));
        } else if kind == JoinKind::Mark {
            fields.push(("has_match".into(), DataType::Boolean));
        }
        let keys = sides[0].keys.iter().cloned().zip(sides[1].keys.iter().cloned()).collect();
        self.add(
            Relation::Join(
                nodes[0],
                nodes[1],
                Join { kind, keys, nulls_match: like.nulls_match, condition, is_subquery: false, domain: vec![] },
            ),
            fields,
        )
    }

    fn column(&mut self, node: &mut NodeId, name: &str, value: Expr) -> Expr {
        self.append(node, vec![(name.into(), value)]).remove(0)
    }
}

/// Whether a join gives NULLs for the side at this position to a row without a match.
fn is_padded(kind: JoinKind, side: usize) -> bool {
    matches!((kind, side), (JoinKind::Full, _) | (JoinKind::Left, 1) | (JoinKind::Right, 0))
}

fn placeholder(like: &[Expr], error: &Expr) -> Vec<Expr> {
    like.iter().map(|column| raise(null(&column.data_type), error.clone())).collect()
}

/// The columns of a pair, of which `own` are those of the side at this position.
fn pair(side: usize, own: Vec<Expr>, other: Vec<Expr>) -> Vec<Expr> {
    if side == 0 { [own, other].concat() } else { [other, own].concat() }
}

/// The right side's rows, as part of pairs whose left side has so many columns.
fn shifted(rows: &Rows, width: usize) -> Rows {
    let shift = |expr: &Expr| expr.renumbered(|at| width + at);
    Rows {
        node: rows.node,
        columns: rows.columns.iter().map(shift).collect(),
        failure: rows.failure.as_ref().map(shift),
    }
}
