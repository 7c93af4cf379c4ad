//! Where a run's files really were, if symbolic links led to them. A folder may be restricted long after a link into it
//! has been read, changed or removed, so this is noted when the files are pinned.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};

use crate::bounds::MAX_SOURCE_BYTES;

/// Files and folders, of which none is within another. Too many give way to folders that hold them, which can only
/// keep more readers out. Partitions first give way to a name such as `day=`, which stands for all those of its column in that folder.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RealPlaces(pub(crate) BTreeSet<PathBuf>);

impl RealPlaces {
    /// Adds these absolute paths.
    pub fn add(&mut self, places: impl IntoIterator<Item = impl AsRef<Path>>) {
        self.add_unmerged(places);
        while serde_json::to_vec(&self.0).expect("the paths are made of text").len() > MAX_SOURCE_BYTES {
            let folders = self.fullest_folders();
            let columns = Vec::from_iter(self.iter().filter_map(|place| {
                column_of(place.ancestors().find(|it| it.parent().is_some_and(|it| folders.contains(it)))?)
            }));
            if columns.is_empty() { self.insert(folders) } else { self.insert(columns) }
        }
    }

    /// The same without a bound, for a value that is not in the catalog.
    pub(crate) fn add_unmerged(&mut self, places: impl IntoIterator<Item = impl AsRef<Path>>) {
        self.insert(places.into_iter().map(|place| place.as_ref().into()));
    }

    /// Those that the `other` lacks.
    pub fn without(&self, other: &Self) -> Self {
        Self(&self.0 - &other.0)
    }

    /// Each of them.
    pub fn iter(&self) -> impl Iterator<Item = &Path> {
        self.0.iter().map(PathBuf::as_path)
    }

    fn insert(&mut self, places: impl IntoIterator<Item = PathBuf>) {
        self.0.extend(places);
        // What is within a folder comes right after it.
        let mut outer: Option<PathBuf> = None;
        self.0.retain(|place| {
            let is_within = outer.as_ref().is_some_and(|outer| covers(outer, place));
            if !is_within {
                outer = Some(place.clone());
            }
            !is_within
        });
    }

    /// Those in which the most places part ways, such as the one that holds a stream's batches.
    fn fullest_folders(&self) -> BTreeSet<PathBuf> {
        let mut partings = BTreeMap::<&Path, usize>::new();
        for (one, next) in self.iter().zip(self.iter().skip(1)) {
            *partings.entry(one.ancestors().find(|it| next.starts_with(it)).unwrap_or(Path::new(""))).or_default() += 1;
        }
        let Some(&most) = partings.values().max() else {
            return BTreeSet::from_iter(self.iter().filter_map(Path::parent).map(PathBuf::from));
        };
        partings.into_iter().filter(|(_, count)| *count == most).map(|(folder, _)| folder.into()).collect()
    }
}

/// Whether `path` is at or within one of the [`RealPlaces`].
pub(crate) fn covers(place: &Path, path: &Path) -> bool {
    path.starts_with(place) || path.ancestors().any(|it| column_of(it).is_some_and(|column| column == place))
}

/// `t/day=` for `t/day=7`.
fn column_of(partition: &Path) -> Option<PathBuf> {
    let (column, value) = partition.file_name()?.to_str()?.split_once('=')?;
    (!value.is_empty()).then(|| partition.with_file_name(format!("{column}=")))
}

#[test]
fn too_many_partitions_give_way_to_their_column_alone() {
    let mut places = RealPlaces::default();
    (1..1000).for_each(|day| places.add([format!("/mnt/day={day}/a.parquet")]));
    let [place] = Vec::from_iter(places.iter())[..] else { panic!("{places:?}") };
    let paths = ["/mnt/day=7", "/mnt/day=7/a.parquet", "/mnt/siu", "/mnt/days=7", "/mnt/siu/day=7"];
    assert_eq!(paths.map(|path| covers(place, Path::new(path))), [true, true, false, false, false]);
}

#[test]
fn too_many_places_give_way_to_their_own_folder_alone() {
    let mut places = RealPlaces::default();
    places.add(["/mnt/a/x", "/mnt/a/y.csv", "/mnt/a/x/1.csv", "/mnt/days2"]);
    (1..1000).for_each(|day| places.add([format!("/mnt/days/{day}")]));
    places.add([format!("/mnt/days/1/{}", "long/".repeat(1000))]);
    assert_eq!(Vec::from_iter(places.iter()), ["/mnt/a/x", "/mnt/a/y.csv", "/mnt/days", "/mnt/days2"].map(Path::new));
}
