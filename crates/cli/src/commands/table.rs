//! `table`, by which other programs read a run. The Python client is one.

use std::{
    collections::HashMap,
    io::{self, BufWriter, IsTerminal},
    sync::Arc,
};

use anyhow::{Result, anyhow, ensure};
use arrow::{
    array::{ArrayRef, Int64Array, RecordBatch},
    datatypes::{DataType, Field, Schema, SchemaRef},
    ipc::writer::StreamWriter,
};
use baton_client::{Event, Until};
use baton_columns::ipc;
use baton_protocol::{
    Version,
    view::{NamedTable, Page},
};
use baton_types::{convert_for_file, in_stream};
use futures::TryStreamExt;

use crate::args::RunArgs;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    run: RunArgs,
    /// sinks/NAME or state/NAME
    table: String,
    /// The first version
    #[arg(long, value_name = "VERSION", default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    from: Version,
    /// The last version, which must be saved [default: the newest that is]
    #[arg(long, value_name = "VERSION")]
    to: Option<Version>,
}

pub async fn table(args: Args) -> Result<()> {
    ensure!(!io::stdout().is_terminal(), "this writes an Arrow stream; send it to a file or to another program");
    let (client, id) = (args.run.cluster.client()?, &args.run.id);
    let is_sink = args.table.starts_with("sinks/");
    let mut versions = client.versions(id, args.from, is_sink, Until::Saved);
    let mut output = None;
    while let Some(Event::Page(page)) = versions.next().await? {
        let (position, columns) = find(&page, &args.table)?;
        let (writer, schema) = match &mut output {
            Some(output) => output,
            None => {
                let saved = page.status.saved_version;
                ensure!(args.to.is_none_or(|to| to <= saved), "run {id} is saved only up to version {saved}");
                let schema = schema(&page, &columns);
                output.insert((StreamWriter::try_new(BufWriter::new(io::stdout()), &schema)?, schema))
            }
        };
        let mut write = |version: Version, batch: RecordBatch| {
            let version: ArrayRef = Arc::new(Int64Array::from_value(version as i64, batch.num_rows()));
            let columns = [&version].into_iter().chain(batch.columns()).zip(schema.fields());
            let columns = columns.map(|(column, field)| convert_for_file(column, field.data_type()));
            writer.write(&RecordBatch::try_new(schema.clone(), columns.collect::<Result<_, _>>()?)?)
        };
        for saved in page.versions.iter().filter(|saved| args.to.is_none_or(|to| saved.version <= to)) {
            if !is_sink {
                write(saved.version, ipc::decode(&saved.state[position].arrow)?)?;
                continue;
            }
            let batches = saved.sinks[position].iter().map(|batch| (&*page, batch));
            let mut fetched = client.sink_rows(position, batches, Until::Saved);
            while let Some(rows) = fetched.try_next().await? {
                write(saved.version, ipc::from_wire(&columns, rows)?)?;
            }
        }
        if args.to.zip(page.versions.last()).is_some_and(|(to, last)| to <= last.version) {
            break;
        }
    }
    Ok(output.expect("a reader gives a page before it ends").0.finish()?)
}

/// With `_version` in front. It names the run's uid, so that a reader can tell if the id has become another run's.
fn schema(page: &Page, own: &Schema) -> SchemaRef {
    let own = own.fields().iter().map(|field| Field::new(field.name(), in_stream(field.data_type()), true));
    let fields: Vec<_> = [Field::new("_version", DataType::Int64, true)].into_iter().chain(own).collect();
    Arc::new(Schema::new(fields).with_metadata(HashMap::from([("baton.uid".to_owned(), page.status.uid.clone())])))
}

/// A table's position among the sinks or the state tables, and its columns.
fn find(page: &Page, wanted: &str) -> Result<(usize, SchemaRef)> {
    let tables = || {
        let kinds = [("sinks", &page.columns.sinks), ("state", &page.columns.state)].into_iter();
        kinds.flat_map(|(kind, tables)| {
            tables.iter().enumerate().map(move |(position, table)| (format!("{kind}/{}", table.name), position, table))
        })
    };
    let (_, position, NamedTable { arrow, .. }) = tables().find(|(name, ..)| name == wanted).ok_or_else(|| {
        anyhow!("the run has no table {wanted}; it has {}", Vec::from_iter(tables().map(|(name, ..)| name)).join(", "))
    })?;
    Ok((position, ipc::schema_of(arrow)?))
}
