//! The parameters that only decide how tables start, so that a fork cannot change them.

use std::collections::{BTreeMap, BTreeSet};

use super::{Compiler, Role};

impl Compiler<'_> {
    /// See [`baton_plan::Graph::start_params`].
    pub(super) fn start_params(&self) -> BTreeMap<String, Vec<String>> {
        let names = || self.sections.tables.iter().map(|table| &*table.name.value);
        let feedback = names().flat_map(|name| [Role::Next, Role::Update, Role::Delete].map(|role| role.origin(name)));
        let results = self.sections.sinks.iter().map(|sink| &sink.from).chain(&self.sections.checks);
        let sinks = results.map(|step| Role::Step.origin(&step.value));
        let mut in_loop = self.params_read_by(feedback.chain(sinks).chain([Role::Until.origin("")]).collect());
        in_loop.extend(self.sections.params_in_paths.iter().map(String::as_str));
        let mut found = BTreeMap::<_, Vec<_>>::new();
        for name in names() {
            for param in self.params_read_by(vec![Role::Start.origin(name)]).difference(&in_loop) {
                found.entry(param.to_string()).or_default().push(name.to_owned());
            }
        }
        // A rule may call any function.
        if self.surveys.values().any(|survey| !survey.rule_sets.is_empty()) {
            found.retain(|param, _| self.declared.functions().all(|it| !it.sql.contains(&format!("${param}"))));
        }
        found
    }

    /// Those of the queries with these origins, and of the steps that they read.
    fn params_read_by(&self, mut origins: Vec<String>) -> BTreeSet<&str> {
        let (mut params, mut seen) = (BTreeSet::new(), BTreeSet::new());
        while let Some(origin) = origins.pop() {
            if let Some(survey) = self.surveys.get(&origin).filter(|_| seen.insert(origin)) {
                params.extend(survey.params.iter().map(String::as_str));
                origins.extend(survey.tables.iter().map(|table| Role::Step.origin(&table.name)));
            }
        }
        params
    }
}
