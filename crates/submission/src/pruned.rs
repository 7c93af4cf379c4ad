//! The files of an input that its filter has excluded. A run over one day of a table has all other days here.
//!
//! Only a fork and the provenance need them. But a submission is copied to several workers before its run begins, and to each
//! that a client asks. So a long list stays compressed.

use std::{borrow::Cow, fmt};

use baton_connectors::File;
use baton_protocol::stored::{self, Never, Stored};
use bytes::Bytes;
use serde::{
    Deserialize, Deserializer, Serialize,
    de::{SeqAccess, Visitor, value::SeqAccessDeserializer},
};

const MOST_PLAIN_FILES: usize = 64;
const COMPRESSION_LEVEL: i32 = 1;

/// See the module.
#[derive(Clone, Debug, Serialize)]
#[serde(untagged)]
pub enum PrunedFiles {
    /// As they are.
    Plain(Vec<File>),
    /// A compressed list.
    Packed(Bytes),
}

#[derive(Serialize, Deserialize)]
struct List(Vec<File>);

impl Stored for List {
    type Format8 = Never;
}

impl PrunedFiles {
    pub(crate) fn new(files: Vec<File>) -> Self {
        if files.len() <= MOST_PLAIN_FILES {
            return Self::Plain(files);
        }
        let packed = zstd::bulk::compress(&stored::encode(&List(files)), COMPRESSION_LEVEL);
        Self::Packed(Bytes::copy_from_slice(&packed.expect("it is written to memory")))
    }

    /// By name.
    pub fn files(&self) -> Cow<'_, [File]> {
        match self {
            Self::Plain(files) => files.into(),
            Self::Packed(packed) => {
                let list = zstd::decode_all(&packed[..]).ok().and_then(|bytes| stored::decode::<List>(&bytes).ok());
                list.expect("a submission has matched its digest").0.into()
            }
        }
    }
}

impl Default for PrunedFiles {
    fn default() -> Self {
        Self::Plain(Vec::new())
    }
}

/// The derived one would hold a whole list in a general form first, which has no numbers of 128 bits.
impl<'de> Deserialize<'de> for PrunedFiles {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Either;

        impl<'de> Visitor<'de> for Either {
            type Value = PrunedFiles;

            fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
                formatter.write_str("a list of files")
            }

            fn visit_bytes<E>(self, packed: &[u8]) -> Result<PrunedFiles, E> {
                Ok(PrunedFiles::Packed(Bytes::copy_from_slice(packed)))
            }

            fn visit_seq<A: SeqAccess<'de>>(self, files: A) -> Result<PrunedFiles, A::Error> {
                Vec::deserialize(SeqAccessDeserializer::new(files)).map(PrunedFiles::Plain)
            }
        }

        deserializer.deserialize_any(Either)
    }
}

#[test]
fn a_long_list_is_stored_small_and_any_list_comes_back_as_it_was() {
    #[derive(Serialize, Deserialize)]
    struct Holder(PrunedFiles);
    impl Stored for Holder {
        type Format8 = Never;
    }
    let folder = tempfile::tempdir().unwrap();
    (0..300).for_each(|day| std::fs::write(folder.path().join(format!("{day}.csv")), "k\n1\n").unwrap());
    let spec = baton_connectors::InputSpec { path: "*.csv".into(), ..Default::default() };
    let all = baton_connectors::pin(folder.path().to_str().unwrap(), &spec).unwrap().files;
    for files in [&all[..0], &all[..MOST_PLAIN_FILES], &all[..]] {
        let (earlier, now) =
            (stored::encode(&List(files.into())), stored::encode(&Holder(PrunedFiles::new(files.into()))));
        assert!(if files.len() > MOST_PLAIN_FILES { now.len() < earlier.len() / 4 } else { now == earlier });
        for bytes in [earlier, now] {
            assert_eq!(stored::decode::<Holder>(&bytes).unwrap().0.files(), files);
        }
    }
}
