//! What all lanes of an aggregate with fixed keys have in common.

use std::sync::Arc;

use baton_columns::Column;
use baton_plan::{Expr, Pipe, Plan};

use crate::{
    aggregate::{AggregateSpec, Phase, call::Call},
    fixed::Computed,
    send::Routing,
};

pub(crate) struct NumberedSpec {
    pub(super) plain: Arc<AggregateSpec>,
    pub(super) key: Computed,
    pub(super) fixed: Calls,
    pub(super) varying: Calls,
    /// About what the states of one group take.
    pub(super) group_bytes: usize,
    /// The same for the fixed calls alone, whose results outlast a version.
    pub(super) fixed_bytes: usize,
    /// How its groups will be sent, in terms of its keys.
    pub(super) routing: Option<Routing>,
}

/// Some of an aggregate's calls.
pub(super) struct Calls {
    /// Their positions among all.
    pub positions: Vec<usize>,
    /// Their arguments, or the states that they merge.
    pub arguments: Computed,
    /// How many of those each has.
    widths: Vec<usize>,
}

impl NumberedSpec {
    pub fn new(plain: Arc<AggregateSpec>, pipe: &Pipe, plan: &Plan) -> Self {
        let (keys, calls) = (&plain.aggregation.keys, 0..plain.aggregation.calls.len());
        let (fixed, varying): (Vec<_>, _) = calls.partition(|call| pipe.reuse.fixed_calls.contains(call));
        let bytes = Vec::from_iter(plain.calls(1).iter().map(Call::held_bytes));
        Self {
            key: match plain.phase {
                Phase::PartialMerge | Phase::Merge => Computed::columns((0..keys.len()).collect()),
                Phase::Whole | Phase::Partial => Computed::new(keys, plain.kernels),
            },
            group_bytes: bytes.iter().sum(),
            fixed_bytes: fixed.iter().map(|&call| bytes[call]).sum(),
            fixed: Calls::new(&plain, fixed),
            varying: Calls::new(&plain, varying),
            routing: Routing::ahead(plan, &pipe.readers, &Vec::from_iter((0..keys.len()).map(Some))),
            plain,
        }
    }
}

impl Calls {
    fn new(spec: &AggregateSpec, positions: Vec<usize>) -> Self {
        if spec.phase.takes_states() {
            let widths: Vec<usize> = spec.calls(0).iter().map(Call::width).collect();
            let start = |call: usize| spec.aggregation.keys.len() + widths[..call].iter().sum::<usize>();
            let arguments =
                Computed::columns(positions.iter().flat_map(|&call| start(call)..start(call + 1)).collect());
            return Self { arguments, widths: positions.iter().map(|&call| widths[call]).collect(), positions };
        }
        let each = || positions.iter().map(|&call| &spec.aggregation.calls[call].arguments);
        let arguments: Vec<Expr> = each().flatten().cloned().collect();
        Self { arguments: Computed::new(&arguments, spec.kernels), widths: each().map(Vec::len).collect(), positions }
    }

    /// The arguments of each call, given all of them.
    pub fn each<'a>(&'a self, mut all: &'a [Column]) -> impl Iterator<Item = &'a [Column]> {
        self.widths.iter().map(move |&width| all.split_off(..width).expect("they are evaluated"))
    }
}
