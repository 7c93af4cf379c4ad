//! The interpreter: expressions as a graph, and one evaluation of that graph over one batch.

mod attempt;
mod budget;
mod context;
mod dag;
mod effort;
pub(crate) mod failing_row;
mod frame;
mod terms;

use std::sync::OnceLock;

pub(crate) use context::{Context, RuleSite, Rules};
pub(crate) use dag::{Dag, DagBuilder, Form, NodeId, Step};
pub(crate) use frame::Frame;

/// Which code computes the results. They are the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kernels {
    /// Our own kernels where there are any.
    Fast,
    /// Arrow's and DataFusion's alone, to check the others against.
    Plain,
}

static CONFIGURED: OnceLock<Kernels> = OnceLock::new();

impl Kernels {
    /// Those that this process uses: fast, unless it began with [`Self::use_everywhere`].
    pub fn configured() -> Self {
        *CONFIGURED.get_or_init(|| Self::Fast)
    }

    /// Chooses for the whole process. Call it before any expression is compiled.
    pub fn use_everywhere(self) {
        CONFIGURED.set(self).expect("the kernels are chosen once, before their first use");
    }
}
