//! Twins are two spellings of one `DOUBLE`, such as `250.1` and `250.10`, or two that differ only in digits that it lacks.
//! As codes they are two values.
//!
//! To find them takes a table of the numbers. A program writes each number in one way, so the survey only notes how many
//! digits there are, and a column is read a second time if that allows for twins.

use std::collections::HashMap;

use super::{
    evidence::{Cell, Subject},
    sheet::Sheet,
};
use crate::{
    error::Result,
    objection::{Ground, Objection, Remedy, scalar},
};

/// Over all columns. Beyond so many different numbers, twins are not ruled out.
const MOST_NUMBERS: usize = 1 << 20;

/// By the decimals that numbers need, how many they have, as a set of bits.
#[derive(Clone, Default)]
pub(super) struct Scales {
    sets: [u32; 16],
    has_long: bool,
}

impl Scales {
    /// Takes a number in its plain form. Says whether it is one: a whole number's exponent must have a sign.
    #[inline]
    pub fn observe(&mut self, number: &str) -> bool {
        let Some(scale) = scale(number) else { return number.contains('.') || number[1..].contains(['+', '-']) };
        let zeros = number.bytes().rev().take(scale).take_while(|&byte| byte == b'0').count();
        self.sets[(scale - zeros).min(15)] |= 1 << scale.min(31);
        self.has_long = self.has_long || is_long(number, scale);
        true
    }

    pub fn merge(&mut self, other: &Self) {
        self.sets.iter_mut().zip(other.sets).for_each(|(own, other)| *own |= other);
        self.has_long |= other.has_long;
    }

    /// The search for twins, if there may be some.
    pub fn search(&self) -> Option<Twins> {
        // The last has all numbers that need more decimals than a `DOUBLE` keeps.
        let has_several = self.sets[..15].iter().any(|scales| scales.count_ones() > 1);
        (has_several || self.has_long).then(|| Twins { has_one_spelling: !has_several, ..Twins::default() })
    }
}

/// Whether it has more digits than a `DOUBLE` is sure to keep, and is not just how one is written.
#[inline]
fn is_long(number: &str, scale: usize) -> bool {
    const SURE: usize = f64::DIGITS as usize;
    number.len() > SURE
        && number.trim_matches(['-', '0', '.']).bytes().filter(u8::is_ascii_digit).count() > SURE
        && !is_shortest(number, scale).unwrap_or(false)
}

/// Whether no other decimal with so few places is nearer to its `DOUBLE`, and none with fewer is read as that. A `DOUBLE` has one such.
/// It gives up on what does not fit its arithmetic, in which the unit is `2^-shift` of the last place.
fn is_shortest(number: &str, scale: usize) -> Option<bool> {
    let mut digits = number.bytes().filter(u8::is_ascii_digit);
    let digits = digits.try_fold(0u64, |all, digit| all.checked_mul(10)?.checked_add(u64::from(digit - b'0')))?;
    let bits = number.parse::<f64>().ok()?.abs().to_bits();
    let (mantissa, shift) = (bits % (1 << 52) + (1 << 52), 1075u64.checked_sub((bits >> 52) + scale as u64)?);
    let (gap, place) = (5u128.checked_pow(scale as u32)?, 1u128.checked_shl(shift as u32)?);
    let double = gap.checked_mul(mantissa.into())?;
    let twice_off = |digits: u64| place.checked_mul(digits.into())?.abs_diff(double).checked_mul(2);
    let (own, below) = (twice_off(digits)?, digits - digits % 10);
    let is_nearest = own < place || (own == place && digits.is_multiple_of(2));
    Some(is_nearest && twice_off(below)? > gap && twice_off(below.checked_add(10)?)? > gap)
}

/// The count of a number's decimals, unless it has an exponent.
#[inline]
fn scale(number: &str) -> Option<usize> {
    let tail = number.bytes().rev().take_while(u8::is_ascii_digit).count();
    match number.as_bytes()[..number.len() - tail] {
        [.., b'.'] => Some(tail),
        [] | [b'-'] => Some(0),
        _ => None,
    }
}

/// The search in one column.
#[derive(Default)]
pub(super) struct Twins {
    /// By each number's bits, its decimals, and its text if it is long.
    spellings: HashMap<u64, (usize, Option<Box<str>>)>,
    /// Whether only long numbers can be twins. Many programs write more digits than they have, so it is no objection if
    /// this search is given up.
    has_one_spelling: bool,
    /// A cell, and its twin unless the search was given up there.
    found: Option<(Cell, Option<String>)>,
}

impl Twins {
    /// Takes a field's `text`, and its `plain` form.
    pub fn observe(&mut self, cell: impl Fn() -> Cell, plain: &str, most_numbers: usize) {
        let (Some(own), Ok(number), None) = (scale(plain), plain.parse::<f64>(), &self.found) else { return };
        let long = is_long(plain, own).then_some(plain);
        let (first, text) = self.spellings.entry(number.to_bits()).or_insert_with(|| (own, long.map(Box::from)));
        let twin = (*first != own || text.as_deref() != long)
            .then(|| text.as_deref().map_or_else(|| format!("{number:.0$}", *first), String::from));
        if twin.is_some() || self.spellings.len() > most_numbers {
            (self.found, self.spellings) = (Some((cell(), twin)), HashMap::new());
        }
    }

    /// Goes through the `sheet`, which is that of the input's `file`, for each of the columns that `searches` has.
    pub fn search(searches: &mut [(String, Self)], mut sheet: Sheet, file: usize) -> Result<()> {
        let of_field = sheet.by_field(|name| searches.iter().position(|(column, _)| column == name));
        let most_numbers = MOST_NUMBERS / searches.len();
        while !Self::are_over(searches) && sheet.advance(u64::MAX)? {
            for (at, (field, search)) in sheet.records.fields()?.zip(&of_field).enumerate() {
                let (Some(search), notation) = (search, sheet.notation(at)) else { continue };
                let text = notation.text(field).trim();
                let (cell, plain) = (|| Cell::new((file, sheet.records.line()), text), notation.decimals.plain(text));
                searches[*search].1.observe(cell, &plain.unwrap_or_default(), most_numbers);
            }
        }
        Ok(())
    }

    pub fn are_over(searches: &[(String, Self)]) -> bool {
        searches.iter().all(|(_, search)| search.found.is_some())
    }

    pub fn objection(&self, subject: Subject) -> Option<Objection> {
        let (cell, twin) = self.found.as_ref()?;
        let problem = match twin {
            Some(twin) => format!("and `{twin}` before it, which as numbers would be one"),
            None if self.has_one_spelling => return None,
            None => "among numbers that are spelt in several ways, so that two codes may become one number".into(),
        };
        let otherwise = Some(format!("If they are codes, `{}: VARCHAR`", scalar(subject.column)));
        let remedy = Remedy { otherwise, ..Remedy::declaring(subject.column, arrow::datatypes::DataType::Float64) };
        Some(subject.objection(Ground::Ambiguous, cell, &problem, remedy))
    }
}

#[test]
fn a_double_has_one_spelling_that_is_not_long() {
    let (mut bits, mut written) = (1u64, 0);
    for _ in 0..20_000 {
        bits = bits.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        let double = (bits >> 11) as f64 / 10f64.powi(2 + (bits % 19) as i32);
        let is_short = |text: &String| !is_long(text, scale(text).unwrap());
        written += usize::from(is_short(&double.to_string()));
        let rounded = (1..24).map(|places| format!("{double:.places$}"));
        let near = rounded.flat_map(|text| ('1'..='9').map(move |last| format!("{}{last}", &text[..text.len() - 1])));
        assert!(near.filter(|text| text.parse() == Ok(double)).filter(is_short).count() <= 1, "{double}");
    }
    assert!(written > 19_000, "{written}");
}
