//! Makes the mirrored keys of a closed catalog those of this worker's copy. Only what differs is written.

use std::collections::BTreeMap;

use baton_catalog::{Catalog, Unavailable, Write};
use baton_mirror::Position;
use baton_protocol::Digest;

use super::{
    layout::{MIRRORED, STAGED},
    local::LocalMirror,
    state::{Look, Pages, Swaps},
};

pub(crate) async fn load(
    catalog: &dyn Catalog,
    look: &Look,
    local: &LocalMirror,
    copy: Position,
) -> Result<Look, Unavailable> {
    // This also shows that the copy is whole, before the catalog's own is touched.
    let mut lacking = BTreeMap::new();
    let note = |(key, value): (String, Option<bytes::Bytes>)| (key, value.map(|value| Digest::of(&value)));
    local.replay(copy, |changes| lacking.extend(changes.into_iter().map(note))).await?;

    // Until it has all, the catalog counts as empty. So whoever dies meanwhile leaves nothing that is believed.
    let (mut swaps, mut state) = (Swaps::after(catalog, look), look.state.clone());
    (state.control.base, state.is_loading, state.has_confirmed) = (None, true, false);
    swaps.commit(state.clone()).await?;
    let mut pages = Pages::of(catalog, &[&MIRRORED[..], &[STAGED]].concat());
    while let Some(page) = pages.next().await? {
        for entry in page {
            match lacking.get(&entry.key).copied().flatten() {
                None => swaps.push(Write::Remove(entry.key)).await?,
                Some(digest) if digest == Digest::of(&entry.value) => drop(lacking.remove(&entry.key)),
                Some(_) => {}
            }
        }
    }
    for part in local.head().await.contents.parts() {
        for (key, value) in local.read_part(copy, part).await? {
            if let Some(value) =
                value.filter(|value| lacking.get(&key).is_some_and(|it| *it == Some(Digest::of(value))))
            {
                lacking.remove(&key);
                swaps.put(key, value).await?;
            }
        }
    }
    swaps.commit(state).await
}
