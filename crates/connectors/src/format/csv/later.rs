//! Holds a file of a stream's later batch, which has no survey, to what the run was accepted with.

use super::{numbers::undecorated, sheet::Sheet, signs::Signs, totals};
use crate::{InputError, error::Result, source::Wanted};

pub(super) struct Later {
    /// For each field of a record, if it is in a column of numbers. No plan decides whether a run fails, so all count.
    signs: Vec<Option<Signs>>,
    may_have_totals: bool,
}

impl Later {
    pub fn new(sheet: &Sheet, wanted: &Wanted) -> Self {
        let is_numeric = |name: &str| wanted.schema.field_with_name(name).is_ok_and(|it| it.data_type().is_numeric());
        Self { signs: sheet.by_field(|name| is_numeric(name).then(Signs::default)), may_have_totals: false }
    }

    /// Takes the sheet's current row.
    #[inline]
    pub fn observe(&mut self, sheet: &Sheet) -> Result<()> {
        self.may_have_totals = self.may_have_totals || totals::is_suspect(sheet)?;
        if sheet.notation.decimals.is_open() {
            for (field, signs) in sheet.records.fields()?.zip(&mut self.signs) {
                let Some(signs) = signs else { continue };
                signs.observe(undecorated(sheet.notation.text(field)).1, sheet.notation.decimals, 0);
            }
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
            if spec.accepted.lacks_signs {
                signs.presume_comma(&all);
            }
            if !signs.follow(&spec.accepted.signs, name, &all) {
                return Err(signs.refusal(&file.path, name));
            }
        }
        let found = if self.may_have_totals { totals::find(file.clone(), spec, true)? } else { Vec::new() };
        let is_named = |it: &totals::Totals| {
            schema.index_of(&it.column).is_ok()
                && spec.accepted.texts.iter().any(|text| text.names(&it.label, &it.column))
        };
        let Some(totals::Totals { column, label }) = found.iter().find(|it| !is_named(it)) else { return Ok(()) };
        let (cause, advice) = (baton_types::odd_row(label, column), "remove that row, or leave it out with WHERE");
        Err(InputError::unsupported(&file.path, format!("{cause}; {advice}")))
    }
}
