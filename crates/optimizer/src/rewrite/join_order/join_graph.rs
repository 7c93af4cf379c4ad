//! A tree of joins and filters, taken apart into its tables and the conditions between them.
//!
//! The columns of all tables are numbered through, and every expression here goes by those numbers.

use std::sync::Arc;

use baton_plan::{Columns, Expr, ExprKind, Graph, Join, JoinKind, NodeId, Relation, columns_of};
use datafusion_expr::Operator;

use super::Tables;
use crate::analysis::Fallibility;

/// A taller tree is ordered in parts, which bounds the recursion.
const MOST_LEVELS: usize = 200;
/// A condition that takes more work than this stays where it is, since the prices leave that work out.
const MOST_VARYING_EFFORT: usize = 4 * Expr::CALL_EFFORT;

#[derive(Default)]
pub(super) struct JoinGraph {
    pub tables: Vec<Table>,
    /// Equalities between two different tables, or sets of them. Any of them can be a key.
    pub equalities: Vec<Equality>,
    /// The sides of those, each once.
    pub operands: Vec<Operand>,
    /// All other conditions, in the order in which they were tested.
    pub conditions: Vec<Condition>,
    /// The joins as they were written, for the comparison.
    pub written: Vec<WrittenJoin>,
    /// The columns of the tree's root.
    pub output: Vec<usize>,
    /// The table of each column.
    table_of: Vec<usize>,
}

pub(super) struct Table {
    pub node: NodeId,
    /// The number of its first column.
    pub first_column: usize,
    pub varies: bool,
    /// Set for the right side of a left, semi, anti or mark join.
    pub attachment: Option<Attachment>,
}

/// A join that keeps the rows of its left side apart from each other. It can come anywhere after the tables that it
/// reads, and has its one table on the right. A mark has the number after that table's columns.
pub(super) struct Attachment {
    pub join: Join,
    pub needs: Tables,
    pub origin: Arc<str>,
}

pub(super) struct Operand {
    pub value: Expr,
    pub tables: Tables,
    /// Operands that are equal, directly or through others, have the same class.
    pub class: usize,
}

pub(super) struct Equality {
    /// Positions in [`JoinGraph::operands`].
    pub operands: [usize; 2],
    pub origin: Arc<str>,
}

pub(super) struct Condition {
    pub test: Expr,
    /// It is tested once these are joined.
    pub needs: Tables,
    /// The tables that had been joined where it was written.
    pub written_after: Tables,
    pub varies: bool,
    pub origin: Arc<str>,
}

pub(super) struct WrittenJoin {
    pub sides: [Tables; 2],
    pub has_keys: bool,
    /// Whether each side varies, and whether the join does.
    pub varying_sides: [bool; 2],
    pub varies: bool,
}

impl JoinGraph {
    /// Each largest tree that can be reordered, with its root. The fixed parts of a tree that varies are listed as
    /// well, since the whole may be left as it is.
    pub fn all(graph: &Graph, varies: &[bool], errors: &[Fallibility]) -> Vec<(NodeId, Self)> {
        let mut reader = Reader { graph, varies, errors, readers: graph.reader_counts(), shapes: Vec::new() };
        let mut is_inner = vec![false; graph.nodes.len()];
        for id in 0..graph.nodes.len() {
            reader.shapes.push(reader.shape(id));
            for (side, input) in graph.nodes[id].relation.inputs().into_iter().enumerate() {
                is_inner[input] |=
                    reader.shapes[id].is_some() && reader.opens(id, side).is_some() && varies[input] == varies[id];
            }
        }
        let is_root = |id: &NodeId| !is_inner[*id] && reader.shapes[*id].is_some_and(|shape| shape.tables > 1);
        let read = |root: NodeId| {
            let mut joins = Self::default();
            joins.output = reader.read(&mut joins, root).0;
            joins.add_implied_equalities();
            (root, joins)
        };
        (0..graph.nodes.len()).filter(is_root).map(read).collect()
    }

    pub fn all_tables(&self) -> Tables {
        Tables::MAX >> (Tables::BITS as usize - self.tables.len())
    }

    pub fn tables_of(&self, value: &Expr) -> Tables {
        columns_of([value]).into_iter().fold(0, |tables, column| tables | 1 << self.table_of[column])
    }

    /// Whether a condition is tested by the time that `tables` are joined. One that varies waits until the rows do, so
    /// that it takes no join into the loop.
    pub fn has_tested(&self, condition: &Condition, tables: Tables) -> bool {
        let are_varying = || super::members(tables).any(|table| self.tables[table].varies);
        condition.needs & !tables == 0 && (!condition.varies || tables == self.all_tables() || are_varying())
    }

    fn add_table(&mut self, graph: &Graph, node: NodeId, varies: bool) -> (Vec<usize>, Tables) {
        let (table, first_column) = (self.tables.len(), self.table_of.len());
        self.tables.push(Table { node, first_column, varies, attachment: None });
        // One more, for a mark.
        self.table_of.resize(first_column + graph.width(node) + 1, table);
        ((first_column..first_column + graph.width(node)).collect(), 1 << table)
    }

    /// `is_sound` says that it is never an error.
    fn add_condition(&mut self, test: Expr, is_sound: bool, written_after: Tables, origin: &Arc<str>) {
        let (mut needs, varies) = (self.tables_of(&test), test.depends_on_version());
        if let ExprKind::Binary(Operator::Eq, left, right) = &test.kind
            && let sides = [self.tables_of(left), self.tables_of(right)]
            && (is_sound && !varies && left.data_type == right.data_type)
            && (!sides.contains(&0) && sides[0] & sides[1] == 0)
        {
            return self.add_equality([left, right], origin);
        }
        if test.can_fail() {
            // An earlier condition on one of its columns may be its guard.
            let columns = columns_of([&test]);
            let shares_a_column = |earlier: &&Condition| !columns.is_disjoint(&columns_of([&earlier.test]));
            needs = self.conditions.iter().filter(shares_a_column).fold(needs, |needs, guard| needs | guard.needs);
        }
        let varies = varies || (test.can_fail() && self.conditions.iter().any(|it| it.varies && it.needs & needs != 0));
        self.conditions.push(Condition { test, needs, written_after, varies, origin: origin.clone() });
    }

    fn add_equality(&mut self, sides: [&Expr; 2], origin: &Arc<str>) {
        let operands = sides.map(|value| {
            self.operands.iter().position(|operand| operand.value == *value).unwrap_or_else(|| {
                let class = self.operands.len();
                self.operands.push(Operand { value: value.clone(), tables: self.tables_of(value), class });
                class
            })
        });
        let [kept, merged] = operands.map(|operand| self.operands[operand].class);
        self.operands.iter_mut().filter(|operand| operand.class == merged).for_each(|operand| operand.class = kept);
        self.equalities.push(Equality { operands, origin: origin.clone() });
    }

    /// From `a = b` and `b = c` follows `a = c`, which lets the tables of those two be joined first.
    fn add_implied_equalities(&mut self) {
        let written: Vec<Columns> = self.equalities.iter().map(|equality| equality.operands.into()).collect();
        for (second, b) in self.operands.iter().enumerate().filter(|(_, b)| b.value.groups_exactly()) {
            for (first, a) in self.operands[..second].iter().enumerate() {
                if a.class == b.class && a.tables & b.tables == 0 && !written.contains(&[first, second].into()) {
                    let like = self.equalities.iter().find(|equality| equality.operands.contains(&second));
                    let origin = like.expect("each operand is from an equality").origin.clone();
                    self.equalities.push(Equality { operands: [first, second], origin });
                }
            }
        }
    }
}

/// The size of the tree below a node that can be taken apart.
#[derive(Clone, Copy)]
struct Shape {
    tables: usize,
    levels: usize,
}

struct Reader<'a> {
    graph: &'a Graph,
    varies: &'a [bool],
    errors: &'a [Fallibility],
    readers: Vec<usize>,
    shapes: Vec<Option<Shape>>,
}

impl Reader<'_> {
    fn shape(&self, id: NodeId) -> Option<Shape> {
        let below = |side: usize| self.opens(id, side).unwrap_or(Shape { tables: 1, levels: 0 });
        // A gate, and a condition with a hint, are where other rules have put them.
        let may_move = |condition: &Expr| {
            condition.conjuncts().into_iter().all(|part| {
                let is_costly = part.depends_on_version() && part.effort() > MOST_VARYING_EFFORT;
                !is_costly && part.known_share().is_none() && !columns_of([part]).is_empty()
            })
        };
        let relation = &self.graph.nodes[id].relation;
        let Shape { tables, levels } = match relation {
            Relation::Project(..) if relation.as_renaming().is_some() => self.opens(id, 0)?,
            Relation::Filter(input, condition) if may_move(condition) => {
                self.opens(id, 0).or((condition.depends_on_version() && !self.varies[*input]).then(|| below(0)))?
            }
            Relation::Join(left, right, join) if join.condition.iter().all(may_move) => {
                self.can_move([*left, *right], join).then_some(())?;
                Shape { tables: below(0).tables + below(1).tables, levels: below(0).levels.max(below(1).levels) }
            }
            _ => return None,
        };
        (tables <= Tables::BITS as usize && levels < MOST_LEVELS).then_some(Shape { tables, levels: levels + 1 })
    }

    fn can_move(&self, inputs: [NodeId; 2], join: &Join) -> bool {
        let keys = || join.keys.iter().flat_map(|(left, right)| [left, right]);
        let has_plain_keys = Fallibility::has_sound_keys(self.errors, inputs, join)
            && keys().all(|key| !key.depends_on_version() && !columns_of([key]).is_empty());
        let is_plain = |condition: &Expr| !condition.can_fail() && !condition.depends_on_version();
        match join.kind {
            JoinKind::Inner => has_plain_keys && (!join.nulls_match || join.keys.is_empty()),
            JoinKind::Right | JoinKind::Full => false,
            _ => has_plain_keys && !join.keys.is_empty() && join.condition.iter().all(is_plain),
        }
    }

    /// The shape of a node's input, if that is part of the same tree.
    fn opens(&self, reader: NodeId, side: usize) -> Option<Shape> {
        let node = &self.graph.nodes[reader];
        let input = node.relation.inputs()[side];
        let is_attached =
            side == 1 && matches!(&node.relation, Relation::Join(_, _, join) if join.kind != JoinKind::Inner);
        let is_private = self.readers[input] == 1 && self.graph.nodes[input].is_feedback == node.is_feedback;
        self.shapes[input].filter(|_| is_private && !is_attached)
    }

    /// Adds what is below a node. Gives the numbers of its columns, and its tables.
    fn read(&self, joins: &mut JoinGraph, id: NodeId) -> (Vec<usize>, Tables) {
        let node = &self.graph.nodes[id];
        let inputs = node.relation.inputs();
        let mut read_input = |side: usize| match self.opens(id, side) {
            Some(_) => self.read(joins, inputs[side]),
            None => joins.add_table(self.graph, inputs[side], self.varies[inputs[side]]),
        };
        let (left, left_tables) = read_input(0);
        let Relation::Join(_, _, join) = &node.relation else {
            if let Relation::Filter(_, condition) = &node.relation {
                for part in condition.conjuncts() {
                    let is_sound = !self.errors[inputs[0]].spoils(part);
                    joins.add_condition(part.renumbered(|at| left[at]), is_sound, left_tables, &node.origin);
                }
                return (left, left_tables);
            }
            let (_, picked) = node.relation.as_renaming().expect("no other node has a shape");
            return (picked.into_iter().map(|at| left[at]).collect(), left_tables);
        };
        let (right, right_tables) = read_input(1);
        let (pair, tables) = ([&left[..], &right].concat(), left_tables | right_tables);
        let keys = join.keys.iter().map(|(a, b)| (a.renumbered(|at| left[at]), b.renumbered(|at| right[at])));
        let (sides, varying_sides) = ([left_tables, right_tables], [0, 1].map(|side| self.varies[inputs[side]]));
        joins.written.push(WrittenJoin {
            sides,
            has_keys: !join.keys.is_empty(),
            varying_sides,
            varies: self.varies[id],
        });
        if join.kind == JoinKind::Inner {
            keys.for_each(|(a, b)| joins.add_equality([&a, &b], &node.origin));
            let errors = self.errors[inputs[0]].beside(&self.errors[inputs[1]]);
            for part in join.condition.iter().flat_map(Expr::conjuncts) {
                joins.add_condition(part.renumbered(|at| pair[at]), !errors.spoils(part), tables, &node.origin);
            }
            return (pair, tables);
        }
        let condition = join.condition.as_ref().map(|condition| condition.renumbered(|at| pair[at]));
        let join = Join { keys: keys.collect(), condition, ..join.clone() };
        let read = join.keys.iter().map(|key| &key.0).chain(&join.condition);
        let needs = read.fold(0, |needs, value| needs | joins.tables_of(value)) & !right_tables;
        let table = joins.tables.last_mut().expect("the right side was added last");
        let mark = (join.kind == JoinKind::Mark).then_some(table.first_column + right.len());
        let columns = if join.kind == JoinKind::Left { pair } else { left.into_iter().chain(mark).collect() };
        table.attachment = Some(Attachment { join, needs, origin: node.origin.clone() });
        (columns, tables)
    }
}

/// Which operands the equalities that were applied so far have made equal.
pub(super) struct Connected(Vec<usize>);

impl Connected {
    pub fn none(joins: &JoinGraph) -> Self {
        Self((0..joins.operands.len()).collect())
    }

    /// Notes an equality, and says whether it adds anything to the earlier ones.
    pub fn connect(&mut self, equality: &Equality) -> bool {
        let [first, second] = equality.operands.map(|mut operand| {
            while self.0[operand] != operand {
                operand = self.0[operand];
            }
            operand
        });
        self.0[first.max(second)] = first.min(second);
        first != second
    }
}
