//! Who should be mirrors. That follows from the enrolled members alone.

use baton_mirror::Roster;
use baton_protocol::copies::{Member, wished_spares};
use bytes::Bytes;

use crate::fleet::machines;

/// With fewer machines every worker is a mirror, so that the death of a few workers never counts as that of their machines. With
/// more there is one on each, so that an opening need not wait for every worker.
const MANY_MACHINES: usize = 10;

pub(crate) fn members<'a>(entries: impl IntoIterator<Item = &'a Bytes>) -> Vec<Member> {
    entries.into_iter().filter_map(|value| serde_json::from_slice(value).ok()).collect()
}

/// There is none of one machine.
pub(crate) fn wanted(current: Option<&Roster<String>>, mut members: Vec<Member>) -> Option<Roster<String>> {
    members.retain(|member| !member.has_left());
    let (workers, wish) = (members.iter().map(|it| (it.machine.clone(), it.name.clone())), wished_spares(&members));
    match current {
        _ if machines(&members) < MANY_MACHINES => Roster::of_all(workers, wish),
        Some(current) => current.successor(workers, wish),
        None => Roster::new(workers, wish),
    }
}
