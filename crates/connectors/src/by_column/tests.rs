use proptest::{collection::vec, prelude::*};

use super::*;
use crate::{file::Revision, store::folder::Digests};

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Stored(#[serde(with = "super")] Vec<File>);

fn any_file() -> impl Strategy<Value = File> {
    let contents = (any::<u64>(), vec(any::<u8>(), 0..100)).prop_map(|(block_bytes, list)| {
        Revision::Contents(Digests { block_bytes, list: list.into(), by_column: None })
    });
    let object = any::<String>().prop_map(|tag| Revision::Object { tag, version: None });
    let revision = prop_oneof![4 => contents, 1 => object, 1 => Just(Revision::Synthetic)];
    let row_groups = (any::<Option<u64>>(), vec((0..3_u16, 0..3_u16), 0..8))
        .prop_map(|(count, block_columns)| Layout::RowGroups { count, block_columns });
    let layout = prop_oneof![4 => row_groups, 1 => vec(any::<u64>(), 0..3).prop_map(|cuts| Layout::Records { cuts })];
    (any::<(String, u64, Option<String>)>(), revision, layout).prop_map(
        |((path, bytes, real_place), revision, layout)| File { real_place, ..File::new(path, bytes, revision, layout) },
    )
}

proptest! {
    /// Also where a file has more digests than blocks, or fewer, or a part of one.
    #[test]
    fn any_files_are_read_back_as_they_were_written(files in vec(any_file(), 0..8)) {
        let stored = Stored(files);
        prop_assert_eq!(postcard::from_bytes::<Stored>(&postcard::to_stdvec(&stored)?)?, stored);
    }
}
