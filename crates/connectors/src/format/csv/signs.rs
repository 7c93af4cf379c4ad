//! Whether a value such as `1,250`, which is a number with either decimal sign, may be read as a fraction.
//!
//! Only its own column can show that. Other columns can only speak against it, and it is never read in the other way. So
//! no value's number depends on any other value.

use std::collections::BTreeMap;

use super::{
    looks::is_address,
    numbers::{Decimals, Reading},
};
use crate::InputError;

/// A set of signs has these bits for files with tabs or bars, and the next two for files with semicolons. What is divided
/// otherwise may be another program's. The bits are stored.
const POINT: u8 = 1;
const COMMA: u8 = 2;
const POINTS: u8 = POINT | POINT << 2;
const COMMAS: u8 = COMMA | COMMA << 2;

/// What the numbers of one column say about its decimal sign.
#[derive(Clone, Default)]
pub(crate) struct Signs {
    /// By values that are numbers with only one of the two.
    shown: u8,
    /// By the other values, if they are to be fractions.
    needed: u8,
    /// Whether a file speaks against what it needs.
    is_contradicted: bool,
    /// Whether a value with thousands could as well be an address or a telephone number.
    may_be_code: bool,
    /// The first value that needs a sign, or else the first with a comma, after the position of its file.
    example: Option<(usize, Box<str>)>,
}

impl Signs {
    /// Takes a value without its currency.
    #[inline]
    pub(super) fn observe(&mut self, text: &str, decimals: Decimals, file: usize) {
        if decimals == Decimals::Plain || text.bytes().all(|byte| byte.is_ascii_digit()) {
            return;
        }
        let has_semicolons = decimals == Decimals::Own { has_semicolons: true };
        let bit = |sign| if sign == b'.' { POINT } else { COMMA } << if has_semicolons { 2 } else { 0 };
        let is_example = match Reading::of(text) {
            _ if is_address(text) => return self.may_be_code = true,
            Some(Reading::Only(sign)) => {
                self.shown |= bit(sign);
                sign == b',' && self.example.is_none()
            }
            _ if matches!(decimals, Decimals::Given(_)) => return,
            Some(Reading::Either(sign)) => {
                let is_first = self.needed == 0;
                self.needed |= bit(sign);
                is_first
            }
            Some(Reading::Whole) => return self.may_be_code |= !has_semicolons,
            None => return,
        };
        if is_example {
            self.example = Some((file, text[..text.floor_char_boundary(60)].into()));
        }
    }

    /// All that these columns of numbers show.
    pub fn of_all<'a>(columns: impl IntoIterator<Item = &'a Self>) -> Self {
        Self { shown: columns.into_iter().fold(0, |shown, column| shown | column.shown), ..Self::default() }
    }

    /// Judges the values of one file, whose columns together show what `file` does.
    pub(super) fn end_file(&mut self, file: &Self) {
        self.needed = if self.is_shown() { 0 } else { self.needed };
        self.is_contradicted |= self.is_needy() && is_mixed(self.needed | file.shown);
        self.example.take_if(|_| self.needed == 0 && !self.is_contradicted);
    }

    /// For a column that is not known to hold numbers. Among tabs and decimal points, `1,2` is rather a list.
    pub(super) fn suspect_lists(&mut self, file: &Self) {
        self.is_contradicted |= self.shown & COMMA != 0 && file.shown & POINT != 0;
    }

    /// For a column of numbers whose first batch's signs are not on record. The `file`'s decimal commas stand in.
    pub(super) fn presume_comma(&mut self, file: &Self) {
        if file.shown & POINTS == 0 {
            self.shown = file.shown;
        }
    }

    /// Adds what `later` values show.
    pub fn merge(&mut self, later: Self) {
        if self.example.is_none() || (self.needed == 0 && later.needed != 0) {
            self.example = later.example;
        }
        self.shown |= later.shown;
        self.needed |= later.needed;
        self.is_contradicted |= later.is_contradicted;
        self.may_be_code |= later.may_be_code;
    }

    /// Whether some value depends on more than its own file.
    pub fn is_needy(&self) -> bool {
        self.needed != 0
    }

    /// Whether every value can be read, in an `input` whose columns together show that. Tabs mostly go with points.
    pub fn is_settled(&self, input: &Self) -> bool {
        let is_usual = self.needed == POINT && (self.shown | input.shown) & COMMAS == 0;
        !self.is_contradicted && (self.needed == 0 || self.is_shown() || is_usual)
    }

    pub(super) fn may_be_codes(&self) -> bool {
        self.may_be_code && self.shown == 0
    }

    fn is_shown(&self) -> bool {
        self.needed & !self.shown == 0 && !is_mixed(self.shown)
    }

    pub(super) fn example(&self) -> Option<(usize, &str)> {
        self.example.as_ref().map(|(file, value)| (*file, &**value))
    }

    /// For a column that must hold numbers, and is not settled.
    pub fn refusal(&self, path: &str, column: &str) -> InputError {
        let value = self.example().map_or("a number".into(), |(_, value)| format!("`{value}`"));
        let advice = format!("beside the input's `path`, give {}", super::looks::EITHER_DECIMAL);
        InputError::unsupported(
            path,
            format!("has {value} in `{column}`, which may be a fraction or thousands; {advice}"),
        )
    }

    /// What a snapshot keeps of it, if anything.
    pub fn stored(&self) -> Option<u8> {
        Some(self.shown | if self.is_contradicted { 0 } else { self.needed << 4 }).filter(|&bits| bits != 0)
    }

    /// Of the `column`, among those [`Self::stored`] by name.
    pub fn restored(stored: &BTreeMap<String, u8>, column: &str) -> Self {
        let bits = stored.get(column).copied().unwrap_or_default();
        Self { shown: bits & (POINTS | COMMAS), needed: bits >> 4, ..Self::default() }
    }

    /// Holds it to what the run was accepted with: the `earlier` signs, by column. Says whether it is then settled.
    pub fn follow(&mut self, earlier: &BTreeMap<String, u8>, column: &str, input: &Self) -> bool {
        if self.shown == 0 {
            self.shown = Self::restored(earlier, column).shown;
        }
        let others = Vec::from_iter(earlier.keys().map(|column| Self::restored(earlier, column)));
        self.is_settled(&Self::of_all(others.iter().chain([input])))
    }
}

fn is_mixed(signs: u8) -> bool {
    signs & POINTS != 0 && signs & COMMAS != 0
}
