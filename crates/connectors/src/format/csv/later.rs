//! Holds a file of a stream's later batch, which has no survey, to what the run was accepted with.

use baton_types::{Comparison, Habit};

use super::{
    evidence::Evidence,
    numbers::{Decimals, undecorated},
    sheet::Sheet,
    signs::Signs,
    totals, totals_row,
};
use crate::{InputError, error::Result, source::Wanted};

pub(super) struct Later {
    /// For each field of a record, if it is in a column of numbers. No plan decides whether a run fails, so all count.
    signs: Vec<Option<Signs>>,
    /// The same, if the workflow compares the column in a way that a doubt about its type would refuse.
    evidence: Vec<Option<Evidence>>,
    /// The same, whether it had fractions in a first batch whose signs are not on record.
    had_fractions: Vec<Option<()>>,
    /// Whether such a field shows a decimal comma.
    has_decimal_commas: bool,
    totals: totals::Watch,
}

impl Later {
    pub fn new(sheet: &Sheet, wanted: &Wanted) -> Self {
        let is_numeric = |name: &str| wanted.schema.field_with_name(name).is_ok_and(|it| it.data_type().is_numeric());
        let accepted = &wanted.spec.accepted;
        let may_be_doubted = |name: &str| {
            accepted.compared.contains_key(name)
                && (is_numeric(name) || matches!(accepted.habits.get(name), Some(Habit::Words(_))))
        };
        let is_whole = |name: &str| wanted.schema.field_with_name(name).is_ok_and(|it| it.data_type().is_integer());
        Self {
            signs: sheet.by_field(|name| is_numeric(name).then(Signs::default)),
            evidence: sheet.by_field(|name| may_be_doubted(name).then(Evidence::default)),
            had_fractions: sheet
                .by_field(|name| (accepted.lacks_signs && is_numeric(name) && !is_whole(name)).then_some(())),
            has_decimal_commas: false,
            totals: totals::Watch::default(),
        }
    }

    /// Takes the sheet's current row.
    #[inline]
    pub fn observe(&mut self, sheet: &Sheet) -> Result<()> {
        self.totals.observe(sheet)?;
        if sheet.notation.decimals.is_open() {
            for ((field, signs), had_fractions) in sheet.records.fields()?.zip(&mut self.signs).zip(&self.had_fractions)
            {
                let Some(signs) = signs else { continue };
                let number = undecorated(sheet.notation.text(field)).1;
                signs.observe(number, sheet.notation.decimals, 0);
                self.has_decimal_commas |= had_fractions.is_some() && has_decimal_comma(number);
            }
        }
        for (field, evidence) in sheet.records.fields()?.zip(&mut self.evidence) {
            evidence.iter_mut().for_each(|evidence| evidence.observe(field, &sheet.notation, 0, || false));
        }
        Ok(())
    }

    /// After the last row.
    pub fn check(mut self, sheet: &Sheet, Wanted { spec, schema, .. }: &Wanted) -> Result<()> {
        let (file, all) = (&sheet.records.text.file, Signs::of_all(self.signs.iter().flatten()));
        for (name, field) in &sheet.columns {
            let Some(signs) = &mut self.signs[*field] else { continue };
            if spec.declared(name).is_none() {
                signs.suspect_lists(&signs.clone());
            }
            signs.end_file(&all);
            if self.has_decimal_commas {
                signs.presume_comma(&all);
            }
            if !signs.follow(&spec.accepted.signs, name, &all) {
                return Err(signs.refusal(&file.path, name));
            }
        }
        for (name, field) in &sheet.columns {
            let Some(evidence) = self.evidence[*field].take() else { continue };
            let (doubt, problem) = match spec.accepted.habits.get(name) {
                Some(&Habit::Words(words)) => (
                    evidence.doubt_of_order(name, &file.path, words),
                    "is ordered as text, because the first batch had only words",
                ),
                habit => (
                    evidence.doubt_of_codes(
                        name,
                        &file.path,
                        habit,
                        spec.accepted.compared[name] == Comparison::Grouping,
                    ),
                    "is compared as numbers, but has other spellings too, as codes do",
                ),
            };
            if let Some((value, _)) = doubt.and_then(|doubt| doubt.quoted) {
                let advice = format!("beside the input's `path`, give its type, as in `columns: {{{name}: VARCHAR}}`");
                let problem = format!("has `{value}` in `{name}`, which {problem}; {advice}");
                return Err(InputError::unsupported(&file.path, problem));
            }
        }
        let found = if self.totals.is_suspect() { totals::find(file.clone(), spec, schema, true)? } else { Vec::new() };
        let is_counted = |it: &&totals::Totals| {
            let row = totals_row::typed(&it.column, &it.label, &it.fields, schema);
            spec.accepted.totals.as_ref().is_none_or(|test| (test.is_counted)(&row))
        };
        let Some(totals::Totals { column, label, .. }) = found.iter().find(is_counted) else { return Ok(()) };
        let (cause, advice) = (baton_types::odd_row(label, column), "remove that row, or leave it out with WHERE");
        Err(InputError::unsupported(&file.path, format!("{cause}; {advice}")))
    }
}

/// `1,2` may as well be a list.
fn has_decimal_comma(number: &str) -> bool {
    Decimals::shown_by(number) == Some(b',')
        && !matches!(number.as_bytes(), [first @ b'1'..=b'9', b',', last] if first < last)
}
