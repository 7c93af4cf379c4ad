//! A submitted workflow with its pinned inputs.

use std::{collections::BTreeSet, sync::Arc};

use baton_connectors::{File, InputError, InputSpec, Snapshot};
use baton_host::Turn;
use baton_inputs::{DataRoot, InputScope, Inputs};
use baton_plan::Graph;
use baton_protocol::{
    Digest, Version,
    access::Sources,
    admission::Demand,
    batch_digests::InheritedBatches,
    checkpoint::RunKey,
    codec,
    params::Params,
    real_places::RealPlaces,
    review::Tables,
    sent_models::SentModels,
    stored::{Stored, format8},
    view::{Diagnostic, EmptyTables, Refusal, Submit},
};
use baton_sandbox::Supervisor;
use baton_sql::{InputFacts, InputPath, Outline, Workflow};
use serde::{Deserialize, Serialize};

use crate::{
    Basis, Captor, EDITION, KeptTypes, Plans, PrunedFiles, Summary, Tuning, demand, derive,
    dry_run::{self, VettedPredicates},
    filters,
    pinning::{self, Pinning},
    reach::Reach,
    sent_models,
    sources::{Cleared, Groups},
};

/// Checks a workflow against the inputs under the data root, as a submission would. `look_at` surveys one.
pub fn check(
    workflow: &str,
    data: &str,
    settings: &Params,
    models: &SentModels,
    look_at: impl Fn(&InputSpec) -> Result<Snapshot, InputError>,
) -> Result<Definition, Refusal> {
    let needs = dry_run::needs(workflow.into(), sent_models::names(models, None), None)?;
    let params = needs.params(settings)?;
    let paths = needs.paths(&params)?;
    let mut sent = sent_models::read(models, &paths)?;
    let surveys = paths.iter().map(|input| sent.remove(&input.name).unwrap_or_else(|| look_at(&input.spec))).collect();
    let (mut definition, inputs) = Definition::new(workflow, data, params, &paths, surveys)?;
    let summary = pinning::prune_here(&paths, &mut definition, inputs)?;
    definition.drop_values(&summary);
    Ok(definition)
}

/// All that it takes to plan a run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Definition {
    /// The workflow's text.
    pub workflow: String,
    /// The data root that its inputs' paths are relative to.
    pub data: String,
    /// The value of each of its parameters, also of those that have their defaults.
    #[serde(default)]
    pub params: Params,
    /// The [`EDITION`] of the release that accepted it.
    #[serde(default)]
    pub edition: u32,
    /// Without their files, which go only to the workers that read them.
    pub inputs: Vec<Snapshot>,
    /// The names of those that are models which came with its request, or with an ancestor's.
    #[serde(default)]
    pub sent_models: BTreeSet<String>,
    /// For a fork: the types of its parent's tables, where its parameters would change them.
    #[serde(default)]
    pub kept_types: KeptTypes,
    /// For a scratch run: the queries whose rows take the place of the sinks. See [`Workflow::asking`].
    #[serde(default)]
    pub queries: Option<Vec<String>>,
    /// For a query, which is never stored. See [`Workflow::answering`].
    #[serde(default)]
    pub question: Option<baton_sql::Question>,
    /// For a query: whether its input has been pruned to the rows of its `LIMIT`, so that its `OFFSET` is done with.
    #[serde(default)]
    pub is_offset_pruned: bool,
}

/// An input's files: all of them, or those of a stream's first batch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PinnedInput {
    /// Its path, and the columns that its pins may leave out.
    pub scope: InputScope,
    /// Those that are read, each with its digest.
    #[serde(with = "baton_connectors::by_column")]
    pub files: Vec<File>,
    /// Those that its filter has excluded.
    #[serde(default)]
    pub pruned: PrunedFiles,
    /// The name of the run's own copy of them, if it has one.
    #[serde(default)]
    pub(crate) copy: Option<Digest>,
    /// The last version that reads the copy, if a refresh has made it.
    #[serde(default)]
    pub(crate) copy_until: Option<Version>,
    /// After how many iterations it is fixed anew.
    #[serde(default)]
    pub refresh: Option<u64>,
    /// See [`Snapshot::captured`]. They are kept until the copy is made.
    #[serde(skip)]
    pub(crate) captured: Option<bytes::Bytes>,
    /// Whether its pins are another submission's. This too matters only until the copy is made.
    #[serde(skip)]
    pub(crate) is_inherited: bool,
}

/// A workflow that has passed its checks, with its inputs pinned. It is stored for as long as its run exists.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Submission {
    /// What is planned.
    pub definition: Definition,
    /// What is read, in the order of the workflow's inputs.
    pub inputs: Vec<PinnedInput>,
    /// About how many rows the run works on at a time.
    pub rows: u64,
    /// What the run asks of the scheduler.
    pub demand: Demand,
    /// See [`baton_optimizer::plan_with_footprint`].
    pub footprint_bytes: u64,
    /// The state tables and the sinks, without rows.
    pub columns: EmptyTables,
    /// What a reviewer is told of them.
    pub tables: Tables,
    /// What a fork has from its parent.
    #[serde(default)]
    pub inheritance: Inheritance,
    /// The version for which some of its inputs were fixed anew, unless it is the run's first submission.
    #[serde(default)]
    pub refreshed_for: Option<Version>,
    /// The groups of the client that made it. The run delivers only what they may read.
    #[serde(default, skip_serializing_if = "Groups::are_unknown")]
    pub groups: Groups,
    /// The places among the run's sources, if they are too many for its record.
    #[serde(default)]
    pub places: Option<RealPlaces>,
    /// Makes the digest of each submission its own.
    pub(crate) nonce: u64,
}

/// What a fork has from its parent, beside the inputs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Inheritance {
    /// An irreplaceable file of the fork, with the head of the checkpoint that it begins with.
    pub head: Option<Digest>,
    /// The state tables that have a user's rows in that checkpoint.
    pub given_state: Vec<String>,
    /// An irreplaceable file with the parent's [refreshes](baton_protocol::refreshes) for the fork's versions.
    #[serde(default)]
    pub refreshes: Option<Digest>,
    /// The run that has the copies of its inputs. A scratch run gets none of its own.
    pub lender: Option<RunKey>,
    /// Irreplaceable files with the parent's cuts of Kafka topics, each with its last version, in order.
    #[serde(default)]
    pub cuts: Vec<(Version, Digest)>,
    /// The digests of the batches that its ancestors have read in its versions.
    #[serde(default)]
    pub batches: Vec<InheritedBatches>,
    /// The parent's [uid](baton_protocol::record::Facts::submission).
    #[serde(default)]
    pub parent: Option<Digest>,
    /// The connections in which its delivery goes on from the parent's mark.
    #[serde(default)]
    pub marks: BTreeSet<String>,
    /// Whether an upgrade has stopped the parent, so that the fork takes its place.
    #[serde(default)]
    pub replaces_parent: bool,
    /// For a run of a sweep: a random number, which all runs with the same pins have.
    #[serde(default)]
    pub sweep: Option<u64>,
}

impl Stored for Submission {
    type Format8 = format8::Submission;

    const VERSION: u8 = 2;

    /// Both have the same fields.
    fn upgrade(old: baton_protocol::stored::Older<'_>) -> Result<Self, baton_protocol::codec::Malformed> {
        old.read()
    }
}

impl Definition {
    /// `pins` are those of the workflow's `paths`, in order. If one has failed, this makes a dry run.
    pub(crate) fn new(
        workflow: &str,
        data: &str,
        params: Params,
        paths: &[InputPath],
        pins: Vec<Result<Snapshot, InputError>>,
    ) -> Result<(Self, Vec<PinnedInput>), Refusal> {
        // That is not the workflow's error, and the client should try again.
        if let Some(Err(outage)) = pins.iter().find(|pin| matches!(pin, Err(InputError::Io { transient: true, .. }))) {
            return Err(Refusal::Unavailable(outage.to_string()));
        }
        let diagnostic = |(input, pin): (&InputPath, &Result<Snapshot, InputError>)| {
            Some(pinning::diagnostic(input, pin.as_ref().err()?, data))
        };
        let sent_models = BTreeSet::from_iter(paths.iter().filter(|it| it.spec.is_sent()).map(|it| it.name.clone()));
        let mut diagnostics: Vec<_> = paths.iter().zip(&pins).filter_map(diagnostic).collect();
        if !diagnostics.is_empty() {
            let mut known = Vec::from_iter(pins.into_iter().map(Result::ok));
            known.iter_mut().flatten().for_each(|input| input.files.clear());
            diagnostics.extend(dry_run::diagnostics(workflow.into(), sent_models, params, known));
            return Err(Refusal::Diagnostics(diagnostics));
        }
        let mut inputs: Vec<Snapshot> = pins.into_iter().flatten().collect();
        let take_files = |(input, snapshot): (&InputPath, &mut Snapshot)| PinnedInput {
            scope: InputScope { path: input.spec.path.clone(), ..InputScope::default() },
            pruned: PrunedFiles::default(),
            files: std::mem::take(&mut snapshot.files),
            copy: None,
            copy_until: None,
            refresh: input.refresh,
            captured: snapshot.captured.take(),
            is_inherited: false,
        };
        let pinned = paths.iter().zip(&mut inputs).map(take_files).collect();
        Ok((
            Self {
                workflow: workflow.into(),
                data: data.into(),
                params,
                edition: EDITION,
                inputs,
                sent_models,
                ..Self::default()
            },
            pinned,
        ))
    }

    /// Keeps only those ranges that plans need.
    pub(crate) fn drop_values(&mut self, summary: &Summary) {
        self.inputs.iter_mut().zip(&summary.ranges).for_each(|(input, ranges)| input.ranges = ranges.clone());
        self.inputs.iter_mut().for_each(Snapshot::forget_cells);
    }

    /// The key of whatever is made from it.
    pub fn digest(&self) -> Digest {
        Digest::of(&codec::encode(self))
    }

    /// The name of a worker's outage if its copy of these inputs is not the pinned one.
    pub fn outage_scope(&self) -> String {
        let fingerprints = self.inputs.iter().flat_map(|it| it.column_fingerprints.iter().chain([&it.fingerprint]));
        let inputs = Digest::of_parts(fingerprints.map(|fingerprint| fingerprint.to_le_bytes()));
        format!("{} ({inputs})", self.data)
    }

    /// Whether a worker with these outages cannot read the inputs.
    pub fn is_among(&self, outages: &[String]) -> bool {
        !outages.is_empty() && (outages.contains(&self.data) || outages.contains(&self.outage_scope()))
    }

    /// The length of the workflow's text.
    pub fn workflow_bytes(&self) -> usize {
        self.workflow.len() + self.question.as_ref().map_or(0, |question| question.sql.len())
    }

    /// Only for a workflow that was accepted. If this release can no longer parse it, the inputs are numbered.
    pub fn input_names(&self) -> Vec<String> {
        match Workflow::parse_with_models(&self.workflow, &self.sent_models) {
            Ok(workflow) => workflow.inputs().iter().map(|input| input.name.clone()).collect(),
            Err(_) => (1..=self.inputs.len()).map(|number| number.to_string()).collect(),
        }
    }

    /// In all inputs; of a stream, in its first batch.
    pub fn rows(&self) -> u64 {
        self.inputs.iter().map(|input| input.rows).sum()
    }

    /// Whether this release may compute it. Any other may mean something else here, or nothing.
    pub fn is_of_this_edition(&self) -> bool {
        self.edition == EDITION
    }

    /// Its YAML, with no query read yet. Only for a workflow that was accepted.
    pub fn parse(&self) -> Result<Workflow, Vec<Diagnostic>> {
        if let Some(question) = &self.question {
            return Workflow::answering(&self.workflow, &self.sent_models, &self.params, question);
        }
        let workflow = Workflow::parse_with_models(&self.workflow, &self.sent_models)?.with_params(&self.params);
        let workflow = workflow
            .with_kept_types(self.kept_types.schemas())
            .with_kept_zones(self.kept_types.keeps_zones(self.edition));
        Ok(if let Some(queries) = &self.queries { workflow.asking(queries) } else { workflow })
    }

    /// See [`Workflow::carried_columns`]. Only for a workflow that was accepted.
    pub fn carried_columns(&self) -> Result<Vec<Option<Vec<String>>>, Vec<Diagnostic>> {
        Ok(self.parse()?.carried_columns(&Vec::from_iter(self.inputs.iter().map(facts))))
    }

    /// What it makes. Only for a workflow that a dry run has compiled.
    pub fn outline(&self) -> Result<Outline, Vec<Diagnostic>> {
        self.parse()?.outline(&Vec::from_iter(self.inputs.iter().map(facts)))
    }

    /// Only for a workflow that a dry run has compiled.
    pub fn compile(&self) -> Result<Arc<Graph>, Vec<Diagnostic>> {
        let (workflow, facts) = (self.parse()?, Vec::from_iter(self.inputs.iter().map(facts)));
        let mut graph =
            workflow.compile_reporting(&Vec::from_iter(facts.iter().map(Some)), &|_| Supervisor::checkpoint())?;
        crate::objections::leave_out(&mut graph, &self.inputs);
        crate::text_uses::restrict_rules(&mut graph, &self.inputs);
        for (input, pinned) in graph.inputs.iter_mut().zip(&self.inputs) {
            (input.lineage, input.pruned, input.pruned_by) = (pinned.lineage(), pinned.pruned, pinned.pruned_by());
        }
        filters::drop_redundant(&mut graph, &Vec::from_iter(self.inputs.iter().map(|input| &input.partition_bounds)));
        if self.is_offset_pruned {
            crate::query::drop_offset(&mut graph);
        }
        Ok(Arc::new(Graph { predicates: Arc::new(VettedPredicates(workflow.predicates())), ..graph }))
    }
}

pub(crate) fn facts(input: &Snapshot) -> InputFacts {
    InputFacts {
        schema: input.schema(),
        projection: input.projection(),
        rows: input.rows,
        variety: input.variety.clone(),
        ranges: input.ranges.clone(),
        sorted_columns: input.sorted_columns.clone(),
        model: input.model.clone(),
        fingerprint: input.fingerprint,
        column_fingerprints: input.column_fingerprints.clone(),
    }
}

impl Submission {
    /// Pins the inputs and checks the workflow. This reads files. A worker has `table_bytes` of memory for tables.
    /// `may_compile` is called before the check has ended, if by then it is safe for any worker to compile the workflow.
    /// The pins also cover what it would read with any of the `other_params`.
    pub async fn new(
        plans: &Plans,
        inputs: &Arc<Inputs>,
        (tuning, table_bytes): (&Tuning, u64),
        (request, other_params): (&Submit, &[Params]),
        basis: Option<Basis<'_>>,
        mut captor: impl Captor,
        may_compile: impl FnOnce(&Definition),
    ) -> Result<(Self, Summary, Sources), Refusal> {
        let (host, turn) = (&plans.host, Turn::brief(&request.owner, &request.id));
        let needs = plans.needs(turn, &request.workflow, &sent_models::names(&request.models, basis.as_ref())).await?;
        let params = derive::params(&needs, basis.as_ref().map(|basis| &basis.parent.definition), request)?;
        let mut paths = needs.paths(&params)?;
        // No run of a sweep may begin unless all can.
        other_params.iter().try_for_each(|params| needs.paths(params).map(drop))?;
        let mut cleared = Cleared::by_names(captor.clearance(), &request.data, &paths)?;
        let root = DataRoot { inputs, name: &request.data, turn };
        let inherited = match &basis {
            Some(basis) => {
                cleared.sources.add(basis.sources)?;
                let Definition { workflow, sent_models, params, .. } = &basis.parent.definition;
                let old = plans.needs(turn, workflow, sent_models).await?.paths(params)?;
                let inherited = basis.inherited(root, &old, &paths).await?;
                basis.place_topics(&old, &mut paths);
                inherited
            }
            None => vec![None; paths.len()],
        };
        let parent = basis.as_ref().map(|basis| &basis.parent.definition).filter(|it| it.workflow == request.workflow);
        for (at, input) in paths.iter().enumerate().filter(|(at, it)| it.spec.is_captured() && inherited[*at].is_none())
        {
            captor.announce(&input.spec, parent.and_then(|parent| parent.inputs.get(at)));
        }
        let groups = Groups::Known(captor.clearance().groups.as_deref().map(Vec::from));
        let known = |position: usize| Some(basis.as_ref()?.surveyed(inherited[position]?, &paths[position].spec));
        let (pins, scopes) =
            pinning::survey(root, (&paths, &request.models), known, table_bytes, captor, &mut cleared).await?;
        // A fork is a new run, so what it reads anew gets the types that it has today.
        let parent = parent.filter(|_| basis.as_ref().is_some_and(|basis| basis.kept_types.is_none()));
        let has_moved =
            |at: usize| parent.is_some_and(|parent| derive::moves(&needs.paths[at], &parent.params, &params));
        let is_refreshed = |at: usize| inherited[at].is_none() && !has_moved(at);
        let earlier = Vec::from_iter((0..paths.len()).map(|at| parent?.inputs.get(at).filter(|_| is_refreshed(at))));
        let pins =
            pins.into_iter().enumerate().map(|(at, pin)| Ok(pin?.following(earlier[at], &paths[at].spec))).collect();
        let (workflow, data, listed) = (request.workflow.clone(), request.data.clone(), paths.clone());
        let define = move || Definition::new(&workflow, &data, params, &listed, pins);
        let (mut definition, mut inputs) = plans.dry_runs.run(turn, define).await?;
        basis.iter().for_each(|basis| basis.shape(&mut definition));
        let summary = plans.check_unpruned(turn, &definition, &inputs, || may_compile(&definition)).await?;
        let mut reaches = Reach::of_inputs(&summary);
        for params in other_params {
            let other = plans.check(turn, &Definition { params: params.clone(), ..definition.clone() }, || ()).await?;
            reaches.iter_mut().zip(Reach::of_inputs(&other)).for_each(|(reach, other)| reach.widen(other));
        }
        basis.iter().for_each(|basis| basis.keep_pins(&mut reaches, &summary, &inherited));
        let pinning = Pinning { plans, root, paths: &paths, earlier: &earlier, reaches: &reaches, table_bytes };
        let summary = pinning.pin(&mut definition, &mut inputs, scopes, summary, &mut cleared).await?;
        definition.drop_values(&summary);

        let Summary { rows, footprint_bytes, .. } = summary;
        let demand = demand::demand(request, &summary, tuning, &root.inputs.fleet.known());
        let (columns, tables, nonce) = (summary.columns.clone(), summary.tables.clone(), host.runtime.random());
        let inheritance = Inheritance::default();
        let mut submission = Self {
            definition,
            inputs,
            rows,
            demand,
            footprint_bytes,
            columns,
            tables,
            inheritance,
            refreshed_for: None,
            groups,
            places: None,
            nonce,
        };
        basis.iter().for_each(|basis| basis.finish(&mut submission, &inherited));
        Ok((submission, summary, cleared.sources))
    }
}
