//! Vector programs: arithmetic without branches on rows of 64-bit words, compiled once and run over many batches.
//!
//! A [`Builder`] makes a graph of [`Value`]s. A word is a float, an integer or a **mask**, which has all bits set or none.
//! What follows from parameters alone is **uniform**, and is computed once for a batch. The rest is computed a **tile**
//! of rows at a time, by machine code or by an interpreter. All [`Backend`]s give the same bits, but for those of a NaN.
//!
//! | module | what it is |
//! | --- | --- |
//! | `op` | the operations, and what each gives for single words |
//! | `builder` | the graph, in which equal values are one and constants are folded |
//! | `quotients` | division by multiplying |
//! | `program` | the graph as lists of instructions |
//! | `chains` | where such a list is cut into several loops |
//! | `interpreter`, `x86` | the two ways to run such a list |
//! | `run` | a batch, tile by tile |
//!
//! This crate knows nothing of SQL, NULLs or columns. See journal/vector-programs.md.

mod builder;
mod chains;
mod interpreter;
mod op;
mod program;
mod quotients;
mod run;
#[cfg(target_arch = "x86_64")]
mod x86;

pub use builder::{Builder, Format, Kernel, Output, TableSize, Uniform, Value};
pub use op::Op;
pub use program::{Backend, Program};
pub use run::{Input, Tiles, Workspace};
