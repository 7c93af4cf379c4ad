//! Computes a model's reasons only for the rows that are kept. See journal/reasons-of-a-model.md.
//!
//! A step often gives each claim a score and its reasons, and a queue then keeps a hundred. Reasons cost as much as thousands of
//! other values. So their arguments are passed up beside them, and they are computed anew above each node that can only have
//! made that cheaper. A column that nothing reads is never computed, so only the last of those remains.

use baton_plan::{
    Expr, ExprKind, Graph, JoinKind, NodeId, Relation, SortKey, Top, Window, WindowFunction, columns_of, fields_of,
};
use datafusion_expr::Operator;

use super::{
    builder::{Builder, binary, integer, numbering, ordered},
    descent::{cut_back, widen},
    rebuild,
    scopes::varying_nodes,
};

/// Moves them up through projections, filters and joins, and past a `LIMIT` or a limit on a row's place.
pub(crate) fn compute_reasons_late(graph: Graph) -> Graph {
    if !graph.nodes.iter().flat_map(|node| node.relation.exprs()).any(is_dear) {
        return graph;
    }
    let (originals, varies, readers) = (graph.nodes.clone(), varying_nodes(&graph), graph.reader_counts());
    let mut all = Vec::<Option<Late>>::new();
    rebuild(graph, |graph, old, node| {
        let inputs = originals[old].relation.inputs();
        let below = inputs.iter().enumerate().find_map(|(side, &input)| Some((side, all[input].clone()?)));
        let mut mover = Mover { builder: Builder { graph, owner: &node }, varies: varies[old] };
        let late = match (&node.relation, below) {
            (Relation::Project(input, exprs), below) => mover.project(*input, exprs, below.map(|(_, late)| late)),
            (Relation::Filter(..) | Relation::Join(..), Some((side, late))) => mover.pass(side, late),
            (Relation::Top(_, top), Some((_, late))) => mover.top(top, late),
            (Relation::Filter(ranked, condition), None) => {
                if let Relation::Window(input, _) = originals[inputs[0]].relation
                    && let Some(late) = all[input].clone().filter(|_| readers[inputs[0]] == 1)
                    && let Some(new) = mover.first_places(*ranked, condition, late)
                {
                    all.push(None);
                    return new;
                }
                None
            }
            _ => None,
        };
        let new = match &late {
            Some(late) => cut_back(graph, &node, late.wide),
            None => graph.add(node),
        };
        all.push(late.filter(|late| !late.columns.is_empty()));
        new
    })
}

fn is_dear(expr: &Expr) -> bool {
    let explains = |name: &str| name.starts_with("contributions[") || name.starts_with("top_reasons[");
    expr.any(&|part| matches!(&part.kind, ExprKind::Function(function, _) if explains(function.name())))
}

/// The columns of a node that could still be computed later.
#[derive(Clone)]
struct Late {
    /// It has the node's columns, and then their `arguments`.
    wide: NodeId,
    arguments: usize,
    /// The position of each, and its value from the arguments.
    columns: Vec<(usize, Expr)>,
    /// Whether they are now computed in each iteration.
    varies: bool,
    /// Whether a join has been passed since, which may give a row many times.
    may_repeat: bool,
}

impl Late {
    fn are_read_by<'a>(&self, exprs: impl IntoIterator<Item = &'a Expr>) -> bool {
        let read = columns_of(exprs);
        self.columns.iter().any(|(position, _)| read.contains(position))
    }
}

/// Replaces the owner of its builder.
struct Mover<'a> {
    builder: Builder<'a>,
    varies: bool,
}

impl Mover<'_> {
    fn project(&mut self, input: NodeId, exprs: &[Expr], below: Option<Late>) -> Option<Late> {
        let below = below.filter(|late| !late.are_read_by(exprs.iter().filter(|expr| expr.as_column().is_none())));
        let none = Late { wide: input, arguments: 0, columns: Vec::new(), varies: self.varies, may_repeat: false };
        let below = below.unwrap_or(none);
        let mut arguments = self.builder.graph.columns(below.wide).split_off(self.builder.graph.width(input));
        let (mut columns, mut varies) = (Vec::new(), true);
        for (position, expr) in exprs.iter().enumerate() {
            if let Some((_, value)) = below.columns.iter().find(|(own, _)| expr.as_column() == Some(*own)) {
                columns.push((position, value.clone()));
                varies &= below.varies;
            } else if is_dear(expr) && !expr.can_fail() && !expr.depends_on_version() {
                let (first, read) = (arguments.len(), Vec::from_iter(columns_of([expr])));
                arguments.extend(read.iter().map(|&column| self.builder.graph.column(input, column)));
                columns.push((position, expr.renumbered(|column| first + read.partition_point(|it| *it < column))));
                varies &= self.varies;
            }
        }
        if columns.is_empty() {
            return None;
        }
        let added = arguments.iter().map(|argument| ("feature".into(), argument.data_type.clone()));
        let fields = fields_of(&self.builder.owner.schema).into_iter().chain(added).collect();
        let wide = self.builder.add(Relation::Project(below.wide, [exprs, &arguments].concat()), fields);
        Some(Late { wide, arguments: arguments.len(), columns, varies, ..below })
    }

    /// Through a filter or a join, whose input at position `side` has them.
    fn pass(&mut self, side: usize, mut late: Late) -> Option<Late> {
        let (node, mut inputs) = (self.builder.owner, self.builder.owner.relation.inputs());
        let offset = if side == 0 { 0 } else { self.builder.graph.width(inputs[0]) };
        let (keys, condition, only_drops) = match &node.relation {
            Relation::Filter(_, condition) => (Vec::new(), Some(condition), true),
            Relation::Join(_, _, join)
                if join.kind == JoinKind::Inner || side == 0 && !join.kind.keeps_right_rows() =>
            {
                let keys = join.keys.iter().map(|(left, right)| [left, right][side]).collect();
                (keys, join.condition.as_ref(), matches!(join.kind, JoinKind::Semi | JoinKind::Anti))
            }
            _ => return None,
        };
        let are_keys = late.are_read_by(keys);
        late.columns.iter_mut().for_each(|(position, _)| *position += offset);
        if are_keys || late.are_read_by(condition) {
            return None;
        }
        inputs[side] = late.wide;
        late.wide = widen(self.builder.graph, node, &inputs);
        late.may_repeat |= !only_drops;
        Some(if self.can_only_gain(&late) { self.computed_anew(late) } else { late })
    }

    fn top(&mut self, top: &Top, mut late: Late) -> Option<Late> {
        let kept = top.limit?.checked_add(top.skip)?;
        let times = if self.varies && !late.varies { self.builder.graph.iterations } else { 1 };
        if !self.can_only_gain(&late) && (kept as u64).saturating_mul(times) > self.rows_read(late.wide) {
            return None;
        }
        let breaks_ties = late.are_read_by(top.order_by.iter().map(|key| &key.value));
        if breaks_ties {
            let order = ordered(Vec::new(), top.order_by.get(..top.written_keys)?.to_vec());
            late = self.candidates(late, order, &integer(kept.try_into().ok()?))?;
        }
        late.wide = self.builder.add(Relation::Top(late.wide, top.clone()), self.builder.fields(late.wide));
        Some(if breaks_ties { Late { columns: Vec::new(), ..late } } else { self.computed_anew(late) })
    }

    /// In place of a filter that keeps only the first places of the window `ranked`, whose input has them.
    fn first_places(&mut self, ranked: NodeId, condition: &Expr, late: Late) -> Option<NodeId> {
        let mut node = self.builder.graph.nodes[ranked].clone();
        let Relation::Window(input, window) = &mut node.relation else { return None };
        let [call] = &window.calls[..] else { return None };
        if !matches!(call.function, WindowFunction::RowNumber | WindowFunction::Rank) || !self.can_only_gain(&late) {
            return None;
        }
        let place = self.builder.graph.width(*input);
        let most = condition.conjuncts().into_iter().find_map(|part| match &part.kind {
            ExprKind::Binary(Operator::LtEq | Operator::Lt | Operator::Eq, left, most) => {
                (left.as_column() == Some(place) && matches!(most.kind, ExprKind::Literal(_))).then_some(most)
            }
            _ => None,
        })?;
        let written = window.order_by.get(..window.order_by.len().checked_sub(window.implied_keys)?)?;
        let late = self.candidates(late, ordered(window.partition_by.clone(), written.to_vec()), most)?;
        let narrow = self.builder.graph.nodes[*input].clone();
        *input = cut_back(self.builder.graph, &narrow, late.wide);
        let ranked = self.builder.graph.add(node);
        Some(self.builder.finish(Relation::Filter(ranked, condition.clone())))
    }

    /// The rows that may be among the first `most`, however their ties are broken, with their late columns computed anew.
    fn candidates(&mut self, late: Late, order: Window, most: &Expr) -> Option<Late> {
        let keys = order.order_by.iter().map(|SortKey { value, .. }| value).chain(&order.partition_by);
        if order.order_by.is_empty() || late.are_read_by(keys) {
            return None;
        }
        let (builder, mut ranked) = (&mut self.builder, late.wide);
        let place = builder.window(&mut ranked, order, vec![("early_place".into(), numbering(WindowFunction::Rank))]);
        let first = builder.filter(ranked, binary(Operator::LtEq, &place[0], most));
        let wide = builder.add(Relation::Project(first, builder.graph.columns(late.wide)), builder.fields(late.wide));
        Some(self.computed_anew(Late { wide, ..late }))
    }

    /// Whether they would here be computed for no more rows than now, and no more often.
    fn can_only_gain(&self, late: &Late) -> bool {
        !late.may_repeat && (late.varies || !self.varies || self.builder.graph.iterations == 1)
    }

    /// About how many the input at the bottom of a node's left sides has.
    fn rows_read(&self, mut node: NodeId) -> u64 {
        loop {
            node = match &self.builder.graph.nodes[node].relation {
                Relation::Input(input) => return self.builder.graph.inputs[*input].rows,
                Relation::Project(input, _) | Relation::Filter(input, _) | Relation::Join(input, ..) => *input,
                _ => return 0,
            }
        }
    }

    fn computed_anew(&mut self, late: Late) -> Late {
        let mut exprs = self.builder.graph.columns(late.wide);
        let first = exprs.len() - late.arguments;
        late.columns.iter().for_each(|(at, value)| exprs[*at] = value.renumbered(|argument| first + argument));
        let wide = self.builder.add(Relation::Project(late.wide, exprs), self.builder.fields(late.wide));
        Late { wide, varies: self.varies, may_repeat: false, ..late }
    }
}
