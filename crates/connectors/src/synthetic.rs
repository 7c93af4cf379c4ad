//! The claims tables without files: the rows that `baton gen` would write, made when they are read.

use std::ops::Range;

use arrow::{array::RecordBatch, datatypes::Schema};
use baton_datagen::{Spec, Table};

use crate::{
    BATCH_ROWS, File, InputError,
    error::Result,
    file::{Layout, Revision},
    reader::{Decoder, Wanted},
    split::{Piece, share},
};

const MAX_CLAIMS: u64 = 1_000_000_000_000;

/// Reads `claims=N,seed=S`. The seed is 1 if it is left out.
pub(crate) fn parse(settings: &str) -> Option<Spec> {
    let (mut claims, mut seed) = (None, 1);
    for setting in settings.split(',') {
        match setting.split_once('=')? {
            ("claims", value) => claims = Some(value.parse().ok().filter(|&claims| claims <= MAX_CLAIMS)?),
            ("seed", value) => seed = value.parse().ok()?,
            _ => return None,
        }
    }
    Some(Spec { claims: claims?, seed, streams: false })
}

/// A table as one file, of about the size that it has in Parquet, so that splits of a size hold as many rows.
pub(crate) fn pin(spec: &Spec, path: &str) -> Result<(Vec<File>, Schema, u64)> {
    let table = table_at(path)?;
    let rows = table.row_count(spec);
    let bytes = rows * if table == Table::Claims { 54 } else { 12 };
    let file = File { path: path.into(), bytes, revision: Revision::Synthetic, layout: Layout::Synthetic };
    Ok((vec![file], table.schema(), rows))
}

fn table_at(path: &str) -> Result<Table> {
    let table = Table::ALL.into_iter().find(|table| table.name() == path);
    table.ok_or_else(|| InputError::path(path, "is not in synthetic data, which has claims/, policies/ and providers/"))
}

/// The rows of one piece.
pub(crate) struct Rows {
    spec: Spec,
    table: Table,
    ids: Range<i64>,
    wanted: Wanted,
}

impl Rows {
    pub fn new(spec: &Spec, piece: &Piece, wanted: Wanted) -> Result<Self> {
        let table = table_at(&piece.file.path)?;
        let id_at = |offset| share(table.row_count(spec), offset, piece.file.bytes) as i64;
        Ok(Self { spec: *spec, table, ids: id_at(piece.start)..id_at(piece.end), wanted })
    }
}

impl Decoder for Rows {
    fn next_batch(&mut self) -> Result<Option<RecordBatch>> {
        let ids: Vec<i64> = self.ids.by_ref().take(BATCH_ROWS).collect();
        Ok((!ids.is_empty()).then(|| self.table.rows(&self.spec, &ids, &self.wanted.columns)))
    }
}
