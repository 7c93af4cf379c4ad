//! Twins are two spellings of one number, such as `250.1` and `250.10`. As codes they are two values.
//!
//! To find them takes a table of the numbers. A program writes each number in one way, so the survey only notes how many
//! decimals there are, and a column is read a second time if that allows for twins.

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
pub(super) struct Scales([u32; 16]);

impl Scales {
    /// Takes a number in its plain form. Says whether it is one: a whole number's exponent must have a sign.
    #[inline]
    pub fn observe(&mut self, number: &str) -> bool {
        let Some(scale) = scale(number) else { return number.contains('.') || number[1..].contains(['+', '-']) };
        let zeros = number.bytes().rev().take(scale).take_while(|&byte| byte == b'0').count();
        self.0[(scale - zeros).min(15)] |= 1 << scale.min(31);
        true
    }

    pub fn merge(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0).for_each(|(own, other)| *own |= other);
    }

    pub fn allow_twins(&self) -> bool {
        // The last has all numbers that need more decimals than a `DOUBLE` keeps.
        self.0[..15].iter().any(|scales| scales.count_ones() > 1)
    }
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
    /// The decimals of each number, by its bits.
    scales: HashMap<u64, usize>,
    /// A cell, and its twin unless the search was given up there.
    found: Option<(Cell, Option<String>)>,
}

impl Twins {
    /// Takes a field's `text`, and its `plain` form.
    pub fn observe(&mut self, cell: impl Fn() -> Cell, plain: &str, most_numbers: usize) {
        let (Some(own), Ok(number), None) = (scale(plain), plain.parse::<f64>(), &self.found) else { return };
        let first = *self.scales.entry(number.to_bits()).or_insert(own);
        let is_full = self.scales.len() > most_numbers;
        if first != own || is_full {
            *self = Self { found: Some((cell(), (!is_full).then(|| format!("{number:.first$}")))), ..Self::default() };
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
            None => "among numbers that are spelt in several ways, so that two codes may become one number".into(),
        };
        let otherwise = Some(format!("If they are codes, `{}: VARCHAR`", scalar(subject.column)));
        let remedy = Remedy { otherwise, ..Remedy::declaring(subject.column, arrow::datatypes::DataType::Float64) };
        Some(subject.objection(Ground::Ambiguous, cell, &problem, remedy))
    }
}
