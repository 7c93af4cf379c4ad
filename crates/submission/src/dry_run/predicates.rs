//! Rules' predicates are SQL that a run can generate, so they are compiled, and have their dry run, in mid-run.
//!
//! Where exactly a limit of time or memory is reached differs from one try to the next, and whether a run fails must
//! not. So a predicate that passes a limit pauses its run, and does not fail it.

use std::{sync::Arc, time::Duration};

use arrow::datatypes::{Field, Schema};
use baton_columns::{check_wanted, ipc};
use baton_plan::{EvalError, Expr, PredicateParser, ScopeColumn};
use baton_protocol::{codec, params::Params};
use baton_sandbox::{Limits, Stop, report_progress};
use baton_sql::{FunctionText, Predicates};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{DRY_RUN_TASK, job::Job};

/// For the predicates that are new in one version of a rule set.
const LIMITS: Limits =
    Limits { memory_bytes: 128 << 20, processor_time: Some(Duration::from_secs(3)), may_yield: true };

/// Parses predicates as [`Predicates`] does, after a dry run of those that are not simple.
#[derive(Debug)]
pub(crate) struct VettedPredicates(pub Predicates);

/// Predicates, and the columns that they may name.
#[derive(Serialize, Deserialize)]
pub(super) struct NewPredicates {
    texts: Vec<String>,
    declared: (Params, Vec<FunctionText>),
    /// The columns' names and types, as a table without rows.
    columns: Bytes,
    /// Each column's table.
    tables: Vec<Option<String>>,
}

impl PredicateParser for VettedPredicates {
    fn parse(&self, text: &str, scope: &Arc<[ScopeColumn]>) -> Result<Expr, EvalError> {
        self.0.parse(text, scope)
    }

    fn is_simple(&self, text: &str, scope: &[ScopeColumn]) -> bool {
        self.0.is_simple(text, scope)
    }

    /// Each version gets a dry run of its own, which goes on from the predicate at which the last one met its limits.
    fn vet(&self, texts: &[&str], scope: &[ScopeColumn], mut versions: u64) -> Result<(), (usize, EvalError)> {
        let mut doubtful = Vec::new();
        for (at, text) in texts.iter().enumerate() {
            check_wanted().map_err(|error| (at, error))?;
            doubtful.extend((!self.is_simple(text, scope)).then_some(at));
        }
        let mut rest = &doubtful[..];
        while !rest.is_empty() && baton_sandbox::is_available() {
            let job =
                Job::Predicates(NewPredicates::new(rest.iter().map(|&at| texts[at].into()).collect(), &self.0, scope));
            let mut progress = Vec::new();
            let outcome =
                baton_sandbox::call_with_progress(DRY_RUN_TASK, LIMITS, &codec::encode(&job), &mut |report| {
                    progress = report
                });
            let Err(stop) = outcome else { break };
            let compiled = codec::decode(&progress).unwrap_or(0_usize);
            (rest, versions) = (&rest[compiled..], versions - 1);
            let cause = format!("compiling its predicate {stop}");
            match stop {
                Stop::Memory(_) | Stop::Time if compiled > 0 && versions > 0 => {}
                Stop::Memory(_) | Stop::Time | Stop::Crash(_) => return Err((rest[0], EvalError::Halted(cause))),
                Stop::Cancelled | Stop::Crowded(_) | Stop::Unavailable(_) => {
                    return Err((rest[0], EvalError::Interrupted(cause)));
                }
            }
        }
        Ok(())
    }
}

impl NewPredicates {
    fn new(texts: Vec<String>, predicates: &Predicates, scope: &[ScopeColumn]) -> Self {
        let fields =
            Vec::from_iter(scope.iter().map(|column| Field::new(&column.name, column.data_type.clone(), true)));
        let columns = ipc::encode(&Schema::new(fields).into(), &[]).expect("every type of a plan has an IPC form");
        Self {
            texts,
            declared: predicates.parts(),
            columns,
            tables: scope.iter().map(|column| column.table.clone()).collect(),
        }
    }

    /// Does what the worker will: it keeps them all in memory, and stops at the first that is bad.
    pub fn compile(self) {
        let schema = ipc::decode(&self.columns).expect("this same program has encoded it").schema();
        let column =
            |(field, table): (&Arc<Field>, _)| ScopeColumn::new(table, field.name().clone(), field.data_type().clone());
        let scope = schema.fields().iter().zip(self.tables).map(column).collect();
        let predicates = Predicates::new(self.declared.0, &self.declared.1);
        let parse = |(at, text): (usize, &String)| {
            report_progress(&codec::encode(&at));
            predicates.parse(text, &scope)
        };
        _ = self.texts.iter().enumerate().map(parse).collect::<Result<Vec<_>, _>>();
    }
}
