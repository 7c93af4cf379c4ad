//! Checks etcd's database, a bbolt file, whose pages have no checksums: etcd would serve a damaged value as it is.
//!
//! The file is a B+ tree of buckets, each a B+ tree itself. The walk checks the shape of all of them, and the checksum
//! of every record of ours.

use std::{collections::BTreeMap, fs::File, os::unix::fs::FileExt, path::Path};

use anyhow::{Context, bail, ensure};
use prost::Message;

use crate::etcd::record::{REVISIONS, VALUES, is_damaged};

const MAGIC: u64 = 0xED0C_DAED;
const BRANCH: u64 = 1;
const LEAF: u64 = 2;
const HEADER_BYTES: usize = 16;
const ELEMENT_BYTES: usize = 16;
const MAX_DEPTH: usize = 32;
/// The bucket that maps each of etcd's revisions to a `Pair`.
const HISTORY: &[u8] = b"key";
/// The bucket and the key of the index of the last entry that was applied.
const APPLIED: (&[u8], &[u8]) = (b"meta", b"consistent_index");
/// The bucket with a JSON object for each member.
const MEMBERS: &[u8] = b"members";

/// The newest value of each of etcd's keys that holds a part of an entry.
pub(crate) type Records = BTreeMap<Vec<u8>, Vec<u8>>;

/// What a check has found.
#[derive(Default)]
pub(super) struct Summary {
    /// The index of the last entry of the log that the database has applied.
    pub applied: u64,
    /// Where etcd would look for the members.
    pub peer_urls: Vec<String>,
}

#[derive(Message)]
struct Pair {
    #[prost(bytes = "vec", tag = 1)]
    key: Vec<u8>,
    #[prost(uint64, tag = 3)]
    revision: u64,
    #[prost(bytes = "vec", tag = 5)]
    value: Vec<u8>,
}

struct Database<'a> {
    file: File,
    page_bytes: u64,
    pages: u64,
    summary: Summary,
    records: Option<&'a mut Records>,
    /// The least that the next key of the history can be.
    least_key: Vec<u8>,
}

/// Also collects the `records`, if they are wanted.
pub(super) fn check(path: &Path, records: Option<&mut Records>) -> anyhow::Result<Summary> {
    let file = File::open(path)?;
    // Two pages point at a root. bbolt writes them in turns, and follows the newer one that is whole.
    let first = read(&file, 0, 80)?;
    ensure!(is_whole(&first)?, "the first page is damaged");
    let page_bytes = number(&first, 24, 4)?;
    let second = read(&file, page_bytes, 80)?;
    ensure!(is_whole(&second)?, "the second page is damaged");
    let newest = if number(&second, 64, 8)? > number(&first, 64, 8)? { second } else { first };
    let mut database = Database {
        file,
        page_bytes,
        pages: number(&newest, 56, 8)?,
        summary: Summary::default(),
        records,
        least_key: Vec::new(),
    };
    database.walk(&database.page(number(&newest, 32, 8)?)?, &[], 0)?;
    Ok(database.summary)
}

/// Such a page's fields lie within one sector, so a power cut cannot tear them.
fn is_whole(page: &[u8]) -> anyhow::Result<bool> {
    let fnv = |hash: u64, &byte: &u8| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01B3);
    Ok(number(page, 16, 4)? == MAGIC && number(page, 72, 8)? == page[16..72].iter().fold(0xCBF2_9CE4_8422_2325, fnv))
}

impl Database<'_> {
    fn page(&self, id: u64) -> anyhow::Result<Vec<u8>> {
        ensure!(id < self.pages, "there is no page {id}");
        let header = read(&self.file, id * self.page_bytes, HEADER_BYTES as u64)?;
        let length = 1 + number(&header, 12, 4)?;
        ensure!(number(&header, 0, 8)? == id && id + length <= self.pages, "page {id} is damaged");
        read(&self.file, id * self.page_bytes, length * self.page_bytes)
    }

    fn walk(&mut self, page: &[u8], bucket: &[u8], depth: usize) -> anyhow::Result<()> {
        ensure!(depth < MAX_DEPTH, "the pages form a cycle");
        let count = number(page, 10, 2)? as usize;
        // The first key follows the last element. With too low a count, records would be missing without a trace.
        let first_key = number(page, HEADER_BYTES + if number(page, 8, 2)? == BRANCH { 0 } else { 4 }, 4).unwrap_or(0);
        ensure!(first_key as usize == count * ELEMENT_BYTES, "the count of a page's elements is damaged");
        for index in 0..count {
            let element = page.get(HEADER_BYTES + index * ELEMENT_BYTES..).context("a page is too short")?;
            match number(page, 8, 2)? {
                BRANCH => {
                    let [offset, key_bytes] = [0, 4].map(|at| number(element, at, 4));
                    self.check_order(bucket, field(element, offset? as usize, key_bytes? as usize)?)?;
                    self.walk(&self.page(number(element, 8, 8)?)?, bucket, depth + 1)?;
                }
                LEAF => self.check_element(element, bucket, depth)?,
                _ => bail!("a page is of an unknown kind"),
            }
        }
        Ok(())
    }

    /// etcd starts with keys that are out of order, and crashes whenever it then fails to find one.
    fn check_order(&mut self, bucket: &[u8], key: &[u8]) -> anyhow::Result<()> {
        if bucket == HISTORY {
            ensure!(*key >= *self.least_key, "a key is out of order");
            self.least_key = key.into();
        }
        Ok(())
    }

    fn check_element(&mut self, element: &[u8], bucket: &[u8], depth: usize) -> anyhow::Result<()> {
        let [is_bucket, offset, key_bytes, value_bytes] = [0, 4, 8, 12].map(|at| number(element, at, 4));
        let (offset, key_bytes) = (offset? as usize, key_bytes? as usize);
        let (key, value) =
            (field(element, offset, key_bytes)?, field(element, offset + key_bytes, value_bytes? as usize)?);
        self.check_order(bucket, key)?;
        // A branch may repeat the first key below it, but nothing may repeat a leaf's.
        self.least_key.extend((bucket == HISTORY).then_some(0));
        if is_bucket? != 0 {
            return match number(value, 0, 8)? {
                0 => self.walk(value.get(16..).context("a bucket is too short")?, key, depth + 1),
                root => self.walk(&self.page(root)?, key, depth + 1),
            };
        }
        if (bucket, key) == APPLIED {
            self.summary.applied = u64::from_be_bytes(value.try_into()?);
        } else if bucket == MEMBERS {
            let member: serde_json::Value = serde_json::from_slice(value).context("a member is damaged")?;
            self.summary.peer_urls.extend(member["peerURLs"][0].as_str().map(str::to_owned));
        }
        if bucket != HISTORY {
            return Ok(());
        }
        // A longer key marks a deletion, which has no value.
        let (pair, is_deletion) = (Pair::decode(value)?, key.len() == 18);
        let is_intact = || key.starts_with(&pair.revision.to_be_bytes()) && !is_damaged(&pair.key, &pair.value);
        ensure!(is_deletion || is_intact(), "a record is damaged");
        if let Some(records) = &mut self.records
            && [VALUES, REVISIONS].iter().any(|family| pair.key.starts_with(family.as_bytes()))
        {
            if is_deletion {
                records.remove(&pair.key)
            } else {
                records.insert(pair.key, pair.value)
            };
        }
        Ok(())
    }
}

fn read(file: &File, offset: u64, length: u64) -> anyhow::Result<Vec<u8>> {
    let mut bytes = vec![0; length as usize];
    file.read_exact_at(&mut bytes, offset)?;
    Ok(bytes)
}

fn field(bytes: &[u8], offset: usize, length: usize) -> anyhow::Result<&[u8]> {
    bytes.get(offset..offset + length).context("a field lies outside its page")
}

fn number(bytes: &[u8], offset: usize, length: usize) -> anyhow::Result<u64> {
    Ok(field(bytes, offset, length)?.iter().rev().fold(0, |number, &byte| number << 8 | u64::from(byte)))
}
