//! A query with its pinned inputs. It is checked and pinned as a workflow is, and never stored. Nor is a workflow that is only checked.

use std::{ops::Range, sync::Arc};

use baton_host::Turn;
use baton_inputs::{DataRoot, Inputs, Origin};
use baton_plan::{Graph, Relation};
use baton_protocol::{
    access::Sources,
    view::{Refusal, Submit},
};
use baton_sql::{Outline, Question};

use crate::{
    Captor, Definition, Groups, Inheritance, Plans, Submission, Summary, Tuning, demand,
    pinning::{self, Pinning},
    reach::Reach,
    sources::Cleared,
};

impl Submission {
    /// As [`Self::new`], for a `question` about the request's workflow, which may be empty.
    pub async fn of_query(
        plans: &Plans,
        inputs: &Arc<Inputs>,
        (tuning, table_bytes): (&Tuning, u64),
        (request, question): (&Submit, Question),
        mut captor: impl Captor,
    ) -> Result<(Self, Summary, Sources), Refusal> {
        let turn = Turn::brief(&request.owner, &request.id);
        let sent = crate::sent_models::names(&request.models, None);
        let needs = plans.needs_of(turn, &request.workflow, &sent, Some(&question)).await?;
        let params = needs.params(&request.params)?;
        let paths = needs.paths(&params)?;
        // A data root that nothing is read from need be none that workers may open.
        let own_roots = paths.iter().map(|input| input.root.as_deref()).collect::<Option<Vec<_>>>();
        let data = own_roots.and_then(|roots| roots.first().copied()).unwrap_or(&request.data);
        let root = DataRoot { inputs, name: data, turn };
        paths.iter().for_each(|input| captor.audit(input, data));
        let mut cleared = Cleared::by_each_name(captor.clearance(), data, &paths)?;
        paths.iter().filter(|it| it.spec.is_captured()).for_each(|input| captor.announce(&input.spec, None));

        let mut models = request.models.clone();
        models.retain(|name, _| paths.iter().any(|input| input.name == *name));
        let (surveys, scopes) =
            pinning::survey(root, (&paths, &models), |_| None, table_bytes, captor, &mut cleared).await?;
        for (input, survey) in paths.iter().zip(&surveys) {
            survey.as_ref().map_err(|error| pinning::refusal(input, error, Origin::Here, data))?;
        }
        let (mut definition, mut pinned) = Definition::new(&request.workflow, data, params, &paths, surveys)?;
        (definition.question, definition.sent_models) = (Some(question), sent);
        let summary = plans.check_unpruned(turn, &definition, &pinned, || ()).await?;
        if let Some((input, rows)) = summary.first_rows.clone().filter(|&(input, _)| scopes[input].1 == Origin::Here) {
            let mut files = std::mem::take(&mut pinned[input].files);
            let shorten = move |root: &str| baton_connectors::keep_rows(root, &mut files, rows).map(|it| (files, it));
            let shortened = pinning::root_of(root, &paths[input]).with(shorten).await;
            (pinned[input].files, definition.is_offset_pruned) =
                shortened.map_err(|error| pinning::refusal(&paths[input], &error, Origin::Here, data))?;
        }
        let (earlier, reaches) = (vec![None; paths.len()], Reach::of_inputs(&summary));
        let pinning = Pinning { plans, root, paths: &paths, earlier: &earlier, reaches: &reaches, table_bytes };
        let summary = pinning.pin(&mut definition, &mut pinned, scopes, summary, &mut cleared).await?;
        definition.drop_values(&summary);

        let mut demand = demand::demand(request, &summary, tuning, &inputs.fleet.known());
        // Queries that prepare no table would all seem to share theirs, and wait for each other.
        (demand.tables, demand.kind) = (demand.tables.then(demand.data), baton_protocol::admission::Kind::Query);
        demand.may_narrow = false;
        let read = definition.inputs.iter().zip(&summary.inputs_read).filter(|(_, is_read)| **is_read);
        let page = summary.first_rows.as_ref().filter(|_| definition.is_offset_pruned).map(|(_, rows)| rows.end);
        let rows = read.map(|(input, _)| input.rows).sum::<u64>().min(page.unwrap_or(u64::MAX));
        // Nothing needs a second copy.
        if request.workers.map_or(rows < 2 * tuning.rows_per_worker, |workers| workers <= 1) {
            demand.workers = 1;
        }
        let submission = Self {
            definition,
            inputs: pinned,
            rows: summary.rows,
            demand,
            footprint_bytes: summary.footprint_bytes,
            columns: summary.columns.clone(),
            tables: summary.tables.clone(),
            inheritance: Inheritance::default(),
            refreshed_for: None,
            groups: Groups::Unknown,
            places: None,
            nonce: 0,
        };
        Ok((submission, summary, cleared.sources))
    }
}

impl Plans {
    /// Checks the request's workflow against the inputs as the workers see them, and pins nothing.
    pub async fn outline(
        &self,
        inputs: &Arc<Inputs>,
        table_bytes: u64,
        request: &Submit,
        mut captor: impl Captor,
    ) -> Result<Outline, Refusal> {
        let turn = Turn::brief(&request.owner, &request.id);
        let needs = self.needs(turn, &request.workflow, &crate::sent_models::names(&request.models, None)).await?;
        let params = needs.params(&request.params)?;
        let (paths, root) = (needs.paths(&params)?, DataRoot { inputs, name: &request.data, turn });
        let mut cleared = Cleared::by_names(captor.clearance(), &request.data, &paths)?;
        paths.iter().filter(|it| it.spec.is_captured()).for_each(|input| captor.announce(&input.spec, None));
        let (surveys, _) =
            pinning::survey(root, (&paths, &request.models), |_| None, table_bytes, captor, &mut cleared).await?;
        let (workflow, data) = (request.workflow.clone(), request.data.clone());
        let define = move || Definition::new(&workflow, &data, params, &paths, surveys);
        let (definition, _) = self.dry_runs.run(turn, define).await?;
        self.check(turn, &definition, || ()).await?;
        self.dry_runs.run(turn, move || crate::dry_run::outline(definition)).await
    }
}

/// The input and its rows, if the graph is that of a query which any so many rows of one input would answer.
pub(crate) fn first_rows(graph: &Graph) -> Option<(usize, Range<u64>)> {
    let (input, node) = page(graph)?;
    let Relation::Top(_, top) = &graph.nodes[node].relation else { return None };
    let (start, rows) = (top.skip as u64, top.limit.map_or(u64::MAX, |limit| limit.max(1) as u64));
    Some((input, start..start.saturating_add(rows)))
}

/// For such a query whose input has been pruned to those rows.
pub(crate) fn drop_offset(graph: &mut Graph) {
    let (_, node) = page(graph).expect("the query is the same as before its input was pruned");
    if let Relation::Top(_, top) = &mut graph.nodes[node].relation {
        top.skip = 0;
    }
}

/// Its input, and the node of its `LIMIT` and `OFFSET`.
fn page(graph: &Graph) -> Option<(usize, usize)> {
    let past_projections = |mut node: usize| {
        while let Relation::Project(input, _) = graph.nodes[node].relation {
            node = input;
        }
        node
    };
    let sink = graph.sinks.first().filter(|sink| sink.answer.is_some() && graph.state.is_empty())?;
    let node = past_projections(sink.from);
    let Relation::Top(rows, top) = &graph.nodes[node].relation else { return None };
    let Relation::Input(input) = graph.nodes[past_projections(*rows)].relation else { return None };
    (top.written_keys == 0).then_some((input, node))
}
