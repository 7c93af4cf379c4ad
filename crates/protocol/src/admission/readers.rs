//! Which wide placements have lately read which data.
//!
//! A wide placement is seldom the same twice, as some machine has always just died or become slow. But most of its workers
//! still have their columns, and a run that went elsewhere would fetch them all again.

use std::collections::VecDeque;

use super::{CHOOSY_FROM_WORKERS, Placement};
use crate::Digest;

const MOST_REMEMBERED: usize = 128;

/// The newest is first.
#[derive(Debug, Default)]
pub(super) struct Readers(VecDeque<(Digest, Placement)>);

impl Readers {
    /// These workers have read the `data` between them.
    pub fn note(&mut self, data: Digest, placement: &[String]) {
        if placement.len() >= CHOOSY_FROM_WORKERS {
            let known = self.0.iter().position(|it| (it.0, &it.1[..]) == (data, placement));
            let entry = known.and_then(|at| self.0.remove(at)).unwrap_or_else(|| (data, placement.into()));
            self.0.truncate(MOST_REMEMBERED - 1);
            self.0.push_front(entry);
        }
    }

    pub fn of(&self, data: Digest) -> impl Iterator<Item = &Placement> {
        self.0.iter().filter(move |(read, _)| *read == data).map(|(_, placement)| placement)
    }
}
