//! Evaluates `until`, on the coordinator, before a version is opened.

use std::{collections::BTreeMap, sync::Arc};

use arrow::array::{AsArray, RecordBatch};
use baton_columns::Iteration;
use baton_operators::Part;
use baton_plan::{EvalError, Role, Scope, Source, Target};
use baton_protocol::{BEFORE_LOOP, Version};
use bytes::Bytes;

use super::{
    Executor,
    stage::values,
    version::{decode_state, part_of},
};
use crate::message::Fault;

/// Whether `until` is true of this version of the state. Its stages run one after the other, as the state is small.
pub async fn evaluate_until(executor: &Arc<Executor>, version: Version, state: &[Bytes]) -> Result<bool, Fault> {
    let (state, this) = (state.to_vec(), executor.clone());
    // Nothing opens until this is known, so it goes ahead of every version.
    executor.compute(BEFORE_LOOP, None, move || Ok(run_until(&this, version, decode_state(&this, &state)?)?)).await
}

fn run_until(executor: &Arc<Executor>, version: Version, state: Vec<RecordBatch>) -> Result<bool, EvalError> {
    let plan = &executor.plan;
    let iteration = Arc::new(Iteration::new(version, false, state.clone(), executor.rules.clone()));
    // These tables are not spilled, so all that they hold is claimed.
    let (mut filled, mut claim) = (BTreeMap::<_, Vec<_>>::new(), executor.claim(0)?);
    let table = |filled: &BTreeMap<_, Vec<_>>, id: usize| match plan.tables[id].role {
        Role::State(position) => part_of(executor, &state[position]).map(Arc::new),
        _ => Ok(Arc::new(Part::new(plan.tables[id].schema.clone(), filled.get(&id).cloned().unwrap_or_default()))),
    };
    for (id, stage) in plan.stages.iter().enumerate().filter(|(_, stage)| stage.scope == Scope::Until) {
        let source = match &stage.source {
            Source::Table(id) => table(&filled, *id)?.batches().to_vec(),
            Source::Values(schema, rows) => Vec::from_iter(values(schema, rows)?),
            other => unreachable!("`until` cannot read {other:?}"),
        };
        let lookups = stage.lookups().into_iter().map(|id| table(&filled, id)).collect::<Result<_, _>>()?;
        let mut lane = executor.program.lane(id, iteration.clone(), lookups, Box::new(executor.supervisor(0)?));
        for batch in source.into_iter().map(Some).chain([None]) {
            let mut outputs = Vec::new();
            match batch {
                Some(batch) => lane.push(batch, &mut outputs)?,
                None => drop(lane.finish(&mut outputs)?),
            }
            for output in outputs {
                let Target::Table(id) = plan.edges[output.edge].to else { unreachable!("`until` has only tables") };
                claim.grow(output.batch.bytes()).map_err(|error| error.within("`until`"))?;
                filled.entry(id).or_default().push(output.batch);
            }
        }
    }
    let id = executor.tables.with_role(Role::Until).expect("a workflow with `until` has a table for it");
    let answer = table(&filled, id)?;
    if answer.rows() > 1 {
        return Err(EvalError::Invalid(format!("`until` gave {} rows, and may give one at most", answer.rows())));
    }
    let answer = answer.batches().iter().map(|batch| batch.to_arrow(answer.schema())).collect::<Result<Vec<_>, _>>()?;
    Ok(answer.iter().any(|rows| rows.column(0).as_boolean_opt().is_some_and(|value| value.true_count() > 0)))
}
