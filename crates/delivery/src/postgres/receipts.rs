//! How a [`Receipt`] is kept.
//!
//! It has a row in the progress table, so that it is committed and restored with the rows, and needs no other right. Its `uid`
//! is no run's, its `run` is `AFTER LAST CLUSTER`, and its `version` is the digest, made negative.

use baton_digest::Digest;
use baton_protocol::delivery::PROGRESS_TABLE;

use crate::sink::{Receipt, Run};

/// See [`Kind::digest`](crate::sink::Kind::digest). It leaves the sign's bit free.
pub fn digest(lines: &[u8]) -> u64 {
    lines.split_inclusive(|&byte| byte == b'\n').fold(0, |digest, line| digest ^ (Digest::of(line).0 as u64 >> 1))
}

/// The statement that adds a receipt to the one that it follows, or else replaces that.
pub fn add(Run { uid, connection, .. }: &Run, Receipt { after, last, digest, cluster }: &Receipt) -> String {
    let follows = format!("split_part(so_far.run, ' ', 2) = '{after}'");
    format!(
        "INSERT INTO {PROGRESS_TABLE} AS so_far (uid, connection, run, version) \
         VALUES ('receipt {uid}', '{connection}', '{after} {last} {cluster}', ~{digest}::bigint) ON CONFLICT (uid, connection) DO UPDATE SET \
         run = CASE WHEN {follows} THEN split_part(so_far.run, ' ', 1) || ' {last} {cluster}' ELSE excluded.run END, \
         version = CASE WHEN {follows} THEN so_far.version # {digest} ELSE excluded.version END"
    )
}

/// The query whose one value [`parse`] reads.
pub fn select(Run { uid, connection, .. }: &Run) -> String {
    format!(
        "SELECT run || ' ' || (~version) FROM {PROGRESS_TABLE} WHERE uid = 'receipt {uid}' AND connection = '{connection}'"
    )
}

pub fn parse(text: &str) -> Option<Receipt> {
    let [after, last, cluster, digest] = Vec::from_iter(text.split(' '))[..] else { return None };
    Some(Receipt {
        after: after.parse().ok()?,
        last: last.parse().ok()?,
        digest: digest.parse().ok()?,
        cluster: cluster.into(),
    })
}
