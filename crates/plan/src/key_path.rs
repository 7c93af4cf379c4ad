//! The way of a row through a workflow's tables, as far as its key can be followed back from a sink.

use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};

use arrow::datatypes::DataType;

use crate::{Expr, ExprKind, Graph, NodeId, Relation, StateLink, columns_of};

/// A table of the workflow that the key passes through, with no other change than of its type.
#[derive(Clone, Debug)]
pub struct Passage {
    /// Its name.
    pub name: String,
    /// Its rows.
    pub node: NodeId,
    /// The key's columns in it.
    pub key: Vec<KeyColumn>,
    /// The earlier passages that it has the key from.
    pub sources: Vec<usize>,
    /// Whether some of its rows have their key from none of those.
    pub makes_key: bool,
    /// Those of its own operators that the key passes through, and where each has it from.
    route: BTreeMap<Place, Vec<(Side, Place)>>,
}

/// One column of a key.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct KeyColumn {
    /// Among the columns of its table.
    pub position: usize,
    /// The types that it is cast to on its way to the sink, in order.
    pub casts: Vec<DataType>,
}

type Place = (NodeId, Vec<KeyColumn>);

/// A position among a node's inputs. Both sides of a join may be the same node.
type Side = usize;

/// What has become of one source's row at a place.
struct Met {
    /// For each column, the source's column that it is.
    columns: Vec<Option<usize>>,
    /// For each state table that has had a say, its links with the source's columns.
    links: BTreeMap<usize, BTreeSet<StateLink>>,
}

impl Met {
    /// What holds, whichever of two ways the row has taken.
    fn or(mut self, other: Self) -> Self {
        self.columns.iter_mut().zip(other.columns).for_each(|(own, other)| *own = own.filter(|_| *own == other));
        for (table, links) in other.links {
            self.links.entry(table).and_modify(|own| own.retain(|it| links.contains(it))).or_insert(links);
        }
        self
    }
}

impl Graph {
    /// The tables that the columns `key` of this node come through, each after its sources. The node's own is the last.
    pub fn key_path(&self, node: NodeId, key: Vec<usize>) -> Vec<Passage> {
        let (mut path, key) = (Vec::new(), key.into_iter().map(|position| KeyColumn { position, casts: Vec::new() }));
        self.add_passage((node, key.collect()), &mut path);
        path
    }

    fn add_passage(&self, (node, key): Place, path: &mut Vec<Passage>) -> usize {
        if let Some(known) = path.iter().position(|passage| (passage.node, &passage.key) == (node, &key)) {
            return known;
        }
        let (origin, mut makes_key) = (&self.nodes[node].origin, false);
        let (mut sources, mut route, mut open) = (Vec::new(), BTreeMap::new(), vec![(node, key.clone())]);
        while let Some(place) = open.pop() {
            let (at, columns) = &place;
            if self.nodes[*at].origin != *origin {
                sources.push(self.add_passage(place, path));
            } else if let Entry::Vacant(unseen) = route.entry(place.clone()) {
                let from = |(side, input)| {
                    Some((side, (input, columns.iter().map(|it| self.key_from(*at, it, side)).collect::<Option<_>>()?)))
                };
                let relation = &self.nodes[*at].relation;
                let ways: Vec<(Side, Place)> = relation.inputs().into_iter().enumerate().filter_map(from).collect();
                makes_key |= ways.is_empty() || matches!(relation, Relation::Union(all) if all.len() > ways.len());
                open.extend(ways.iter().map(|(_, from)| from.clone()));
                unseen.insert(ways);
            }
        }
        let name = origin.split('`').nth(1).unwrap_or_default().into();
        path.push(Passage { name, node, key, sources, makes_key, route });
        path.len() - 1
    }

    /// The node's `column`, as a value of one row of the input on this `side`.
    fn passed_from(&self, node: NodeId, column: usize, side: Side) -> Option<Expr> {
        let maker = match &self.nodes[node].relation {
            Relation::Aggregate(_, aggregation) if column >= aggregation.keys.len() => return None,
            Relation::Window(rows, _) if column >= self.width(*rows) => return None,
            Relation::Unnest(_, lists) if lists.contains(&column) => return None,
            Relation::Join(left, ..) if side != usize::from(column >= self.width(*left)) => return None,
            Relation::Union(_) => side,
            _ => 0,
        };
        Some(self.makers(node, column).into_iter().nth(maker)?.1)
    }

    fn key_from(&self, node: NodeId, column: &KeyColumn, side: Side) -> Option<KeyColumn> {
        let (mut value, mut casts) = (&self.passed_from(node, column.position, side)?, column.casts.clone());
        while let ExprKind::Cast(inner) | ExprKind::TryCast(inner) = &value.kind
            && has_name(&value.data_type)
        {
            casts.insert(0, value.data_type.clone());
            value = inner;
        }
        Some(KeyColumn { position: value.as_column()?, casts })
    }

    /// For each state table that has a say in `step`: what ties its rows to those of `source`, one of the step's sources.
    pub fn links_met(&self, step: &Passage, source: &Passage) -> Vec<Option<Vec<StateLink>>> {
        let unlinked = |node| self.state_read_by(node).into_iter().map(|table| (table, BTreeSet::new()));
        let first =
            Met { columns: (0..self.width(source.node)).map(Some).collect(), links: unlinked(source.node).collect() };
        let mut known = BTreeMap::from([((source.node, source.key.clone()), self.with_links_of(source.node, first))]);
        for (place @ &(node, _), ways) in &step.route {
            let by_way = |(side, from): &(Side, Place)| {
                let before = known.get(from)?;
                let column = |it| before.columns[self.passed_from(node, it, *side)?.as_column()?];
                let mut links = before.links.clone();
                // The other side brings state rows of its own.
                if let Relation::Join(left, right, _) = self.nodes[node].relation {
                    links.extend(unlinked([right, left][*side]));
                }
                Some(Met { columns: (0..self.width(node)).map(column).collect(), links })
            };
            if let Some(met) = ways.iter().filter_map(by_way).reduce(Met::or) {
                known.insert(place.clone(), self.with_links_of(node, met));
            }
        }
        let (read, met) = (self.state_read_by(step.node), &known[&(step.node, step.key.clone())]);
        let links = |table| met.links.get(&table).into_iter().flatten().cloned().collect();
        (0..self.state.len()).map(|table| read.contains(&table).then(|| links(table))).collect()
    }

    /// Where the node proves no link, the earlier ones stay: it may only have left their columns out.
    fn with_links_of(&self, node: NodeId, mut met: Met) -> Met {
        let in_source = |mut link: StateLink| {
            link.row.column = met.columns[link.row.column]?;
            Some(link)
        };
        let own =
            self.state_links(node).into_iter().map(|it| BTreeSet::from_iter(it.into_iter().filter_map(in_source)));
        met.links.extend(own.enumerate().filter(|(_, links)| !links.is_empty()));
        met
    }

    fn state_read_by(&self, node: NodeId) -> BTreeSet<usize> {
        let mut read = BTreeSet::new();
        for relation in self.upstream_of(node) {
            if let Relation::State(table) = relation {
                read.insert(*table);
            }
            read.extend(relation.rule_calls().into_iter().map(|call| call.state));
        }
        read
    }

    /// By node and column: whether it is made from one of these columns, which are named for each input, or
    /// `by` such an expression.
    pub fn columns_made_from(&self, columns: &[Vec<String>], by: fn(&Expr) -> bool) -> Vec<Vec<bool>> {
        let mut nodes: Vec<Vec<bool>> = Vec::new();
        for (id, node) in self.nodes.iter().enumerate() {
            let is_made = |column: usize| match node.relation {
                Relation::Input(input) => columns[input].contains(node.schema.field(column).name()),
                _ => self
                    .makers(id, column)
                    .iter()
                    .any(|(from, expr)| by(expr) || columns_of([expr]).iter().any(|&it| nodes[*from][it])),
            };
            nodes.push((0..self.width(id)).map(is_made).collect());
        }
        nodes
    }
}

/// Whether a query can ask for a cast to just this type.
fn has_name(data_type: &DataType) -> bool {
    use DataType::*;
    data_type.is_signed_integer() || matches!(data_type, Float32 | Float64 | Decimal128(..) | Utf8 | Date32)
}
