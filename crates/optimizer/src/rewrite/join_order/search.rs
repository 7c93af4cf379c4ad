//! Finds the cheapest tree of joins: by dynamic programming over all subsets, after greedy steps have made the
//! problem small enough for that. Ties go to whatever is tried first, so every worker finds the same tree.

use std::collections::BTreeMap;

use super::{
    Tables, Tree,
    cardinality::{Joined, Model, Price},
    members,
};

/// Dynamic programming tries 3^n ways to split a subset in two.
const MOST_PARTS: usize = 9;

/// Tables whose order among themselves is settled.
#[derive(Clone)]
struct Part {
    tree: Tree,
    joined: Joined,
    price: Price,
}

pub(super) fn cheapest(model: &Model) -> (Tree, Price) {
    let part = |table| Part { tree: Tree::Table(table), joined: model.joined(1 << table), price: Price::default() };
    let mut parts: Vec<Part> = members(model.joins.all_tables()).map(part).collect();
    let mut known = BTreeMap::new();
    while parts.len() > MOST_PARTS {
        join_smallest(model, &mut parts, &mut known);
    }
    exhaustively(model, &parts)
}

/// Joins the two parts that give the fewest rows. There is always a pair that may be joined: two parts that are not
/// attached, or else the only such part and the attached table that was written first.
fn join_smallest(model: &Model, parts: &mut Vec<Part>, known: &mut BTreeMap<Tables, Joined>) {
    let pairs = (0..parts.len()).flat_map(|left| (0..parts.len()).map(move |right| (left, right)));
    let joins = pairs.filter(|(left, right)| left != right).filter_map(|(left, right)| {
        let tables = parts[left].joined.tables | parts[right].joined.tables;
        let joined = *known.entry(tables).or_insert_with(|| model.joined(tables));
        Some((left, right, joined, model.join(&parts[left].joined, &parts[right].joined, &joined)?))
    });
    let rank =
        |(_, _, joined, price): &(_, _, Joined, Price)| Price { cost: joined.rows * model.times(joined), ..*price };
    let (left, right, joined, price) = joins.min_by(|a, b| rank(a).compare(&rank(b))).expect("two may be joined");
    let tree = join(model, [left, right].map(|at| (parts[at].tree.clone(), parts[at].joined)));
    parts[left] = Part { tree, joined, price: price + parts[left].price + parts[right].price };
    parts.remove(right);
}

/// The best way found to join a subset of the parts, and the subset of that which is its left side.
#[derive(Clone, Copy)]
struct Best {
    joined: Joined,
    price: Price,
    left: usize,
}

fn exhaustively(model: &Model, parts: &[Part]) -> (Tree, Price) {
    let mut best: Vec<Option<Best>> = vec![None; 1 << parts.len()];
    for subset in 1..best.len() {
        if subset.is_power_of_two() {
            let Part { joined, price, .. } = parts[subset.trailing_zeros() as usize];
            best[subset] = Some(Best { joined, price, left: 0 });
            continue;
        }
        let joined = model.joined(members(subset as Tables).fold(0, |all, part| all | parts[part].joined.tables));
        let lefts = std::iter::successors(Some(subset), |left| Some((left - 1) & subset).filter(|left| *left > 0));
        let mut found: Option<Best> = None;
        for left in lefts.skip(1) {
            let (Some(probing), Some(indexed)) = (&best[left], &best[subset ^ left]) else { continue };
            let is_better = |price: Price| found.is_none_or(|found| price.compare(&found.price).is_lt());
            let below = probing.price + indexed.price;
            if is_better(below)
                && let Some(own) = model.join(&probing.joined, &indexed.joined, &joined)
                && is_better(below + own)
            {
                found = Some(Best { joined, price: below + own, left });
            }
        }
        best[subset] = found;
    }
    let all = best.len() - 1;
    (tree_of(model, parts, &best, all).0, best[all].expect("the written order is one way").price)
}

fn tree_of(model: &Model, parts: &[Part], best: &[Option<Best>], subset: usize) -> (Tree, Joined) {
    let Best { joined, left, .. } = best[subset].expect("it is part of the best way");
    match left {
        0 => (parts[subset.trailing_zeros() as usize].tree.clone(), joined),
        _ => (join(model, [left, subset ^ left].map(|side| tree_of(model, parts, best, side))), joined),
    }
}

/// The smaller side of an inner join is looked up.
fn join(model: &Model, mut sides: [(Tree, Joined); 2]) -> Tree {
    if model.attachment(sides[1].1.tables).is_none() && sides[0].1.rows < sides[1].1.rows {
        sides.reverse();
    }
    Tree::Join(Box::new(sides.map(|(tree, _)| tree)))
}
