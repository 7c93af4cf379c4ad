//! `table`, by which other programs read a run. The Python client is one.

use std::{
    collections::HashMap,
    io::{self, BufWriter, IsTerminal, Stdout},
    sync::Arc,
};

use anyhow::{Result, ensure};
use arrow::{
    array::{ArrayRef, Int64Array, RecordBatch},
    compute::concat_batches,
    datatypes::{DataType, Field, Schema, SchemaRef},
    ipc::writer::StreamWriter,
};
use baton_api::csv;
use baton_client::{Client, Event, Until};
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
    /// The first version [default: the oldest that is left]
    #[arg(long, value_name = "VERSION", value_parser = clap::value_parser!(u64).range(1..))]
    from: Option<Version>,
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
pub enum Form {
    Arrow,
    Csv,
}

/// Some versions of `sinks/NAME` or `state/NAME` of a run.
pub struct Table<'a> {
    client: &'a Client,
    id: &'a str,
    name: &'a str,
    from: Option<Version>,
    /// It must be saved. Left out, the newest that is.
    to: Option<Version>,
}

pub async fn table(args: Args) -> Result<()> {
    let client = &args.run.cluster.client()?;
    write(&Table { client, id: &args.run.id, name: &args.table, from: args.from, to: args.to }, args.format, args.bom)
        .await
}

/// Writes the table to stdout.
pub async fn write(table: &Table<'_>, form: Form, has_mark: bool) -> Result<()> {
    let may_write = form == Form::Csv || !io::stdout().is_terminal();
    ensure!(may_write, "this writes an Arrow stream; send it to a file or to another program, or add --format csv");
    table.read(|page, columns| Writer::begin(form, has_mark, page, columns), Writer::write).await?.finish()
}

impl<'a> Table<'a> {
    pub fn of_version(client: &'a Client, id: &'a str, name: &'a str, version: Version) -> Self {
        Self { client, id, name, from: Some(version), to: Some(version) }
    }

    /// All its rows, in memory.
    pub async fn collect(&self) -> Result<RecordBatch> {
        let keep = |(_, batches): &mut (_, Vec<_>), _, rows: &RecordBatch| {
            batches.push(rows.clone());
            Ok(())
        };
        let (columns, batches) = self.read(|_, columns| Ok((columns.clone(), Vec::new())), keep).await?;
        Ok(concat_batches(&columns, &batches)?)
    }

    /// Has `begin` make something for the table's columns, and `add` each batch of rows to that, with its version.
    pub async fn read<T>(
        &self,
        begin: impl Fn(&Page, &SchemaRef) -> Result<T>,
        add: impl Fn(&mut T, Version, &RecordBatch) -> Result<()>,
    ) -> Result<T> {
        let (Self { client, id, name, from, to }, is_sink) = (self, self.name.starts_with("sinks/"));
        let mut versions = client.versions(id, from.unwrap_or(1), is_sink, Until::Saved);
        let mut output = None;
        while let Some(Event::Page(page)) = versions.next().await? {
            let (position, table) = page.columns.find(name)?;
            let columns = ipc::schema_of(&table.arrow)?;
            let output = match &mut output {
                Some(output) => output,
                None => {
                    let (first, saved) = (page.status.first_version(), page.status.saved_version);
                    match page.status.loss_of(first.max(from.unwrap_or(1))) {
                        Some(loss) if to.is_some() || from.is_some() => anyhow::bail!(loss),
                        loss => loss.into_iter().for_each(crate::show::note),
                    }
                    ensure!(to.is_none_or(|to| to <= saved), "run {id} is saved only up to version {saved}");
                    ensure!(
                        to.is_none_or(|to| to.max(1) >= first),
                        "run {id} is a fork, whose first version is {first}"
                    );
                    output.insert(begin(&page, &columns)?)
                }
            };
            for saved in page.versions.iter().filter(|saved| to.is_none_or(|to| saved.version <= to)) {
                if !is_sink {
                    add(output, saved.version, &ipc::decode(&saved.state[position].arrow)?)?;
                    continue;
                }
                let batches = saved.sinks[position].iter().map(|batch| (&*page, batch));
                let mut fetched = client.sink_rows(position, batches, Until::Saved);
                while let Some(rows) = fetched.try_next().await? {
                    add(output, saved.version, &ipc::from_wire(&columns, rows)?)?;
                }
            }
            if to.zip(page.versions.last()).is_some_and(|(to, last)| to <= last.version) {
                break;
            }
        }
        Ok(output.expect("a reader gives a page before it ends"))
    }
}

enum Writer {
    Arrow(Box<StreamWriter<BufWriter<Stdout>>>, SchemaRef),
    Csv,
}

impl Writer {
    fn begin(form: Form, has_mark: bool, page: &Page, columns: &Schema) -> Result<Self> {
        if form == Form::Csv {
            let mark = if has_mark { "\u{feff}" } else { "" };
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
