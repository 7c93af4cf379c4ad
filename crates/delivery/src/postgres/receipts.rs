//! How a [`Receipt`] is kept.
//!
//! It has a row in the progress table, so that it is committed and restored with the rows, and needs no other right. Its `uid`
//! is no run's, its `run` is `AFTER LAST CLUSTER`, and its `version` is the digest, made negative. A copy that is kept has another
//! such `uid`, and its `run` is added to its `connection`.

use baton_digest::Digest;
use baton_protocol::delivery::PROGRESS_TABLE;

use super::adjustments::without_nul;
use crate::sink::{Receipt, Run};

/// What comes before the run's uid in that of its receipt, and of the copies.
pub const RECEIPT: &str = "receipt ";
const KEPT: &str = "receipts ";
const OR_REPLACE: &str = "ON CONFLICT (uid, connection) DO UPDATE SET run = excluded.run, version = excluded.version";

/// See [`Kind::digest`](crate::sink::Kind::digest). It leaves the sign's bit free.
pub fn digest(lines: &[u8]) -> u64 {
    without_nul(lines)
        .split_inclusive(|&byte| byte == b'\n')
        .fold(0, |digest, line| digest ^ (Digest::of(line).0 as u64 >> 1))
}

/// The statement that adds a receipt to the one that it follows, or else replaces that, and its copies with a blank one.
pub fn add(Run { uid, connection, .. }: &Run, Receipt { after, last, digest, cluster }: &Receipt) -> String {
    let follows = format!("split_part(so_far.run, ' ', 2) = '{after}'");
    let is_first = format!(
        "NOT EXISTS (SELECT FROM {PROGRESS_TABLE} so_far WHERE uid = '{RECEIPT}{uid}' AND connection = '{connection}' AND {follows})"
    );
    let blank = format!("{after} {after} {cluster}");
    format!(
        "UPDATE {PROGRESS_TABLE} SET run = '' WHERE uid = '{KEPT}{uid}' AND split_part(connection, ' ', 1) = '{connection}' AND {is_first}; \
         INSERT INTO {PROGRESS_TABLE} (uid, connection, run, version) \
         SELECT '{KEPT}{uid}', '{connection} {blank}', '{blank}', ~0 WHERE {is_first} {OR_REPLACE}; \
         INSERT INTO {PROGRESS_TABLE} AS so_far (uid, connection, run, version) \
         VALUES ('{RECEIPT}{uid}', '{connection}', '{after} {last} {cluster}', ~{digest}::bigint) ON CONFLICT (uid, connection) DO UPDATE SET \
         run = CASE WHEN {follows} THEN split_part(so_far.run, ' ', 1) || ' {last} {cluster}' ELSE excluded.run END, \
         version = CASE WHEN {follows} THEN so_far.version # {digest} ELSE excluded.version END"
    )
}

/// The statement that keeps a copy.
pub fn keep(Run { uid, connection, .. }: &Run) -> String {
    format!(
        "INSERT INTO {PROGRESS_TABLE} (uid, connection, run, version) \
         SELECT '{KEPT}{uid}', connection || ' ' || run, run, version FROM {PROGRESS_TABLE} \
         WHERE uid = '{RECEIPT}{uid}' AND connection = '{connection}' \
         {OR_REPLACE}"
    )
}

/// The query for the `run` and the `version` of each copy.
pub fn select_kept(Run { uid, connection, .. }: &Run) -> String {
    format!(
        "SELECT run, version FROM {PROGRESS_TABLE} WHERE uid = '{KEPT}{uid}' AND split_part(connection, ' ', 1) = '{connection}'"
    )
}

pub fn parse(run: &str, version: &str) -> Option<Receipt> {
    let [after, last, cluster] = Vec::from_iter(run.split(' '))[..] else { return None };
    Some(Receipt {
        after: after.parse().ok()?,
        last: last.parse().ok()?,
        digest: (!version.parse::<i64>().ok()?).try_into().ok()?,
        cluster: cluster.into(),
    })
}
