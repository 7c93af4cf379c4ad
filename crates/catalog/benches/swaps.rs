//! What saving a version costs a running catalog: swaps of a 2 KiB record, by one run and by 120 at once.
//!
//! `BATON_CATALOG=etcd://... cargo bench -p baton-catalog --bench swaps`

use std::time::{Duration, Instant};

use baton_catalog::Catalog;
use bytes::Bytes;
use futures::future::try_join_all;

const LASTING: Duration = Duration::from_secs(5);

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let catalog = baton_catalog::connect(&std::env::var("BATON_CATALOG").unwrap_or_default(), None)?;
    for runs in [1, 120] {
        let mut times = try_join_all((0..runs).map(|run| swap_repeatedly(&*catalog, run))).await?.concat();
        times.sort();
        let (median, tail) = (times[times.len() / 2], times[times.len() * 99 / 100]);
        let rate = times.len() as u64 / LASTING.as_secs();
        println!("{runs} at once: {rate} swaps/s, median {median:.1?}, 99th percentile {tail:.1?}");
    }
    Ok(())
}

async fn swap_repeatedly(catalog: &dyn Catalog, run: usize) -> anyhow::Result<Vec<Duration>> {
    let (key, value, began) = (format!("benchmark/{run}"), Bytes::from(vec![7; 2048]), Instant::now());
    let (mut revision, mut times) = (None, Vec::new());
    while began.elapsed() < LASTING {
        let sent = Instant::now();
        revision = catalog.swap(&key, revision, value.clone()).await?;
        times.push(sent.elapsed());
    }
    catalog.remove(&key).await?;
    Ok(times)
}
