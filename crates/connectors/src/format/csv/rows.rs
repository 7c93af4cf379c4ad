//! Decodes a piece of a CSV file.

use std::sync::Arc;

use arrow::array::{RecordBatch, new_null_array};

use super::{
    column::Column,
    evidence::{Cell, Evidence, Subject},
    numbers::undecorated,
    sheet::Sheet,
    signs::Signs,
    survey::unsettled_sign,
};
use crate::{
    InputError,
    error::Result,
    format::columns,
    objection::{Objection, advice},
    source::{Decoder, Wanted},
    split::Piece,
    store::OpenFile,
};

/// Ends a batch of long rows early.
const BATCH_BYTES: u64 = 8 << 20;

/// The rows of one piece.
pub(super) struct Rows {
    sheet: Sheet,
    end: u64,
    wanted: Wanted,
    /// For each wanted column, its position among a record's fields, if the file has it.
    fields: Vec<Option<usize>>,
    /// For each field of a record, its values so far, if it is wanted.
    columns: Vec<Option<Column>>,
    /// For each field with numbers, its decimal signs. It is empty if a survey has judged them, or they are given.
    signs: Vec<Option<Signs>>,
}

impl Rows {
    pub fn new(file: Arc<OpenFile>, piece: &Piece, wanted: Wanted) -> Result<Self> {
        let mut sheet = Sheet::open(file, &wanted.spec)?;
        sheet.records.skip_to(piece.start, None);
        let positions = columns::locate(&piece.file.path, &wanted, &sheet.names(), sheet.has_rows)?;
        // What was taken for its header is a row, or it is another table's file. If each column is optional, it may also be sound.
        let fields = wanted.schema.fields();
        if positions.iter().all(Option::is_none) {
            let needed = fields.iter().find(|it| !wanted.spec.is_optional(it.name()));
            if let Some(lacking) =
                needed.or_else(|| fields.iter().find(|it| sheet.header_may_have_cell(it.data_type())))
            {
                return Err(columns::lacks_all(&piece.file.path, lacking.name()));
            }
        }
        let fields = Vec::from_iter(wanted.columns.iter().map(|&column| Some(sheet.columns[positions[column]?].1)));
        let mut columns = sheet.by_field(|_| None);
        for (&column, field) in wanted.columns.iter().zip(&fields) {
            let (Some(field), column) = (*field, wanted.schema.field(column)) else { continue };
            let values = Column::new(column.name(), column.data_type(), wanted.spec.is_lenient(column.name()));
            columns[field] = Some(values.with_date_format(wanted.mapping.date_formats.get(column.name())));
        }
        // No plan decides whether a run fails, so those that are not wanted count too.
        let is_numeric = |name: &str| wanted.schema.field_with_name(name).is_ok_and(|it| it.data_type().is_numeric());
        let signs = match piece.file.part.rows.is_none() && wanted.spec.csv.decimal.is_none() {
            true => sheet.by_field(|name| is_numeric(name).then(Signs::default)),
            false => Vec::new(),
        };
        // A text may be longer than its file.
        let end = if piece.end < piece.file.bytes { piece.end } else { u64::MAX };
        Ok(Self { sheet, end, wanted, fields, columns, signs })
    }

    fn read_row(&mut self) -> Result<()> {
        let records = &self.sheet.records;
        for (at, (column, field)) in
            self.columns.iter_mut().zip(records.fields()?.chain(std::iter::repeat(""))).enumerate()
        {
            let notation = self.sheet.notation(at);
            if let Some(Some(signs)) = self.signs.get_mut(at) {
                signs.observe(undecorated(notation.text(field)).1, notation.decimals, (0, records.line()));
            }
            if column.as_mut().is_some_and(|column| column.push(field, notation).is_none()) {
                let (mut evidence, place) = (Evidence::default(), (0, records.line()));
                evidence.observe(field, notation, place);
                let cell = Cell::new(place, field.trim());
                return self.refuse(at, |subject, data_type| {
                    Some(evidence.misfit(subject, data_type, &cell, &Signs::default()))
                });
            }
        }
        Ok(())
    }

    /// After the last row of a file that has had no survey.
    fn check_signs(&mut self) -> Result<()> {
        let signs = std::mem::take(&mut self.signs);
        let all = Signs::of_all(signs.iter().flatten());
        for (at, mut signs) in signs.into_iter().enumerate().filter_map(|(at, signs)| Some((at, signs?))) {
            signs.end_file(&all);
            self.refuse(at, |subject, data_type| unsettled_sign(subject, data_type, &signs, &all))?;
        }
        Ok(())
    }

    /// Fails if there is an objection to the column in this field of each record.
    fn refuse(
        &self,
        field: usize,
        object: impl Fn(Subject, &arrow::datatypes::DataType) -> Option<Objection>,
    ) -> Result<()> {
        let (column, _) = self.sheet.columns.iter().find(|(_, at)| *at == field).expect("only a column is read");
        let data_type = self.wanted.schema.field_with_name(column).expect("and only one of the input").data_type();
        let path = &self.sheet.records.text.file.path;
        let Some(objection) = object(Subject { column, path_of: &|_| path.clone() }, data_type) else { return Ok(()) };
        let message = format!("{}; {}", objection.message, advice(&self.wanted.spec, &[(column, &objection)]));
        Err(InputError::Misfit { path: path.clone(), message })
    }
}

impl Decoder for Rows {
    fn next_batch(&mut self) -> Result<Option<RecordBatch>> {
        let (first, mut rows) = (self.sheet.records.text.offset(), 0);
        while rows < self.wanted.batch_rows
            && self.sheet.records.text.offset() - first < BATCH_BYTES
            && self.sheet.advance(self.end)?
        {
            self.read_row()?;
            rows += 1;
        }
        if rows == 0 {
            return self.check_signs().map(|()| None);
        }
        let Wanted { schema, columns: wanted, .. } = &self.wanted;
        let read = Vec::from_iter(self.columns.iter_mut().map(|column| column.as_mut().map(Column::take)));
        let arrays = wanted.iter().zip(&self.fields).map(|(&column, field)| {
            let absent = || new_null_array(schema.field(column).data_type(), rows);
            field.and_then(|field| read[field].clone()).unwrap_or_else(absent)
        });
        Ok(Some(columns::batch(schema, wanted, arrays.collect(), rows)))
    }
}
