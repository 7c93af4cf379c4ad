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
    ipc::{reader::StreamReader, writer::StreamWriter},
};
use baton_client::{Event, Until};
use baton_protocol::{
    Version,
    view::{Page, SavedVersion},
};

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
    let mut versions = client.versions(id, args.from, args.table.starts_with("sinks/"), Until::Saved);
    let mut output = None;
    while let Some(Event::Page(page)) = versions.next().await? {
        let (writer, schema) = match &mut output {
            Some(output) => output,
            None => {
                let saved = page.status.saved_version;
                ensure!(args.to.is_none_or(|to| to <= saved), "run {id} is saved only up to version {saved}");
                let schema = schema(&page, &args.table)?;
                output.insert((StreamWriter::try_new(BufWriter::new(io::stdout()), &schema)?, schema))
            }
        };
        for saved in page.versions.iter().filter(|saved| args.to.is_none_or(|to| saved.version <= to)) {
            for batch in read(saved, &args.table)? {
                let batch = batch?;
                let version: ArrayRef = Arc::new(Int64Array::from_value(saved.version as i64, batch.num_rows()));
                writer.write(&RecordBatch::try_new(schema.clone(), [&[version], batch.columns()].concat())?)?;
            }
        }
        if args.to.zip(page.versions.last()).is_some_and(|(to, last)| to <= last.version) {
            break;
        }
    }
    Ok(output.expect("a reader gives a page before it ends").0.finish()?)
}

/// With `_version` in front. It names the run's uid, so that a reader can tell if the id has become another run's.
fn schema(page: &Page, table: &str) -> Result<SchemaRef> {
    let own = read(&page.columns, table)?.schema();
    let own = own.fields().iter().map(|field| Field::new(field.name(), field.data_type().clone(), true));
    let fields: Vec<_> = [Field::new("_version", DataType::Int64, true)].into_iter().chain(own).collect();
    Ok(Arc::new(Schema::new(fields).with_metadata(HashMap::from([("baton.uid".to_owned(), page.status.uid.clone())]))))
}

fn read<'a>(saved: &'a SavedVersion, wanted: &str) -> Result<StreamReader<&'a [u8]>> {
    let tables = || {
        let kinds = [("sinks", &saved.sinks), ("state", &saved.state)].into_iter();
        kinds.flat_map(|(kind, tables)| tables.iter().map(move |table| (format!("{kind}/{}", table.name), table)))
    };
    let (_, table) = tables().find(|(name, _)| name == wanted).ok_or_else(|| {
        anyhow!("the run has no table {wanted}; it has {}", Vec::from_iter(tables().map(|(name, _)| name)).join(", "))
    })?;
    Ok(StreamReader::try_new(&table.arrow[..], None)?)
}
