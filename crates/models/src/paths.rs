//! The trees as [`contributions`](crate::contributions) walks them: each edge, with the share of the training rows that took it.

use crate::{Forest, LEAF, quadrature::Rules};

/// All trees of one output.
#[derive(Clone, Default)]
pub(crate) struct Paths {
    pub trees: Vec<Walk>,
    /// The mean of the output's sum in training.
    pub bias: f64,
}

/// One tree, depth first.
#[derive(Clone)]
pub(crate) struct Walk {
    /// Each comes before those below it. The first is [`ROOT`].
    pub edges: Vec<Edge>,
    pub steps: Vec<Step>,
    /// The most edges on one path.
    pub depth: usize,
    /// The most distinct features on one path.
    pub features: usize,
    /// All that it splits on, each once.
    pub all_features: Vec<u32>,
}

/// From a split to one of its sides.
#[derive(Clone, Copy)]
pub(crate) struct Edge {
    pub split: u32,
    pub feature: u32,
    pub is_left: bool,
    /// The nearest edge above it with the same feature, or else the root's.
    pub earlier: u32,
    /// Of the training rows at the split.
    pub share: f64,
    /// The product of that and the shares of all earlier edges with its feature.
    pub joint_share: f64,
    /// That of its leaf, or 1 if it leads to a split.
    pub value: f64,
}

/// It leads to the root, and every row takes it.
const ROOT: Edge = Edge { split: 0, feature: 0, is_left: true, earlier: 0, share: 1.0, joint_share: 1.0, value: 1.0 };

/// Along an edge, whose split has `level` edges above it.
#[derive(Clone, Copy)]
pub(crate) struct Step {
    pub way: Way,
    pub level: u16,
    pub edge: u32,
}

#[derive(Clone, Copy)]
pub(crate) enum Way {
    Down,
    /// To a leaf, and back.
    Both,
    Up,
}

/// A node on the path that is being walked.
#[derive(Clone, Copy)]
struct Visit {
    node: usize,
    /// The one that leads to it.
    edge: u32,
    sides_begun: u8,
    /// The share of all training rows that reached it.
    reach: f64,
    /// How many distinct ones the path has.
    features: usize,
}

impl Paths {
    /// For each output, with the rules that their trees need.
    pub fn of(forest: &Forest) -> (Vec<Self>, Rules) {
        let mut all = Vec::from_iter(forest.bases().map(|bias| Self { trees: Vec::new(), bias }));
        let (mut leaves, mut outputs) = (forest.leaves.iter(), forest.tree_outputs.iter());
        let (mut nodes, mut newest) = (0..forest.nodes.len(), vec![0; forest.features.len()]);
        while !nodes.is_empty() {
            let (walk, mean) = Walk::new(forest, &mut nodes, &mut leaves, &mut newest);
            let own = &mut all[outputs.next().map_or(0, |&output| usize::from(output))];
            own.bias += mean;
            own.trees.push(walk);
        }
        let rules = Rules::for_features(all.iter().flat_map(|it| &it.trees).map(|walk| walk.features));
        (all, rules)
    }
}

impl Walk {
    /// Of the next tree in `nodes`, with its mean. `newest` has the path's last edge for each feature.
    fn new<'a>(
        forest: &Forest,
        nodes: impl Iterator<Item = usize>,
        mut leaves: impl Iterator<Item = &'a f64>,
        newest: &mut [u32],
    ) -> (Self, f64) {
        let mut walk = Self { edges: vec![ROOT], steps: Vec::new(), depth: 0, features: 0, all_features: Vec::new() };
        let (mut path, mut mean) = (Vec::<Visit>::new(), 0.0);
        for node in nodes {
            let leaf = (forest.nodes[node] == LEAF).then(|| *leaves.next().expect("each leaf has a value"));
            let mut visit = Visit { node, edge: 0, sides_begun: 0, reach: 1.0, features: 0 };
            let depth = path.len();
            if let Some(parent) = path.last_mut() {
                let split = forest.nodes[parent.node];
                let feature = forest.splits[split as usize].feature;
                let (own, whole) = (forest.covers[node], forest.covers[parent.node]);
                let (earlier, share) = (newest[feature as usize], if whole > 0.0 { own / whole } else { 0.0 });
                let (edge, features) = (walk.edges.len() as u32, parent.features + usize::from(earlier == 0));
                let (is_left, value) = (parent.sides_begun == 0, leaf.unwrap_or(1.0));
                let joint_share = walk.edges[earlier as usize].joint_share * share;
                walk.edges.push(Edge { split, feature, is_left, earlier, share, joint_share, value });
                let way = if leaf.is_some() { Way::Both } else { Way::Down };
                walk.steps.push(Step { way, level: (depth - 1) as u16, edge });
                (walk.depth, walk.features) = (walk.depth.max(depth), walk.features.max(features));
                (newest[feature as usize], parent.sides_begun) = (edge, parent.sides_begun + 1);
                visit = Visit { edge, reach: parent.reach * share, features, ..visit };
            }
            let Some(value) = leaf else {
                path.push(visit);
                continue;
            };
            mean += visit.reach * value;
            let mut edge = visit.edge;
            while edge != 0 {
                let Edge { feature, earlier, .. } = walk.edges[edge as usize];
                newest[feature as usize] = earlier;
                edge = path.pop_if(|above| above.sides_begun == 2).map_or(0, |done| done.edge);
                walk.steps.extend((edge != 0).then(|| Step { way: Way::Up, level: (path.len() - 1) as u16, edge }));
            }
            if path.is_empty() {
                break;
            }
        }
        walk.all_features.extend(walk.edges[1..].iter().map(|edge| edge.feature));
        walk.all_features.sort_unstable();
        walk.all_features.dedup();
        (walk, mean)
    }
}
