use baton_digest::Digest;
use proptest::{collection::vec, prelude::*};

use super::*;
use crate::store::folder::Digests;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Stored(#[serde(with = "super")] Vec<File>);

fn any_file() -> impl Strategy<Value = File> {
    let contents = (any::<u64>(), vec(any::<u8>(), 0..100))
        .prop_map(|(block_bytes, list)| Revision::Contents(Digests { block_bytes, list: list.into() }));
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

/// A folder of Parquet files of 512 MB, in which the widest column is up to 55 times the narrowest.
struct Table {
    bytes: u64,
    columns: u64,
    row_group_bytes: u64,
}

/// A file with all its digests, and where its columns lie.
type Modelled = (File, Vec<Vec<Range<u64>>>);

fn random(seed: (&str, u64, u64)) -> f64 {
    Digest::of_value(seed).0 as u32 as f64 / f64::from(u32::MAX)
}

impl Table {
    fn files(&self) -> Vec<Modelled> {
        const FILE_BYTES: u64 = 512_000_000;
        let block_bytes = (self.bytes >> 18).next_power_of_two().clamp(64 << 10, 4 << 20);
        let widths = Vec::from_iter((0..self.columns).map(|column| (4.0 * random(("width", column, 0))).exp()));
        let scale = self.row_group_bytes as f64 / widths.iter().sum::<f64>();
        let file = |number: u64| {
            let (mut bytes, mut columns) = (4, vec![Vec::new(); widths.len()]);
            for (ranges, width) in (0..FILE_BYTES / self.row_group_bytes).flat_map(|_| widths.iter().enumerate()) {
                let length = (scale * width * (0.9 + 0.2 * random(("chunk", number, bytes)))) as u64;
                columns[ranges].push(bytes..bytes + length + 4096);
                bytes += length;
            }
            let digests = (0..=bytes.div_ceil(block_bytes)).map(|block| Digest::of_value((number, block)).0);
            let list = digests.flat_map(u128::to_le_bytes).collect();
            let block_columns = block_columns(&columns, bytes, block_bytes);
            let file = File {
                path: format!("claims/part-{number:05}-{}.parquet", Digest::of_value(number)),
                bytes,
                revision: Revision::Contents(Digests { block_bytes, list }),
                layout: Layout::RowGroups { count: Some(FILE_BYTES / self.row_group_bytes), block_columns },
                real_place: None,
                part: Default::default(),
            };
            (file, columns)
        };
        (0..self.bytes / FILE_BYTES).map(file).collect()
    }

    /// What the catalog keeps of so many runs, each over another choice of `read` columns.
    fn kept_bytes(&self, runs: u64, read: usize) -> usize {
        let (files, mut pieces, mut lists_bytes) = (self.files(), BTreeMap::new(), 0);
        for run in 0..runs {
            let mut columns = Vec::from_iter(0..self.columns as usize);
            columns.sort_by_cached_key(|column| Digest::of_value((run, column)));
            let pinned = Stored(files.iter().map(|file| pinned(file, &columns[..read])).collect());
            let workflow = "another length ".repeat(run as usize).into_bytes();
            let list = baton_cluster::piece_sizes(&[workflow, postcard::to_stdvec(&pinned).unwrap()].concat().into());
            lists_bytes += size_of::<Digest>() * list.len();
            pieces.extend(list);
        }
        lists_bytes + pieces.values().sum::<usize>()
    }
}

/// With the first block, the last, the tail, and the blocks of the columns that are `read`.
fn pinned((file, columns): &Modelled, read: &[usize]) -> File {
    let Revision::Contents(Digests { block_bytes, list: all }) = file.revision.clone() else { unreachable!() };
    let (mut list, ends) = (vec![0; all.len()], [0..1, file.bytes - 1..file.bytes + block_bytes]);
    for range in read.iter().flat_map(|column| &columns[*column]).chain(&ends) {
        let [start, end] =
            [range.start / block_bytes, range.end.div_ceil(block_bytes)].map(|it| it as usize * DIGEST_BYTES);
        list[start..end].copy_from_slice(&all[start..end]);
    }
    File { revision: Revision::Contents(Digests { block_bytes, list: list.into() }), ..file.clone() }
}

/// In the order of their blocks, these digests took 113 MiB. A list of them all has 3 MiB.
#[test]
fn the_runs_of_120_analysts_over_other_columns_share_their_room_in_the_catalog() {
    let kept_bytes = Table { bytes: 100_000_000_000, columns: 50, row_group_bytes: 128_000_000 }.kept_bytes(120, 12);
    assert!(kept_bytes < 10 << 20, "they keep {} MiB", kept_bytes >> 20);
}
