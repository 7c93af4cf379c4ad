//! What the cells of a CSV column show: the type that all of them fit, or that they could be read in more than one way.

use std::{borrow::Cow, net::Ipv4Addr};

use arrow::datatypes::DataType;

use super::{
    dates::{DateFormat, likely_formats},
    notation::Notation,
    numbers::{Reading, undecorated},
    signs::Signs,
    tally::Tally,
    twins::Scales,
    values::Candidates,
};
use crate::objection::{Ground, Objection, Remedy, scalar, type_name};

/// No number or date is longer.
const MOST_VALUE_BYTES: usize = 400;
const MOST_SHOWN_BYTES: usize = 60;

/// Where a cell is: the position of its file in the input, and its line, which is 0 if it has none.
pub(super) type Place = (usize, u64);

/// A cell that a message quotes.
#[derive(Clone)]
pub(super) struct Cell {
    pub place: Place,
    pub text: Box<str>,
}

impl Cell {
    pub fn new(place: Place, text: &str) -> Self {
        Self { place, text: text[..text.floor_char_boundary(MOST_SHOWN_BYTES)].into() }
    }
}

/// A column, and the paths of its files.
#[derive(Clone, Copy)]
pub(super) struct Subject<'a> {
    pub column: &'a str,
    pub path_of: &'a dyn Fn(usize) -> String,
}

impl Subject<'_> {
    /// The `problem` follows the cell, in one sentence.
    pub fn objection(self, ground: Ground, cell: &Cell, problem: &str, remedy: Remedy) -> Objection {
        let (Cell { place: (file, line), text }, column) = (cell, self.column);
        let line = if *line > 0 { format!(" on line {line}") } else { String::new() };
        let message = format!("`{}` has `{text}` in `{column}`{line}, {problem}", (self.path_of)(*file));
        Objection { ground, message, remedy, quotes_cells: true }
    }
}

#[derive(Clone, Default)]
pub(super) struct Evidence {
    /// What all cells fit as they are written.
    types: Candidates,
    /// What its numbers and dates would fit if the column were declared.
    declarable: Candidates,
    numbers: u64,
    dates: u64,
    others: Tally,
    has_leading_zero: bool,
    /// See [`Remedy::was_text`].
    pub was_text: bool,
    /// Whether a number is also a day of our time, by a `date_format` such as `%Y%m%d`.
    has_likely_date: bool,
    /// Whether a date is in the input's `date_format`.
    has_given_format: bool,
    /// The formats that all dates fit which are neither in that nor ISO's, once there is one.
    formats: Option<Vec<DateFormat>>,
    pub signs: Signs,
    pub scales: Scales,
    /// The first cell, the first that is no number or date, the first date in one of the `formats`, and the cell that
    /// left no type.
    first: Option<Cell>,
    other: Option<Cell>,
    date: Option<Cell>,
    last_straw: Option<Cell>,
}

impl Evidence {
    /// Takes one more field.
    #[inline]
    pub fn observe(&mut self, field: &str, notation: &Notation, place: Place) {
        let text = notation.text(field).trim();
        let was_empty = self.types.is_empty();
        if text.is_empty() {
            return;
        } else if was_empty && !may_be_value(text) {
            return self.count_other(text, place);
        }
        let (mut fitting, number) = notation.fitting(text);
        match number {
            Some(number) if number.bytes().any(|byte| byte.is_ascii_digit()) => {
                self.has_likely_date = self.has_likely_date || (fitting.has_time() && notation.is_likely_date(text));
                self.declarable.intersect(fitting);
                self.signs.observe(text, notation.decimals, place);
                self.numbers += 1;
                self.was_text |= notation.is_between_commas && matches!(number, Cow::Owned(_));
                if !self.scales.observe(&number) || (text.len() > number.len() && text.parse::<Ipv4Addr>().is_ok()) {
                    // `12E3` is also a code, and `192.168.100.200` an address.
                    fitting = Candidates::NONE;
                }
            }
            _ if fitting.has_time() => {
                self.has_given_format = self.has_given_format || notation.is_in_format(text);
                self.declarable.intersect(fitting);
                self.dates += 1;
            }
            _ if !fitting.is_empty() || !may_be_value(text) => {
                // Such as `t` and `f`.
                self.was_text |= text.len() == 1;
                self.count_other(text, place);
            }
            _ => fitting = self.count_odd(text, notation, place),
        }
        let before = self.types;
        self.types.intersect(fitting);
        if self.types != before {
            self.first.get_or_insert_with(|| Cell::new(place, text));
            if self.types.data_type() == DataType::Utf8 {
                self.last_straw.get_or_insert_with(|| Cell::new(place, text));
            }
        }
    }

    /// Counts a cell that fits no type by the input's options. Gives those that it fits by a date's own format.
    fn count_odd(&mut self, text: &str, notation: &Notation, place: Place) -> Candidates {
        let bare = undecorated(text).1;
        if is_number(bare) {
            let plain = notation.decimals.declared(text);
            self.declarable.intersect(plain.map_or(Candidates::NONE, |plain| Candidates::of(&plain)));
            self.signs.observe(bare, notation.decimals, place);
            self.has_leading_zero |= has_leading_zero(text);
            self.numbers += 1;
            return Candidates::NONE;
        }
        let read = |formats: &[DateFormat]| formats.iter().find_map(|format| format.plain(text));
        let plain = match self.formats.as_deref().and_then(read) {
            Some(plain) => Some(plain),
            None => {
                let own = likely_formats(text);
                if own.is_empty() {
                    self.count_other(text, place);
                    return Candidates::NONE;
                }
                self.date.get_or_insert_with(|| Cell::new(place, text));
                let plain = read(&own).filter(|_| self.formats.is_none());
                self.formats = Some(if plain.is_some() { own } else { Vec::new() });
                plain
            }
        };
        if let Some(formats) = self.formats.as_mut().filter(|formats| formats.len() > 1) {
            formats.retain(|format| format.plain(text).is_some());
        }
        let fitting = plain.map_or(Candidates::NONE, |plain| Candidates::of(&plain));
        self.declarable.intersect(fitting);
        self.dates += 1;
        fitting
    }

    #[inline]
    fn count_other(&mut self, text: &str, place: Place) {
        self.other.get_or_insert_with(|| Cell::new(place, text));
        self.has_leading_zero |= has_leading_zero(text) && text.bytes().all(|byte| byte.is_ascii_alphanumeric());
        self.others.add(text, 1);
    }

    /// Adds what `later` cells show. Their lines were counted from this one.
    pub fn merge(&mut self, mut later: Self, line: u64) {
        let cells =
            [&mut later.first, &mut later.other, &mut later.date, &mut later.last_straw, &mut later.signs.example];
        cells.into_iter().flatten().for_each(|cell| cell.place.1 += line);
        self.types.intersect(later.types);
        self.declarable.intersect(later.declarable);
        self.numbers += later.numbers;
        self.dates += later.dates;
        self.others.merge(later.others);
        self.has_leading_zero |= later.has_leading_zero;
        self.was_text |= later.was_text;
        self.has_likely_date |= later.has_likely_date;
        self.has_given_format |= later.has_given_format;
        match (&mut self.formats, later.formats) {
            (Some(own), Some(theirs)) => own.retain(|format| theirs.contains(format)),
            (own, theirs) => *own = own.take().or(theirs),
        }
        self.signs.merge(later.signs);
        self.scales.merge(&later.scales);
        self.other = self.other.take().or(later.other);
        self.date = self.date.take().or(later.date);
        let at_odds = later.first.clone().filter(|_| self.types.data_type() == DataType::Utf8);
        self.last_straw = self.last_straw.take().or(later.last_straw).or(at_odds);
        self.first = self.first.take().or(later.first);
    }

    /// The first cell that is no number or date, unless such cells are the rule.
    pub fn first_odd(&self) -> Option<&Cell> {
        self.other.as_ref().filter(|_| !self.is_plain_text())
    }

    /// Whether most of its cells are numbers.
    pub fn has_numbers(&self) -> bool {
        self.numbers >= self.dates + self.others.all
    }

    /// The format in which its dates were found to be, if it [has a type](Self::data_type).
    pub fn date_format(&self) -> Option<&str> {
        self.formats.as_ref()?.first().map(DateFormat::written).filter(|_| self.types.has_time())
    }

    /// The type that all cells fit. It is `Null` if there are none. The `input`'s columns together show those signs.
    pub fn data_type(&self, subject: Subject, input: &Signs) -> Result<DataType, Box<Objection>> {
        let are_ids = self.numbers > 0 && self.types.has_number() && !self.has_likely_date;
        let data_type = if are_ids { self.types.without_times() } else { self.types }.data_type();
        let (cell, problem) = match (&data_type, self.formats.as_deref()) {
            (DataType::Utf8, _) if self.is_plain_text() => return Ok(data_type),
            (DataType::Utf8, _) if self.others.all > 0 => {
                (&self.other, if self.dates > self.numbers { "among dates" } else { "among numbers" })
            }
            (DataType::Utf8, _) if self.declarable.has_number() => {
                (&self.last_straw, "which may be a number or a text")
            }
            (DataType::Utf8, _) => (&self.last_straw, "and no type fits all of its numbers or dates"),
            (_, Some([_, _, ..])) => (&self.date, "and its dates fit both orders of day and month"),
            (_, Some([only])) if only.lacks_century() => (&self.date, "whose year has no century"),
            (_, Some(_)) if self.has_given_format || self.date_format().is_none() => {
                (&self.date, "and other dates in another format")
            }
            _ if data_type.is_numeric() && !self.signs.may_be_inferred(input) => {
                (&self.signs.example, "whose sign may be decimal or stand between thousands")
            }
            _ => return Ok(data_type),
        };
        let cell = cell.as_ref().or(self.first.as_ref()).expect("a column without a cell has the type `Null`");
        let remedy = self.remedy(subject.column, None, input);
        Err(subject.objection(Ground::Ambiguous, cell, problem, remedy).into())
    }

    fn is_plain_text(&self) -> bool {
        let are_codes = self.has_leading_zero && self.numbers >= self.dates;
        are_codes || self.numbers + self.dates <= self.others.all - self.others.of_commonest()
    }

    /// For a column of this `declared` type, of which it has seen the cells that do not fit, the `first` among them.
    pub fn misfit(&self, subject: Subject, declared: &DataType, first: &Cell, input: &Signs) -> Objection {
        let problem = format!("which does not fit its type, {}", type_name(declared).trim_matches('"'));
        subject.objection(Ground::Unreadable, first, &problem, self.remedy(subject.column, Some(declared), input))
    }

    /// The options under which the cells are read as numbers or dates, or else as text.
    pub fn remedy(&self, column: &str, declared: Option<&DataType>, input: &Signs) -> Remedy {
        let as_text = || Remedy::declaring(column, DataType::Utf8);
        let own = if self.numbers > 0 { self.declarable.without_times() } else { self.declarable }.data_type();
        let data_type = match declared {
            None => own,
            Some(_) if self.has_leading_zero && self.numbers > 0 => return as_text(),
            Some(declared) if own.is_null() || (own == *declared && self.formats.is_some()) => declared.clone(),
            Some(declared) if own.is_temporal() && declared.is_temporal() && self.formats.is_some() => {
                if own == DataType::Date32 { declared.clone() } else { own }
            }
            Some(declared) if own == DataType::Int64 && declared.is_integer() => own,
            Some(declared) if own.is_numeric() && declared.is_numeric() && *declared != DataType::Float64 => {
                DataType::Float64
            }
            Some(_) => return as_text(),
        };
        let formats = self.formats.as_deref();
        let is_stuck = data_type == DataType::Utf8 || formats == Some(&[]) || self.signs.is_mixed();
        // `V70` is a code, and several words that outnumber the values are labels, as `f` and `r` are beside `4`.
        let is_code = |text: &String| {
            text.starts_with(char::is_alphanumeric)
                && text.contains(char::is_numeric)
                && text.contains(char::is_alphabetic)
        };
        let may_be_nulls = |texts: &Vec<String>| {
            !texts.iter().any(is_code)
                && (declared.is_some() || texts.len() < 2 || self.others.all < self.numbers + self.dates)
        };
        let Some(nulls) = self.others.all_texts().filter(|texts| !is_stuck && may_be_nulls(texts)) else {
            return as_text();
        };
        let decimal = (data_type.is_numeric() && !self.signs.is_settled(input)).then(|| self.signs.likely_mark(input));
        let mut others = vec![format!("if it is text, `{}: VARCHAR`", scalar(column))];
        match (formats, decimal) {
            (Some([_, other, ..]), _) => {
                others.push(format!("if the month is first, `date_format: {:?}`", other.written()))
            }
            (_, Some(mark)) => {
                let (other, name) = if mark == b'.' { (',', "comma") } else { ('.', "point") };
                others.push(format!("if its decimal sign is a {name}, `decimal: \"{other}\"`"));
            }
            _ => {}
        }
        Remedy {
            nulls,
            decimal,
            date_format: formats.and_then(<[_]>::first).map(|format| format.written().into()),
            otherwise: Some(format!("For `{column}`: {}", others.join("; "))),
            ..Remedy::declaring(column, data_type)
        }
    }
}

/// Whether a text is a number or a date, in any of the ways in which they are written.
pub(super) fn is_value(text: &str) -> bool {
    may_be_value(text)
        && (is_number(undecorated(text).1) || Candidates::of(text).has_time() || !likely_formats(text).is_empty())
}

fn is_number(bare: &str) -> bool {
    bare.starts_with(|it: char| it.is_ascii_digit() || matches!(it, '.' | ','))
        && (Reading::of(bare).is_some() || Candidates::of(bare).has_number())
}

/// A quick test that most texts fail. The only word that a value begins with is the name of a month.
#[inline]
fn may_be_value(text: &str) -> bool {
    const MONTHS: [&[u8; 3]; 12] =
        [b"jan", b"feb", b"mar", b"apr", b"may", b"jun", b"jul", b"aug", b"sep", b"oct", b"nov", b"dec"];
    match *text.as_bytes() {
        _ if text.len() > MOST_VALUE_BYTES => false,
        [a, b, c, ..] if a.is_ascii_alphabetic() => MONTHS.contains(&&[a | 0x20, b | 0x20, c | 0x20]),
        [first, ..] => !first.is_ascii_alphabetic(),
        [] => false,
    }
}

fn has_leading_zero(text: &str) -> bool {
    matches!(text.as_bytes(), [b'0', b'0'..=b'9', ..])
}
