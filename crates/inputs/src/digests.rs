//! Gets the digests of listed files, by reading them each time: no time or size shows that a file is unchanged. A large
//! input is shared out over the workers by its files' paths, so that the same ones are asked, who may have it in memory.

use std::{collections::BTreeMap, time::Duration};

use baton_connectors::{File, InputError};
use baton_protocol::{Digest, copies::Member};
use futures::future::{join, join_all};
use tokio::time::timeout;
use xxhash_rust::xxh3::xxh3_64;

use crate::{Answer, DataRoot, Question};

/// So much is read without help.
const SMALL_BYTES: u64 = 64 << 20;
/// One job on a compute thread reads about this much, so that other runs get the thread in between.
const JOB_BYTES: u64 = 256 << 20;
/// A worker that takes longer than this, plus its bytes at the slowest rate, is done without.
const TIMEOUT: Duration = Duration::from_secs(10);
const SLOWEST_BYTES_PER_S: u64 = 5 << 20;

fn is_small(files: &[File]) -> bool {
    bytes_of(files) <= SMALL_BYTES
}

fn bytes_of(files: &[File]) -> u64 {
    files.iter().map(|file| file.bytes).sum()
}

/// The `listed` files, pinned. Only a worker that sees those very files can help, and this one reads what is left.
pub(crate) async fn digest(root: DataRoot<'_>, listed: Vec<File>, omitted: &[String]) -> Result<Vec<File>, InputError> {
    let block_bytes = baton_connectors::block_bytes(&listed);
    let (listed, mut others): (Vec<_>, Vec<_>) = listed.into_iter().partition(File::needs_digest);
    if listed.is_empty() {
        return Ok(others);
    }
    others.extend(match is_small(&listed) {
        true => digest_here(root, listed, block_bytes, omitted).await?,
        false => digest_with_help(root, listed, block_bytes, omitted).await?,
    });
    others.sort_by(|a, b| a.path.cmp(&b.path));
    Ok(others)
}

async fn digest_with_help(
    root: DataRoot<'_>,
    listed: Vec<File>,
    block_bytes: u64,
    omitted: &[String],
) -> Result<Vec<File>, InputError> {
    let fleet = &root.inputs.fleet;
    let mut helpers = fleet.known().to_vec();
    helpers.retain(|member| !member.draining && !baton_store::LocalStores::is_suspect(&**fleet, member));
    helpers.retain(|member| !member.has_left());
    let (mut left, mut pinned) = (listed, Vec::new());
    // The second round gives the files of those who failed to those who did not.
    for _ in 0..2 {
        if helpers.is_empty() {
            break;
        }
        let ask = async |(helper, listed): (usize, Vec<File>)| {
            let time_limit = TIMEOUT + Duration::from_secs(bytes_of(&listed) / SLOWEST_BYTES_PER_S);
            let question = Question::Digest { listed: listed.clone(), block_bytes, omitted: omitted.into() };
            (helper, listed, timeout(time_limit, root.ask(&helpers[helper], question)).await)
        };
        let asked = Vec::from_iter(share_out(std::mem::take(&mut left), &helpers).into_iter().map(ask));
        for (helper, listed, answer) in join_all(asked).await.into_iter().rev() {
            match answer {
                Ok(Some(Answer::Digested(Ok(files)))) if files.len() == listed.len() => pinned.extend(files),
                _ => {
                    helpers.remove(helper);
                    left.extend(listed);
                }
            }
        }
    }
    pinned.extend(digest_here(root, left, block_bytes, omitted).await?);
    Ok(pinned)
}

/// Pins several batches, each just as [`digest`] would, but reads the small ones in one job as far as they leave out the
/// same columns. Gives `None` for a batch that has met an error, or was read together with one that has.
pub(crate) async fn digest_batches(root: DataRoot<'_>, batches: Vec<(Vec<File>, &[String])>) -> Vec<Option<Vec<File>>> {
    let mut small = BTreeMap::<&[String], Vec<File>>::new();
    for (files, omitted) in batches.iter().filter(|(files, _)| is_small(files)) {
        small.entry(omitted).or_default().extend_from_slice(files);
    }
    let kinds = Vec::from_iter(small.keys().copied());
    // Every small input has the smallest blocks, however many are read together.
    let block_bytes = baton_connectors::block_bytes(&[]);
    let small = small.into_iter().map(|(omitted, files)| digest_here(root, files, block_bytes, omitted));
    let large = batches.iter().filter(|(files, _)| !is_small(files));
    let large = large.map(|(files, omitted)| digest(root, files.clone(), omitted));
    let (small, large) = join(join_all(Vec::from_iter(small)), join_all(Vec::from_iter(large))).await;
    let mut small = BTreeMap::from_iter(kinds.into_iter().zip(small.into_iter().map(|read| read.map(Vec::into_iter))));
    let mut large = large.into_iter();
    let pinned = |(listed, omitted): &(Vec<File>, &[String])| match is_small(listed) {
        true => Some(small.get_mut(*omitted)?.as_mut().ok()?.take(listed.len()).collect()),
        false => large.next()?.ok(),
    };
    batches.iter().map(pinned).collect()
}

/// Rendezvous hashing: when a worker comes or goes, no other worker's files move.
fn share_out(files: Vec<File>, helpers: &[Member]) -> BTreeMap<usize, Vec<File>> {
    let number = |name: &str| Digest::of(name.as_bytes()).0 as u64;
    let names = Vec::from_iter(helpers.iter().map(|helper| number(&helper.name)));
    let mut executors = BTreeMap::<_, Vec<_>>::new();
    for file in files {
        let path = number(&file.path);
        let helper = (0..names.len()).max_by_key(|&helper| xxh3_64(&(names[helper] ^ path).to_le_bytes()));
        executors.entry(helper.expect("there is a helper")).or_default().push(file);
    }
    executors
}

/// Pins the files on this worker.
pub(crate) async fn digest_here(
    root: DataRoot<'_>,
    listed: Vec<File>,
    block_bytes: u64,
    omitted: &[String],
) -> Result<Vec<File>, InputError> {
    let mut pinned = Vec::new();
    for job in baton_protocol::checkpoint::pack(listed, JOB_BYTES as usize, |file| file.bytes as usize) {
        let columns = omitted.to_vec();
        pinned.extend(root.with(move |root| baton_connectors::digest(root, &job, block_bytes, &columns)).await?);
    }
    Ok(pinned)
}
