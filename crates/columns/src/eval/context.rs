//! What an expression may ask of the iteration that it is evaluated in.
//!
//! An expression can apply a rule set, whose predicates are expressions again. These traits keep that recursion out of
//! the modules: `rules` implements them, and this one does not know how.

use std::sync::Arc;

use arrow::buffer::BooleanBuffer;
use baton_expr::{EvalError, RuleCall, RuleFunction, ScopeColumn};

use super::{Dag, Kernels, NodeId};
use crate::{Batch, Column};

pub(crate) trait Context {
    /// `$iteration`.
    fn version(&self) -> u64;

    /// `$last`.
    fn is_last(&self) -> bool;

    /// The rules that a call applies. It has an argument for each column that they name.
    fn rules(&self, site: &RuleSite) -> Result<Arc<dyn Rules>, EvalError>;
}

/// One version of a rule set, compiled.
pub(crate) trait Rules {
    /// The positions in the scope of the columns that the rules name.
    fn columns(&self) -> &[usize];

    /// The graph of the predicates, and the node of each.
    fn predicates(&self) -> (&Dag, &[NodeId]);

    /// The result of a call. `batch` has the [`Rules::columns`].
    fn apply(
        &self,
        function: RuleFunction,
        batch: &Batch,
        iteration: &dyn Context,
        kernels: Kernels,
    ) -> Result<Column, EvalError>;

    /// The result of a call, from the rows of which each rule is true.
    fn combine(
        &self,
        function: RuleFunction,
        hits: Vec<BooleanBuffer>,
        rows: usize,
        kernels: Kernels,
    ) -> Result<Column, EvalError>;

    /// Names the rule at this position in an error of its predicate.
    fn blame(&self, rule: usize, error: EvalError) -> EvalError;
}

/// A call of `rule_score` or `rules_hit`, without its arguments.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct RuleSite {
    pub function: RuleFunction,
    pub state: usize,
    pub is_newest: bool,
    pub scope: Arc<[ScopeColumn]>,
    /// For each column of the scope, its position among the arguments that the plan has kept.
    arguments: Vec<Option<usize>>,
}

impl RuleSite {
    pub fn new(call: &RuleCall) -> Self {
        let mut kept = 0..;
        let arguments = call.arguments.iter().map(|argument| argument.as_ref().and_then(|_| kept.next())).collect();
        Self {
            function: call.function,
            state: call.state,
            is_newest: call.is_newest,
            scope: call.scope.clone(),
            arguments,
        }
    }

    pub fn argument(&self, scope_column: usize) -> Option<usize> {
        self.arguments[scope_column]
    }
}
