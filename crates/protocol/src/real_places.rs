//! Where a run's files really were, if symbolic links led to them. A folder may be restricted long after a link into it
//! has been read, changed or removed, so this is noted when the files are pinned.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};

use crate::bounds::MAX_SOURCE_BYTES;

/// Files and folders, of which none is within another. Too many give way to folders that hold them, which can only
/// keep more readers out.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RealPlaces(pub(crate) BTreeSet<PathBuf>);

impl RealPlaces {
    /// Adds these absolute paths.
    pub fn add(&mut self, places: impl IntoIterator<Item = impl AsRef<Path>>) {
        self.insert(places.into_iter().map(|place| place.as_ref().into()));
        while serde_json::to_vec(&self.0).expect("the paths are made of text").len() > MAX_SOURCE_BYTES {
            self.insert(self.fullest_folders());
        }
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
            let is_within = outer.as_ref().is_some_and(|outer| place.starts_with(outer));
            if !is_within {
                outer = Some(place.clone());
            }
            !is_within
        });
    }

    /// Those in which the most places part ways, such as the one that holds a stream's batches.
    fn fullest_folders(&self) -> Vec<PathBuf> {
        let mut partings = BTreeMap::<&Path, usize>::new();
        for (one, next) in self.iter().zip(self.iter().skip(1)) {
            *partings.entry(one.ancestors().find(|it| next.starts_with(it)).unwrap_or(Path::new(""))).or_default() += 1;
        }
        let Some(&most) = partings.values().max() else {
            return Vec::from_iter(self.iter().filter_map(Path::parent).map(PathBuf::from));
        };
        partings.into_iter().filter(|(_, count)| *count == most).map(|(folder, _)| folder.into()).collect()
    }
}

#[test]
fn too_many_places_give_way_to_their_own_folder_alone() {
    let mut places = RealPlaces::default();
    places.add(["/mnt/a/x", "/mnt/a/y.csv", "/mnt/a/x/1.csv", "/mnt/days2"]);
    (1..1000).for_each(|day| places.add([format!("/mnt/days/{day}")]));
    places.add([format!("/mnt/days/1/{}", "long/".repeat(1000))]);
    assert_eq!(Vec::from_iter(places.iter()), ["/mnt/a/x", "/mnt/a/y.csv", "/mnt/days", "/mnt/days2"].map(Path::new));
}
