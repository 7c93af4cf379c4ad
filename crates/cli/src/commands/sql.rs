//! `sql`.

use std::{
    fs::File,
    io::{self, IsTerminal, Read, Write},
    os::fd::AsFd,
    path::PathBuf,
};

use anyhow::{Context, Result, anyhow, ensure};
use arrow::{array::RecordBatch, compute::concat_batches, datatypes::SchemaRef, error::ArrowError};
use baton_api::RowFormat;
use baton_client::{Answer, Client, Error};
use baton_columns::ipc;
use baton_protocol::{
    queries::{AnswerFrame, Query},
    view::{Diagnostic, Refusal, Submit},
};
use bytes::Bytes;
use tokio::{
    sync::{mpsc, oneshot},
    task::spawn_blocking,
};

use super::table::Form;
use crate::{
    args::{DEFAULT_TIMEOUT_S, Source, connect, params, parse_count, parse_setting, parse_size},
    config,
    exposure::Insecure,
    interrupt::Interrupt,
    launch::{Attached, resources},
    model_files::ModelFiles,
    show::{self, Format},
};

/// A terminal gets no more rows in a table. Anything else gets a table for each so many.
const TABLE_ROWS: usize = 1000;
/// While its cluster comes up, the first worker compiles this, and so has its tables of functions ready.
const WARM_UP: &str = "{steps: {s: SELECT abs(1) AS n}, sinks: {t: {from: s}}}";

#[derive(clap::Args)]
pub struct Args {
    /// One SELECT, DESCRIBE or SUMMARIZE, in which a path in quotes is a table; or - to read it from stdin
    #[arg(value_name = "SQL", allow_hyphen_values = true)]
    sql: String,
    /// What its paths are relative to: a folder, or s3://bucket/prefix
    #[arg(long, value_name = "ROOT", default_value = ".")]
    data: String,
    /// Let it read this workflow's inputs, state and steps, as they are in iteration 1
    #[arg(long, value_name = "FILE")]
    workflow: Option<PathBuf>,
    /// Give one of that workflow's `params` another value than its default; may be repeated
    #[arg(long, value_name = "NAME=VALUE", value_parser = parse_setting, requires = "workflow")]
    set: Vec<(String, String)>,
    #[command(flatten)]
    models: ModelFiles,
    /// Let it read a path by a name; may be repeated
    #[arg(long, value_name = "NAME=PATH", value_parser = parse_setting)]
    table: Vec<(String, String)>,
    /// Write the rows as `baton table` does
    #[arg(long, value_enum)]
    format: Option<Form>,
    /// Deal the batches in turn to stdout and these pipes, as one is too slow for the Python client
    #[arg(long, hide = true, requires = "format")]
    deal_to: Vec<PathBuf>,
    /// Ask there, and start no workers: host:port, with commas between several, or the path of a cluster.json
    #[arg(long, env = "BATON_CLUSTER")]
    cluster: Option<String>,
    /// Give up when the cluster has been unavailable for this long
    #[arg(long, value_name = "SECONDS", default_value_t = DEFAULT_TIMEOUT_S)]
    timeout: u64,
    #[command(flatten)]
    insecure: Insecure,
    /// How many workers to use [default: by the size of the input]
    #[arg(long, value_name = "N", value_parser = parse_count)]
    workers: Option<usize>,
    /// The memory budget of each worker that is started [default: an equal share of most of this host's]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    memory: Option<u64>,
}

pub async fn sql(mut args: Args, format: Format) -> Result<()> {
    let may_write = args.format != Some(Form::Arrow) || !io::stdout().is_terminal();
    ensure!(may_write, "this writes an Arrow stream; send it to a file or to another program, or use --format csv");
    if args.sql == "-" {
        args.sql.clear();
        io::stdin().read_to_string(&mut args.sql).context("cannot read the query from stdin")?;
    }
    let data = baton_connectors::resolve_root(&args.data).map_err(|error| anyhow!("{error}; check --data"))?;
    let source = match &args.workflow {
        Some(file) => (file.display().to_string(), crate::workflow_file::read(file, format)?),
        None => (String::new(), String::new().into()),
    };
    let source =
        Source { file: source.0, workflow: source.1, data, params: params(&args.set)?, models: args.models.read()? };
    let query = Query {
        sql: args.sql,
        data: source.data.clone(),
        workflow: source.workflow.text.clone(),
        tables: args.table.into_iter().collect(),
        params: source.params.clone(),
        models: source.models.clone(),
        owner: config::get().owner(),
        workers: args.workers,
    };
    let rows_as = match (args.format, format) {
        (Some(Form::Arrow), _) => Some(RowFormat::Arrow),
        (Some(Form::Csv), _) => Some(RowFormat::Csv),
        (None, Format::Json) => Some(RowFormat::Json),
        (None, Format::Text) => None,
    };
    let ask = async |client: Client| {
        let answer = client.query(&query).await.map_err(|error| match error {
            Error::Refused(Refusal::Diagnostics(diagnostics)) => explain(&query, &source, &diagnostics, format),
            error => error.into(),
        })?;
        match rows_as {
            Some(rows_as) => write(answer, rows_as, &args.deal_to).await,
            None => print_table(answer).await,
        }
    };
    if let Some(cluster) = args.cluster.as_ref().filter(|cluster| !cluster.is_empty()) {
        return ask(connect(cluster, args.timeout, &args.insecure)?).await;
    }
    let mut interrupt = Interrupt::catch()?;
    let workers = args.workers.unwrap_or(if resources::cores() < 8 { 2 } else { 4 }).max(2);
    let warm_up = Submit {
        workflow: WARM_UP.into(),
        params: Default::default(),
        models: Default::default(),
        ..source.submission(None, Some(workers))
    };
    let cluster = Attached::start(&warm_up, args.memory).await?;
    let outcome = interrupt.unless(cluster.watch_over(async { ask(cluster.submitting_client().await?).await })).await;
    cluster.stop().await;
    outcome
}

/// Shows each diagnostic in the query or in the workflow, whose lines come first.
fn explain(query: &Query, source: &Source, diagnostics: &[Diagnostic], format: Format) -> anyhow::Error {
    let before = query.workflow.lines().count();
    let (own, others): (Vec<_>, Vec<_>) = diagnostics.iter().cloned().partition(|it| it.line > before);
    let of_workflow = show::diagnostics(source, &others, format);
    if own.is_empty() {
        return of_workflow;
    }
    let own = Vec::from_iter(own.into_iter().map(|it| Diagnostic { line: it.line - before, ..it }));
    let (file, workflow) = ("the query".into(), query.sql.clone().into());
    let own = own.into_iter().map(|it| Diagnostic { cause: it.cause.trim_start_matches("the query: ").into(), ..it });
    let source = Source { file, workflow, data: String::new(), params: Default::default(), models: Default::default() };
    show::diagnostics(&source, &Vec::from_iter(own), format)
}

async fn next(answer: &mut Answer) -> Result<Option<Bytes>> {
    answer.next().await.map_err(|error| anyhow!("{error}; the rows so far are only a part of the answer"))
}

/// Batches are decoded side by side, and dealt to stdout and the `others` in turn. Each of those has a thread that writes.
async fn write(mut answer: Answer, rows_as: RowFormat, others: &[PathBuf]) -> Result<()> {
    let (columns, mut outputs) =
        (ipc::schema_of(&answer.columns)?, vec![io::stdout().as_fd().try_clone_to_owned()?.into()]);
    for path in others {
        outputs.push(File::create(path).with_context(|| format!("cannot write to {}", path.display()))?);
    }
    let ahead = (2 * resources::cores()).div_ceil(outputs.len());
    let begin = |output: File| {
        let (queue, rendered) = mpsc::channel(ahead);
        (queue, spawn_blocking(|| write_in_order(rendered, output)))
    };
    let (queues, writers): (Vec<_>, Vec<_>) = outputs.into_iter().map(begin).unzip();
    let read = async move {
        let mut frame = AnswerFrame::Head { rows: answer.rows, columns: answer.columns.clone() };
        let mut turns = queues.chunks(1).cycle();
        loop {
            let wanting = if let AnswerFrame::Rows(_) = frame { turns.next().unwrap_or_default() } else { &queues[..] };
            for queue in wanting {
                let (frame, columns, (sender, parts)) = (frame.clone(), columns.clone(), oneshot::channel());
                match frame {
                    AnswerFrame::Rows(_) => drop(spawn_blocking(move || sender.send(rows_as.render(&columns, frame)))),
                    _ => drop(sender.send(rows_as.render(&columns, frame))),
                }
                queue.send(parts).await.context("a writer has stopped")?;
            }
            if let AnswerFrame::End = frame {
                return anyhow::Ok(());
            }
            frame = next(&mut answer).await?.map_or(AnswerFrame::End, AnswerFrame::Rows);
        }
    };
    let read = read.await;
    for writer in writers {
        writer.await?.context("cannot write the rows")?;
    }
    read
}

fn write_in_order(
    mut rendered: mpsc::Receiver<oneshot::Receiver<Result<Vec<Bytes>, ArrowError>>>,
    output: File,
) -> Result<()> {
    // With a pipe's usual 64 KiB, the writer and the reader would mostly wait for each other.
    #[cfg(target_os = "linux")]
    // SAFETY: the descriptor is open, and the call only fails for one that is no pipe.
    unsafe {
        libc::fcntl(std::os::fd::AsRawFd::as_raw_fd(&output), libc::F_SETPIPE_SZ, 1 << 20);
    }
    let (is_terminal, mut output) = (output.is_terminal(), io::BufWriter::new(output));
    while let Some(parts) = rendered.blocking_recv() {
        let parts = parts.blocking_recv()??;
        if is_terminal {
            show::print_records(String::from_utf8_lossy(&parts.concat()).lines().map(Into::into));
            continue;
        }
        match parts.iter().try_for_each(|part| output.write_all(part)).and_then(|()| output.flush()) {
            // The reader has had enough, as `head` does.
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => std::process::exit(128 + libc::SIGPIPE),
            written => written?,
        }
    }
    Ok(())
}

async fn print_table(mut answer: Answer) -> Result<()> {
    let columns: SchemaRef = ipc::schema_of(&answer.columns)?;
    let (mut waiting, mut printed) = (RecordBatch::new_empty(columns.clone()), 0);
    let mut print = |rows: &RecordBatch| {
        let lines = show::rows(rows)?;
        show::print(if printed == 0 { lines } else { lines.without_first() });
        printed += rows.num_rows();
        anyhow::Ok(())
    };
    let is_cut = io::stdout().is_terminal() && answer.rows > TABLE_ROWS as u64;
    while let Some(rows) = next(&mut answer).await? {
        waiting = concat_batches(&columns, [&waiting, &ipc::from_wire(&columns, rows)?])?;
        while waiting.num_rows() > TABLE_ROWS {
            print(&waiting.slice(0, TABLE_ROWS))?;
            if is_cut {
                let all = show::count(answer.rows, "row");
                show::note(format_args!("these are the first {TABLE_ROWS} of {all}; --format csv gives all"));
                return Ok(());
            }
            waiting = waiting.slice(TABLE_ROWS, waiting.num_rows() - TABLE_ROWS);
        }
    }
    print(&waiting)
}
