//! The claims tables without files: the rows that `baton gen` would write, made when they are read.

use std::ops::Range;

use arrow::array::RecordBatch;
use baton_datagen::{Spec, Table};

use super::{Decoder, Source, Survey, Wanted};
use crate::{
    File, InputError,
    error::Result,
    file::{Layout, Revision},
    root::inside,
    split::{Piece, scale},
    store::Store,
};

const MAX_CLAIMS: u64 = 1_000_000_000_000;

struct Synthetic(Spec);

/// Knows `synthetic:claims=N,seed=S`.
pub(super) fn parse(root: &str) -> Option<Result<Box<dyn Source>>> {
    let malformed = "is not a synthetic data root; write it like `synthetic:claims=1000000,seed=1`";
    Some(match parse_settings(root.strip_prefix("synthetic:")?) {
        Some(spec) => Ok(Box::new(Synthetic(spec))),
        None => Err(InputError::path(root, malformed)),
    })
}

/// The seed is 1 if it is left out.
fn parse_settings(settings: &str) -> Option<Spec> {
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

impl Source for Synthetic {
    /// A table is one file, of about the size that it has in Parquet, so that splits of a size hold as many rows.
    fn list(&self, path: &str) -> Result<Vec<File>> {
        let path = inside(path)?;
        let table = table_at(&path)?;
        let bytes = table.row_count(&self.0) * if table == Table::Claims { 54 } else { 12 };
        Ok(vec![File { path, bytes, revision: Revision::Synthetic, layout: Layout::Rows }])
    }

    fn list_batch(&self, path: &str, _: u64) -> Result<Option<Vec<File>>> {
        Err(InputError::path(path, "is a stream, and synthetic data has none"))
    }

    fn survey(&self, path: &str, _: &mut [File]) -> Result<Survey> {
        let table = table_at(&inside(path)?)?;
        Ok(Survey { schema: table.schema(), rows: table.row_count(&self.0), variety: Vec::new() })
    }

    fn decode(&self, piece: &Piece, wanted: Wanted) -> Result<Box<dyn Decoder>> {
        let table = table_at(&piece.file.path)?;
        let id_at = |offset| scale(table.row_count(&self.0), offset, piece.file.bytes) as i64;
        Ok(Box::new(Rows { spec: self.0, table, ids: id_at(piece.start)..id_at(piece.end), wanted }))
    }

    fn store(&self) -> Option<&dyn Store> {
        None
    }
}

fn table_at(path: &str) -> Result<Table> {
    let table = Table::ALL.into_iter().find(|table| table.name() == path);
    table.ok_or_else(|| InputError::path(path, "is not in synthetic data, which has claims/, policies/ and providers/"))
}

/// The rows of one piece.
struct Rows {
    spec: Spec,
    table: Table,
    ids: Range<i64>,
    wanted: Wanted,
}

impl Decoder for Rows {
    fn next_batch(&mut self) -> Result<Option<RecordBatch>> {
        let ids: Vec<i64> = self.ids.by_ref().take(self.wanted.batch_rows).collect();
        Ok((!ids.is_empty()).then(|| self.table.rows(&self.spec, &ids, &self.wanted.columns)))
    }
}
