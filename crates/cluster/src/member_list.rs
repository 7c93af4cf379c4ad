//! Reads the members' entries. Of a long list only the revisions are read again, and the entries that have changed.

use std::{collections::BTreeMap, sync::Arc};

use baton_catalog::{Catalog, MAX_OPERATIONS, Range, Revision, Unavailable};
use baton_protocol::copies::Member;
use parking_lot::Mutex;

pub(crate) const MEMBERS: &str = "workers/";
/// Up to so many entries are not worth a second call.
const FEW_ENTRIES: usize = 32;

/// By key. One that cannot be decoded has no member.
type Entries = BTreeMap<String, (Revision, Option<Member>)>;

pub(crate) struct MemberList {
    catalog: Arc<dyn Catalog>,
    last: Mutex<Arc<Entries>>,
}

impl MemberList {
    pub fn new(catalog: Arc<dyn Catalog>) -> Arc<Self> {
        Arc::new(Self { catalog, last: Mutex::default() })
    }

    /// No entry is older than the call.
    pub async fn read(self: Arc<Self>) -> Result<Arc<[Member]>, Unavailable> {
        let (last, mut entries, mut unread) = (self.last.lock().clone(), Entries::new(), Vec::new());
        if last.len() > FEW_ENTRIES {
            for (key, revision) in self.catalog.revisions(MEMBERS).await? {
                match last.get(&key).filter(|known| known.0 == revision) {
                    Some(known) => drop(entries.insert(key, known.clone())),
                    None => unread.push(Range::key(&key)),
                }
            }
        }
        if entries.is_empty() || unread.len() > MAX_OPERATIONS {
            (entries, unread) = (Entries::new(), vec![Range::prefix(MEMBERS)]);
        }
        if !unread.is_empty() {
            let read = self.catalog.read(&unread).await?.into_iter().flatten();
            entries.extend(read.map(|it| (it.key, (it.revision, serde_json::from_slice(&it.value).ok()))));
        }
        let members = entries.values().filter_map(|(_, member)| member.clone()).collect();
        *self.last.lock() = entries.into();
        Ok(members)
    }
}
