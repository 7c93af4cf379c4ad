//! Finds the rows of a file that are not data: those that sum up others, and those that repeat the header.
//!
//! `Total` is also a kind of loss and the name of a firm, so a label alone proves nothing. A file that has one, or that ends
//! with a row that lacks what most others have, is read again to see where the label stands and what its rows add up to.

use std::{collections::BTreeMap, sync::Arc};

use arrow::datatypes::Schema;

use super::{
    looks::Look,
    numbers::{Decimals, undecorated},
    sheet::Sheet,
    totals_row::{self, Fields},
};
use crate::{InputSpec, error::Result, store::OpenFile};

const WORDS: [&str; 16] = [
    "total",
    "totals",
    "subtotal",
    "subtotals",
    "sum",
    "summe",
    "gesamt",
    "gesamtsumme",
    "gesamtergebnis",
    "zwischensumme",
    "insgesamt",
    "totale",
    "totaal",
    "totalt",
    "totaux",
    "summa",
];
/// These count only in a last row that adds up, as a row without a label does.
const LAST_WORDS: [&str; 12] =
    ["null", "all", "overall", "alle", "suma", "razem", "toplam", "Итого", "Всего", "合計", "合计", "总计"];
/// So few rows may add up to the next by chance.
const FEW_ROWS: u64 = 4;
const MOST_LABEL_BYTES: usize = 60;
/// So many labels of a column are told apart, and so many columns may have any.
const MOST_LABELS: usize = 64;
/// Bounds the memory that a very wide file takes.
const MOST_FIELDS: usize = 256;
/// A value may be in a subtotal, a total and a grand total.
const MOST_LEVELS: u64 = 3;
/// Up to this, a whole number may well be a count in one ordinary row.
const MOST_SMALL_COUNT: f64 = 9.0;

/// Rows that would be counted with the others.
pub(super) struct Totals {
    pub column: String,
    pub label: String,
    /// What all of them have.
    pub fields: Fields,
}

/// Looks in a run of rows for a reason to [`find`].
#[derive(Default)]
pub(super) struct Watch {
    has_label: bool,
    rows: u64,
    /// By field, how many rows have been [silent](is_silent) in it.
    silent: Vec<u64>,
    /// Whether the last row is so in a field where that [is rare](is_rare).
    ends_oddly: bool,
}

impl Watch {
    /// Takes the sheet's current row.
    #[inline]
    pub fn observe(&mut self, sheet: &Sheet) -> Result<()> {
        self.has_label = self.has_label || sheet.records.fields()?.any(is_label) || repeats_header(sheet)?;
        self.silent.resize(self.silent.len().max(sheet.records.width()), 0);
        (self.rows, self.ends_oddly) = (self.rows + 1, false);
        for (field, silent) in sheet.records.fields()?.zip(&mut self.silent) {
            if is_silent(sheet.notation.text(field)) {
                *silent += 1;
                self.ends_oddly |= is_rare(*silent, self.rows);
            }
        }
        Ok(())
    }

    pub fn is_suspect(&self) -> bool {
        self.has_label || self.ends_oddly
    }
}

/// Whether a field names nothing, or everything.
#[inline]
fn is_silent(text: &str) -> bool {
    text.is_empty() || LAST_WORDS.iter().any(|word| word.eq_ignore_ascii_case(text))
}

/// Whether most rows before the last have a value, if it is one of so many that are `silent`.
fn is_rare(silent: u64, rows: u64) -> bool {
    silent == 1 || 2 * silent <= rows
}

/// Such as `Total:`, `North Total` or `** Sum of 3 claims`.
#[inline]
fn is_label(text: &str) -> bool {
    (3..=MOST_LABEL_BYTES).contains(&text.len()) && {
        let mut words = words(text).filter(|word| !is_qualifier(word));
        words.next().is_some_and(is_word) || words.next_back().is_some_and(is_word)
    }
}

/// A label that has nothing of a name.
fn is_bare(label: &str) -> bool {
    words(label).all(|word| is_word(word) || is_qualifier(word))
}

fn is_qualifier(word: &[u8]) -> bool {
    word.eq_ignore_ascii_case(b"grand") || word.eq_ignore_ascii_case(b"sub")
}

fn words(text: &str) -> impl DoubleEndedIterator<Item = &[u8]> {
    text.as_bytes().split(|byte| byte.is_ascii() && !byte.is_ascii_alphabetic()).filter(|word| !word.is_empty())
}

fn is_word(word: &[u8]) -> bool {
    WORDS.iter().any(|it| it.as_bytes().eq_ignore_ascii_case(word))
}

/// As where files were joined, each perhaps with its byte order mark.
fn repeats_header(sheet: &Sheet) -> Result<bool> {
    let mut fields = sheet.records.fields()?.enumerate();
    let is_repeated = |(name, position): &(String, usize)| {
        let field = fields.find(|(at, _)| at == position).map(|(_, field)| sheet.notation.unpadded(field));
        field.is_some_and(|it| it.trim().trim_start_matches('\u{feff}').trim_matches('"') == name)
    };
    Ok(sheet.columns.len() > 1 && sheet.columns.iter().all(is_repeated))
}

/// Of the numbers in one field of some rows.
#[derive(Clone, Copy, Default)]
struct Sum {
    count: u64,
    nonzero: u64,
    total: f64,
    largest: f64,
    has_fractions: bool,
}

impl Sum {
    fn add(&mut self, number: Option<f64>) {
        let Some(number) = number else { return };
        (self.count, self.total) = (self.count + 1, self.total + number);
        self.nonzero += u64::from(number != 0.0);
        self.largest = self.largest.max(number.abs());
        self.has_fractions |= number.fract() != 0.0;
    }

    /// Whether these rows sum up the rest of `all`, whose cents may have been rounded.
    fn sums_up(self, all: Self) -> bool {
        let (count, rest) = (all.count - self.count, all.total - self.total);
        let rounding = if all.has_fractions { (0.01 * (count as f64).sqrt()).min(1e-3 * rest.abs()) } else { 0.0 };
        let is_level = |level: u64| {
            self.count < level * count && (self.total / level as f64 - rest).abs() <= rounding + 1e-12 * rest.abs()
        };
        rest != 0.0 && (1..=MOST_LEVELS.min(self.count)).any(is_level)
    }

    /// Whether it is no evidence against these rows being totals: it adds up, is empty, or is the same in `all`.
    fn allows_totals(self, all: Self) -> bool {
        self.total == 0.0 || self.sums_up(all) || all.total == all.largest * all.count as f64
    }

    /// Whether these may be the whole numbers up to the largest, without a gap. As ids, 3 is not the sum of 1 and 2.
    fn is_running(self) -> bool {
        let count = self.count as f64;
        !self.has_fractions && 2.0 * self.total == count * (2.0 * self.largest - count + 1.0)
    }

    /// Flags add up by chance. So do small counts and repeated amounts, in a field that most of the file's `rows` leave at zero.
    fn may_be_chance(self, all: Self, rows: u64) -> bool {
        let others = all.nonzero - self.nonzero;
        let is_at_most = |most: f64| !all.has_fractions && all.largest <= most;
        is_at_most(1.0) || (2 * others <= rows - self.count && (is_at_most(MOST_SMALL_COUNT) || others <= self.nonzero))
    }
}

/// What one field of the records has. Each pair of sums has one for either decimal sign.
#[derive(Default)]
struct Seen {
    sums: [Sum; 2],
    /// Values that are no labels: those that look like numbers or dates, and whether there are others.
    numbers: u64,
    has_texts: bool,
    /// How many rows are [silent](is_silent) in it, and what the last has.
    silent: u64,
    last: String,
    labels: BTreeMap<String, Label>,
    /// By field, over the rows that have any label here.
    labelled: Vec<[Sum; 2]>,
}

#[derive(Default)]
struct Label {
    rows: u64,
    last_row: u64,
    /// Whether some row has a value before it.
    is_inside: bool,
    /// Whether some row has another text, such as an id or a date.
    is_described: bool,
    /// By field, the text that all of its rows have.
    texts: Vec<Option<String>>,
    /// By field, over its rows.
    sums: Vec<[Sum; 2]>,
}

/// Reads the whole file. A find fails the run if it `is_later` than a stream's first batch, so that takes more evidence.
pub(super) fn find(file: Arc<OpenFile>, spec: &InputSpec, schema: &Schema, is_later: bool) -> Result<Vec<Totals>> {
    let mut sheet = Sheet::open(file, spec)?;
    let (mut seen, mut rows, mut header) = (Vec::from_iter(sheet.columns.iter().map(|_| Seen::default())), 0, None);
    let (mut labelled_columns, mut last) = (0, vec![String::new(); seen.len()]);
    while sheet.advance(u64::MAX)? {
        let fields = Vec::from_iter(sheet.records.fields()?);
        let value = |(_, at): &(String, usize)| fields.get(*at).map_or("", |field| sheet.notation.text(field));
        let text = |column: &(String, usize)| value(column).trim();
        let texts = || sheet.columns.iter().map(value);
        // A column without a name is an index.
        let first = sheet.columns.iter().position(|column| !column.0.is_empty() && !text(column).is_empty());
        if repeats_header(&sheet)? {
            header = first.map(|at| (sheet.columns[at].0.clone(), text(&sheet.columns[at]).to_owned(), kept(texts())));
            continue;
        }
        rows += 1;
        texts().zip(&mut last).for_each(|(text, last)| text.clone_into(last));
        let numbers = Vec::from_iter(sheet.columns.iter().map(|column| amounts(text(column))));
        for (at, (seen, text)) in seen.iter_mut().zip(sheet.columns.iter().map(text)).enumerate() {
            seen.sums.iter_mut().zip(numbers[at]).for_each(|(sum, number)| sum.add(number));
            seen.silent += u64::from(is_silent(text));
            text.clone_into(&mut seen.last);
            if is_label(text) && (labelled_columns < MOST_LABELS || !seen.labels.is_empty()) {
                labelled_columns += usize::from(seen.labels.is_empty());
                add_row(&mut seen.labelled, &numbers);
                let room = if is_bare(text) { 2 * MOST_LABELS } else { MOST_LABELS };
                // A query sees its spaces too.
                let text = value(&sheet.columns[at]);
                if seen.labels.len() < room || seen.labels.contains_key(text) {
                    let label = seen
                        .labels
                        .entry(text.into())
                        .or_insert_with(|| Label { texts: kept(texts()), ..Label::default() });
                    (label.rows, label.last_row) = (label.rows + 1, rows);
                    label.is_inside |= first.is_some_and(|first| first < at);
                    let mut fields = sheet.columns.iter().map(|column| value(column).trim()).zip(&numbers);
                    label.is_described |=
                        fields.any(|(it, number)| *number == [None; 2] && !is_silent(it) && !is_label(it));
                    add_row(&mut label.sums, &numbers);
                    for (common, own) in label.texts.iter_mut().zip(texts()) {
                        common.take_if(|common| common != own);
                    }
                }
            } else if !text.is_empty() && !seen.has_texts {
                match Look::of(text) {
                    Look::Code | Look::Words => seen.has_texts = true,
                    look => seen.numbers += u64::from(look != Look::Placeholder),
                }
            }
        }
    }

    let totals =
        |column, label, texts: &[_]| Totals { column, label, fields: totals_row::fields(&sheet, spec, schema, texts) };
    let mut found = Vec::from_iter(header.map(|(column, label, texts)| totals(column, label, &texts)));
    for (at, ((column, _), own)) in sheet.columns.iter().zip(&seen).enumerate() {
        let any_later = |sums: &[[Sum; 2]], test: &dyn Fn(Sum, Sum) -> bool| {
            let mut later = sums.iter().zip(&seen).skip(at + 1).flat_map(|(sums, all)| sums.iter().zip(all.sums));
            later.any(|(&sum, all)| sum.count > 0 && test(sum, all))
        };
        let is_sum = |sum: Sum, all: Sum| sum.sums_up(all) && !sum.may_be_chance(all, rows);
        let (all_sum_up, is_among_numbers) = (any_later(&own.labelled, &is_sum), own.numbers > 0 && !own.has_texts);
        // Ids tend to stand before a label, and a kind of loss after the amounts. So there it takes more evidence.
        let on_the_left = |sums: &[[Sum; 2]], is_bare: bool| {
            (0..2).any(|sign| {
                let fields = || sums.iter().zip(&seen).map(|(sums, all)| (sums[sign], all.sums[sign]));
                let repeats = |sum: Sum, all: Sum| is_bare && rows == 2 && 2.0 * sum.total == all.total;
                let is_unanimous = fields().all(|(sum, all)| sum.allows_totals(all));
                let mut amounts = fields().take(at).filter(|(sum, all)| sum.total != 0.0 && !all.is_running());
                amounts.any(|(sum, all)| match is_unanimous {
                    true => is_sum(sum, all) || (repeats(sum, all) && sum.largest > MOST_SMALL_COUNT),
                    false => is_sum(sum, all) && is_bare && !is_later && sum.largest > MOST_SMALL_COUNT,
                })
            })
        };
        for (text, label) in &own.labels {
            let any = |test: &dyn Fn(Sum, Sum) -> bool| any_later(&label.sums, test);
            let is_large = if is_later {
                any(&|sum, all| sum.largest > 1.0 && 2.0 * sum.total == all.total)
                    && !any(&|sum, all| 2.0 * sum.total.abs() > all.total.abs())
            } else {
                // A total need not be right, as rows may have been removed or added since.
                any(&|sum, all| sum.largest >= all.largest) || !any(&|_, _| true)
            };
            let is_last = label.rows == 1 && label.last_row == rows && is_large;
            let is_placed = is_bare(text) && !label.is_inside && (is_among_numbers || is_last);
            // Where no field speaks against it, only flags are put down to chance.
            let is_unanimous =
                any(&|sum, _| sum.largest > 1.0) && !any(&|sum, all| sum.total != 0.0 && !sum.sums_up(all));
            let may_follow_amounts = !label.is_described && (is_bare(text) || is_label(&own.last));
            if all_sum_up
                || any(&is_sum)
                || (may_follow_amounts
                    && (on_the_left(&label.sums, is_bare(text)) || on_the_left(&own.labelled, false)))
                || (is_bare(text) && is_unanimous)
                || (is_placed && spec.declared(column).is_none())
            {
                found.push(totals(column.clone(), text.clone(), &label.texts));
            }
        }
    }
    if !seen.iter().any(|it| is_label(&it.last)) {
        let texts = kept(last.iter().map(String::as_str));
        found.extend(last_row_without_label(&sheet, &seen, rows).map(|(column, label)| totals(column, label, &texts)));
    }
    Ok(found)
}

/// As much of a row as is kept.
fn kept<'a>(texts: impl Iterator<Item = &'a str>) -> Vec<Option<String>> {
    texts.take(MOST_FIELDS).map(|text| (text.len() <= MOST_LABEL_BYTES).then(|| text.into())).collect()
}

/// As a spreadsheet's AutoSum makes it: it adds up, has no text, and is silent where few other rows are.
/// Gives that column, and what the row has in it.
fn last_row_without_label(sheet: &Sheet, seen: &[Seen], rows: u64) -> Option<(String, String)> {
    let has_text = |Seen { last, .. }: &Seen| {
        let is_whole_share = last.strip_suffix('%').is_some_and(|it| amounts(it.trim()).contains(&Some(100.0)));
        !is_silent(last) && amounts(last) == [None; 2] && !is_whole_share && last != "-"
    };
    let adds_up = |sign: usize| {
        let mut fields = seen.iter().map(|it| {
            let mut last = Sum::default();
            last.add(amounts(&it.last)[sign]);
            (last, it.sums[sign])
        });
        let is_unanimous =
            fields.clone().all(|(last, all)| last.count == 0 || (last.allows_totals(all) && !all.is_running()));
        fields.any(|(last, all)| {
            let is_telling = is_unanimous || all.nonzero - last.nonzero > FEW_ROWS;
            is_telling && last.sums_up(all) && !last.may_be_chance(all, rows) && !all.is_running()
        })
    };
    (!seen.iter().any(has_text) && (0..2).any(adds_up)).then_some(())?;
    let mut silent = Vec::from_iter(sheet.columns.iter().zip(seen).filter(|(_, it)| is_silent(&it.last)));
    silent.sort_by_key(|(_, it)| it.silent);
    let is_odd = |it: &Seen| it.silent == 1 || (it.last.is_empty() && is_rare(it.silent, rows));
    let label = silent.iter().filter(|(_, it)| is_odd(it)).map(|(_, it)| &it.last).max()?;
    silent.iter().find(|(_, it)| it.last == *label).map(|((name, _), _)| (name.clone(), label.clone()))
}

fn add_row(sums: &mut Vec<[Sum; 2]>, numbers: &[[Option<f64>; 2]]) {
    sums.resize(numbers.len().min(MOST_FIELDS), Default::default());
    sums.iter_mut().flatten().zip(numbers.iter().flatten()).for_each(|(sum, number)| sum.add(*number));
}

/// The amount that a text is with a decimal point, and with a decimal comma.
fn amounts(text: &str) -> [Option<f64>; 2] {
    let (is_negative, bare) = undecorated(text);
    [b'.', b','].map(|sign| {
        let number = Decimals::Given(sign).plain(bare)?.parse::<f64>().ok().filter(|it| it.is_finite())?;
        Some(if is_negative { -number } else { number })
    })
}
