//! One saved version of a table, for the answers that need all its rows at once: to sort, search, download or compare them.

use arrow::{
    array::{RecordBatch, UInt64Array},
    compute::{SortOptions, concat_batches, take_record_batch},
    error::ArrowError,
    row::{RowConverter, SortField},
};
use baton_frontend::{Worker, decode_sink_rows, decode_table, schema_of};
use baton_protocol::{Version, checkpoint::SinkBatch, view::Refusal};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{canonical, filter::filtered, the_version, unreadable};
use crate::{render::GATHERED_BYTES, routes::ReadQuery};

/// An answer is held in memory until it has been read.
pub(super) const MAX_TABLE_BYTES: usize = 16 << 20;

/// The rows, as they were saved.
#[derive(Serialize, Deserialize)]
pub struct WholeTable {
    pub version: Version,
    columns: Bytes,
    is_sink: bool,
    batches: Vec<Bytes>,
}

/// Which rows a reviewer wants to see, and in what order.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct Arrangement {
    /// `COLUMN=VALUE`, or a text that one of the row's values must contain, whatever its case.
    pub filter: Option<String>,
    /// A column. Rows that are equal in it keep their order, and NULLs come last.
    pub sort: Option<String>,
    pub descending: bool,
}

impl WholeTable {
    /// Left out, `table` is the first sink, and `version` is the newest. The refusal of a large table ends with the `advice`.
    pub async fn read(
        worker: &Worker,
        id: &str,
        table: Option<String>,
        version: Option<Version>,
        advice: &str,
    ) -> Result<Self, Refusal> {
        let is_sink = table.as_ref().is_none_or(|table| table.starts_with("sinks/"));
        worker.reserve(id, GATHERED_BYTES).await?;
        let page = ReadQuery { from: version, sinks: is_sink, wait_ms: 0 }.read(worker, id).await?;
        let table = table.or_else(|| page.columns.sinks.first().map(|sink| format!("sinks/{}", sink.name)));
        let table = table.ok_or_else(|| Refusal::NotFound(format!("run {id} has no sink")))?;
        let ((position, columns), saved) = (page.columns.find(&table)?, the_version(&page, version)?);
        let mut whole = Self { version: saved.version, columns: columns.arrow.clone(), is_sink, batches: Vec::new() };
        if !is_sink {
            whole.batches.push(saved.state[position].arrow.clone());
        } else if saved.sinks[position].iter().map(SinkBatch::stored_bytes).sum::<u64>() > MAX_TABLE_BYTES as u64 {
            return Err(too_large(advice));
        } else {
            for batch in &saved.sinks[position] {
                whole.batches.push(worker.sink_rows(id, &page.status.uid, position, batch).await?);
            }
        }
        Ok(whole)
    }

    /// This belongs in a sandbox.
    pub fn decode(self) -> Result<RecordBatch, Refusal> {
        let schema = schema_of(&self.columns).map_err(unreadable)?;
        let decode = |rows: Bytes| if self.is_sink { decode_sink_rows(&schema, rows) } else { decode_table(&rows) };
        let batches = self.batches.into_iter().map(decode).collect::<Result<Vec<_>, _>>();
        batches.and_then(|batches| concat_batches(&schema, &batches)).map_err(unreadable)
    }
}

pub(super) fn too_large(advice: &str) -> Refusal {
    Refusal::Invalid(format!("this table is over {} MiB; {advice}", MAX_TABLE_BYTES >> 20))
}

impl Arrangement {
    pub fn apply(self, mut rows: RecordBatch) -> Result<RecordBatch, Refusal> {
        if let Some(filter) = self.filter {
            rows = filtered(&rows, &filter)?;
        }
        let Some(name) = self.sort else { return Ok(rows) };
        let unknown = |_| Refusal::Invalid(format!("there is no column `{name}` to sort by"));
        sorted(&rows, rows.schema_ref().index_of(&name).map_err(unknown)?, self.descending).map_err(unreadable)
    }
}

fn sorted(rows: &RecordBatch, column: usize, descending: bool) -> Result<RecordBatch, ArrowError> {
    let column = canonical(rows.column(column))?;
    let field = SortField::new_with_options(column.data_type().clone(), SortOptions { descending, nulls_first: false });
    let values = RowConverter::new(vec![field])?.convert_columns(&[column])?;
    let mut order = Vec::from_iter(0..rows.num_rows() as u64);
    order.sort_by_key(|&row| values.row(row as usize));
    take_record_batch(rows, &UInt64Array::from(order))
}
