//! Writes saved versions to a sink: in order, and each in one transaction with the progress that counts it.
//!
//! A version's rows are fetched and appended one batch at a time, so a sink writer never holds all of a large one.

use baton_frontend::schema_of;
use baton_protocol::{
    Version,
    delivery::{Delivery, Wanted},
    view::Page,
};

use crate::{
    sandboxed::Encoded,
    sink::{Origin, Result, RetryableFailure, Run, Session},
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
    let position = |sink: &Delivery| page.columns.sinks.iter().position(|table| table.name == sink.sink);
    let positions = Vec::from_iter(run.sinks.iter().map(|sink| position(sink).expect("a page has each sink")));
    let table = |(sink, &position): (_, &usize)| Ok((sink, schema_of(&page.columns.sinks[position].arrow)?));
    let tables = run.sinks.iter().zip(&positions).map(table).collect::<Result<Vec<_>>>()?;
    // Each time, as a table may have been dropped.
    session.prepare(run, &tables).await?;
    for (saved, expected) in page.versions.iter().zip(page.status.first_version().max(delivered + 1)..) {
        assert_eq!(saved.version, expected, "a page holds consecutive versions from the one asked for");
        let is_empty = positions.iter().all(|&position| saved.sinks[position].is_empty());
        if is_empty && page.versions.last().is_some_and(|last| last.version > saved.version) {
            continue;
        }
        if !session.begin(run, delivered, saved.version).await? {
            return Err(RetryableFailure::Fenced);
        }
        let _open = writer.open_transactions.add(&run.uid, delivered);
        for ((sink, schema), &position) in tables.iter().zip(&positions) {
            for batch in &saved.sinks[position] {
                let reading = writer.worker.sink_rows(&run.id, &run.uid, position, batch);
                // Rows that are in the page must stay out of the report.
                let wanted =
                    batch.file().map_or(Wanted::Page(saved.version), |_| Wanted::Rows(position, batch.clone()));
                let rows =
                    writer.read(run, &wanted, reading).await.map_err(|it| RetryableFailure::unread(it, wanted))?;
                let (id, uid, columns) = (run.id.clone(), run.uid.clone(), page.columns.sinks[position].arrow.clone());
                let origin = Origin { id, uid, version: saved.version, offset: batch.offset };
                let rows = Encoded::start(writer.connection.kind, columns, rows, origin).await?;
                writer.write(run, saved.version, session.append(run, sink, schema, rows)).await?;
            }
        }
        writer.write(run, saved.version, session.commit()).await?;
        delivered = saved.version;
    }
    Ok(())
}
