//! Rule sets: state tables whose rows are predicates, read anew in each version.

mod cache;
mod predicate;
mod set;
mod sieve;

use std::sync::Arc;

use baton_plan::{EvalError, RuleCall, RuleFunction, ScopeColumn};
pub use cache::RuleCache;
pub(crate) use set::RuleSet;
pub use sieve::{Sieve, Sifted, Sifter};

use crate::Iteration;

/// A call of `rule_score` or `rules_hit`, without its arguments.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct RuleSite {
    pub function: RuleFunction,
    state: usize,
    is_newest: bool,
    scope: Arc<[ScopeColumn]>,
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

    /// The rules of this iteration. The call has an argument for each column that they name.
    pub fn bind(&self, iteration: &Iteration) -> Result<Arc<RuleSet>, EvalError> {
        let iteration = if self.is_newest { iteration.newest() } else { iteration };
        let rules = iteration.rules(self.state, &self.scope)?;
        match rules.columns().iter().find(|&&column| self.arguments[column].is_none()) {
            Some(&pruned) => Err(EvalError::PrunedColumn(self.scope[pruned].name.clone())),
            None => Ok(rules),
        }
    }

    pub fn argument(&self, scope_column: usize) -> Option<usize> {
        self.arguments[scope_column]
    }
}
