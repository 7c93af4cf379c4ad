//! Counts texts in bounded room, to learn how often the commonest occurs. This is the summary of Misra and Gries.

/// With no more different texts than this, the counts are exact. Otherwise each is low by at most a ninth of all.
const SLOTS: usize = 8;
/// A longer text is counted as unlike any other.
const MOST_TEXT_BYTES: usize = 60;

#[derive(Clone, Default)]
pub(super) struct Tally {
    pub all: u64,
    /// A slot whose count is 0 is free.
    slots: Vec<(String, u64)>,
}

impl Tally {
    #[inline]
    pub fn add(&mut self, text: &str, mut count: u64) {
        self.all += count;
        let last = text.as_bytes().last();
        if text.len() > MOST_TEXT_BYTES {
            return;
        } else if let Some(slot) = self.slots.iter_mut().find(|(it, _)| it.as_bytes().last() == last && it == text) {
            return slot.1 += count;
        } else if self.slots.len() < SLOTS {
            return self.slots.push((text.into(), count));
        }
        let least = self.slots.iter().map(|slot| slot.1).fold(count, u64::min);
        self.slots.iter_mut().for_each(|slot| slot.1 -= least);
        count -= least;
        if let Some((own, free)) = self.slots.iter_mut().find(|slot| slot.1 == 0).filter(|_| count > 0) {
            text.clone_into(own);
            *free = count;
        }
    }

    pub fn merge(&mut self, other: Self) {
        let all = self.all + other.all;
        other.slots.iter().filter(|slot| slot.1 > 0).for_each(|(text, count)| self.add(text, *count));
        self.all = all;
    }

    pub fn of_commonest(&self) -> u64 {
        self.slots.iter().map(|slot| slot.1).max().unwrap_or(0).max(self.all.min(1))
    }

    /// Each different text, if they are so few that all are known.
    pub fn all_texts(&self) -> Option<Vec<String>> {
        let known: u64 = self.slots.iter().map(|slot| slot.1).sum();
        (known == self.all).then(|| self.slots.iter().map(|slot| slot.0.clone()).collect())
    }
}
