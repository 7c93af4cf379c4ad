//! The catalog and the workers' disks, as they were at an earlier time.

use crate::world::{Entries, Files, NodeId, World};

pub struct Backup {
    catalog: Entries,
    disks: Vec<Files>,
}

impl Backup {
    pub fn take(world: &World) -> Self {
        let disks = world.drives.lock().iter().map(|drive| drive.files().clone()).collect();
        Self { catalog: world.catalog.lock().entries.clone(), disks }
    }

    pub fn restore_catalog(&self, world: &World) {
        world.catalog.lock().go_back_to(self.catalog.clone());
        world.auditor.lock().catalog_went_back();
    }

    /// A node that has joined since gets an empty disk.
    pub fn restore_disk(&self, world: &World, node: NodeId) {
        world.drives.lock()[node].replace(self.disks.get(node).cloned().unwrap_or_default());
    }
}
