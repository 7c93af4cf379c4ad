//! Keeps a worker's folder that has served a copy of a cluster away from the original, to which it would bring the copy's orders.
//!
//! The folder has an empty file `.copy-of=HOST:PORT` for each address of the original's catalog.

use std::{
    collections::BTreeSet,
    fs::File,
    io,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail};
use baton_frontend::Worker;
use futures::future::join_all;
use tokio::{net::lookup_host, time::timeout};

use crate::stamp::stamps;

const STAMP: &str = ".copy-of=";
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);
const LOOK_GAP: Duration = Duration::from_millis(500);

/// Those of a `--catalog`.
pub fn addresses_in(catalog: &str) -> BTreeSet<String> {
    let (_, addresses) = catalog.split_once("://").unwrap_or_default();
    addresses.split(',').map(|address| address.trim().to_owned()).collect()
}

/// With the numbers that their names stand for, so that another spelling does not pass for another catalog.
pub async fn resolved(mut addresses: BTreeSet<String>) -> BTreeSet<String> {
    let found = join_all(addresses.iter().map(|address| timeout(LOOKUP_TIMEOUT, lookup_host(address.clone())))).await;
    addresses.extend(found.into_iter().flatten().flatten().flatten().map(|address| address.to_string()));
    addresses
}

/// The addresses of the folder's originals. It fails if one is among those of the worker's `catalog`.
pub fn check(dir: &Path, catalog: &BTreeSet<String>) -> Result<BTreeSet<String>> {
    let originals = stamps(dir, STAMP).with_context(|| format!("cannot use the folder {}", dir.display()))?;
    if let Some(address) = originals.intersection(catalog).next() {
        bail!(
            "{} has served a copy of the cluster whose catalog is at {address}, and would bring it the copy's orders. Give this \
             worker an empty --dir. Only if every folder of the copy is to take the original's place, remove their files {STAMP}*",
            dir.display()
        );
    }
    Ok(originals)
}

/// Returns once the stamps are durable.
pub fn note(dir: &Path, originals: &BTreeSet<String>) -> io::Result<()> {
    for address in originals {
        File::create(dir.join(format!("{STAMP}{address}")))?;
    }
    File::open(dir)?.sync_all()
}

/// Has the worker look at its site after every start of the catalog, and notes what it finds.
pub async fn follow(worker: Worker, dir: PathBuf) {
    let mut noted = BTreeSet::new();
    worker.ready().await;
    loop {
        if let Some(site) = worker.site().await.ok().filter(|site| site.addresses.originals != noted) {
            let (dir, originals) = (dir.clone(), site.addresses.originals.clone());
            if let Ok(Ok(originals)) =
                tokio::task::spawn_blocking(move || note(&dir, &originals).map(|()| originals)).await
            {
                noted = originals;
            }
        }
        tokio::time::sleep(LOOK_GAP).await;
    }
}
