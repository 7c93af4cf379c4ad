//! A sink's rows as messages, each a JSON object.
//!
//! A piece is its digest, and then for each message the lengths and bytes of its key and its value.

use std::io::Write;

use arrow::{array::RecordBatch, error::ArrowError};
use baton_digest::Digest;
use baton_types::{Style, formatter, json_lines};
use serde_json::json;

use crate::sink::Origin;

const ROWS_AT_ONCE: usize = 1024;
const PIECE_BYTES: usize = 1 << 20;
const DIGEST_BYTES: usize = size_of::<u64>();
/// In place of a key's length.
const NO_KEY: u32 = u32::MAX;

/// A key of one column is that value's text, or none for a NULL. One of several is an object.
pub fn encode(batch: &RecordBatch, origin: &Origin, emit: fn(&[u8])) -> Result<(), ArrowError> {
    let key = origin.key.iter().map(|name| batch.schema_ref().index_of(name)).collect::<Result<Vec<_>, _>>()?;
    let added =
        format!(r#"{{"_run":{},"_uid":"{}","_version":{},"_row":"#, json!(origin.id), origin.uid, origin.version);
    let (mut piece, mut digest) = (vec![0; DIGEST_BYTES], 0u64);
    let (mut text, mut value) = (String::new(), Vec::new());
    for first in (0..batch.num_rows()).step_by(ROWS_AT_ONCE) {
        let rows = batch.slice(first, ROWS_AT_ONCE.min(batch.num_rows() - first));
        let (objects, keys) =
            (json_lines(&rows)?, if key.len() > 1 { json_lines(&rows.project(&key)?)? } else { vec![] });
        let single = match key[..] {
            [column] => Some((rows.column(column).logical_nulls(), formatter(rows.column(column), Style::Iso)?)),
            _ => None,
        };
        let mut keys = lines(&keys);
        for (row, object) in lines(&objects).enumerate() {
            let key = match &single {
                Some((Some(nulls), _)) if nulls.is_null(row) => None,
                Some((_, texts)) => {
                    text.clear();
                    texts.value(row).write(&mut text)?;
                    Some(text.as_bytes())
                }
                None => keys.next(),
            };
            value.clear();
            value.extend_from_slice(added.as_bytes());
            write!(value, "{}", origin.offset + (first + row) as u64 + 1)?;
            value.extend((object != b"{}").then_some(b','));
            value.extend_from_slice(&object[1..]);
            digest ^= Digest::of(&value).0 as u64 >> 1;
            for part in [key, Some(&value)] {
                piece.extend_from_slice(&part.map_or(NO_KEY, |it| it.len() as u32).to_le_bytes());
                piece.extend_from_slice(part.unwrap_or_default());
            }
            if piece.len() >= PIECE_BYTES || first + row + 1 == batch.num_rows() {
                piece[..DIGEST_BYTES].copy_from_slice(&std::mem::take(&mut digest).to_le_bytes());
                emit(&piece);
                piece.truncate(DIGEST_BYTES);
            }
        }
    }
    Ok(())
}

pub fn digest(piece: &[u8]) -> u64 {
    u64::from_le_bytes(*piece.first_chunk().expect("a piece begins with its digest"))
}

/// The key and the value of each message in a piece.
pub fn in_piece(piece: &[u8]) -> impl Iterator<Item = (Option<&[u8]>, &[u8])> {
    let mut rest = &piece[DIGEST_BYTES..];
    let mut part = move || {
        let length = u32::from_le_bytes(rest.split_off(..size_of::<u32>())?.try_into().ok()?);
        Some(if length == NO_KEY { None } else { rest.split_off(..length as usize) })
    };
    std::iter::from_fn(move || Some((part()?, part()??)))
}

fn lines(json: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut start = 0;
    memchr::memchr_iter(b'\n', json).map(move |end| &json[std::mem::replace(&mut start, end + 1)..end])
}
