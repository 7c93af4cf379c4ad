//! Limits a whole evaluation. Each step is limited by itself, but an expression can have thousands of them, and hold
//! all their results at once.

use std::cell::Cell;

use baton_expr::EvalError;
use baton_sandbox::thread_bytes;

use crate::{column::width::most_bytes, plain::check_wanted};

/// An evaluation may hold as much as so many of the largest steps give.
const STEPS: usize = 8;

thread_local! {
    /// The thread's count of bytes when its outermost evaluation began, and how many more that may have.
    static ROOM: Cell<Option<(isize, usize)>> = const { Cell::new(None) };
}

/// Lasts as long as an evaluation. One that is part of another shares that one's room.
pub(super) struct Budget {
    is_outermost: bool,
}

impl Budget {
    pub fn begin(rows: usize) -> Self {
        let is_outermost = ROOM.get().is_none();
        if is_outermost {
            ROOM.set(Some((thread_bytes(), STEPS * most_bytes(rows))));
        }
        Self { is_outermost }
    }

    /// Called after each step.
    pub fn check(&self) -> Result<(), EvalError> {
        check_wanted()?;
        match ROOM.get() {
            Some((before, most)) if thread_bytes().wrapping_sub(before) > most as isize => {
                Err(EvalError::NoRoom(format!("its expressions hold over {} MiB at once", most >> 20)))
            }
            _ => Ok(()),
        }
    }
}

impl Drop for Budget {
    fn drop(&mut self) {
        if self.is_outermost {
            ROOM.set(None);
        }
    }
}
