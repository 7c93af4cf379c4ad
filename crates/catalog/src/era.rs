//! Notices that a catalog may have started again, even if it was back so soon that no call failed.

use parking_lot::Mutex;

/// What an answer shows of the catalog that gave it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Sign {
    /// It changes with each start, and may at other times.
    pub life: u64,
    /// It never falls within one life.
    pub writes: u64,
}

/// See [`crate::Catalog::era`].
#[derive(Default)]
pub(crate) struct Era(Mutex<(u64, Option<Sign>)>);

impl Era {
    pub fn number(&self) -> u64 {
        self.0.lock().0
    }

    pub fn newest(&self) -> Option<Sign> {
        self.0.lock().1
    }

    /// `before` is what was newest when the request was sent. Answers overtake each other, so no later one is a
    /// measure.
    pub fn note(&self, before: Option<Sign>, sign: Sign) {
        let (number, newest) = &mut *self.0.lock();
        let has_fallen = before.is_some_and(|before| sign.writes < before.writes);
        match newest {
            Some(newest) if newest.life == sign.life && !has_fallen => newest.writes = newest.writes.max(sign.writes),
            _ => *number += u64::from(newest.replace(sign).is_some()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_era_ends_with_another_life_or_fewer_writes_but_not_with_a_late_answer() {
        let (era, sign) = (Era::default(), |life, writes| Sign { life, writes });
        era.note(None, sign(2, 9));
        era.note(Some(sign(2, 5)), sign(2, 7));
        assert_eq!(era.number(), 0);
        era.note(era.newest(), sign(2, 8));
        assert_eq!(era.number(), 1);
        era.note(era.newest(), sign(3, 8));
        assert_eq!(era.number(), 2);
    }
}
