//! The kernels that search and cut texts, against the plain path.

use arrow::{array::StringArray, datatypes::DataType::*};
use baton_expr::Expr;
use datafusion_expr::Operator::{ILikeMatch, LikeMatch};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::{
    build::{binary, call, column, iteration, lit},
    kernels::check,
};
use crate::Batch;

fn any_text(random: &mut StdRng, letters: &[&str], most: usize) -> String {
    (0..random.random_range(0..=most)).map(|_| *letters.choose(random).unwrap()).collect()
}

#[test]
fn texts_are_searched_and_cut_as_on_the_plain_path() {
    let at = iteration(vec![], vec![]);
    for seed in super::seeds(300) {
        let random = &mut StdRng::seed_from_u64(seed);
        // The last is the Kelvin sign, whose lower case is ASCII.
        let letters = &["a", "b", "A", "k", "\n", "é", "\u{212a}"][..if seed % 3 == 0 { 7 } else { 5 }];
        let texts = (0..20).map(|row| (row != 7).then(|| any_text(random, letters, 30)));
        let batch = Batch::new(vec![column(StringArray::from_iter(texts))], 20);
        let (text, piece) = (Expr::column(0, Utf8), lit(any_text(random, letters, 2).as_str()));
        let [start, count] = [0, 1].map(|_| lit(random.random_range(-1..20i64)));
        let pattern = lit(any_text(random, &[letters, &["%"; 6]].concat(), 5).as_str());
        let calls = [
            ("lower", vec![], Utf8),
            ("upper", vec![], Utf8),
            ("character_length", vec![], Int32),
            ("strpos", vec![piece.clone()], Int32),
            ("left", vec![count.clone()], Utf8),
            ("substr", vec![start.clone()], Utf8),
            ("substr", vec![start, count], Utf8),
            ("starts_with", vec![piece.clone()], Boolean),
            ("ends_with", vec![piece.clone()], Boolean),
            ("contains", vec![piece], Boolean),
        ];
        let calls = calls.map(|(name, others, result)| call(name, [vec![text.clone()], others].concat(), &result));
        let likes = [LikeMatch, ILikeMatch].map(|like| binary(text.clone(), like, pattern.clone()));
        calls.iter().chain(&likes).for_each(|expression| check(expression, &batch, &at, seed));
    }
}
