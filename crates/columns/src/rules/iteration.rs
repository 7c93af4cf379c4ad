//! What an expression may know of the loop.

use std::sync::{Arc, OnceLock};

use arrow::array::RecordBatch;
use baton_expr::{EvalError, RuleCall, ScopeColumn};
use parking_lot::Mutex;

use super::{RuleCache, RuleSet, RuleShape};
use crate::eval::{Context, RuleSite, Rules};

/// One version's number and state. Version 0, with no state, stands for the work before the loop.
pub struct Iteration {
    version: u64,
    last: bool,
    state: Vec<RecordBatch>,
    cache: Arc<RuleCache>,
    bindings: Mutex<Vec<Arc<Binding>>>,
    newest: OnceLock<Box<Self>>,
}

/// A rule set as the queries with one scope see it. It is bound ahead of the lanes that apply it.
struct Binding {
    state: usize,
    scope: Arc<[ScopeColumn]>,
    rules: OnceLock<Result<Arc<RuleSet>, EvalError>>,
}

impl Iteration {
    /// `state` has one table for each of `Graph::state`.
    pub fn new(version: u64, last: bool, state: Vec<RecordBatch>, rules: Arc<RuleCache>) -> Self {
        Self { version, last, state, cache: rules, bindings: Mutex::default(), newest: OnceLock::new() }
    }

    /// Gives the state that `next` reads, before any lane that applies its rules starts.
    pub fn set_newest(&self, state: Vec<RecordBatch>) {
        self.newest.get_or_init(|| Self::new(self.version, self.last, state, self.cache.clone()).into());
    }

    /// `$iteration`.
    pub fn version(&self) -> u64 {
        self.version
    }

    /// `$last`.
    pub fn is_last(&self) -> bool {
        self.last
    }

    /// The state tables.
    pub fn state(&self) -> &[RecordBatch] {
        &self.state
    }

    /// Compiles the rule set of a call, so that the lanes need not each do that. An error is left for them.
    pub fn bind_ahead(&self, call: &RuleCall) {
        _ = self.with_rules(call.is_newest).bound(call.state, &call.scope);
    }

    /// Whether the rule set of a call is valid there.
    pub fn check_rules(&self, call: &RuleCall) -> Result<(), EvalError> {
        self.bound(call.state, &call.scope).map(drop)
    }

    /// The shape of the rule set that a call applies, and its numbers: the weights, and then those in each predicate.
    /// `None` if the rules are bad, or have a weight that a float cannot stand for.
    pub fn rule_numbers(&self, call: &RuleCall) -> Option<(RuleShape, Vec<f64>)> {
        self.bound(call.state, &call.scope).ok()?.numbers()
    }

    /// The rules that a call applies. It has an argument for each column that they name.
    pub(crate) fn rule_set(&self, site: &RuleSite) -> Result<Arc<RuleSet>, EvalError> {
        let rules = self.with_rules(site.is_newest).bound(site.state, &site.scope)?;
        match rules.columns().iter().find(|&&column| site.argument(column).is_none()) {
            Some(&pruned) => Err(EvalError::PrunedColumn(site.scope[pruned].name.clone())),
            None => Ok(rules),
        }
    }

    fn with_rules(&self, is_newest: bool) -> &Self {
        if is_newest { self.newest.get().expect("a stage that applies the newest rules waits for them") } else { self }
    }

    /// It never waits for another thread to compile the rules: that one gives way, and might not get a thread back.
    fn bound(&self, state: usize, scope: &Arc<[ScopeColumn]>) -> Result<Arc<RuleSet>, EvalError> {
        let binding = {
            let mut bindings = self.bindings.lock();
            let is_wanted = |known: &&Arc<Binding>| {
                known.state == state && (Arc::ptr_eq(&known.scope, scope) || known.scope == *scope)
            };
            bindings.iter().find(is_wanted).cloned().unwrap_or_else(|| {
                let binding = Arc::new(Binding { state, scope: scope.clone(), rules: OnceLock::new() });
                bindings.push(binding.clone());
                binding
            })
        };
        let table = self.state.get(state).expect("rules are applied inside the loop");
        let rules = binding.rules.get().cloned().unwrap_or_else(|| self.cache.bind(self.version, state, table, scope));
        binding.rules.get_or_init(|| rules).clone()
    }
}

impl Context for Iteration {
    fn version(&self) -> u64 {
        self.version
    }

    fn is_last(&self) -> bool {
        self.last
    }

    fn rules(&self, site: &RuleSite) -> Result<Arc<dyn Rules>, EvalError> {
        Ok(self.rule_set(site)?)
    }
}
