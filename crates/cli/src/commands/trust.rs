//! `certs`, `token` and `revoke`.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use baton_client::{Client, Identity};
use baton_security::{Authority, Scope, is_valid_name, now_ms};
use clap::value_parser;
use serde_json::json;

use crate::{
    args::ClusterArgs,
    show::{self, Format},
};

/// The longest that browsers accept of a private authority.
pub const CERTIFICATE_DAYS: u32 = 820;
/// How long a cluster has to say what a token for it must name.
const SCOPE_WITHIN: Duration = Duration::from_secs(3);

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
    /// The cluster that it is for [default: the one that `baton up` has started beside the folder]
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
    let scope = ask_for_scope(&authority, &args).await;
    let TokenArgs { name, admin, groups, days, .. } = args;
    let token = authority.token(&name, admin, &groups, days, scope.as_ref().ok().cloned())?;
    // Tokens are also needed before a cluster is founded, and to help one that cannot answer.
    if let Err(error) = &scope {
        show::note(format_args!(
            "this token is for every cluster of the authority, and is revoked only by its date: {error}"
        ));
    }
    let cluster = scope.ok().map(|scope| scope.cluster);
    format
        .answer(json!({ "name": name, "admin": admin, "groups": groups, "cluster": cluster, "token": token }), &token);
    Ok(())
}

async fn ask_for_scope(authority: &Authority, args: &TokenArgs) -> Result<Scope> {
    let beside =
        Some(args.dir.join("../cluster.json")).filter(|file| file.exists()).map(|file| file.display().to_string());
    let cluster = args.cluster.clone().or(beside).context("no --cluster was given")?;
    let identity = Identity { authority: Some(authority.ca_file()), token: Some(authority.own_token()?) };
    let client = Client::new(&cluster, identity, SCOPE_WITHIN / 2)?;
    Ok(tokio::time::timeout(SCOPE_WITHIN, client.token_scope(&args.name))
        .await
        .context("the cluster does not answer")??)
}

pub async fn revoke(args: RevokeArgs, format: Format) -> Result<()> {
    let name = args.name;
    anyhow::ensure!(is_valid_name(&name), "give the name that the token was made for, not the token");
    // Either clock may be behind the one that dated the tokens. The moment is fixed here, so that a late copy of the
    // request revokes no newer token.
    let client = args.cluster.client()?;
    client.revoke(&name, client.whoami().await?.now_ms.max(now_ms())).await?;
    let text = format_args!("every token made for {name} until now is revoked; their runs go on");
    format.answer(json!({ "name": name, "revoked": true }), text);
    Ok(())
}
