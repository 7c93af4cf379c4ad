//! A node's log, on stderr, and a worker's trace.

use std::{
    fs::{self, File},
    path::Path,
    sync::Arc,
};

use anyhow::{Context, Result};
use tracing_subscriber::{EnvFilter, Layer, filter::Targets, fmt, layer::SubscriberExt, util::SubscriberInitExt};

const TRACE_TARGET: &str = "baton::trace";

#[derive(clap::Args)]
pub struct Logging {
    /// How each line of the log is written
    #[arg(long, value_name = "FORMAT", env = "BATON_LOG_FORMAT", default_value = "text")]
    log_format: LogFormat,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

impl Logging {
    /// Each event of the trace is one unbuffered write, so the file is complete up to a kill.
    pub fn start(&self, trace: Option<File>) {
        let level = std::env::var("BATON_LOG").unwrap_or_else(|_| "info".into());
        let log = fmt::layer().with_ansi(false).log_internal_errors(false).with_writer(std::io::stderr);
        let log = match self.log_format {
            LogFormat::Text => log.boxed(),
            LogFormat::Json => log.json().flatten_event(true).boxed(),
        };
        let log = log.with_filter(EnvFilter::new(format!("{level},{TRACE_TARGET}=off")));
        let trace = trace.map(|file| {
            let lines = fmt::layer().json().flatten_event(true).with_level(false).with_target(false);
            let filter = Targets::new().with_target(TRACE_TARGET, tracing::Level::TRACE);
            lines.log_internal_errors(false).with_writer(Arc::new(file)).with_filter(filter)
        });
        tracing_subscriber::registry().with(log).with(trace).init();
    }
}

pub fn open_trace(dir: &Path) -> Result<File> {
    let path = dir.join("trace.jsonl");
    let file = fs::create_dir_all(dir).and_then(|()| File::options().create(true).append(true).open(&path));
    file.with_context(|| format!("cannot write {}", path.display()))
}
