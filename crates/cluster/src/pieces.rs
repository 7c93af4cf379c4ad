//! Keeps large submissions in the catalog, in pieces that they share.
//!
//! Nearly all of a large submission is its pinned files, which many runs have in common. It is cut where its contents say,
//! so that equal parts give equal pieces whatever comes before them. A piece is named by its digest, and stays for as long
//! as the list of some submission names it.

use std::collections::{BTreeMap, BTreeSet};

use baton_catalog::{Catalog, Entry, Unavailable};
use baton_protocol::{Digest, codec};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};

const LISTS: &str = "piece-lists/";
const LEAST_BYTES: usize = 32 << 10;
const MOST_BYTES: usize = 256 << 10;
/// The embedded catalog holds only so much of unfinished requests.
const PIECES_AT_ONCE: usize = 16;

/// The list comes first, so that whoever removes a piece meanwhile finds out that it is needed.
pub(crate) async fn write(catalog: &dyn Catalog, digest: Digest, bytes: &Bytes) -> Result<(), Unavailable> {
    let pieces = Vec::from_iter(cut(bytes).into_iter().map(|piece| (Digest::of(&piece), piece)));
    let list = Vec::from_iter(pieces.iter().map(|(name, _)| *name));
    catalog.swap(&list_key(digest), None, codec::encode(&list)).await?;
    let write = async |(name, piece)| match catalog.get(&piece_key(name)).await? {
        Some(_) => Ok(()),
        None => catalog.swap(&piece_key(name), None, piece).await.map(drop),
    };
    all(BTreeMap::from_iter(pieces).into_iter().map(write).collect()).await.map(drop)
}

/// Whether a write has begun.
pub(crate) async fn has(catalog: &dyn Catalog, digest: Digest) -> Result<bool, Unavailable> {
    Ok(catalog.get(&list_key(digest)).await?.is_some())
}

/// As much of it as the catalog has.
pub(crate) async fn read(catalog: &dyn Catalog, digest: Digest) -> Result<Bytes, Unavailable> {
    let list = catalog.get(&list_key(digest)).await?;
    let read = async |name| catalog.get(&piece_key(name)).await;
    let pieces = all(list.iter().flat_map(names).map(read).collect()).await?;
    Ok(Vec::from_iter(pieces.iter().flatten().map(|piece| &piece.value[..])).concat().into())
}

/// Removes the list, and the pieces that no other names. Those that a new submission has just counted on are put back.
pub(crate) async fn remove(catalog: &dyn Catalog, digest: Digest) -> Result<(), Unavailable> {
    let Some(list) = catalog.get(&list_key(digest)).await? else { return Ok(()) };
    catalog.remove(&list.key).await?;
    let needed = async || Ok::<_, Unavailable>(BTreeSet::from_iter(catalog.list(LISTS).await?.iter().flat_map(names)));
    let unneeded = &BTreeSet::from_iter(names(&list)) - &needed().await?;
    let take = async |name| {
        let Some(piece) = catalog.get(&piece_key(name)).await? else { return Ok(None) };
        catalog.remove_at(&piece.key, piece.revision).await.map(|()| Some((name, piece)))
    };
    let taken = all(unneeded.into_iter().map(take).collect()).await?;
    let needed = needed().await?;
    for (_, piece) in taken.into_iter().flatten().filter(|(name, _)| needed.contains(name)) {
        catalog.swap(&piece.key, None, piece.value).await?;
    }
    Ok(())
}

/// Each cut is where a hash of the last 64 bytes is least. Two series of cuts that begin apart soon meet at such a place.
fn cut(bytes: &Bytes) -> Vec<Bytes> {
    let (mut rest, mut pieces) = (bytes.clone(), Vec::new());
    while rest.len() > MOST_BYTES {
        let hashes = rest[..MOST_BYTES].iter().scan(0u64, |hash, &byte| {
            *hash = (*hash << 1).wrapping_add(u64::from(byte).wrapping_mul(0x9e37_79b9_7f4a_7c15));
            // A row of zeros, of which there are many, must not have the least.
            Some((*hash ^ 1 << 63).wrapping_mul(0xbf58_476d_1ce4_e5b9))
        });
        let least = hashes.enumerate().skip(LEAST_BYTES).min_by_key(|(_, hash)| *hash);
        pieces.push(rest.split_to(least.map_or(MOST_BYTES, |(end, _)| end)));
    }
    pieces.push(rest);
    pieces
}

async fn all<T>(calls: Vec<impl Future<Output = Result<T, Unavailable>>>) -> Result<Vec<T>, Unavailable> {
    stream::iter(calls).buffered(PIECES_AT_ONCE).try_collect().await
}

fn names(list: &Entry) -> Vec<Digest> {
    codec::decode(&list.value).unwrap_or_default()
}

fn list_key(digest: Digest) -> String {
    format!("{LISTS}{digest}")
}

fn piece_key(name: Digest) -> String {
    format!("pieces/{name}")
}
