//! Writes saved versions to a sink: in order, and each in one transaction with the progress that counts it.

use std::io::Cursor;

use arrow::ipc::reader::StreamReader;
use baton_protocol::{
    Version,
    delivery::Delivery,
    view::{Page, SavedVersion},
};
use bytes::Bytes;

use crate::{
    sandboxed::Encoded,
    sink::{Batches, Origin, Result, RetryableFailure, Run, Session},
};

/// Writes a page that begins right after the version `delivered`, to a sink of the given `kind`. Versions without rows
/// share the transaction of the next that has some.
pub async fn write(kind: usize, session: &dyn Session, run: &Run, mut delivered: Version, page: &Page) -> Result<()> {
    if delivered == 0 {
        let tables = run.sinks.iter().map(|sink| Ok((sink, read(&page.columns, sink)?.schema())));
        let tables = tables.collect::<Result<Vec<_>>>()?;
        session.prepare(run, &tables).await?;
    }
    for (saved, expected) in page.versions.iter().zip(delivered + 1..) {
        assert_eq!(saved.version, expected, "a page holds consecutive versions from the one asked for");
        let filled = Vec::from_iter(run.sinks.iter().filter(|sink| has_rows(saved, sink)));
        if filled.is_empty() && page.versions.last().is_some_and(|last| last.version > saved.version) {
            continue;
        }
        if !session.begin(run, delivered, saved.version).await? {
            return Err(RetryableFailure::Fenced);
        }
        for sink in filled {
            let schema = read(saved, sink)?.schema();
            let origin = Origin { id: run.id.clone(), uid: run.uid.clone(), version: saved.version };
            session.append(sink, &schema, Encoded::start(kind, stream(saved, sink), origin).await?).await?;
        }
        session.commit().await?;
        delivered = saved.version;
    }
    Ok(())
}

/// Whatever cannot be read counts as rows, and encoding then says what is wrong with it.
fn has_rows(saved: &SavedVersion, sink: &Delivery) -> bool {
    const SURELY_ROWS_BYTES: usize = 1 << 20;
    let is_empty = |mut batches: Batches| batches.all(|batch| batch.is_ok_and(|batch| batch.num_rows() == 0));
    stream(saved, sink).len() > SURELY_ROWS_BYTES || !read(saved, sink).is_ok_and(is_empty)
}

fn stream(saved: &SavedVersion, sink: &Delivery) -> Bytes {
    saved.sinks.iter().find(|table| table.name == sink.sink).expect("a version has each sink").arrow.clone()
}

fn read(saved: &SavedVersion, sink: &Delivery) -> Result<Batches> {
    Ok(StreamReader::try_new(Cursor::new(stream(saved, sink)), None)?)
}
