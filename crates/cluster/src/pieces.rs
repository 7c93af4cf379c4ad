//! Reads and removes the large submissions that disk format 8 kept in the catalog. Nothing writes such any more.
//!
//! Each is a list of pieces, which it may share with others. A piece is named by its digest, and may be compressed.

use std::collections::BTreeSet;

use baton_catalog::{Catalog, Entry, Unavailable};
use baton_protocol::{Digest, codec};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};

pub(crate) const LISTS: &str = "piece-lists/";
const PIECES: &str = "pieces/";
/// The embedded catalog holds only so much of unfinished requests.
const PIECES_AT_ONCE: usize = 32;

/// As much of it as the catalog has.
pub(crate) async fn read(catalog: &dyn Catalog, digest: Digest) -> Result<Bytes, Unavailable> {
    let list = catalog.get(&format!("{LISTS}{digest}")).await?;
    let read = async |name| Ok(catalog.get(&format!("{PIECES}{name}")).await?.map(|found| unpack(name, found.value)));
    let pieces = all(list.iter().flat_map(names).map(read).collect()).await?;
    Ok(Vec::from_iter(pieces.iter().flatten().map(|piece| &piece[..])).concat().into())
}

/// Removes the list, and the pieces that no other names. It may stop at any point, and no other submission is the worse.
pub(crate) async fn remove(catalog: &dyn Catalog, digest: Digest) -> Result<(), Unavailable> {
    let Some(list) = catalog.get(&format!("{LISTS}{digest}")).await? else { return Ok(()) };
    catalog.remove(&list.key).await?;
    remove_unless_listed(catalog, names(&list).into_iter().collect()).await
}

/// Removes the pieces that no list names.
pub(crate) async fn remove_unlisted(catalog: &dyn Catalog) -> Result<(), Unavailable> {
    let mut names = BTreeSet::new();
    // A full catalog has half a million, and etcd goes through all of a range even to give one page of it.
    for first_byte in 0..=u8::MAX {
        let found = catalog.revisions(&format!("{PIECES}{first_byte:02x}")).await?;
        names.extend(found.iter().filter_map(|(key, _)| key[PIECES.len()..].parse::<Digest>().ok()));
    }
    remove_unless_listed(catalog, names).await
}

async fn remove_unless_listed(catalog: &dyn Catalog, pieces: BTreeSet<Digest>) -> Result<(), Unavailable> {
    let listed = BTreeSet::from_iter(catalog.list(LISTS).await?.iter().flat_map(names));
    let remove = async |name: Digest| catalog.remove(&format!("{PIECES}{name}")).await;
    all((&pieces - &listed).into_iter().map(remove).collect()).await.map(drop)
}

/// Its name tells whether it was compressed. Damage shows in the digest of the whole submission.
fn unpack(name: Digest, stored: Bytes) -> Bytes {
    if Digest::of(&stored) == name {
        return stored;
    }
    snap::raw::Decoder::new().decompress_vec(&stored).unwrap_or_default().into()
}

async fn all<T>(calls: Vec<impl Future<Output = Result<T, Unavailable>>>) -> Result<Vec<T>, Unavailable> {
    stream::iter(calls).buffered(PIECES_AT_ONCE).try_collect().await
}

fn names(list: &Entry) -> Vec<Digest> {
    codec::decode(&list.value).unwrap_or_default()
}
