//! Reads the copy of the catalog that a disk would have after a power cut.

use std::collections::BTreeMap;

use baton_mirror::Report;
use baton_protocol::{
    record::RunRecord,
    stored::{Never, Stored, unseal},
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::world::Drive;

type Changes = BTreeMap<String, Option<Bytes>>;

#[derive(Serialize, Deserialize)]
struct Head {
    report: Report<String>,
    contents: Contents,
}

#[derive(Serialize, Deserialize)]
struct Contents {
    id: u64,
    segments: u64,
    tail: Changes,
}

#[derive(Serialize, Deserialize)]
struct Segment(String, Changes);

#[derive(Serialize, Deserialize)]
struct HeadFile(usize, Head);

impl Stored for HeadFile {
    type Format8 = Never;
}

impl Stored for Segment {
    type Format8 = Never;
}

fn head(drive: &Drive) -> Option<Head> {
    let heads = [0, 1].map(|file| unseal::<HeadFile>(drive.durable(&format!("mirror/head-{file}"))?));
    heads.into_iter().flatten().max_by_key(|file| file.0).map(|file| file.1)
}

/// What its worker would tell a closed catalog.
pub fn report_on(drive: &Drive) -> Report<String> {
    head(drive).map(|head| head.report).unwrap_or_default()
}

/// The record of a run.
pub fn record_on(drive: &Drive, id: &str) -> Option<RunRecord> {
    let (contents, key) = (head(drive)?.contents, format!("runs/{id}"));
    let segment = |number| unseal::<Segment>(drive.durable(&format!("mirror/{:016x}-{number}", contents.id))?);
    let mut parts = [contents.tail].into_iter().chain((0..contents.segments).rev().map_while(segment).map(|it| it.1));
    Some(serde_json::from_slice(&parts.find_map(|mut part| part.remove(&key))??).expect("it is a record"))
}
