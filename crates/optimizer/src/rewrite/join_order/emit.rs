//! Writes a tree of joins into the graph, with each equality and condition at the lowest place that it can have.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use baton_plan::{Expr, Graph, Join, JoinKind, Node, NodeId, Relation, both};
use datafusion_expr::Operator;

use super::{
    Tables, Tree,
    join_graph::{Attachment, Connected, JoinGraph},
};
use crate::rewrite::builder::binary;

/// Adds the nodes that take the place of `root`. `moved` has the new position of each table's node.
pub(super) fn emit(graph: &mut Graph, joins: &JoinGraph, tree: &Tree, moved: &[NodeId], root: Node) -> NodeId {
    let (connected, is_tested) = (Connected::none(joins), vec![false; joins.conditions.len()]);
    let rows = Emitter { graph, joins, moved, is_feedback: root.is_feedback, connected, is_tested }.tree(tree);
    let exprs = joins.output.iter().map(|column| graph.column(rows.node, rows.position(*column))).collect();
    graph.add(Node { relation: Relation::Project(rows.node, exprs), ..root })
}

/// A node, with the join graph's number for each of its columns.
struct Rows {
    node: NodeId,
    columns: Vec<usize>,
    tables: Tables,
}

impl Rows {
    fn position(&self, column: usize) -> usize {
        self.columns.iter().position(|own| *own == column).expect("its table has been joined")
    }

    fn bind(&self, value: &Expr) -> Expr {
        value.renumbered(|column| self.position(column))
    }

    /// The columns of a pair. There is no node for them yet.
    fn beside(&self, right: &Self) -> Self {
        Self {
            node: self.node,
            columns: [&self.columns[..], &right.columns].concat(),
            tables: self.tables | right.tables,
        }
    }
}

/// A condition, and the query that it came from.
type Test = (Expr, Arc<str>);

struct Emitter<'a> {
    graph: &'a mut Graph,
    joins: &'a JoinGraph,
    moved: &'a [NodeId],
    is_feedback: bool,
    connected: Connected,
    is_tested: Vec<bool>,
}

impl Emitter<'_> {
    fn tree(&mut self, tree: &Tree) -> Rows {
        let rows = match tree {
            Tree::Table(table) => self.table(*table),
            Tree::Join(sides) => match (self.tree(&sides[0]), &sides[1]) {
                (left, Tree::Table(table)) if let Some(attachment) = &self.joins.tables[*table].attachment => {
                    self.attach(&left, &self.table(*table), attachment)
                }
                (left, right) => {
                    let right = self.tree(right);
                    self.inner_join(&left, &right)
                }
            },
        };
        self.tests(rows.tables).into_iter().fold(rows, |rows, (test, origin)| {
            let (relation, schema) =
                (Relation::Filter(rows.node, rows.bind(&test)), self.graph.nodes[rows.node].schema.clone());
            Rows { node: self.graph.add(Node { relation, schema, origin, is_feedback: self.is_feedback }), ..rows }
        })
    }

    fn table(&self, position: usize) -> Rows {
        let table = &self.joins.tables[position];
        let node = self.moved[table.node];
        Rows { node, columns: (table.first_column..).take(self.graph.width(node)).collect(), tables: 1 << position }
    }

    /// Takes the equalities and conditions that can be tested once `tables` are joined, and have not been.
    fn tests(&mut self, tables: Tables) -> Vec<Test> {
        let mut tests = Vec::new();
        for equality in &self.joins.equalities {
            let [a, b] = equality.operands.map(|operand| &self.joins.operands[operand]);
            if (a.tables | b.tables) & !tables == 0 && self.connected.connect(equality) {
                tests.push((binary(Operator::Eq, &a.value, &b.value), equality.origin.clone()));
            }
        }
        for (condition, is_tested) in self.joins.conditions.iter().zip(&mut self.is_tested) {
            if self.joins.has_tested(condition, tables) && !std::mem::replace(is_tested, true) {
                tests.push((condition.test.clone(), condition.origin.clone()));
            }
        }
        tests
    }

    fn inner_join(&mut self, left: &Rows, right: &Rows) -> Rows {
        let (mut keys, mut origin, pair) = (Vec::new(), None, left.beside(right));
        for equality in &self.joins.equalities {
            let [a, b] = equality.operands.map(|operand| &self.joins.operands[operand]);
            let sides = [(a, b), (b, a)]
                .into_iter()
                .find(|(a, b)| a.tables & !left.tables == 0 && b.tables & !right.tables == 0);
            if let Some((a, b)) = sides.filter(|_| self.connected.connect(equality)) {
                keys.push((left.bind(&a.value), right.bind(&b.value)));
                origin.get_or_insert_with(|| equality.origin.clone());
            }
        }
        // Without a key the join itself tests the pairs, so that it need not make them all. An error there is blamed
        // on the join's query, so it takes only that query's conditions.
        let condition = if keys.is_empty() { self.own_conditions(&pair, &mut origin) } else { None };
        let origin = origin.unwrap_or_else(|| self.graph.nodes[right.node].origin.clone());
        let join =
            Join { kind: JoinKind::Inner, keys, nulls_match: false, condition, is_subquery: false, domain: vec![] };
        Rows { node: self.add_join([left, right], join, origin), ..pair }
    }

    /// Takes the next conditions that are ready for `pair`, as long as they come from one query.
    fn own_conditions(&mut self, pair: &Rows, origin: &mut Option<Arc<str>>) -> Option<Expr> {
        let waiting = self.joins.conditions.iter().zip(&mut self.is_tested).filter(|(_, is_tested)| !**is_tested);
        let ready = waiting.filter(|(condition, _)| self.joins.has_tested(condition, pair.tables));
        let own = ready.take_while(|(it, _)| *origin.get_or_insert_with(|| it.origin.clone()) == it.origin);
        own.map(|(condition, is_tested)| {
            *is_tested = true;
            pair.bind(&condition.test)
        })
        .reduce(both)
    }

    fn attach(&mut self, left: &Rows, right: &Rows, Attachment { join, origin, .. }: &Attachment) -> Rows {
        let mut pair = left.beside(right);
        let keys = join.keys.iter().map(|(a, b)| (left.bind(a), right.bind(b))).collect();
        let condition = join.condition.as_ref().map(|condition| pair.bind(condition));
        if join.kind != JoinKind::Left {
            pair.columns.truncate(left.columns.len());
            let table = &self.joins.tables[right.tables.trailing_zeros() as usize];
            pair.columns.extend((join.kind == JoinKind::Mark).then_some(table.first_column + right.columns.len()));
        }
        Rows { node: self.add_join([left, right], Join { keys, condition, ..join.clone() }, origin.clone()), ..pair }
    }

    fn add_join(&mut self, [left, right]: [&Rows; 2], join: Join, origin: Arc<str>) -> NodeId {
        let mut fields = self.graph.nodes[left.node].schema.fields().to_vec();
        if join.kind.gives_right_columns() {
            fields.extend(self.graph.nodes[right.node].schema.fields().iter().cloned());
        } else if join.kind == JoinKind::Mark {
            fields.push(Field::new("exists", DataType::Boolean, true).into());
        }
        let (relation, schema) = (Relation::Join(left.node, right.node, join), Arc::new(Schema::new(fields)));
        self.graph.add(Node { relation, schema, origin, is_feedback: self.is_feedback })
    }
}
