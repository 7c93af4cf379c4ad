//! Takes work on a node's rows down to one of its inputs, and brings the columns that it adds back up.

use baton_plan::{Expr, Graph, JoinKind, Node, NodeId, Relation, columns_of, fields_of, schema_of, try_inline};

/// The same values, one node further down.
pub(crate) struct Descent {
    /// The position of that node among the inputs.
    pub side: usize,
    /// That node.
    pub input: NodeId,
    /// The expressions, over its columns.
    pub exprs: Vec<Expr>,
}

/// The input that has the values of `exprs` too, if each of the node's rows comes from one of that input's. They pass
/// through those computed columns of a projection that `may_repeat` allows to be computed again.
pub(crate) fn descend(
    graph: &Graph,
    node: NodeId,
    exprs: &[Expr],
    may_repeat: impl Fn(&Expr) -> bool,
) -> Option<Descent> {
    let columns = columns_of(exprs);
    match &graph.nodes[node].relation {
        Relation::Filter(input, _) => Some(Descent { side: 0, input: *input, exprs: exprs.to_vec() }),
        Relation::Project(input, made) => {
            let passes = columns.iter().all(|column| made[*column].as_column().is_some() || may_repeat(&made[*column]));
            let exprs = passes.then(|| exprs.iter().map(|expr| try_inline(expr, made)).collect::<Option<_>>())??;
            Some(Descent { side: 0, input: *input, exprs })
        }
        Relation::Join(left, right, join) => {
            let width = graph.width(*left);
            if columns.iter().all(|column| *column < width) && !join.kind.keeps_right_rows() {
                Some(Descent { side: 0, input: *left, exprs: exprs.to_vec() })
            } else if columns.iter().all(|column| *column >= width)
                && matches!(join.kind, JoinKind::Inner | JoinKind::Right)
            {
                let exprs = exprs.iter().map(|expr| expr.renumbered(|column| column - width)).collect();
                Some(Descent { side: 1, input: *right, exprs })
            } else {
                None
            }
        }
        _ => None,
    }
}

/// A copy of a filter, projection or join that reads `wide` instead of its inputs. Each of those has the columns of
/// the input that it replaces, and then perhaps more. The copy has the node's columns, and then those added to each
/// input whose columns it gives.
pub(super) fn widen(graph: &mut Graph, node: &Node, wide: &[NodeId]) -> NodeId {
    let narrow = node.relation.inputs();
    let mut copy = node.clone();
    copy.relation.inputs_mut().into_iter().zip(wide).for_each(|(input, wide)| *input = *wide);
    let sides =
        if matches!(&node.relation, Relation::Join(_, _, join) if join.kind.gives_right_columns()) { 2 } else { 1 };
    let added = |side: usize| fields_of(&graph.nodes[wide[side]].schema).split_off(graph.width(narrow[side]));
    let fields: Vec<_> = fields_of(&node.schema).into_iter().chain((0..sides).flat_map(added)).collect();
    let (left_width, left_added) = (graph.width(narrow[0]), added(0).len());
    let right_width = narrow.get(1).map_or(0, |right| graph.width(*right));
    match &mut copy.relation {
        Relation::Project(input, exprs) => exprs.extend(graph.columns(*input).split_off(left_width)),
        Relation::Join(_, _, join) if left_added > 0 => {
            let moved = |column: usize| if column < left_width { column } else { column + left_added };
            // The condition may name the added columns, those of the left first, as if they came after both sides.
            let pair = left_width + right_width;
            let placed = |at: usize| match at.checked_sub(pair) {
                Some(added) if added < left_added => left_width + added,
                Some(_) => at,
                None => moved(at),
            };
            join.condition = join.condition.take().map(|condition| condition.renumbered(placed));
            let own = node.schema.fields().len();
            let positions: Vec<usize> = (0..own)
                .map(moved)
                .chain(left_width..left_width + left_added)
                .chain(own + left_added..fields.len())
                .collect();
            let mut joined_fields = fields.clone();
            positions.iter().zip(&fields).for_each(|(position, field)| joined_fields[*position] = field.clone());
            let joined = graph.add(Node { schema: schema_of(joined_fields), ..copy.clone() });
            copy.relation =
                Relation::Project(joined, positions.into_iter().map(|at| graph.column(joined, at)).collect());
        }
        _ => {}
    }
    graph.add(Node { schema: schema_of(fields), ..copy })
}

/// [`widen`], where only the input at position `side` changes.
pub(super) fn widen_side(graph: &mut Graph, node: NodeId, side: usize, wide: NodeId) -> NodeId {
    let node = graph.nodes[node].clone();
    let mut inputs = node.relation.inputs();
    inputs[side] = wide;
    widen(graph, &node, &inputs)
}

/// The columns of `input`, followed by the values of `exprs`, computed on behalf of `owner`.
pub(super) fn append(graph: &mut Graph, owner: &Node, input: NodeId, exprs: &[Expr]) -> NodeId {
    let added =
        exprs.iter().enumerate().map(|(number, expr)| (format!("value_{}", number + 1), expr.data_type.clone()));
    let schema = schema_of(fields_of(&graph.nodes[input].schema).into_iter().chain(added));
    let relation = Relation::Project(input, [graph.columns(input), exprs.to_vec()].concat());
    graph.add(Node { relation, schema, ..owner.clone() })
}

/// The first columns of `wide`, in place of `node`.
pub(super) fn cut_back(graph: &mut Graph, node: &Node, wide: NodeId) -> NodeId {
    let exprs = (0..node.schema.fields().len()).map(|column| graph.column(wide, column)).collect();
    graph.add(Node { relation: Relation::Project(wide, exprs), ..node.clone() })
}
