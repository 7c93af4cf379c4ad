//! Which members have left: those that were drained or forgotten, and those that were struck off after a long silence.
//!
//! They stay in the list for good, as a recovery must know every name, and may far outnumber the others. So they must not
//! count toward the fleet's size, nor take the places of those that are there. This only decides who does something, and
//! when. It is no evidence, and it is undone when the worker returns.

use baton_protocol::{copies::Member, standing::Standings};

use crate::Fleet;

impl Fleet {
    /// Whether `member` has left, as far as this worker knows.
    pub fn has_left(&self, member: &Member) -> bool {
        member.gone || !self.standings.lock().is_needed(&member.name)
    }

    /// How many members have not left. It is at least one.
    pub fn size(&self) -> usize {
        self.known().iter().filter(|member| !self.has_left(member)).count().max(1)
    }

    pub(crate) fn note_standings(&self, standings: &Standings) {
        self.standings.lock().merge(standings);
    }
}
