//! Computes once the costly parts of an expression that do not depend on the version.
//!
//! In `rule_score(rules) + least(99, amount_cents / 10000)` the second term becomes a column of the prepared table,
//! and is passed up through whatever lies between. A part that can fail stays behind a condition that may be its guard.
//! A join is no guard, and nor is anything for a function that merely makes a text of a text.

use arrow::datatypes::DataType;
use baton_plan::{Expr, ExprKind, Graph, Join, Node, NodeId, Relation, columns_of, fields_of, holds_text, schema_of};
use datafusion_expr::Operator;

use super::{
    descent::{Descent, append, cut_back, descend, widen},
    rebuild,
    scopes::varying_nodes,
};

/// A prepared column takes memory, and must be read. It has to save at least this many simple steps.
const LEAST_EFFORT: usize = Expr::CALL_EFFORT;
/// To search every text once costs about as much as to read them all. From so many iterations on that is the smaller risk,
/// however few rows a filter keeps.
const LEAST_ITERATIONS_PAST_FILTER: u64 = 4;

/// Moves such parts into the nodes that run once.
pub(crate) fn hoist_fixed_parts(graph: Graph, may_fail: bool) -> Graph {
    if graph.iterations <= 1 {
        return graph;
    }
    let nodes = graph.nodes.iter().zip(varying_nodes(&graph));
    // A node that only picks columns is left with its reader, and so does not run once.
    let is_target: Vec<bool> = nodes.map(|(node, varies)| !varies && node.relation.as_renaming().is_none()).collect();
    let is_reader = is_target.iter().map(|is_target| !is_target).collect();
    move_parts(
        graph,
        Goal { is_target, is_reader, is_wanted: |part| part.effort() >= LEAST_EFFORT, split: None, may_fail },
    )
}

/// Which fixed parts are to move, and where to.
pub(super) struct Goal {
    /// For each node, whether a part that comes down to it is computed from its rows.
    pub is_target: Vec<bool>,
    /// For each node, whether parts are taken out of its expressions.
    pub is_reader: Vec<bool>,
    pub is_wanted: fn(&Expr) -> bool,
    /// If it is set, a part moves only as far as this takes it apart at the target.
    pub split: Option<Split>,
    /// Whether a part may fail for a row that it need not have seen. The plan that tracks errors has no other to fall back on.
    pub may_fail: bool,
}

/// Gives what is to be computed at the target, and what the reader then computes from that, as its column 0.
type Split = fn(&Expr) -> Option<(Expr, Expr)>;

/// Computes the largest wanted parts at the first target below their reader, and passes their values up.
pub(super) fn move_parts(mut graph: Graph, goal: Goal) -> Graph {
    let mut hoister =
        Hoister { is_stuck: stuck_columns(&graph, &goal), goal, extras: vec![Vec::new(); graph.nodes.len()] };
    let mut reads_extras = vec![false; graph.nodes.len()];
    let mut rewritten = graph.nodes.clone();
    for (id, node) in rewritten.iter_mut().enumerate() {
        let (inputs, is_plain) = (node.relation.inputs(), hoister.goal.split.is_none());
        let exprs = match &mut node.relation {
            _ if !hoister.goal.is_reader[id] => Vec::new(),
            Relation::Project(_, exprs) => exprs.iter_mut().filter(|expr| expr.as_column().is_none()).collect(),
            Relation::Join(_, _, join) if is_plain => join.condition.iter_mut().collect(),
            relation @ Relation::Window(..) if is_plain => relation.exprs_mut(),
            relation @ (Relation::Filter(..) | Relation::Aggregate(..)) => relation.exprs_mut(),
            _ => Vec::new(),
        };
        for expr in exprs {
            reads_extras[id] |= hoister.replace_parts(&graph, id, &inputs, expr, Use::Certain);
        }
    }
    if !reads_extras.contains(&true) {
        return graph;
    }
    graph.nodes = rewritten;

    let originals = graph.nodes.clone();
    let mut wide: Vec<NodeId> = Vec::new();
    rebuild(graph, |graph, old, node| {
        let wide_inputs: Vec<NodeId> = originals[old].relation.inputs().iter().map(|input| wide[*input]).collect();
        let (narrow, with_extras) = hoister.build(graph, &originals, old, node, &wide_inputs, reads_extras[old]);
        wide.push(with_extras);
        narrow
    })
}

/// For each column of each node, whether it cannot come down to a target. Nor can a part that reads it, and to find that
/// out by taking each part down, as it grows with each node, takes seconds in a deep workflow.
fn stuck_columns(graph: &Graph, goal: &Goal) -> Vec<Vec<bool>> {
    let mut is_stuck: Vec<Vec<bool>> = Vec::new();
    for node in 0..graph.nodes.len() {
        let is_stuck_below =
            |Descent { input, exprs, .. }| columns_of(&exprs).into_iter().any(|it| is_stuck[input][it]);
        let of = |column| !goal.is_target[node] && descend(graph, node, &[column], is_fixed).is_none_or(is_stuck_below);
        is_stuck.push(graph.columns(node).into_iter().map(of).collect());
    }
    is_stuck
}

fn is_fixed(expr: &Expr) -> bool {
    !expr.depends_on_version()
}

/// A value that a node is to give after its own columns.
#[derive(Clone, PartialEq)]
enum Extra {
    /// The node is a target. This is computed from its columns, for the given reader.
    Computed(Expr, NodeId),
    /// It passes on the extra at this position of the input at this side.
    Passed { side: usize, position: usize },
}

/// How a part is used where it is now.
#[derive(Clone, Copy, PartialEq)]
enum Use {
    /// No condition keeps it from a row.
    Certain,
    /// It may be left out for some rows.
    Possible,
    /// It is a rule's argument that takes the place of a text, and so is worth a column however little effort it takes.
    InPlaceOfText,
}

impl Use {
    fn unless(self, may_be_left_out: bool) -> Self {
        if may_be_left_out && self == Self::Certain { Self::Possible } else { self }
    }
}

struct Hoister {
    goal: Goal,
    is_stuck: Vec<Vec<bool>>,
    extras: Vec<Vec<Extra>>,
}

impl Hoister {
    /// Replaces the largest parts that can move by extras of `inputs`, and says whether there were any. Those come after
    /// the columns of all inputs; and where there are two, they take turns.
    fn replace_parts(&mut self, graph: &Graph, reader: NodeId, inputs: &[NodeId], expr: &mut Expr, used: Use) -> bool {
        if !expr.depends_on_version()
            && (used == Use::InPlaceOfText || (self.goal.is_wanted)(expr))
            && let Some((side, part)) = of_one_side(graph, inputs, expr)
            && !columns_of([&part]).into_iter().any(|column| self.is_stuck[inputs[side]][column])
            && let Some((position, rest)) = self.request(graph, reader, inputs[side], part, used)
        {
            let width: usize = inputs.iter().map(|input| graph.width(*input)).sum();
            *expr = rest.renumbered(|_| width + position * inputs.len() + side);
            return true;
        }
        // Rules remember what they have found in a prepared column.
        if self.goal.split.is_some() && matches!(expr.kind, ExprKind::Rules(_)) {
            return false;
        }
        // Only the first operand of these is evaluated for every row, and a rule's argument perhaps for none.
        let certain_children = match expr.kind {
            ExprKind::Case(..) | ExprKind::Binary(Operator::And | Operator::Or, ..) => 1,
            ExprKind::Rules(_) | ExprKind::Try(_) | ExprKind::ErrorOf(..) => 0,
            _ => usize::MAX,
        };
        let fixed_parts = if let ExprKind::Rules(call) = &expr.kind { call.fixed_parts().count() } else { 0 };
        let (children, mut has_changed) = (expr.children_mut(), false);
        let first_fixed_part = children.len() - fixed_parts;
        for (position, child) in children.into_iter().enumerate() {
            let used = match used {
                _ if position >= first_fixed_part && child.as_column().is_none() => Use::InPlaceOfText,
                Use::InPlaceOfText => Use::Possible,
                used => used.unless(position >= certain_children),
            };
            has_changed |= self.replace_parts(graph, reader, inputs, child, used);
        }
        has_changed
    }

    /// Has `node` give the value of `expr` as an extra, if it can be computed once. Gives its position among the
    /// extras, and how `expr` follows from it.
    fn request(&mut self, graph: &Graph, reader: NodeId, node: NodeId, expr: Expr, used: Use) -> Option<(usize, Expr)> {
        let (extra, rest) = if !self.goal.is_target[node] {
            if let Relation::Filter(_, condition) = &graph.nodes[node].relation
                && used != Use::InPlaceOfText
                && self.goal.split.is_none()
                && !is_worth_all_rows(graph, &expr, condition)
            {
                return None;
            }
            let Descent { side, input, mut exprs } = descend(graph, node, &[expr], is_fixed)?;
            let used = used.unless(may_guard(&graph.nodes[node].relation));
            let (position, rest) = self.request(graph, reader, input, exprs.pop()?, used)?;
            (Extra::Passed { side, position }, rest)
        } else {
            let (expr, rest) = match self.goal.split {
                Some(split) => split(&expr)?,
                None => (expr.clone(), Expr::column(0, expr.data_type)),
            };
            let is_bearable = || self.goal.may_fail && (used == Use::Certain || !needs_guard(&expr));
            (!expr.can_fail() || is_bearable()).then_some(())?;
            let known =
                self.extras[node].iter().find(|extra| matches!(extra, Extra::Computed(known, _) if *known == expr));
            (known.cloned().unwrap_or(Extra::Computed(expr, reader)), rest)
        };
        let extras = &mut self.extras[node];
        let position = extras.iter().position(|known| *known == extra).unwrap_or_else(|| {
            extras.push(extra);
            extras.len() - 1
        });
        Some((position, rest))
    }

    /// Adds a node, and gives it twice: with its own columns, and with its extras too.
    fn build(
        &self,
        graph: &mut Graph,
        originals: &[Node],
        old: NodeId,
        mut node: Node,
        wide_inputs: &[NodeId],
        reads_extras: bool,
    ) -> (NodeId, NodeId) {
        if self.goal.is_target[old] && !self.extras[old].is_empty() {
            let narrow = graph.add(node.clone());
            // One at a time, so that each error names its own step.
            let wide = self.extras[old].iter().fold(narrow, |wide, extra| match extra {
                Extra::Computed(expr, reader) => append(graph, &originals[*reader], wide, std::slice::from_ref(expr)),
                Extra::Passed { .. } => unreachable!("a target computes its extras"),
            });
            // All readers go by way of the wide node, so that they share one prepared table.
            return (cut_back(graph, &node, wide), wide);
        }
        if self.extras[old].is_empty() && !reads_extras {
            let narrow = graph.add(node);
            return (narrow, narrow);
        }
        if let Relation::Aggregate(input, _) = &mut node.relation {
            *input = wide_inputs[0];
            let narrow = graph.add(node);
            return (narrow, narrow);
        }
        if let Relation::Window(input, _) = node.relation {
            let (width, added) = (graph.width(input), graph.width(wide_inputs[0]) - graph.width(input));
            let mut fields = fields_of(&node.schema);
            fields.splice(..width, fields_of(&graph.nodes[wide_inputs[0]].schema));
            let mut wide = Node { schema: schema_of(fields), ..node.clone() };
            *wide.relation.inputs_mut()[0] = wide_inputs[0];
            let wide = graph.add(wide);
            let mut columns = graph.columns(wide);
            columns.drain(width..width + added);
            let narrow = graph.add(Node { relation: Relation::Project(wide, columns), ..node });
            return (narrow, narrow);
        }
        if let Relation::Join(left, right, Join { condition: Some(condition), .. }) = &mut node.relation {
            let (width, of_left) =
                (graph.width(*left) + graph.width(*right), graph.width(wide_inputs[0]) - graph.width(*left));
            let placed = |extra: usize| width + extra / 2 + extra % 2 * of_left;
            *condition = condition.renumbered(|column| column.checked_sub(width).map_or(column, placed));
        }
        let all = widen(graph, &node, wide_inputs);
        (cut_back(graph, &node, all), self.pick_extras(graph, originals, old, all))
    }

    /// A node's own columns and its extras, from the node that also has `all` extras of its inputs.
    fn pick_extras(&self, graph: &mut Graph, originals: &[Node], old: NodeId, all: NodeId) -> NodeId {
        let own = originals[old].schema.fields().len();
        let of_left = self.extras[originals[old].relation.inputs()[0]].len();
        let position = |extra: &Extra| match extra {
            Extra::Passed { side, position } => own + side * of_left + position,
            Extra::Computed(..) => unreachable!("any other node passes its extras on"),
        };
        let picked: Vec<usize> = (0..own).chain(self.extras[old].iter().map(position)).collect();
        let relation = Relation::Project(all, picked.iter().map(|column| graph.column(all, *column)).collect());
        let schema = graph.nodes[all].schema.project(&picked).expect("it has them").into();
        graph.add(Node { relation, schema, ..originals[old].clone() })
    }
}

/// Few rows may pass a filter, so a column for all of them mostly costs more than it saves. But what is found in a
/// text is far smaller than the text, which then need not be kept. A gate may let no row pass until the end.
fn is_worth_all_rows(graph: &Graph, expr: &Expr, filter: &Expr) -> bool {
    let reads_text = expr.any(&|part| part.as_column().is_some() && part.data_type == DataType::Utf8);
    let has_gate = filter.conjuncts().into_iter().any(|part| columns_of([part]).is_empty());
    reads_text && !has_gate && graph.iterations >= LEAST_ITERATIONS_PAST_FILTER
}

/// The input whose columns are all that `expr` reads, and `expr` over those.
fn of_one_side(graph: &Graph, inputs: &[NodeId], expr: &Expr) -> Option<(usize, Expr)> {
    let (columns, width) = (columns_of([expr]), graph.width(inputs[0]));
    match (*columns.first()? < width, *columns.last()? < width) {
        (_, true) => Some((0, expr.clone())),
        (false, _) => Some((1, expr.renumbered(|column| column - width))),
        _ => None,
    }
}

/// Whether it may have been written to keep rows from what follows. A join's condition may be that of a `WHERE`.
fn may_guard(relation: &Relation) -> bool {
    matches!(relation, Relation::Filter(..) | Relation::Join(_, _, Join { condition: Some(_), .. }))
}

/// Whether some values are to be expected to make it fail. What finds a part of a text fails only for bad constants or a huge result.
fn needs_guard(expr: &Expr) -> bool {
    let is_of_texts = |part: &Expr| {
        matches!(&part.kind, ExprKind::Function(_, arguments) if arguments.first().is_some_and(|it| holds_text(&it.data_type)))
            && (holds_text(&part.data_type) || part.data_type == DataType::Boolean)
    };
    expr.can_fail() && expr.any(&|part| !part.is_total() && !is_of_texts(part))
}
