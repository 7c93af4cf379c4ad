//! Keeps large submissions in the catalog, in pieces that they share.
//!
//! Nearly all of a large submission is its pinned files, which many runs have in common. It is cut where its contents say,
//! so that equal parts give equal pieces whatever comes before them. A piece is named by its digest, and stays for as long
//! as the list of some submission names it. Most pieces are stored compressed, as the digests of blocks that a run never
//! reads are zeros, and files have much alike in their names and layouts.

use std::collections::{BTreeMap, BTreeSet};

use baton_catalog::{Catalog, Entry, Revision, Unavailable};
use baton_protocol::{Digest, codec};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};

pub(crate) const LISTS: &str = "piece-lists/";
const PIECES: &str = "pieces/";
/// Notices of the pieces that are being removed, and of [leftover](crate::leftovers) submissions.
const REMOVALS: &str = "piece-removals/";
/// So many names fit in one value of the catalog.
pub(crate) const MOST_IN_A_NOTICE: usize = 60_000;
const LEAST_BYTES: usize = 8 << 10;
/// etcd keeps its last 5,000 writes in its log, whatever their size.
const MOST_BYTES: usize = 32 << 10;
/// The embedded catalog holds only so much of unfinished requests.
const PIECES_AT_ONCE: usize = 32;

/// The list comes first, so that later removals spare the pieces. Those that an earlier one may yet remove get a new revision.
/// If there is nothing to do, this only reads.
pub(crate) async fn write(catalog: &dyn Catalog, digest: Digest, bytes: &Bytes) -> Result<(), Unavailable> {
    let pieces = Vec::from_iter(cut(bytes).into_iter().map(|piece| (Digest::of(&piece), piece)));
    let list = Vec::from_iter(pieces.iter().map(|(name, _)| *name));
    if catalog.get(&list_key(digest)).await?.is_none() {
        catalog.swap(&list_key(digest), None, codec::encode(&list)).await?;
    }
    let doomed = doomed(catalog).await?;
    let write = async |(name, piece): (Digest, Bytes)| {
        let key = piece_key(name);
        let revision = async || Ok::<_, Unavailable>(catalog.get(&key).await?.map(|found| found.revision));
        let mut expected = revision().await?;
        if expected.is_some() && !doomed.contains(&name) {
            return Ok(());
        }
        let piece = pack(piece);
        while catalog.swap(&key, expected, piece.clone()).await?.is_none() {
            expected = revision().await?;
            // Another writer's revision does as well.
            if expected.is_some() {
                break;
            }
        }
        Ok(())
    };
    all(BTreeMap::from_iter(pieces).into_iter().map(write).collect()).await.map(drop)
}

/// As much of it as the catalog has.
pub(crate) async fn read(catalog: &dyn Catalog, digest: Digest) -> Result<Bytes, Unavailable> {
    let list = catalog.get(&list_key(digest)).await?;
    let read = async |name| Ok(catalog.get(&piece_key(name)).await?.map(|found| unpack(name, found.value)));
    let pieces = all(list.iter().flat_map(names).map(read).collect()).await?;
    Ok(Vec::from_iter(pieces.iter().flatten().map(|piece| &piece[..])).concat().into())
}

/// Removes the list, and the pieces that no other names. It may stop at any point, and no other submission is the worse.
pub(crate) async fn remove(catalog: &dyn Catalog, digest: Digest) -> Result<(), Unavailable> {
    let Some(list) = catalog.get(&list_key(digest)).await? else { return Ok(()) };
    catalog.remove(&list.key).await?;
    remove_pieces(catalog, digest, names(&list).into_iter().collect()).await
}

/// Removes the pieces that no list names. The `notice` must be a new number.
pub(crate) async fn remove_unlisted(catalog: &dyn Catalog, notice: Digest) -> Result<(), Unavailable> {
    let mut names = BTreeSet::new();
    // A full catalog has half a million, and etcd goes through all of a range even to give one page of it.
    for first_byte in 0..=u8::MAX {
        let found = catalog.revisions(&format!("{PIECES}{first_byte:02x}")).await?;
        names.extend(found.iter().filter_map(|(key, _)| key[PIECES.len()..].parse::<Digest>().ok()));
    }
    remove_pieces(catalog, notice, names).await
}

/// Those of the `candidates` that no list names.
async fn remove_pieces(catalog: &dyn Catalog, notice: Digest, candidates: BTreeSet<Digest>) -> Result<(), Unavailable> {
    let unneeded = &candidates - &named_under(catalog, LISTS).await?;
    let unneeded = Vec::from_iter(unneeded.into_iter().take(MOST_IN_A_NOTICE));
    let Some(notice) = Notice::post(catalog, notice, &unneeded).await? else { return Ok(()) };
    let find = async |name| Ok(catalog.get(&piece_key(name)).await?.map(|piece| (name, piece.revision)));
    let found = all(unneeded.into_iter().map(find).collect()).await?;
    // Only the lists that are read after the notice and the revisions count.
    let needed = named_under(catalog, LISTS).await?;
    let remove = async |(name, revision)| notice.remove(&piece_key(name), revision).await;
    all(found.into_iter().flatten().filter(|(name, _)| !needed.contains(name)).map(remove).collect()).await?;
    notice.withdraw().await
}

/// Says that some names may be removed.
pub(crate) struct Notice<'a> {
    catalog: &'a dyn Catalog,
    key: String,
    revision: Revision,
}

impl<'a> Notice<'a> {
    /// Gives `None` if there are no names, or if another has posted a notice with this number.
    pub async fn post(catalog: &'a dyn Catalog, number: Digest, names: &[Digest]) -> Result<Option<Self>, Unavailable> {
        if names.is_empty() {
            return Ok(None);
        }
        let key = format!("{REMOVALS}{number}");
        let revision = catalog.swap(&key, None, codec::encode(&names)).await?;
        Ok(revision.map(|revision| Self { catalog, key, revision }))
    }

    /// Removes `key` if it is at this revision, and the catalog still has the notice. One that has gone back in time may have
    /// lost it, and then no writer knows that it must renew what it needs.
    pub async fn remove(&self, key: &str, revision: Revision) -> Result<(), Unavailable> {
        self.catalog.remove_if(key, &[(key, revision), (&self.key, self.revision)]).await
    }

    /// No removal that it has announced can land after this.
    pub async fn withdraw(&self) -> Result<(), Unavailable> {
        self.catalog.remove_at(&self.key, self.revision).await
    }
}

/// All that the notices name.
pub(crate) async fn doomed(catalog: &dyn Catalog) -> Result<BTreeSet<Digest>, Unavailable> {
    named_under(catalog, REMOVALS).await
}

async fn named_under(catalog: &dyn Catalog, prefix: &str) -> Result<BTreeSet<Digest>, Unavailable> {
    Ok(catalog.list(prefix).await?.iter().flat_map(names).collect())
}

/// The name of each piece of a submission, and how many bytes the catalog keeps for it.
pub fn piece_sizes(bytes: &Bytes) -> Vec<(Digest, usize)> {
    cut(bytes).into_iter().map(|piece| (Digest::of(&piece), pack(piece).len())).collect()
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

/// Compresses a piece, if that saves at least a quarter.
fn pack(piece: Bytes) -> Bytes {
    let packed = snap::raw::Encoder::new().compress_vec(&piece).ok();
    packed.filter(|packed| packed.len() <= piece.len() / 4 * 3).map_or(piece, Bytes::from)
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

fn list_key(digest: Digest) -> String {
    format!("{LISTS}{digest}")
}

fn piece_key(name: Digest) -> String {
    format!("{PIECES}{name}")
}

#[cfg(test)]
mod tests;
