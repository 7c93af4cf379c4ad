//! Decides how often each node runs, and marks where the loop takes over what was prepared before it.

use baton_plan::{Graph, Node, NodeId, Relation, Scope};

/// A graph in which each node has one scope, and reads only nodes of that scope; except that a **handover**, which is
/// a projection of all columns in each version, reads a node that ran once.
#[derive(Clone)]
pub(crate) struct Scoped {
    /// The nodes and the roots.
    pub graph: Graph,
    /// The scope of each node.
    pub scopes: Vec<Scope>,
}

impl Scoped {
    /// The node that ran once, if this one is its handover.
    pub fn handed_over(&self, node: NodeId) -> Option<NodeId> {
        match self.graph.nodes[node].relation {
            Relation::Project(input, _) if self.scopes[input] != self.scopes[node] => Some(input),
            _ => None,
        }
    }

    /// The handover whose columns this node picks, or which it is; and the position there of each of its columns.
    pub fn prepared(&self, mut node: NodeId) -> Option<(NodeId, Vec<usize>)> {
        let mut columns: Vec<usize> = (0..self.graph.width(node)).collect();
        while self.handed_over(node).is_none() {
            let (input, picked) = self.graph.nodes[node].relation.as_renaming()?;
            columns.iter_mut().for_each(|column| *column = picked[*column]);
            node = input;
        }
        Some((node, columns))
    }
}

/// For each node, whether its rows can differ between versions.
pub(super) fn varying_nodes(graph: &Graph) -> Vec<bool> {
    let mut varies = Vec::new();
    for node in &graph.nodes {
        varies.push(node_varies(graph, node, &varies));
    }
    varies
}

/// Whether a node's rows can differ between versions, given that of the nodes before it.
pub(super) fn node_varies(graph: &Graph, node: &Node, varies: &[bool]) -> bool {
    match &node.relation {
        Relation::Input(input) => graph.inputs[*input].is_stream,
        Relation::State(_) | Relation::NewestState(_) | Relation::Carried(_) => true,
        // A run of one iteration evaluates no feedback, so none may fail ahead of it.
        _ if node.is_feedback && graph.iterations == 1 => true,
        relation => {
            relation.inputs().into_iter().any(|input| varies[input])
                || relation.exprs().into_iter().any(|expr| expr.depends_on_version())
        }
    }
}

const SCOPES: [Scope; 3] = [Scope::Once, Scope::EachVersion, Scope::Until];

/// Copies each node into the scopes that read it.
pub(crate) fn assign_scopes(mut graph: Graph) -> Scoped {
    let varies = varying_nodes(&graph);
    // Picking columns costs nothing, so it stays with the reader, and all readers share one prepared table.
    let is_handover = |id: NodeId, node: &Node, scope: Scope| {
        scope == Scope::EachVersion && !varies[id] && node.relation.as_renaming().is_none()
    };

    let mut is_wanted = vec![[false; SCOPES.len()]; graph.nodes.len()];
    scoped_roots(&mut graph).into_iter().for_each(|(root, scope)| is_wanted[*root][scope as usize] = true);
    for (id, node) in graph.nodes.iter().enumerate().rev() {
        for scope in SCOPES.into_iter().rev() {
            if is_wanted[id][scope as usize] && is_handover(id, node, scope) {
                is_wanted[id][Scope::Once as usize] = true;
            } else if is_wanted[id][scope as usize] {
                node.relation.inputs().into_iter().for_each(|input| is_wanted[input][scope as usize] = true);
            }
        }
    }

    let mut scopes = Vec::new();
    let mut copies = vec![[NodeId::MAX; SCOPES.len()]; graph.nodes.len()];
    for (id, node) in std::mem::take(&mut graph.nodes).into_iter().enumerate() {
        for scope in SCOPES.into_iter().filter(|scope| is_wanted[id][*scope as usize]) {
            let mut copy = Node { is_feedback: node.is_feedback && scope == Scope::EachVersion, ..node.clone() };
            if is_handover(id, &node, scope) {
                let prepared = copies[id][Scope::Once as usize];
                copy.relation = Relation::Project(prepared, graph.columns(prepared));
            } else {
                copy.relation.inputs_mut().into_iter().for_each(|input| *input = copies[*input][scope as usize]);
            }
            copies[id][scope as usize] = graph.add(copy);
            scopes.push(scope);
        }
    }
    scoped_roots(&mut graph).into_iter().for_each(|(root, scope)| *root = copies[*root][scope as usize]);
    Scoped { graph, scopes }
}

fn scoped_roots(graph: &mut Graph) -> Vec<(&mut NodeId, Scope)> {
    let mut roots = Vec::new();
    for table in &mut graph.state {
        roots.extend([(&mut table.start, Scope::Once), (&mut table.next, Scope::EachVersion)]);
    }
    for table in &mut graph.carried {
        roots.push((&mut table.start, Scope::Once));
        roots.extend(table.update.iter_mut().chain(&mut table.delete).map(|root| (root, Scope::EachVersion)));
    }
    roots.extend(graph.sinks.iter_mut().map(|sink| (&mut sink.from, Scope::EachVersion)));
    roots.extend(graph.until.as_mut().map(|until| (until, Scope::Until)));
    roots
}
