//! What the values of a CSV column show: its type, and whether there is reason to doubt it.

use std::collections::HashMap;

use arrow::datatypes::DataType;
use baton_types::{Comparison, Doubt, Habit, Suspicion};

use super::{
    looks::{Look, advice},
    measures::Measures,
    notation::Notation,
    numbers::{Decimals, undecorated},
    signs::Signs,
    values::Candidates,
};

/// A block's column is plainly text once it has so many more texts than other values. The rest is not looked at.
const CLEAR_MAJORITY: u64 = 64;
const MOST_SHOWN_BYTES: usize = 60;
/// Of postcodes and diagnoses, whose lengths vary.
const LEAST_CODE_DIGITS: usize = 4;
/// The spellings of so many different numbers of a column are kept.
const MOST_SPELT_NUMBERS: usize = 1024;

#[derive(Clone, Default)]
pub(super) struct Evidence {
    types: Candidates,
    /// How many values look like numbers, like dates or times, and like neither. Placeholders such as `#N/A` do not count.
    numbers: u64,
    dates: u64,
    texts: u64,
    /// A set of the constants below.
    traits: u8,
    /// As sets of bits: how many digits numbers have before their fractions, and how long dates are.
    lengths: u64,
    /// The same, of the numbers with a zero in front.
    padded_lengths: u64,
    pub signs: Signs,
    spellings: Spellings,
    measures: Measures,
    /// The value that best shows what is odd, and its merit as such.
    example: Option<(u8, Example)>,
    first_text: Option<Box<str>>,
}

#[derive(Clone)]
struct Example {
    file: usize,
    value: Box<str>,
}

/// A number is also a day of our time, by a `date_format` such as `%Y%m%d`.
const LIKELY_DATE: u8 = 1;
const SEVERAL_TEXTS: u8 = 1 << 1;
/// A text mixes letters and digits in one word.
const CODE: u8 = 1 << 2;
/// A number has more than digits.
const FRACTION_OR_SIGN: u8 = 1 << 3;
const QUOTED_NUMBER: u8 = 1 << 4;
/// A number is negative, as no code is.
const NEGATIVE: u8 = 1 << 5;
const PLACEHOLDER: u8 = 1 << 6;

impl Evidence {
    /// Takes one more field. `file` is the position of its file in the input.
    #[inline]
    pub fn observe(&mut self, field: &str, notation: &Notation, file: usize, is_quoted: impl Fn() -> bool) {
        if self.is_mostly_text(CLEAR_MAJORITY) {
            self.texts += u64::from(!field.is_empty());
            if self.measures.are_most() {
                self.measures.observe(notation.text(field).trim());
            }
            return;
        }
        let text = notation.text(field).trim();
        if text.is_empty() {
            return;
        }
        let (fitting, number) = notation.fitting(text);
        self.types.intersect(fitting);
        self.observe_sign(text, notation, file);
        let merit = match number {
            Some(number) => {
                if fitting.has_time() && !self.has(LIKELY_DATE) && notation.is_likely_date(text) {
                    self.traits |= LIKELY_DATE;
                }
                self.traits |= if self.has(QUOTED_NUMBER) || is_quoted() { QUOTED_NUMBER } else { 0 };
                let digits = self.count_number(&number);
                self.spellings.observe(&number, digits == number.len()).into()
            }
            None if fitting.has_time() => {
                self.count_date(text);
                0
            }
            None => self.count_odd(text),
        };
        if self.example.as_ref().is_none_or(|(best, _)| merit > *best) {
            self.example = Some((merit, Example { file, value: shown(text).into() }));
        }
    }

    /// All that is to be seen of a field whose column is declared to hold numbers.
    #[inline]
    pub fn observe_sign(&mut self, text: &str, notation: &Notation, file: usize) {
        if notation.decimals != Decimals::Plain {
            self.signs.observe(undecorated(text).1, notation.decimals, file);
        }
    }

    /// What those of the `columns` show that are not mostly text.
    pub fn signs_of<'a>(columns: impl Iterator<Item = &'a Self>) -> Signs {
        Signs::of_all(columns.filter(|it| it.numbers >= it.texts + it.dates).map(|it| &it.signs))
    }

    /// Makes it text if its numbers could be read in another way, in an `input` with these signs.
    pub fn settle(&mut self, input: &Signs) {
        if !self.types.has_number() {
            self.signs = Self::signs_of([&*self].into_iter());
        } else if !self.signs.is_settled(input) || self.signs.may_be_codes() {
            self.types = self.types.without_numbers();
            let example = self.signs.example().map(|(file, value)| (2, Example { file, value: value.into() }));
            self.example = example.or(self.example.take());
            if self.example.as_ref().is_some_and(|(_, it)| Look::of(&it.value) == Look::Code) {
                self.texts += std::mem::take(&mut self.numbers);
            }
        }
    }

    fn count_number(&mut self, text: &str) -> usize {
        let digits = text.bytes().take_while(u8::is_ascii_digit).count();
        (self.numbers, self.lengths) = (self.numbers + 1, self.lengths | bit(digits));
        if digits < text.len() {
            self.traits |= FRACTION_OR_SIGN | if undecorated(text).0 { NEGATIVE } else { 0 };
        }
        digits
    }

    fn count_date(&mut self, text: &str) {
        (self.dates, self.lengths) = (self.dates + 1, self.lengths | bit(text.len()));
        // Dates of one length may still be written in two ways.
        self.spellings.scales |= bit(text.bytes().take_while(u8::is_ascii_digit).count());
    }

    /// Counts a value that is no plain number or date, and gives its merit as an example.
    fn count_odd(&mut self, text: &str) -> u8 {
        let is_repeated = self.first_text.as_deref() == Some(shown(text));
        let look = if is_repeated { Look::Words } else { Look::of(text) };
        match look {
            Look::Placeholder => self.traits |= PLACEHOLDER,
            Look::Number | Look::Quantity => _ = self.count_number(text),
            Look::Date | Look::Time => self.count_date(text),
            Look::ZeroPadded => self.padded_lengths |= bit(self.count_number(text)),
            Look::Code | Look::Words => {
                self.texts += 1;
                self.measures.observe(text);
                self.traits |= if look == Look::Code { CODE } else { 0 };
                self.note_text(shown(text));
            }
        }
        2 + u8::from(look != Look::ZeroPadded)
    }

    fn note_text(&mut self, text: &str) {
        self.traits |= if **self.first_text.get_or_insert_with(|| text.into()) == *text { 0 } else { SEVERAL_TEXTS };
    }

    /// Adds what `later` values show.
    pub fn merge(&mut self, later: Self) {
        self.types.intersect(later.types);
        self.numbers += later.numbers;
        self.dates += later.dates;
        self.texts += later.texts;
        self.traits |= later.traits;
        self.lengths |= later.lengths;
        self.padded_lengths |= later.padded_lengths;
        self.signs.merge(later.signs);
        self.measures.merge(later.measures);
        self.spellings.merge(later.spellings);
        later.first_text.inspect(|text| self.note_text(text));
        if later.example.as_ref().map(|it| it.0) > self.example.as_ref().map(|it| it.0) {
            self.example = later.example;
        }
    }

    pub fn data_type(&self) -> DataType {
        self.likely_types().data_type()
    }

    fn likely_types(&self) -> Candidates {
        let are_ids = self.numbers > 0 && self.types.has_number() && !self.has(LIKELY_DATE);
        if are_ids { self.types.without_times() } else { self.types }
    }

    /// Why the column may be meant to have another type. A stream's later batches may bring any values.
    pub fn doubt(&self, column: &str, path_of: impl Fn(usize) -> String, is_stream: bool) -> Option<Doubt> {
        let is_text = self.data_type() == DataType::Utf8;
        let (suspicion, refused) = match self.numbers + self.dates {
            0 if self.texts == 0 => (Suspicion::NoValue, is_stream.then_some(Comparison::Grouping)),
            _ if (self.numbers + self.dates == 0 || self.is_mostly_text(0))
                && self.measures.may_be_misordered(is_stream) =>
            {
                (Suspicion::Dates, Some(Comparison::Order))
            }
            0 => return None,
            _ if self.is_mostly_text(0) => return None,
            _ if is_text && self.dates > self.numbers => {
                let is_uniform = self.lengths.is_power_of_two() && self.spellings.scales.is_power_of_two();
                (Suspicion::Dates, Some(if is_uniform { Comparison::Equality } else { Comparison::Grouping }))
            }
            _ if self.padded_lengths != 0 => {
                // Codes are filled up to their length. `080` beside `25000` is rather a slip.
                let has_short = self.lengths & (bit(LEAST_CODE_DIGITS) - 1) != 0;
                let has_signs = self.has(NEGATIVE) || (self.lengths & bit(0) != 0 && self.texts == 0);
                (has_signs || (self.texts == 0 && has_short && self.lengths != self.padded_lengths)).then_some(())?;
                (Suspicion::Numbers, Some(Comparison::Order))
            }
            _ if is_text => {
                // Codes such as 250.0 and V70.0 have one length, and as texts they are in the order of their numbers.
                let are_codes =
                    self.texts > 0 && self.lengths.is_power_of_two() && (self.has(CODE) || !self.has(FRACTION_OR_SIGN));
                let has_one_spelling = self.has(CODE) || !self.has(FRACTION_OR_SIGN);
                let first = if has_one_spelling { Comparison::Conversion } else { Comparison::Grouping };
                (Suspicion::Numbers, (!are_codes).then_some(first))
            }
            _ if self.data_type() == DataType::Float64 && self.spellings.may_collide(self.has(QUOTED_NUMBER)) => {
                (Suspicion::Codes, Some(Comparison::Grouping))
            }
            _ => return None,
        };
        let example = self.example.as_ref().map(|(_, example)| example);
        let quoted = example.map(|it| (it.value.to_string(), advice(column, &it.value)));
        let file = path_of(example.map_or(0, |it| it.file));
        let doubt = Doubt { column: column.into(), file, suspicion, refused, quoted };
        Some(if self.has(PLACEHOLDER) && self.texts == 0 { doubt.with_placeholders() } else { doubt })
    }

    /// What later values are to be held against.
    pub fn habit(&self, is_stream: bool) -> Option<Habit> {
        match self.data_type() {
            DataType::Utf8 => (self.texts > 0 && self.numbers + self.dates == 0 && !self.has(CODE))
                .then(|| Habit::Words(if self.has(SEVERAL_TEXTS) { self.texts } else { 1 })),
            DataType::Float64 => is_stream.then(|| {
                let Spellings { padded_scales, scales_by_need, .. } = &self.spellings;
                let used = scales_by_need.iter().rposition(|&scales| scales != 0).map_or(0, |last| last + 1);
                Habit::Decimals { padded: *padded_scales, by_need: scales_by_need[..used].into() }
            }),
            _ => self.likely_types().are_extreme().then_some(Habit::Extreme),
        }
    }

    /// The doubt that these values of a later file raise about a number, whose first batch had this `habit`.
    /// It fails a run, so unless the column `is_grouped` it takes two spellings of one number.
    pub fn doubt_of_codes(
        mut self,
        column: &str,
        file: &str,
        habit: Option<&Habit>,
        is_grouped: bool,
    ) -> Option<Doubt> {
        let spellings = &mut self.spellings;
        let may_collide = spellings.has_twins()
            || match habit {
                Some(Habit::Decimals { padded, by_need }) if is_grouped => {
                    spellings.follow(*padded, by_need);
                    spellings.may_collide(false)
                }
                _ => false,
            };
        let (_, example) = self.example.filter(|_| may_collide)?;
        let (refused, quoted) = (Some(Comparison::Grouping), Some((example.value.into(), String::new())));
        Some(Doubt { column: column.into(), file: file.into(), suspicion: Suspicion::Codes, refused, quoted })
    }

    /// The same about the order of a text, whose first batch had so many `words`.
    pub fn doubt_of_order(mut self, column: &str, file: &str, words: u64) -> Option<Doubt> {
        let is_in_order = match self.dates > self.numbers {
            true => self.types.has_time(),
            false => self.lengths.is_power_of_two() && self.lengths != bit(0),
        };
        (self.numbers + self.dates > self.texts.max(1) && !is_in_order).then_some(())?;
        (self.types, self.texts) = (Candidates::of(""), self.texts + words);
        self.traits |= SEVERAL_TEXTS;
        self.doubt(column, |_| file.into(), true).filter(|doubt| doubt.refuses(Comparison::Order))
    }

    /// Whether various texts are over two thirds of the values, even without `margin` of them.
    fn is_mostly_text(&self, margin: u64) -> bool {
        self.has(SEVERAL_TEXTS) && self.texts > 2 * (self.numbers + self.dates) + margin && self.types.is_empty()
    }

    fn has(&self, wanted: u8) -> bool {
        self.traits & wanted != 0
    }
}

/// A program writes each number in one way: with a fixed count of decimals, or with the fewest. So it never writes both
/// `250.0` and `250.00`, which as codes are two.
#[derive(Clone, Default)]
struct Spellings {
    /// As sets of bits: how many decimals the numbers have, and how many those have that end with a zero.
    scales: u64,
    padded_scales: u64,
    /// As in `12E3`.
    has_odd_exponent: bool,
    /// How many decimals each number has, by its bits.
    scale_of: HashMap<u64, usize>,
    /// Whether a number has two spellings, or they are too many to tell.
    may_have_twins: bool,
    /// By the decimals that numbers need, how many they have, as a set of bits. Two spellings of one number are in one set.
    scales_by_need: [u64; 20],
}

impl Spellings {
    /// Says whether the number has a shorter spelling.
    #[inline]
    fn observe(&mut self, number: &str, is_digits: bool) -> bool {
        if is_digits {
            self.scales |= 1;
            self.scales_by_need[0] |= 1;
            self.note(|| number.parse().ok().map(f64::to_bits), 0);
            return false;
        }
        let tail = number.bytes().rev().take_while(u8::is_ascii_digit).count();
        let (scale, is_odd) = match number.as_bytes()[..number.len() - tail] {
            [.., b'.'] => (tail, false),
            [] | [b'-'] => (0, false),
            [ref digits @ .., b'e' | b'E'] if digits.len() > 1 && digits.iter().all(u8::is_ascii_digit) => (0, true),
            _ => return false,
        };
        let is_padded = scale > 0 && number.ends_with('0');
        self.scales |= bit(scale);
        let need = scale.saturating_sub(number.len() - number.trim_end_matches('0').len());
        self.scales_by_need[need.min(self.scales_by_need.len() - 1)] |= bit(scale);
        self.padded_scales |= if is_padded { bit(scale) } else { 0 };
        self.has_odd_exponent |= is_odd;
        self.note(|| number.parse().ok().map(f64::to_bits), scale);
        is_padded || is_odd
    }

    #[inline]
    fn note(&mut self, number: impl FnOnce() -> Option<u64>, scale: usize) {
        if !self.may_have_twins
            && let Some(number) = number()
            && (*self.scale_of.entry(number).or_insert(scale) != scale || self.scale_of.len() > MOST_SPELT_NUMBERS)
        {
            (self.may_have_twins, self.scale_of) = (true, HashMap::new());
        }
    }

    fn merge(&mut self, other: Self) {
        self.may_have_twins |= other.may_have_twins;
        other.scale_of.into_iter().for_each(|(number, scale)| self.note(|| Some(number), scale));
        self.scales |= other.scales;
        self.scales_by_need.iter_mut().zip(other.scales_by_need).for_each(|(own, other)| *own |= other);
        self.padded_scales |= other.padded_scales;
        self.has_odd_exponent |= other.has_odd_exponent;
    }

    /// Adds what a first batch had. Its numbers are not on record, so a new way to write any of them may make a twin.
    fn follow(&mut self, padded: u64, by_need: &[u64]) {
        self.may_have_twins |= by_need.iter().all(|scales| scales.count_ones() <= 1);
        self.padded_scales |= padded;
        for (own, earlier) in self.scales_by_need.iter_mut().zip(by_need) {
            (*own, self.scales) = (*own | earlier, self.scales | earlier);
        }
        // One program writes `70` on one day and `70.0` on another.
        self.scales_by_need[0] = 0;
    }

    fn has_twins(&self) -> bool {
        self.may_have_twins && self.scales_by_need.iter().any(|scales| scales.count_ones() > 1)
    }

    /// People type `12` beside `12.50`, so that alone counts only in quotes, or where `12.5` may be there too.
    fn may_collide(&self, is_quoted: bool) -> bool {
        let has_shorter = self.padded_scales != 0 && self.scales.trailing_zeros() < self.padded_scales.ilog2();
        self.has_odd_exponent || self.padded_scales.count_ones() > 1 || (has_shorter && (is_quoted || self.has_twins()))
    }
}

fn bit(position: usize) -> u64 {
    1 << position.min(63)
}

fn shown(text: &str) -> &str {
    &text[..text.floor_char_boundary(MOST_SHOWN_BYTES)]
}
