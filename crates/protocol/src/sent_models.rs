//! Models that come with a request, and are in no data root.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize, Serializer};

use crate::Digest;

/// In one request.
pub(crate) const MAX_SENT_MODELS: usize = 64;

/// By the name that queries call each.
pub type SentModels = BTreeMap<String, SentModel>;

/// A model's file, which may be compressed with gzip, in Base64. All the runs of a sweep share it, and its digest.
#[derive(Clone, PartialEq, Eq, Deserialize)]
#[serde(from = "String")]
pub struct SentModel {
    digest: Digest,
    text: Arc<str>,
}

impl SentModel {
    /// As it was sent.
    pub fn text(&self) -> &str {
        &self.text
    }
}

/// The digest of a request with these `models`, which has that of the `rest` if there are none.
pub(crate) fn digest(rest: Digest, models: &SentModels) -> Digest {
    models.iter().fold(rest, |digest, (name, model)| digest.then(Digest::of(name.as_bytes())).then(model.digest))
}

impl From<String> for SentModel {
    fn from(text: String) -> Self {
        Self { digest: Digest::of(text.as_bytes()), text: text.into() }
    }
}

impl Serialize for SentModel {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&self.text)
    }
}

impl std::fmt::Debug for SentModel {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(out, "SentModel({})", self.digest)
    }
}
