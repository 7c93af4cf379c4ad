//! Makes an iteration cost only the rows that are in doubt.
//!
//! The state of most loops moves a little at a time, and most rows are nowhere near a threshold. So a stage takes a
//! **box** around the present state, which gives an interval to each number that it reads. One [`Pass`] evaluates its
//! operators over the box, by interval arithmetic. A row that contributes the same in all of the box's states is
//! **settled**, and is aggregated there and then. The others are **in doubt**, and are copied. The result is a
//! [`Remainder`]. For as long as the state stays in the box, lanes get its rows in place of the table's, and its
//! partial aggregates. A narrower box may in turn settle most of a wide one's remainder.
//!
//! Each version checks for itself that its state is in the box. How boxes are chosen affects only the speed.
//!
//! | file | what it is |
//! | --- | --- |
//! | `spec` | a stage's operators, compiled for interval arithmetic |
//! | `state` | what a stage reads of one version's state, as numbers; and a box around those |
//! | `table` | the same for one table that the stage joins |
//! | `history` | how those numbers have moved, and so how much room each needs |
//! | `proof`, `join`, `ranking` | which rows of one batch a box settles |
//! | `pass` | applies that to all rows, and keeps the remainder |
//! | `cost` | which box is worth a pass, if any |
//! | `skipper` | keeps the nested remainders of one stage from version to version, and for other runs |

mod cost;
mod history;
mod join;
mod pass;
mod proof;
mod ranking;
mod skipper;
mod spec;
mod state;
mod table;

pub use pass::{Pass, PassLane, Remainder};
pub use skipper::{Decision, SharedBoxes, Skipper};
pub(crate) use spec::SkipSpec;
