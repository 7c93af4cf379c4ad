//! Who should be mirrors. That follows from the enrolled members alone.

use baton_mirror::Roster;
use baton_protocol::copies::{DURABLE_COPIES, Member, wished_spares};
use bytes::Bytes;

use crate::fleet::machines;

/// With fewer machines every worker is a mirror, so that the death of a few workers never counts as that of their machines. With
/// more there is one on each, so that an opening need not wait for every worker.
const MANY_MACHINES: usize = 10;

pub(crate) fn members<'a>(entries: impl IntoIterator<Item = &'a Bytes>) -> Vec<Member> {
    entries.into_iter().filter_map(|value| serde_json::from_slice(value).ok()).collect()
}

/// There is none of one machine.
pub(crate) fn wanted(current: Option<&Roster<String>>, members: Vec<Member>) -> Option<Roster<String>> {
    let (left, members): (Vec<_>, Vec<_>) = members.into_iter().partition(Member::has_left);
    let mirror = |it: &Member| (it.machine.clone(), it.name.clone());
    let (workers, wish) = (members.iter().map(mirror), wished_spares(&members));
    match current {
        // A roster of two needs both even to take a machine back. So those that were struck off count again, as a dead one
        // of three does. None can be spare, or the two could not confirm a batch.
        _ if machines(&members) == DURABLE_COPIES => {
            let is_away = |it: &&Member| !it.gone && !it.draining && members.iter().all(|up| up.machine != it.machine);
            Roster::of_all(workers.chain(left.iter().filter(is_away).map(mirror)), Some(0))
        }
        _ if machines(&members) < MANY_MACHINES => Roster::of_all(workers, wish),
        Some(current) => current.successor(workers, wish),
        None => Roster::new(workers, wish),
    }
}
