//! `table`, by which other programs read a run. The Python client is one.

use std::{
    collections::HashMap,
    io::{self, BufWriter, IsTerminal, Stdout},
    sync::Arc,
};

use anyhow::{Result, ensure};
use arrow::{
    array::{ArrayRef, Int64Array, RecordBatch},
    datatypes::{DataType, Field, Schema, SchemaRef},
    ipc::writer::StreamWriter,
};
use baton_api::csv;
use baton_client::{Event, Until};
use baton_columns::ipc;
use baton_protocol::{Version, view::Page};
use baton_types::{convert_for_file, in_stream};
use futures::TryStreamExt;

use crate::{args::RunArgs, show};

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
    /// In CSV, a text that a spreadsheet would take for a formula gets an apostrophe in front
    #[arg(long, value_enum, default_value_t = Form::Arrow)]
    format: Form,
    /// Begin CSV with a byte-order mark, by which Excel knows UTF-8
    #[arg(long, requires = "format")]
    bom: bool,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Form {
    Arrow,
    Csv,
}

pub async fn table(args: Args) -> Result<()> {
    let may_write = args.format == Form::Csv || !io::stdout().is_terminal();
    ensure!(may_write, "this writes an Arrow stream; send it to a file or to another program, or add --format csv");
    let (client, id) = (args.run.cluster.client()?, &args.run.id);
    let is_sink = args.table.starts_with("sinks/");
    let mut versions = client.versions(id, args.from, is_sink, Until::Saved);
    let mut output = None;
    while let Some(Event::Page(page)) = versions.next().await? {
        let (position, table) = page.columns.find(&args.table)?;
        let columns = ipc::schema_of(&table.arrow)?;
        let writer = match &mut output {
            Some(writer) => writer,
            None => {
                let saved = page.status.saved_version;
                ensure!(args.to.is_none_or(|to| to <= saved), "run {id} is saved only up to version {saved}");
                output.insert(Writer::begin(&args, &page, &columns)?)
            }
        };
        for saved in page.versions.iter().filter(|saved| args.to.is_none_or(|to| saved.version <= to)) {
            if !is_sink {
                writer.write(saved.version, &ipc::decode(&saved.state[position].arrow)?)?;
                continue;
            }
            let batches = saved.sinks[position].iter().map(|batch| (&*page, batch));
            let mut fetched = client.sink_rows(position, batches, Until::Saved);
            while let Some(rows) = fetched.try_next().await? {
                writer.write(saved.version, &ipc::from_wire(&columns, rows)?)?;
            }
        }
        if args.to.zip(page.versions.last()).is_some_and(|(to, last)| to <= last.version) {
            break;
        }
    }
    output.expect("a reader gives a page before it ends").finish()
}

enum Writer {
    Arrow(Box<StreamWriter<BufWriter<Stdout>>>, SchemaRef),
    Csv,
}

impl Writer {
    fn begin(args: &Args, page: &Page, columns: &Schema) -> Result<Self> {
        if args.format == Form::Csv {
            let mark = if args.bom { "\u{feff}" } else { "" };
            show::print_records([format!("{mark}{}", csv::header(columns))]);
            return Ok(Self::Csv);
        }
        let schema = schema(page, columns);
        Ok(Self::Arrow(StreamWriter::try_new(BufWriter::new(io::stdout()), &schema)?.into(), schema))
    }

    fn write(&mut self, version: Version, batch: &RecordBatch) -> Result<()> {
        match self {
            Self::Csv => show::print_records(csv::records(version, batch)?),
            Self::Arrow(writer, schema) => {
                let version: ArrayRef = Arc::new(Int64Array::from_value(version as i64, batch.num_rows()));
                let columns = [&version].into_iter().chain(batch.columns()).zip(schema.fields());
                let columns = columns.map(|(column, field)| convert_for_file(column, field.data_type()));
                writer.write(&RecordBatch::try_new(schema.clone(), columns.collect::<Result<_, _>>()?)?)?;
            }
        }
        Ok(())
    }

    fn finish(self) -> Result<()> {
        if let Self::Arrow(mut writer, _) = self {
            writer.finish()?;
        }
        Ok(())
    }
}

/// With `_version` in front. It names the run's uid, so that a reader can tell if the id has become another run's.
fn schema(page: &Page, own: &Schema) -> SchemaRef {
    let own = own.fields().iter().map(|field| Field::new(field.name(), in_stream(field.data_type()), true));
    let fields: Vec<_> = [Field::new("_version", DataType::Int64, true)].into_iter().chain(own).collect();
    Arc::new(Schema::new(fields).with_metadata(HashMap::from([("baton.uid".to_owned(), page.status.uid.clone())])))
}
