//! New files that no commit can name yet. A failure that comes with every retry must not fill the disk with them.

use object_store::ObjectStoreExt;
use parking_lot::Mutex;

use super::{log::in_time, place::Place};

/// Dropping it removes them.
pub struct Unnamed {
    place: Place,
    names: Mutex<Vec<String>>,
}

impl Unnamed {
    pub fn new(place: &Place) -> Self {
        Self { place: place.clone(), names: Mutex::default() }
    }

    pub fn add(&self, name: &str) {
        self.names.lock().push(name.into());
    }

    /// Comes before a commit may name them, even one that seems to fail. Gives them.
    pub fn keep(&self) -> Vec<String> {
        std::mem::take(&mut self.names.lock())
    }
}

impl Drop for Unnamed {
    fn drop(&mut self) {
        let (place, names) = (self.place.clone(), std::mem::take(self.names.get_mut()));
        if let Some(runtime) = tokio::runtime::Handle::try_current().ok().filter(|_| !names.is_empty()) {
            runtime.spawn(async move {
                for name in names {
                    _ = in_time(place.store.delete(&place.file(&name))).await;
                }
            });
        }
    }
}
