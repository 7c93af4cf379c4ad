//! `certs`, `token` and `revoke`.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use baton_client::{Client, Identity};
use baton_security::{Authority, Recovery, Scope, is_valid_name, now_ms};
use clap::value_parser;
use serde_json::json;

use crate::{
    args::{ClusterArgs, DEFAULT_TIMEOUT_S},
    show::{self, Format},
};

/// The longest that browsers accept of a private authority.
pub const CERTIFICATE_DAYS: u32 = 820;

#[derive(clap::Args)]
pub struct CertsArgs {
    /// Each machine's name or address, as others dial it; several of one machine with commas between them
    #[arg(value_name = "HOST", required = true)]
    machines: Vec<String>,
    /// The certificate authority's folder. It is made the first time; keep it safe, and off the fleet
    #[arg(long)]
    dir: PathBuf,
    /// How long the certificates last
    #[arg(long, value_name = "N", default_value_t = CERTIFICATE_DAYS, value_parser = value_parser!(u32).range(..=7300))]
    days: u32,
}

#[derive(clap::Args)]
pub struct TokenArgs {
    /// Whose it is: the owner of the runs that are submitted with it
    name: String,
    /// The folder that `baton certs` made, or DIR/security of `baton up --secure`
    #[arg(long)]
    dir: PathBuf,
    /// The groups that they are in, for --restrict-data and --restrict-postgres
    #[arg(long, value_name = "GROUP,...", value_delimiter = ',')]
    groups: Vec<String>,
    /// Let them read all data, control anyone's runs, drain or forget workers, and revoke tokens
    #[arg(long)]
    admin: bool,
    /// How long it lasts
    #[arg(long, value_name = "N", default_value_t = 90, value_parser = value_parser!(u32).range(..=7300))]
    days: u32,
    /// The cluster that it is for, which must answer [default: the one that `baton up` has started beside the folder]
    #[arg(long, env = "BATON_CLUSTER")]
    cluster: Option<String>,
}

#[derive(clap::Args)]
pub struct RevokeArgs {
    /// The name that was given to `baton token`
    name: String,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub fn certs(args: CertsArgs, format: Format) -> Result<()> {
    let authority = Authority::open_or_found(&args.dir)?;
    for machine in &args.machines {
        let folder = authority.certify(&Vec::from_iter(machine.split(',')), args.days)?;
        format.answer(json!({ "machine": machine, "dir": folder }), folder.display());
    }
    show::note(format_args!(
        "copy each folder to its machine alone, for --tls; clients need BATON_CA={} and a token from `baton token`",
        authority.ca_file().display()
    ));
    Ok(())
}

pub async fn token(args: TokenArgs, format: Format) -> Result<()> {
    let authority = Authority::open(&args.dir)?;
    let TokenArgs { name, dir, admin, groups, days, cluster } = args;
    let scope = match Recovery::among(&groups) {
        Some(recovery) => recovery.scope,
        None => {
            let beside = Some(dir.join("../cluster.json")).filter(|file| file.exists());
            let cluster = cluster.or(beside.map(|file| file.display().to_string()));
            let cluster =
                cluster.context("a token is for one cluster; start that, and give --cluster or BATON_CLUSTER")?;
            Some(ask_for_scope(&authority, &cluster, &name).await?)
        }
    };
    let token = authority.token(&name, admin, &groups, days, scope.clone())?;
    let mut cluster = scope.map(|scope| scope.cluster);
    if cluster.take_if(|cluster| cluster.is_empty()).is_some() {
        show::note(
            "these workers know of no cluster yet; the token is for a new one that they found before the catalog restarts",
        );
    }
    format
        .answer(json!({ "name": name, "admin": admin, "groups": groups, "cluster": cluster, "token": token }), &token);
    Ok(())
}

/// What a new token for this name must say.
pub async fn ask_for_scope(authority: &Authority, cluster: &str, name: &str) -> Result<Scope> {
    let identity =
        Identity { authority: Some(authority.ca_file()), token: Some(authority.own_token()?), is_insecure: false };
    let client = Client::new(cluster, identity, Duration::from_secs(DEFAULT_TIMEOUT_S))?;
    client.token_scope(name).await.context("a token can be made only while its cluster answers")
}

pub async fn revoke(args: RevokeArgs, format: Format) -> Result<()> {
    let name = args.name;
    anyhow::ensure!(is_valid_name(&name), "give the name that the token was made for, not the token");
    // Either clock may be behind the one that dated the tokens. The moment is fixed here, so that a late copy of the
    // request revokes no newer token.
    let client = args.cluster.client()?;
    client.revoke(&name, client.whoami().await?.now_ms.max(now_ms())).await?;
    let text = format_args!(
        "every token made for {name} until now is revoked; their runs go on, but deliver no restricted rows"
    );
    format.answer(json!({ "name": name, "revoked": true }), text);
    Ok(())
}
