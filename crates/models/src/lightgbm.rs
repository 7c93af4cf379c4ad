//! LightGBM's text: a header and then each tree, as lines of `key=value`.

use std::{collections::HashMap, str::FromStr};

use crate::{
    Feature, Forest, Link, Result, Split, Test,
    builder::{Builder, MAX_FEATURES, Node, damaged},
    lightgbm_categories::add_labels,
};

// The bits of a `decision_type`.
const CATEGORICAL: u8 = 1;
const DEFAULT_LEFT: u8 = 2;
const ZERO_IS_MISSING: u8 = 4;
const NAN_IS_MISSING: u8 = 8;

/// More than a header or a tree has.
const MAX_KEYS: usize = 100;

pub(crate) fn read(text: &str) -> Result<Forest> {
    let (trees, rest) = text.split_once("\nend of trees").ok_or_else(|| damaged("its trees have no end"))?;
    let mut sections = trees.split("\nTree=").map(Section::new);
    let header = sections.next().expect("a split gives a part");
    let outputs = header.text("num_tree_per_iteration").parse().map_err(|_| damaged("num_tree_per_iteration"))?;
    let names = header.text("feature_names").split(' ').take(MAX_FEATURES + 1);
    let mut features = Vec::from_iter(names.map(|name| Feature { name: name.into(), labels: None }));
    let library = add_labels(&mut features, header.text("feature_infos"), rest)?;
    let (mut builder, mut count) = (Builder::new(library, features, outputs, link(header.text("objective"))?)?, 0);
    for tree in sections {
        add_tree(&mut builder, count % outputs, &tree)?;
        count += 1;
    }
    if count % outputs != 0 {
        return Err(damaged("its last round lacks trees"));
    } else if header.0.contains_key("average_output") {
        builder.forest.divisor = (count / outputs) as f64;
    }
    Ok(builder.forest)
}

struct Section<'a>(HashMap<&'a str, &'a str>);

impl<'a> Section<'a> {
    fn new(text: &'a str) -> Self {
        Self(text.lines().take(MAX_KEYS).map(|line| line.split_once('=').unwrap_or((line, ""))).collect())
    }

    fn text(&self, key: &str) -> &'a str {
        self.0.get(key).map_or("", |value| value.trim_ascii())
    }

    fn list<T: FromStr>(&self, key: &str) -> Result<Vec<T>> {
        self.text(key).split_whitespace().map(|item| item.parse().map_err(|_| damaged(key))).collect()
    }
}

fn link(objective: &str) -> Result<Link> {
    let (name, option) = objective.split_once(' ').unwrap_or((objective, ""));
    Ok(match name {
        "multiclass" => Link::Softmax,
        "binary" | "multiclassova" => {
            let steepness = option.split(' ').find_map(|it| it.strip_prefix("sigmoid:")?.parse().ok());
            Link::Sigmoid(steepness.ok_or_else(|| damaged("objective"))?)
        }
        "cross_entropy" => Link::Sigmoid(1.0),
        "cross_entropy_lambda" => Link::Softplus,
        "poisson" | "gamma" | "tweedie" => Link::Exp,
        "regression" | "regression_l1" | "fair" | "quantile" | "mape" if option == "sqrt" => Link::SignedSquare,
        "regression" | "regression_l1" | "huber" | "fair" | "quantile" | "mape" => Link::Identity,
        "lambdarank" | "rank_xendcg" | "custom" | "" => Link::Identity,
        _ => return Err(format!("has the objective `{name:.50}`, which is not supported")),
    })
}

fn add_tree(builder: &mut Builder, output: usize, tree: &Section) -> Result<()> {
    if tree.text("is_linear") == "1" {
        return Err("has linear models in its leaves, which are not supported; train it without `linear_tree`".into());
    }
    let (features, kinds) = (tree.list::<u32>("split_feature")?, tree.list::<u8>("decision_type")?);
    let (thresholds, leaves) = (tree.list::<f64>("threshold")?, tree.list::<f64>("leaf_value")?);
    let (lefts, rights) = (tree.list::<i32>("left_child")?, tree.list::<i32>("right_child")?);
    let (bounds, words) = (tree.list::<usize>("cat_boundaries")?, tree.list::<u32>("cat_threshold")?);
    builder.count_categories(words.iter().map(|word| word.count_ones() as usize).sum())?;
    if !bounds.is_sorted() {
        return Err(damaged("cat_boundaries"));
    }
    // Each set of categories is one split's.
    let mut sets = Vec::from_iter(bounds.windows(2).map(|ends| words.get(ends[0]..ends[1])));
    let mut split = |at: usize| {
        let (feature, kind, threshold) = (*features.get(at)?, *kinds.get(at)?, *thresholds.get(at)?);
        if kind & CATEGORICAL != 0 {
            let words = sets.get_mut(threshold as usize)?.take()?;
            let codes = (0..32 * words.len() as u32).filter(|code| words[*code as usize / 32] >> (code % 32) & 1 == 1);
            let test = Test::Among(codes.collect());
            return Some(Split { feature, test, takes_missing: false, is_zero_missing: false });
        }
        // If it has met no missing value in training, it takes one for zero.
        let knows_missing = kind & (ZERO_IS_MISSING | NAN_IS_MISSING) != 0;
        let takes_missing = if knows_missing { kind & DEFAULT_LEFT != 0 } else { 0.0 <= threshold };
        let (test, is_zero_missing) = (Test::AtMost(threshold.to_bits()), kind & ZERO_IS_MISSING != 0);
        Some(Split { feature, test, takes_missing, is_zero_missing })
    };
    // A leaf's number is written with its bits flipped.
    let node = |id: i32| match usize::try_from(id) {
        Ok(at) => Some(Node::Split(split(at)?, *lefts.get(at)?, *rights.get(at)?)),
        Err(_) => leaves.get(!id as usize).copied().map(Node::Leaf),
    };
    let (inner_counts, leaf_counts) = (tree.list::<f64>("internal_count")?, tree.list::<f64>("leaf_count")?);
    let cover = |id: i32| match usize::try_from(id) {
        _ if leaves.len() == 1 => Some(1.0),
        Ok(at) => inner_counts.get(at).copied(),
        Err(_) => leaf_counts.get(!id as usize).copied(),
    };
    builder.tree(output, if leaves.len() > 1 { 0 } else { -1 }, node, cover)
}
