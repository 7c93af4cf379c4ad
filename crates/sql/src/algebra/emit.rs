//! Writes a query's operators into the graph, with positions for columns.

use std::{collections::HashMap, sync::Arc};

use arrow::datatypes::{Field, Schema, SchemaRef};
use baton_plan::{Aggregation, Expr, ExprKind, Fallibility, Join, JoinKind, Node, NodeId, Relation};
use datafusion_expr::Operator as Comparison;

use super::{
    Column, Op, Rel,
    expr::{Substitution, all, behind_guards, equates_columns, substituted},
    joins::{Key, connected_order, join_all},
    rel::Operator,
};

/// Adds the nodes of one query.
pub struct Emitter<'a> {
    nodes: &'a mut Vec<Node>,
    origin: Arc<str>,
    is_feedback: bool,
    /// By address; holding the operator keeps the address from being used again.
    emitted: HashMap<*const Operator, (Rel, NodeId)>,
    /// Equal operators become one node, so a `WITH` query that is read twice runs once.
    added: HashMap<(Relation, SchemaRef), NodeId>,
}

impl<'a> Emitter<'a> {
    pub fn new(nodes: &'a mut Vec<Node>, origin: &str, is_feedback: bool) -> Self {
        Self { nodes, origin: origin.into(), is_feedback, emitted: HashMap::new(), added: HashMap::new() }
    }

    /// A node that has exactly `values`, under the names in `schema`.
    pub fn project(&mut self, rel: &Rel, values: &[Expr], schema: SchemaRef) -> NodeId {
        if let Op::Extend(input, computed) = &rel.op
            && values.iter().all(|value| matches!(value.kind, ExprKind::Column(_)))
        {
            let computed: Substitution = computed.iter().map(|(column, value)| (column.id, value.clone())).collect();
            let values: Vec<_> = values.iter().map(|value| substituted(value, &computed)).collect();
            return self.project(input, &values, schema);
        }
        let input = self.emit(rel);
        if self.nodes[input].schema == schema && rel.columns.iter().map(Column::expr).eq(values.iter().cloned()) {
            return input;
        }
        self.add(Relation::Project(input, values.iter().map(|value| placed(value, &rel.columns)).collect()), schema)
    }

    fn add(&mut self, relation: Relation, schema: SchemaRef) -> NodeId {
        *self.added.entry((relation, schema)).or_insert_with_key(|(relation, schema)| {
            let (relation, schema, origin) = (relation.clone(), schema.clone(), self.origin.clone());
            self.nodes.push(Node { relation, schema, origin, is_feedback: self.is_feedback });
            self.nodes.len() - 1
        })
    }

    fn emit(&mut self, rel: &Rel) -> NodeId {
        let address: *const Operator = &**rel;
        if let Some((_, node)) = self.emitted.get(&address) {
            return *node;
        }
        let node = match &rel.op {
            Op::Node(node, _) => *node,
            Op::Extend(input, computed) if computed.is_empty() => self.emit(input),
            Op::Join { kind: JoinKind::Inner, .. } if let Some(reordered) = self.reordered(rel) => {
                self.project(&reordered, &Vec::from_iter(rel.columns.iter().map(Column::expr)), schema_of(&rel.columns))
            }
            _ => {
                let relation = self.relation(rel);
                self.add(relation, schema_of(&rel.columns))
            }
        };
        self.emitted.insert(address, (rel.clone(), node));
        node
    }

    /// A chain of inner joins in an order with fewer cross joins, if there is one, and no key can be an error.
    fn reordered(&mut self, rel: &Rel) -> Option<Rel> {
        let (tables, conjuncts) = rel.inner_join_parts();
        let order = Some(connected_order(&tables, &conjuncts)).filter(|order| !order.is_sorted())?;
        let nodes: Vec<NodeId> = tables.iter().map(|table| self.emit(table)).collect();
        let all = Fallibility::of(self.nodes);
        let errors = nodes[1..].iter().fold(all[nodes[0]].clone(), |left, node| left.beside(&all[*node]));
        let may_be_key = |it: &Expr| equates_columns(it) && !tables.iter().any(|table| table.covers(it));
        let is_sound = conjuncts.iter().all(|(it, _)| !may_be_key(it) || !errors.spoils(&placed(it, &rel.columns)));
        is_sound.then(|| join_all(order.into_iter().map(|at| tables[at].clone()).collect(), conjuncts))
    }

    fn relation(&mut self, rel: &Rel) -> Relation {
        let mut op = rel.op.clone();
        if let Op::Extend(input, _)
        | Op::Filter(input, _)
        | Op::Aggregate(input, ..)
        | Op::Window(input, ..)
        | Op::Top(input, _) = &rel.op
        {
            op.for_each_expr(&mut |expr| place(expr, &input.columns));
        }
        match op {
            Op::Node(..) => unreachable!("it is in the graph already"),
            Op::Values(rows, _) => Relation::Values(rows),
            Op::Extend(input, computed) => {
                let kept =
                    input.columns.iter().enumerate().map(|(at, column)| Expr::column(at, column.data_type.clone()));
                Relation::Project(self.emit(&input), kept.chain(computed.into_iter().map(|(_, value)| value)).collect())
            }
            Op::Filter(input, conjuncts) => Relation::Filter(self.emit(&input), all(conjuncts)),
            Op::Join { left, right, kind, on, is_subquery, .. } => self.join(&left, &right, kind, &on, is_subquery),
            Op::Aggregate(input, keys, calls) => {
                let keys = keys.into_iter().map(|(_, key)| key).collect();
                let calls = calls.into_iter().map(|(_, call)| call).collect();
                Relation::Aggregate(self.emit(&input), Aggregation { keys, calls })
            }
            Op::Window(input, mut window, _) => {
                let is_of_domain = |key: &Expr| key.as_column().is_some_and(|at| input.columns[at].is_of_domain);
                window.domain = window.partition_by.iter().filter(|key| is_of_domain(key)).cloned().collect();
                window.tie_breakers.iter_mut().for_each(|id| *id = position(*id, &input.columns));
                Relation::Window(self.emit(&input), window)
            }
            Op::Unnest(input, lists) => {
                Relation::Unnest(self.emit(&input), lists.iter().map(|(id, _)| position(*id, &input.columns)).collect())
            }
            Op::Top(input, top) => Relation::Top(self.emit(&input), top),
            Op::Union(inputs, columns) => {
                let schema = schema_of(&columns);
                Relation::Union(
                    inputs.iter().map(|(input, values)| self.project(input, values, schema.clone())).collect(),
                )
            }
            Op::Single(input, column) => Relation::Single(self.project(&input, &[column.expr()], schema_of(&[column]))),
        }
    }

    fn join(&mut self, left: &Rel, right: &Rel, kind: JoinKind, on: &[Expr], is_subquery: bool) -> Relation {
        let nulls_match = on.iter().filter_map(|it| Key::of(it, left, right)).map(|key| key.nulls_match).min();
        let nulls_match = nulls_match.unwrap_or(false);
        let (mut keys, mut rest) = (vec![], vec![]);
        for conjunct in on {
            match Key::of(conjunct, left, right).filter(|key| key.nulls_match == nulls_match) {
                Some(key) => keys.push((guarded_key(key.left, left, &rest), guarded_key(key.right, right, &rest))),
                None => rest.push(conjunct.clone()),
            }
        }
        let both = [&left.columns[..], &right.columns].concat();
        let condition = (!rest.is_empty()).then(|| placed(&all(rest), &both));
        let is_of_domain = |key: &Key| {
            let column = key.right.as_column().and_then(|id| right.column(id));
            key.nulls_match && column.is_some_and(|column| column.is_of_domain)
        };
        let domain = on.iter().filter_map(|it| Key::of(it, left, right)).filter(is_of_domain);
        let domain = domain.map(|key| (placed(key.left, &left.columns), placed(key.right, &right.columns))).collect();
        let mut join = Join { kind, keys, nulls_match, condition, is_subquery, domain };
        let (left, right) = (self.emit(left), self.emit(right));
        // As a filter of its own, a condition that varies leaves the join to be done once.
        match join.condition.take_if(|_| kind == JoinKind::Inner && !join.keys.is_empty()) {
            Some(condition) => {
                Relation::Filter(self.add(Relation::Join(left, right, join), schema_of(&both)), condition)
            }
            None => Relation::Join(left, right, join),
        }
    }
}

/// A key is computed for every row of its side, so it takes along the guards that were written before it.
fn guarded_key(key: &Expr, side: &Rel, earlier: &[Expr]) -> Expr {
    let guards: Vec<_> = earlier.iter().filter(|guard| side.covers(guard)).cloned().collect();
    placed(&behind_guards(&guards, key.clone()), &side.columns)
}

fn schema_of(columns: &[Column]) -> SchemaRef {
    let fields = columns.iter().map(|column| Field::new(&*column.name, column.data_type.clone(), true));
    Arc::new(Schema::new(fields.collect::<Vec<_>>()))
}

fn position(id: usize, columns: &[Column]) -> usize {
    columns.iter().position(|column| column.id == id).expect("no correlation is left")
}

fn place(expr: &mut Expr, columns: &[Column]) {
    match &mut expr.kind {
        ExprKind::Column(id) => *id = position(*id, columns),
        // The keys are chosen, so an equality that must not be one can have its usual form again.
        ExprKind::Not(inner) if let ExprKind::Binary(Comparison::NotEq, a, b) = &inner.kind => {
            expr.kind = ExprKind::Binary(Comparison::Eq, placed(a, columns).into(), placed(b, columns).into());
        }
        _ => expr.children_mut().into_iter().for_each(|child| place(child, columns)),
    }
}

fn placed(expr: &Expr, columns: &[Column]) -> Expr {
    let mut expr = expr.clone();
    place(&mut expr, columns);
    expr
}
