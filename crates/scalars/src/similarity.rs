//! How alike two texts are.

use std::collections::BTreeSet;

use arrow::{
    array::ArrayRef,
    datatypes::{ArrowPrimitiveType, DataType, Float64Type, Int64Type},
};
use datafusion_common::Result;

use crate::{
    arguments::{Arguments, known},
    function::{Kind::*, Scalar},
};

pub(crate) const FUNCTIONS: &[Scalar] = &[
    Scalar::new("jaro_similarity", &[Text, Text, Number], |_| DataType::Float64, |it| similarities(it, false))
        .optional(1),
    Scalar::new("jaro_winkler_similarity", &[Text, Text, Number], |_| DataType::Float64, |it| similarities(it, true))
        .optional(1),
    Scalar::new("damerau_levenshtein", &[Text, Text], |_| DataType::Int64, edits),
    Scalar::new("hamming", &[Text, Text], |_| DataType::Int64, |it| of_pairs::<Int64Type>(it, hamming)).cheap(),
    Scalar::new("jaccard", &[Text, Text], |_| DataType::Float64, |it| of_pairs::<Float64Type>(it, jaccard)).cheap(),
];

fn of_pairs<T: ArrowPrimitiveType>(
    arguments: &Arguments,
    mut measure: impl FnMut(&str, &str) -> Result<T::Native, &'static str>,
) -> Result<ArrayRef> {
    let (ones, others) = (arguments[0].texts(), arguments[1].texts());
    arguments.values::<T>(|row| Ok(Some(measure(known!(ones(row)), known!(others(row)))?)))
}

/// A third argument is the least similarity that is not given as 0.
fn similarities(arguments: &Arguments, rewards_prefix: bool) -> Result<ArrayRef> {
    let (ones, others, mut jaro) = (arguments[0].texts(), arguments[1].texts(), Jaro::default());
    let mut codes = Codes::default();
    let cutoffs = arguments.all.get(2).map(|it| it.values::<Float64Type>());
    arguments.values::<Float64Type>(|row| {
        let (one, other) = (known!(ones(row)), known!(others(row)));
        let mut similarity = match codes.of(one, other) {
            Some([one, other]) => jaro.of(one, other),
            None => strsim::jaro(one, other),
        };
        if rewards_prefix && similarity > 0.7 {
            let prefix = one.chars().zip(other.chars()).take(4).take_while(|(a, b)| a == b).count();
            similarity += prefix as f64 * 0.1 * (1.0 - similarity);
        }
        Ok(Some(if similarity < known!(cutoffs.map_or(Some(0.0), |it| it(row))) { 0.0 } else { similarity }))
    })
}

/// A byte for each character of a pair of texts.
#[derive(Default)]
struct Codes {
    /// Those beyond ASCII.
    letters: Vec<char>,
    bytes: Vec<u8>,
}

impl Codes {
    /// `None` if they have too many different ones.
    fn of<'a>(&'a mut self, one: &'a str, other: &'a str) -> Option<[&'a [u8]; 2]> {
        if one.is_ascii() && other.is_ascii() {
            return Some([one.as_bytes(), other.as_bytes()]);
        }
        self.letters.clear();
        self.bytes.clear();
        for letter in one.chars().chain(other.chars()) {
            let beyond = || {
                self.letters.iter().position(|known| *known == letter).unwrap_or_else(|| {
                    self.letters.push(letter);
                    self.letters.len() - 1
                })
            };
            let code = (!letter.is_ascii()).then(beyond).map_or(letter as usize, |place| 128 + place);
            self.bytes.push(code.try_into().ok()?);
        }
        Some(self.bytes.split_at(one.chars().count()).into())
    }
}

/// For bytes. `strsim` allocates for each pair, and takes a step for each pair of letters. Here a word holds 64 places.
#[derive(Default)]
struct Jaro {
    /// For each 64 places of the second text: those at which it has each byte. All zero between pairs.
    places: Vec<[u64; 256]>,
    /// The places of the second text that are matched.
    taken: Vec<u64>,
    /// The bytes of the first that are.
    matched: Vec<u8>,
}

impl Jaro {
    fn of(&mut self, one: &[u8], other: &[u8]) -> f64 {
        let (words, reach) = (other.len().div_ceil(64), (one.len().max(other.len()) / 2).saturating_sub(1));
        self.places.resize(words.max(self.places.len()), [0; 256]);
        self.taken.clear();
        self.taken.resize(words, 0);
        self.matched.clear();
        other.iter().enumerate().for_each(|(at, &byte)| self.places[at / 64][usize::from(byte)] |= 1 << (at % 64));
        for (at, &byte) in one.iter().enumerate() {
            let (first, last) = (at.saturating_sub(reach), at + reach);
            for word in first / 64..words.min(last / 64 + 1) {
                let window =
                    u64::MAX << first.saturating_sub(64 * word) & u64::MAX >> (64 * word + 63).saturating_sub(last);
                let free = self.places[word][usize::from(byte)] & window & !self.taken[word];
                if free != 0 {
                    self.taken[word] |= free & free.wrapping_neg();
                    self.matched.push(byte);
                    break;
                }
            }
        }
        let (mut next, mut out_of_order) = (0, 0_usize);
        for (at, &byte) in other.iter().enumerate() {
            self.places[at / 64][usize::from(byte)] = 0;
            if self.taken[at / 64] >> (at % 64) & 1 == 1 {
                out_of_order += usize::from(self.matched[next] != byte);
                next += 1;
            }
        }
        let (matches, swaps) = (next as f64, (out_of_order / 2) as f64);
        match next {
            0 => 0.0,
            _ => (matches / one.len() as f64 + matches / other.len() as f64 + (matches - swaps) / matches) / 3.0,
        }
    }
}

fn edits(arguments: &Arguments) -> Result<ArrayRef> {
    of_pairs::<Int64Type>(arguments, |one, other| Ok(strsim::damerau_levenshtein(one, other) as i64))
}

fn hamming(one: &str, other: &str) -> Result<i64, &'static str> {
    if one.chars().count() != other.chars().count() || one.is_empty() {
        return Err("needs two texts of one length, which are not empty");
    }
    Ok(one.chars().zip(other.chars()).filter(|(a, b)| a != b).count() as i64)
}

/// Of their sets of characters.
fn jaccard(one: &str, other: &str) -> Result<f64, &'static str> {
    if one.is_empty() || other.is_empty() {
        return Err("cannot take an empty text");
    }
    let set = |text: &str| {
        let (mut ascii, mut rest) = (0_u128, BTreeSet::new());
        text.chars().for_each(|it| if it.is_ascii() { ascii |= 1 << it as u32 } else { _ = rest.insert(it) });
        (ascii, rest)
    };
    let (one, other) = (set(one), set(other));
    let both = (one.0 & other.0).count_ones() as usize + one.1.intersection(&other.1).count();
    let either = (one.0 | other.0).count_ones() as usize + one.1.union(&other.1).count();
    Ok(both as f64 / either as f64)
}
