//! Arguments that several commands share.

use std::{path::PathBuf, time::Duration};

use anyhow::{Result, anyhow, ensure};
use baton_client::Client;
use baton_protocol::{
    checkpoint::{ID_RULE, is_valid_id},
    params::{Param, Params},
    sent_models::SentModels,
    view::Submit,
};

use crate::{config, exposure::Insecure, model_files::ModelFiles};

/// How long a command that does not follow a run tries to get an answer.
pub const DEFAULT_TIMEOUT_S: u64 = 15;

#[derive(clap::Args)]
pub struct ClusterArgs {
    /// Workers' host:port, with commas between them, or the path of a cluster.json
    #[arg(long, env = "BATON_CLUSTER")]
    pub cluster: String,
    /// Give up when the cluster has been unavailable for this long; --follow never gives up
    #[arg(long, value_name = "SECONDS", default_value_t = DEFAULT_TIMEOUT_S)]
    pub timeout: u64,
    #[command(flatten)]
    insecure: Insecure,
}

impl ClusterArgs {
    pub fn client(&self) -> Result<Client> {
        connect(&self.cluster, self.timeout, &self.insecure)
    }
}

/// A client with the configured certificate authority and token.
pub fn connect(cluster: &str, timeout_s: u64, insecure: &Insecure) -> Result<Client> {
    Ok(Client::new(cluster, config::get().identity(insecure.is_given()), Duration::from_secs(timeout_s))?)
}

#[derive(clap::Args)]
pub struct RunArgs {
    /// The run's id
    #[arg(value_name = "RUN", value_parser = parse_id)]
    pub id: String,
    #[command(flatten)]
    pub cluster: ClusterArgs,
}

#[derive(clap::Args)]
pub struct WorkflowArgs {
    /// The workflow's YAML file
    pub file: PathBuf,
    /// Where the workflow's inputs are: a folder, or s3://bucket/prefix
    #[arg(long, value_name = "ROOT")]
    pub data: String,
    #[command(flatten)]
    pub settings: Settings,
}

#[derive(clap::Args)]
pub struct Settings {
    /// Give one of the workflow's `params` another value than its default; may be repeated
    #[arg(long, value_name = "NAME=VALUE", value_parser = parse_setting, requires = "data")]
    set: Vec<(String, String)>,
    #[command(flatten)]
    pub models: ModelFiles,
}

/// What `--set` has given.
pub fn params(settings: &[(String, String)]) -> Result<Params> {
    let mut params = Params::new();
    for (name, value) in settings {
        ensure!(params.insert(name.clone(), Param::Text(value.clone())).is_none(), "--set gives `{name}` twice");
    }
    Ok(params)
}

/// An id that nothing has yet. The client makes it up, so that a retry does nothing twice.
pub fn new_id(kind: &str) -> String {
    format!("{kind}-{:012x}", rand::random::<u64>() >> 16)
}

impl WorkflowArgs {
    pub fn load(&self, format: crate::show::Format) -> Result<Source> {
        let (file, workflow) = (self.file.display().to_string(), crate::workflow_file::read(&self.file, format)?);
        let data = baton_connectors::resolve_root(&self.data).map_err(|error| anyhow!("{error}; check --data"))?;
        Ok(Source { file, workflow, data, params: params(&self.settings.set)?, models: self.settings.models.read()? })
    }
}

/// A workflow, and where its data is.
pub struct Source {
    /// What to call it in messages.
    pub file: String,
    pub workflow: baton_sql::Assembled,
    /// The data root, as a worker can use it.
    pub data: String,
    /// What `--set` has given.
    pub params: Params,
    /// What `--model` has given.
    pub models: SentModels,
}

impl Source {
    /// That of a file that the workflow names. Its own has no name.
    pub fn path_of(&self, name: &str) -> String {
        let beside = || std::path::Path::new(&self.file).with_file_name(name).display().to_string();
        if name.is_empty() { self.file.clone() } else { beside() }
    }

    pub fn submission(&self, id: Option<String>, workers: Option<usize>) -> Submit {
        Submit {
            id: id.unwrap_or_else(|| new_id("run")),
            workflow: self.workflow.text.clone(),
            data: self.data.clone(),
            params: self.params.clone(),
            models: self.models.clone(),
            owner: config::get().owner(),
            workers,
        }
    }
}

pub fn parse_setting(text: &str) -> Result<(String, String), &'static str> {
    text.split_once('=').map(|(name, value)| (name.into(), value.into())).ok_or("write NAME=VALUE, as in target=400")
}

/// A run's id. It is checked here too, since it goes into URLs.
pub fn parse_id(text: &str) -> Result<String, String> {
    if is_valid_id(text) { Ok(text.to_owned()) } else { Err(ID_RULE.into()) }
}

/// A time with its unit.
pub fn parse_seconds(text: &str) -> Result<u64, &'static str> {
    let seconds = [("s", 1), ("m", 60), ("h", 3600), ("d", 86_400)].into_iter().find_map(|(unit, seconds)| {
        text.strip_suffix(unit)?.parse::<u64>().ok().filter(|&count| count > 0)?.checked_mul(seconds)
    });
    seconds.ok_or("give a time such as 90s, 30m, 2h or 1d")
}

/// A number of workers, machines or threads.
pub fn parse_count(text: &str) -> Result<usize, String> {
    text.parse().ok().filter(|count| (1..=10_000).contains(count)).ok_or("give a number from 1 to 10000".into())
}

/// Bytes, from `512M`, `1.5GiB` or the like. As is usual for memory, every unit is a power of 1024.
pub fn parse_size(text: &str) -> Result<u64, String> {
    let lower = text.trim().to_ascii_lowercase();
    let (number, unit) = lower.split_at(lower.find(char::is_alphabetic).unwrap_or(lower.len()));
    let unit = unit.strip_suffix('b').unwrap_or(unit);
    let power = ["", "k", "m", "g", "t"].iter().position(|&known| known == unit.strip_suffix('i').unwrap_or(unit));
    let bytes = power.zip(number.trim().parse::<f64>().ok()).map(|(power, number)| number * 1024f64.powi(power as i32));
    bytes.filter(|&bytes| bytes >= 1.0).map(|bytes| bytes as u64).ok_or("give a size such as 512MiB or 4GiB".into())
}

#[test]
fn sizes() {
    for text in ["1536M", "1.5GiB", "1.5 gb", "1536Mi", "1610612736", "1610612736B"] {
        assert_eq!(parse_size(text), Ok(1536 << 20), "{text}");
    }
    for text in ["", "G", "0", "-1G", "4 gigs", "nan", "1e9"] {
        assert!(parse_size(text).is_err(), "{text}");
    }
}
