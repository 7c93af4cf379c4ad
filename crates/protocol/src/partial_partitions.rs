//! Whom to leave out of a worker group in which some workers cannot reach each other. Two such workers have a **partial
//! partition**.

use std::collections::{BTreeMap, BTreeSet};

/// Few workers, without whom no partial partition is left. `reports` has those whom each worker cannot reach; a partial
/// partition with anyone who is not among its keys does not count. Every coordinator picks the same, so that later runs
/// find their prepared tables.
pub fn workers_to_exclude(reports: &BTreeMap<String, Vec<String>>) -> BTreeSet<String> {
    let pairs = reports.iter().flat_map(|(one, others)| others.iter().map(move |other| (one, other)));
    let pairs = pairs.filter(|(_, other)| reports.contains_key(*other));
    let mut partial_partitions: BTreeSet<_> = pairs.map(|(one, other)| [one.min(other), one.max(other)]).collect();
    let mut excluded = BTreeSet::new();
    loop {
        let mut counts = BTreeMap::<&String, usize>::new();
        partial_partitions.iter().flatten().for_each(|name| *counts.entry(name).or_default() += 1);
        let Some((worst, _)) = counts.into_iter().max_by_key(|(_, count)| *count) else { return excluded };
        partial_partitions.retain(|partial_partition| !partial_partition.contains(&worst));
        excluded.insert(worst.clone());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each word is a worker, followed by those whom it cannot reach.
    fn check(reports: &str, expected: &str) {
        let report = |word: &str| (word[..1].to_owned(), word[1..].chars().map(String::from).collect());
        assert_eq!(String::from_iter(workers_to_exclude(&reports.split(' ').map(report).collect())), expected);
    }

    #[test]
    fn only_the_smaller_side_of_a_cut_is_left_out() {
        check("acd bcd cab dab e", "cd");
        check("abcd b c d", "a");
        check("acde bcde c d e", "ab");
    }

    #[test]
    fn a_partial_partition_with_an_outsider_does_not_count() {
        check("az bz c", "");
    }
}
