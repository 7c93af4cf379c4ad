//! The claims tables and streams without files: the rows that `baton gen` would write, made when they are read.

use arrow::array::RecordBatch;
use baton_datagen::{Spec, StreamBatch, Table};
use baton_digest::Digest;

use super::{Decoder, Source, Survey, Wanted};
use crate::{
    File, InputError, InputSpec,
    error::Result,
    file::{Layout, Revision},
    root::inside,
    snapshot::ITERATION,
    split::{Piece, scale},
    store::Store,
};

const SCHEME: &str = "synthetic:";
const MAX_CLAIMS: u64 = 1_000_000_000_000;

struct Synthetic(Spec);

/// Knows `synthetic:claims=N,seed=S`.
pub(super) fn parse(root: &str) -> Option<Result<Box<dyn Source>>> {
    let malformed = "is not a synthetic data root; write it like `synthetic:claims=1000000,seed=1`";
    Some(match parse_settings(root.strip_prefix(SCHEME)?) {
        Some(spec) => Ok(Box::new(Synthetic(spec))),
        None => Err(InputError::path(root, malformed)),
    })
}

/// Of all that the rows of a synthetic data root are made from.
pub(crate) fn digest(root: &str) -> Option<Digest> {
    let Spec { claims, seed, streams: _ } = parse_settings(root.strip_prefix(SCHEME)?)?;
    Some(Digest::of_parts([claims.to_le_bytes(), seed.to_le_bytes()]))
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
    /// A table or a batch is one file, of about the size that it has in Parquet, so that splits of a size hold as many
    /// rows.
    fn list(&self, InputSpec { path, .. }: &InputSpec) -> Result<Vec<File>> {
        let path = inside(&path.replace(ITERATION, "1"))?;
        let contents = Contents::at(&path)?;
        let row_bytes = if contents.table == Table::Claims { 54 } else { 12 };
        let bytes = contents.rows(&self.0).max(1) * row_bytes;
        Ok(vec![File::new(path, bytes, Revision::Synthetic, Layout::Rows)])
    }

    /// Every day has arrived, and no batch ever comes after the last.
    fn list_batch(&self, path: &str, iteration: u64) -> Result<Option<Vec<File>>> {
        let folder = inside(&path.replace(ITERATION, &iteration.to_string()))?;
        StreamBatch::in_folder(&folder).map(|_| self.list(&folder.as_str().into())).transpose()
    }

    fn survey(&self, InputSpec { path, .. }: &InputSpec, _: &mut Vec<File>) -> Result<Survey> {
        let contents = Contents::at(&inside(&path.replace(ITERATION, "1"))?)?;
        Ok(Survey { sorted_columns: vec![0], ..Survey::new(contents.table.schema(), contents.rows(&self.0)) })
    }

    fn decode(&self, piece: &Piece, wanted: Wanted) -> Result<Box<dyn Decoder>> {
        let Contents { table, batch } = Contents::at(&piece.file.path)?;
        let id_at = |offset| scale(table.row_count(&self.0), offset, piece.file.bytes) as i64;
        let range = id_at(piece.start)..id_at(piece.end);
        Ok(match batch {
            Some(batch) => Box::new(Rows { spec: self.0, table, ids: batch.select(&self.0, range), wanted }),
            None => Box::new(Rows { spec: self.0, table, ids: range, wanted }),
        })
    }

    fn store(&self) -> Option<&dyn Store> {
        None
    }
}

/// What a path stands for: a table, or those of its rows that are in one batch of a stream.
struct Contents {
    table: Table,
    batch: Option<StreamBatch>,
}

impl Contents {
    fn at(path: &str) -> Result<Self> {
        let batch = StreamBatch::in_folder(path);
        let table = Table::ALL.into_iter().find(|table| table.name() == path).or(batch.map(|_| Table::Claims));
        let absent = "is not in synthetic data, which has claims/, policies/, providers/, days/D/ and offices/K/D/";
        Ok(Self { table: table.ok_or_else(|| InputError::path(path, absent))?, batch })
    }

    fn rows(&self, spec: &Spec) -> u64 {
        self.batch.map_or(self.table.row_count(spec), |batch| batch.expected_rows(spec))
    }
}

/// The rows of one piece.
struct Rows<Ids> {
    spec: Spec,
    table: Table,
    ids: Ids,
    wanted: Wanted,
}

impl<Ids: Iterator<Item = i64> + Send> Decoder for Rows<Ids> {
    fn next_batch(&mut self) -> Result<Option<RecordBatch>> {
        let ids: Vec<i64> = self.ids.by_ref().take(self.wanted.batch_rows).collect();
        Ok((!ids.is_empty()).then(|| self.table.rows(&self.spec, &ids, &self.wanted.columns)))
    }
}
