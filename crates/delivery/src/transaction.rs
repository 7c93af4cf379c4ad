//! Writes saved versions to a sink: in order, and each in one transaction with the progress that counts it.
//!
//! A version's rows are fetched and appended one batch at a time, so a sink writer never holds all of a large one.

use baton_frontend::schema_of;
use baton_protocol::{
    Version,
    checkpoint::SinkBatch,
    delivery::{Delivery, Wanted},
    view::{Page, SavedVersion},
};

use crate::{
    sandboxed::Encoded,
    sink::{KINDS, Origin, Receipt, Result, RetryableFailure, Run, Session},
    sink_writer::SinkWriter,
};

/// Writes a page that begins right after the version `delivered`. Versions without rows share the transaction of the
/// next that has some.
pub async fn write(
    writer: &SinkWriter,
    session: &dyn Session,
    run: &Run,
    mut delivered: Version,
    page: &Page,
) -> Result<()> {
    if let Some(loss) = page.status.loss_of(page.status.first_version().max(delivered + 1)) {
        return Err(RetryableFailure::Other(loss));
    }
    let positions = positions(run, page);
    let table = |(sink, &position): (_, &usize)| Ok((sink, schema_of(&page.columns.sinks[position].arrow)?));
    let tables = run.sinks.iter().zip(&positions).map(table).collect::<Result<Vec<_>>>()?;
    // Each time, as a table may have been dropped.
    session.prepare(&tables).await?;
    let mut skipped = 0;
    for (saved, expected) in page.versions.iter().zip(page.status.first_version().max(delivered + 1)..) {
        assert_eq!(saved.version, expected, "a page holds consecutive versions from the one asked for");
        if is_empty(run, page, saved) && page.versions.last().is_some_and(|last| last.version > saved.version) {
            skipped ^= digest(writer, run, page, saved).await?;
            continue;
        }
        if !session.begin(run, delivered, saved.version).await? {
            return Err(RetryableFailure::Fenced);
        }
        let _open = writer.open_transactions.add(&run.uid, delivered);
        let keeps_receipt = writer.comparisons.is_receipt_due(&page.status, delivered);
        if keeps_receipt {
            session.keep_receipt(run).await?;
        }
        let mut receipt = Receipt {
            after: delivered,
            last: saved.version,
            digest: std::mem::take(&mut skipped),
            cluster: writer.identity().await?.into(),
        };
        for ((sink, schema), &position) in tables.iter().zip(&positions) {
            let mut of_rows = 0;
            for batch in &saved.sinks[position] {
                let rows = encode(writer, run, page, (saved.version, position, batch)).await?;
                of_rows ^= writer.write(run, saved.version, session.append(run, sink, schema, rows)).await?;
            }
            receipt.digest ^= in_sink(position, saved.version, of_rows);
        }
        writer.write(run, saved.version, session.commit(run, &receipt)).await?;
        if keeps_receipt {
            writer.comparisons.note_kept_receipt(run, delivered);
        }
        delivered = saved.version;
    }
    Ok(())
}

/// What the receipt for one version of the page would have.
pub async fn digest(writer: &SinkWriter, run: &Run, page: &Page, saved: &SavedVersion) -> Result<u64> {
    let mut digest = 0;
    for position in positions(run, page) {
        let mut of_rows = 0;
        for batch in &saved.sinks[position] {
            let mut rows = encode(writer, run, page, (saved.version, position, batch)).await?;
            while let Some((piece, rest)) = rows.next().await? {
                (rows, of_rows) = (rest, of_rows ^ (KINDS[writer.connection.kind].digest)(&piece));
            }
        }
        digest ^= in_sink(position, saved.version, of_rows);
    }
    Ok(digest)
}

pub fn is_empty(run: &Run, page: &Page, saved: &SavedVersion) -> bool {
    positions(run, page).iter().all(|&position| saved.sinks[position].is_empty())
}

/// Digests are combined by XOR, so two sinks with the same rows must have different ones. It leaves the sign's bit free.
fn in_sink(position: usize, version: Version, of_rows: u64) -> u64 {
    baton_digest::Digest::of_parts([position as u64, version, of_rows].map(u64::to_le_bytes)).0 as u64 >> 1
}

/// Where the page has each of the run's sinks.
fn positions(run: &Run, page: &Page) -> Vec<usize> {
    let position = |sink: &Delivery| page.columns.sinks.iter().position(|table| table.name == sink.sink);
    run.sinks.iter().map(|sink| position(sink).expect("a page has each sink")).collect()
}

async fn encode(
    writer: &SinkWriter,
    run: &Run,
    page: &Page,
    (version, position, batch): (Version, usize, &SinkBatch),
) -> Result<Encoded> {
    let reading = writer.worker.sink_rows(&run.id, &run.uid, position, batch);
    // Rows that are in the page must stay out of the report.
    let wanted = batch.file().map_or(Wanted::Page(version), |_| Wanted::Rows(position, batch.clone()));
    let rows = writer.read(run, &wanted, reading).await.map_err(|it| RetryableFailure::unread(it, wanted))?;
    let (id, uid, columns) = (run.id.clone(), run.uid.clone(), page.columns.sinks[position].arrow.clone());
    Encoded::start(writer.connection.kind, columns, rows, Origin { id, uid, version, offset: batch.offset }).await
}
