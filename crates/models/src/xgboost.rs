//! XGBoost's JSON. The types have its names.

use std::collections::HashMap;

use serde::Deserialize;

use crate::{
    Feature, Forest, Labels, Library, Link, Result, Split, Test,
    builder::{Builder, MAX_FEATURES, Node, SEVERAL_OUTPUTS, damaged},
};

#[derive(Deserialize)]
struct File {
    learner: Learner,
}

#[derive(Deserialize)]
struct Learner {
    #[serde(default)]
    attributes: Attributes,
    #[serde(default)]
    feature_names: Vec<String>,
    gradient_booster: Booster,
    learner_model_param: Param,
    objective: Objective,
}

#[derive(Default, Deserialize)]
struct Attributes {
    best_iteration: Option<String>,
    scikit_learn: Option<String>,
}

impl Attributes {
    /// After early stopping, `XGBClassifier` and its kin predict with the rounds up to the best. A `Booster` uses all.
    fn rounds(&self) -> Result<usize> {
        let best = self.scikit_learn.as_ref().and(self.best_iteration.as_ref());
        Ok(best.map_or(Ok(usize::MAX), |best| best.parse()).map_err(damaged)?.saturating_add(1))
    }
}

#[derive(Deserialize)]
struct Param {
    base_score: String,
    num_class: String,
    num_feature: String,
    num_target: Option<String>,
}

#[derive(Deserialize)]
struct Objective {
    name: String,
}

#[derive(Deserialize)]
struct Booster {
    model: Option<Model>,
    /// With `dart` the trees are in here, and each has a weight.
    gbtree: Option<Box<Booster>>,
    #[serde(default)]
    weight_drop: Vec<f32>,
}

#[derive(Deserialize)]
struct Model {
    trees: Option<Vec<Tree>>,
    cats: Option<Categories>,
    gbtree_model_param: Option<ModelParam>,
}

#[derive(Deserialize)]
struct ModelParam {
    num_parallel_tree: Option<String>,
}

#[derive(Deserialize)]
struct Categories {
    enc: Vec<Encoding>,
}

/// The labels of one feature: numbers, or with `offsets` the bytes of texts.
#[derive(Deserialize)]
struct Encoding {
    offsets: Option<Vec<usize>>,
    values: Vec<f64>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Tree {
    left_children: Vec<i32>,
    right_children: Vec<i32>,
    split_indices: Vec<u32>,
    /// A leaf has its value here.
    split_conditions: Vec<Option<f32>>,
    default_left: Vec<Flag>,
    categories: Vec<u32>,
    categories_nodes: Vec<usize>,
    categories_sizes: Vec<usize>,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Flag {
    Number(u8),
    Boolean(bool),
}

pub(crate) fn read(text: &str) -> Result<Forest> {
    // Before version 3.1 it writes a bare NaN for a split by categories.
    let File { learner } =
        serde_json::from_str(&text.replace(",NaN", ",null").replace("[NaN", "[null")).map_err(damaged)?;
    let (param, Booster { model, gbtree, weight_drop }) = (learner.learner_model_param, learner.gradient_booster);
    if !["0", "1"].contains(&&*param.num_class) || param.num_target.is_some_and(|targets| targets != "1") {
        return Err(SEVERAL_OUTPUTS.into());
    }
    let Some(Model { trees: Some(mut trees), cats, gbtree_model_param }) = model.or_else(|| gbtree?.model) else {
        return Err("has no trees; only the boosters `gbtree` and `dart` are supported".into());
    };
    let per_round = gbtree_model_param.and_then(|param| param.num_parallel_tree).map_or(Ok(1), |count| count.parse());
    trees.truncate(learner.attributes.rounds()?.saturating_mul(per_round.map_err(damaged)?));
    let (mut names, mut encodings) = (learner.feature_names.into_iter(), cats.into_iter().flat_map(|cats| cats.enc));
    let feature = |_| Feature { name: names.next().unwrap_or_default(), labels: encodings.next().and_then(labels) };
    let count = param.num_feature.parse::<usize>().map_err(damaged)?.min(MAX_FEATURES + 1);
    let link = link(&learner.objective.name)?;
    let mut builder = Builder::new(Library::XgBoost, (0..count).map(feature).collect(), link)?;
    let base: f32 = param.base_score.trim_matches(['[', ']']).parse().map_err(damaged)?;
    builder.forest.base = f64::from(match link {
        Link::Sigmoid(_) => -libm::logf(1.0 / base - 1.0),
        Link::Exp => libm::logf(base),
        _ => base,
    });
    for (position, tree) in trees.iter().enumerate() {
        add_tree(&mut builder, tree, weight_drop.get(position).copied().unwrap_or(1.0))?;
    }
    Ok(builder.forest)
}

fn link(objective: &str) -> Result<Link> {
    Ok(match objective {
        "binary:logistic" | "reg:logistic" => Link::Sigmoid(1.0),
        "count:poisson" | "reg:gamma" | "reg:tweedie" | "survival:cox" | "survival:aft" => Link::Exp,
        "binary:hinge" => Link::Step,
        "reg:squarederror" | "reg:squaredlogerror" | "reg:pseudohubererror" | "reg:absoluteerror" => Link::Identity,
        "reg:quantileerror" | "binary:logitraw" | "rank:pairwise" | "rank:ndcg" | "rank:map" => Link::Identity,
        _ => return Err(format!("has the objective `{objective:.50}`, which is not supported")),
    })
}

/// XGBoost 3.2 cuts off texts that are not ASCII. Such a feature has no labels here, and so takes only codes.
fn labels(Encoding { offsets, values }: Encoding) -> Option<Labels> {
    let Some(offsets) = offsets else { return Some(Labels::Numbers(values)) };
    let is_ascii = values.iter().all(|byte| (0.0..128.0).contains(byte));
    let text =
        |ends: &[usize]| Some(values.get(ends[0]..ends[1])?.iter().map(|&byte| char::from(byte as u8)).collect());
    (is_ascii && offsets.len() > 1 && offsets.is_sorted()).then_some(())?;
    offsets.windows(2).map(text).collect::<Option<_>>().map(Labels::Texts)
}

fn add_tree(builder: &mut Builder, tree: &Tree, weight: f32) -> Result<()> {
    builder.count_categories(tree.categories.len())?;
    let mut rest = &tree.categories[..];
    let sets = tree.categories_nodes.iter().zip(&tree.categories_sizes);
    let sets = sets.map(|(&node, &size)| Some((node, rest.split_off(..size)?))).collect::<Option<HashMap<_, _>>>();
    let sets = sets.ok_or_else(|| damaged("categories"))?;
    let node = |id: i32| {
        let at = usize::try_from(id).ok().filter(|&at| at < tree.left_children.len())?;
        let (left, right, number) =
            (tree.left_children[at], *tree.right_children.get(at)?, *tree.split_conditions.get(at)?);
        if left < 0 {
            return Some(Node::Leaf((number? * weight).into()));
        }
        let takes_missing = matches!(tree.default_left.get(at)?, Flag::Number(1..) | Flag::Boolean(true));
        let (feature, is_zero_missing) = (*tree.split_indices.get(at)?, false);
        let Some(codes) = sets.get(&at) else {
            let test = Test::AtMost(f64::from(number?.next_down()).to_bits());
            return Some(Node::Split(Split { feature, test, takes_missing, is_zero_missing }, left, right));
        };
        let mut codes = codes.to_vec();
        codes.sort_unstable();
        // These are the categories that go right.
        let split = Split { feature, test: Test::Among(codes), takes_missing: !takes_missing, is_zero_missing };
        Some(Node::Split(split, right, left))
    };
    builder.tree(0, node)
}
