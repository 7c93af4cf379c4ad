//! A query, and the frames in which its answer reaches Baton's own client.

use std::collections::BTreeMap;

use bytes::{Buf, Bytes, BytesMut};
use serde::{Deserialize, Serialize};

use crate::{codec::Malformed, params::Params, sent_models::SentModels, view::Refusal};

/// A request for the rows of one query. Nothing of it is saved.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Query {
    /// One `SELECT` or `DESCRIBE`.
    pub sql: String,
    /// The data root that its paths are relative to.
    #[serde(default)]
    pub data: String,
    /// The text of a workflow, whose tables it may read as they are in iteration 1. In a diagnostic, the query's lines follow these.
    #[serde(default)]
    pub workflow: String,
    /// Paths that it may read by these names.
    #[serde(default)]
    pub tables: BTreeMap<String, String>,
    /// The workflow's parameters that are not to have their defaults.
    #[serde(default)]
    pub params: Params,
    /// The models that it may call, or that take the place of the workflow's.
    #[serde(default)]
    pub models: SentModels,
    /// Who is waiting for it. A secured cluster goes by the token instead.
    #[serde(default)]
    pub owner: String,
    /// Spreads it over this many workers. Left out, the size of the input decides.
    #[serde(default)]
    pub workers: Option<usize>,
}

/// A part of an answer. That is one `Head`, any number of `Rows`, and then `End` or `Failed`.
#[derive(Clone, Debug)]
pub enum AnswerFrame {
    /// What is to come.
    Head {
        /// How many rows the whole answer has.
        rows: u64,
        /// An Arrow stream without rows.
        columns: Bytes,
    },
    /// A batch in its wire form.
    Rows(Bytes),
    /// All rows have come.
    End,
    /// The rest will not.
    Failed(Refusal),
}

/// A frame begins with its kind in one byte, and the length of the rest in four.
const PREFIX_BYTES: usize = 5;

impl AnswerFrame {
    /// Its bytes, in two parts, so that rows are not copied.
    pub fn encode(self) -> [Bytes; 2] {
        let (kind, rest) = match self {
            Self::Head { rows, columns } => (b'H', [&rows.to_le_bytes(), &columns[..]].concat().into()),
            Self::Rows(rows) => (b'R', rows),
            Self::End => (b'E', Bytes::new()),
            Self::Failed(refusal) => (b'F', crate::message::encode(&[], &refusal)),
        };
        let length = u32::try_from(rest.len()).expect("no message is so long");
        [[&[kind][..], &length.to_le_bytes()].concat().into(), rest]
    }

    /// Takes the first frame from what has been `received`, if all of it is there.
    pub fn take(received: &mut BytesMut) -> Result<Option<Self>, Malformed> {
        let Some(mut prefix) = received.get(..PREFIX_BYTES) else { return Ok(None) };
        let (kind, length) = (prefix.get_u8(), prefix.get_u32_le() as usize);
        if received.len() < PREFIX_BYTES + length {
            received.reserve((PREFIX_BYTES + length - received.len()).min(64 << 20));
            return Ok(None);
        }
        let mut rest = received.split_to(PREFIX_BYTES + length).freeze().slice(PREFIX_BYTES..);
        Ok(Some(match kind {
            b'H' if length >= 8 => Self::Head { rows: rest.get_u64_le(), columns: rest },
            b'R' => Self::Rows(rest),
            b'E' => Self::End,
            _ => Self::Failed(crate::message::decode(&rest)?),
        }))
    }
}

#[test]
fn frames_are_taken_only_once_they_are_whole() {
    let frames = [
        AnswerFrame::Head { rows: 7, columns: "columns".into() },
        AnswerFrame::Rows("rows".into()),
        AnswerFrame::Failed(Refusal::Unavailable("gone".into())),
        AnswerFrame::End,
    ];
    let (mut received, mut taken) = (BytesMut::new(), Vec::new());
    for byte in frames.clone().into_iter().flat_map(AnswerFrame::encode).flatten() {
        received.extend([byte]);
        taken.extend(AnswerFrame::take(&mut received).unwrap());
    }
    assert_eq!(format!("{taken:?}"), format!("{frames:?}"));
}
