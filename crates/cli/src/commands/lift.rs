//! `lift`.

use std::path::Path;

use anyhow::{Context, Result};

use crate::{
    args::ClusterArgs,
    launch::Background,
    show::{self, Format},
};

#[derive(clap::Args)]
pub struct Args {
    /// The restricted folder, S3 prefix or connection, as `baton status` lists it
    name: String,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub async fn lift(Args { name, cluster }: Args, format: Format) -> Result<()> {
    let lifted = cluster.client()?.lift(&name).await?;
    format.answer(&lifted, format_args!("{name} is open to new runs; earlier ones stay restricted"));
    let Ok(path) = Path::new(&cluster.cluster).canonicalize() else {
        show::note("remove it from the workers' options, or the next one that starts imposes it again");
        return Ok(());
    };
    let dir = path.ancestors().find(|it| it.is_dir()).expect("the root is a folder");
    let forgotten = Background::open(dir).and_then(|mut local| local.forget_restrictions(&lifted));
    forgotten.context("the next `baton up` would impose it again")
}
