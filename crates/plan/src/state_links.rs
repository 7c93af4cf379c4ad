//! Which rows of a state table a node's rows were joined with, as far as the workflow's own equalities prove it.

use std::collections::{BTreeMap, BTreeSet};

use datafusion_common::ScalarValue;
use datafusion_expr::Operator;
use serde::{Deserialize, Serialize};

use crate::{Expr, ExprKind, Graph, JoinKind, NodeId, Relation};

/// Each state row that a row was joined with has that row's value here. NULLs count as equal.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StateLink {
    /// A column of the state table.
    pub state: Compared,
    /// A column of the node.
    pub row: Compared,
}

/// A column, and what is done to its values before they are compared.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Compared {
    /// Its position.
    pub column: usize,
    /// In order.
    pub conversions: Vec<Conversion>,
}

/// One step towards a common type.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Conversion {
    /// A cast to the Arrow type of this name.
    To(String),
    /// A product of decimals. That is how times of different units are compared.
    Times(i128),
}

/// What a node's rows have had to do with one state table.
#[derive(Clone, Default)]
struct Reach {
    /// `None` if no state row was joined with the row itself.
    links: Option<BTreeSet<StateLink>>,
    /// The joins that last chose those state rows.
    chosen_by: BTreeSet<NodeId>,
    /// The same, for state rows that came with the other rows of a group, a window or a `LIMIT`.
    chosen_for_others_by: BTreeSet<NodeId>,
}

/// By state table.
type Reaches = BTreeMap<usize, Reach>;

/// Two values that are equal.
type Equality = [Compared; 2];

impl Graph {
    /// The links of a node with each state table. Where there is none, any of the table's rows may have had a say.
    pub fn state_links(&self, node: NodeId) -> Vec<Vec<StateLink>> {
        let (mut nodes, from_state) = (Vec::new(), self.columns_from_state());
        for (id, from_state) in from_state[..=node].iter().enumerate() {
            nodes.push(self.reaches(id, &nodes, from_state));
        }
        // A row that is ranked among others was still judged by its own threshold, if they were by theirs in the same
        // join. Any other total over the state is a threshold of its own.
        let is_peers = |reach: &Reach, id: &NodeId| {
            reach.chosen_by.contains(id) && !matches!(self.nodes[*id].relation, Relation::State(_))
        };
        let links = |table| {
            let reach = nodes[node].get(&table)?;
            reach.links.clone().filter(|_| reach.chosen_for_others_by.iter().all(|id| is_peers(reach, id)))
        };
        (0..self.state.len()).map(|table| links(table).into_iter().flatten().collect()).collect()
    }

    /// `from_state` says which of the node's own columns are computed from the state's.
    fn reaches(&self, id: NodeId, nodes: &[Reaches], from_state: &[bool]) -> Reaches {
        let each = |input: &NodeId, change: &dyn Fn(&mut Reach)| {
            let mut reaches = nodes[*input].clone();
            reaches.values_mut().for_each(change);
            reaches
        };
        match &self.nodes[id].relation {
            Relation::Input(_) | Relation::Carried(_) | Relation::Values(_) | Relation::NewestState(_) => {
                Reaches::new()
            }
            Relation::State(table) => {
                let columns = (0..self.width(id)).map(|column| Compared { column, conversions: Vec::new() });
                let own = columns.map(|row| StateLink { state: row.clone(), row });
                [(*table, Reach { links: Some(own.collect()), chosen_by: [id].into(), ..Reach::default() })].into()
            }
            Relation::Single(input) => nodes[*input].clone(),
            Relation::Project(input, exprs) => each(input, &|reach| reach.links = reach.projected(exprs)),
            Relation::Filter(input, condition) => each(input, &|reach| reach.equate(id, &equalities(condition))),
            Relation::Unnest(input, lists) => each(input, &|reach| {
                reach.links.iter_mut().for_each(|links| links.retain(|link| !lists.contains(&link.row.column)));
            }),
            Relation::Top(input, _) => each(input, &|reach| reach.group(id, &[], &[])),
            Relation::Window(input, window) => {
                each(input, &|reach| reach.group(id, &window.partition_by, &from_state[self.width(*input)..]))
            }
            Relation::Aggregate(input, groups) => each(input, &|reach| {
                reach.group(id, &groups.keys, &from_state[groups.keys.len()..]);
                reach.links = reach.projected(&groups.keys).filter(|links| !links.is_empty());
                if reach.links.is_none() {
                    reach.chosen_by.clear();
                }
            }),
            Relation::Union(inputs) => {
                let mut all = merged(inputs.iter().map(|input| nodes[*input].clone()));
                for (table, reach) in &mut all {
                    // A row does not tell which branch it came from.
                    if inputs.iter().any(|input| nodes[*input].get(table).is_none_or(|it| it.links.is_none())) {
                        reach.links = Some(BTreeSet::new());
                    }
                }
                all
            }
            Relation::Join(left, right, join) => {
                let offset = self.width(*left);
                let key = |(left, right)| {
                    Some([operand(left)?, operand(right).map(|it| Compared { column: offset + it.column, ..it })?])
                };
                let mut equal = Vec::from_iter(join.keys.iter().filter_map(|(left, right)| key((left, right))));
                equal.extend(join.condition.iter().flat_map(equalities));
                // A side's rows that come out without a match have been equal to nothing.
                let left = each(left, &|reach| {
                    if matches!(join.kind, JoinKind::Inner | JoinKind::Right | JoinKind::Semi) {
                        reach.equate(id, &equal);
                    }
                });
                let right = each(right, &|reach| {
                    let moved = |link: StateLink| link.at(offset + link.row.column);
                    reach.links = reach.links.take().map(|links| links.into_iter().map(moved).collect());
                    if !join.kind.keeps_right_rows() {
                        reach.equate(id, &equal);
                    }
                });
                let mut both = merged([left, right]);
                for links in both.values_mut().flat_map(|reach| &mut reach.links) {
                    links.retain(|link| link.row.column < offset || join.kind.gives_right_columns());
                }
                both
            }
        }
    }
}

impl StateLink {
    fn at(&self, column: usize) -> Self {
        Self { state: self.state.clone(), row: Compared { column, ..self.row.clone() } }
    }
}

impl Reach {
    fn projected(&self, exprs: &[Expr]) -> Option<BTreeSet<StateLink>> {
        let (links, mut kept) = (self.links.as_ref()?, BTreeSet::new());
        for (column, expr) in exprs.iter().enumerate() {
            let of_it =
                links.iter().filter(|link| matches!(expr.kind, ExprKind::Column(read) if read == link.row.column));
            kept.extend(of_it.map(|link| link.at(column)));
        }
        Some(kept)
    }

    fn group(&mut self, node: NodeId, keys: &[Expr], results_from_state: &[bool]) {
        if self.projected(keys).is_some_and(|links| links.is_empty()) {
            self.chosen_for_others_by.extend(&self.chosen_by);
            // It hands one row the state's values of others, and so chooses state rows as a join does.
            self.chosen_for_others_by.extend(results_from_state.contains(&true).then_some(node));
        }
    }

    fn equate(&mut self, node: NodeId, equalities: &[Equality]) {
        let Some(links) = &mut self.links else { return };
        for [from, to] in equalities.iter().flat_map(|[a, b]| [[a, b], [b, a]]) {
            for StateLink { mut state, row } in
                Vec::from_iter(links.iter().filter(|it| it.row.column == from.column).cloned())
            {
                let Some(further) = from.conversions.strip_prefix(&row.conversions[..]) else { continue };
                self.chosen_by = [node].into();
                if !links.iter().any(|known| (known.state.column, known.row.column) == (state.column, to.column)) {
                    state.conversions.extend_from_slice(further);
                    links.insert(StateLink { state, row: to.clone() });
                }
            }
        }
    }
}

/// A table that is read in several ways keeps the links that hold for all of them.
fn merged(inputs: impl IntoIterator<Item = Reaches>) -> Reaches {
    let mut all = Reaches::new();
    for (table, reach) in inputs.into_iter().flatten() {
        let so_far = all.entry(table).or_default();
        so_far.links = [so_far.links.take(), reach.links].into_iter().flatten().reduce(|a, b| &a & &b);
        so_far.chosen_by.extend(reach.chosen_by);
        so_far.chosen_for_others_by.extend(reach.chosen_for_others_by);
    }
    all
}

/// Those that hold wherever the condition is true.
fn equalities(condition: &Expr) -> Vec<Equality> {
    match &condition.kind {
        ExprKind::Binary(Operator::And, left, right) => [equalities(left), equalities(right)].concat(),
        ExprKind::Binary(Operator::Eq | Operator::IsNotDistinctFrom, left, right) => {
            Vec::from_iter(operand(left).zip(operand(right)).map(Equality::from))
        }
        _ => Vec::new(),
    }
}

fn operand(expr: &Expr) -> Option<Compared> {
    let (value, conversion) = match &expr.kind {
        ExprKind::Column(column) => return Some(Compared { column: *column, conversions: Vec::new() }),
        ExprKind::Cast(value) | ExprKind::TryCast(value) => (value, Conversion::To(expr.data_type.to_string())),
        ExprKind::Binary(Operator::Multiply, value, factor)
            if let ExprKind::Literal(ScalarValue::Decimal128(Some(number), 38, 0)) = factor.kind
                && [&value.data_type, &expr.data_type] == [&factor.data_type; 2] =>
        {
            (value, Conversion::Times(number))
        }
        _ => return None,
    };
    let mut compared = operand(value)?;
    compared.conversions.push(conversion);
    Some(compared)
}
