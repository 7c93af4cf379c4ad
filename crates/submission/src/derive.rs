//! A submission that has its inputs from another, as they were fixed there: that of a fork, a scratch run, a sweep or a refresh.

use std::collections::BTreeSet;

use baton_connectors::{File, InputSpec, Snapshot};
use baton_host::Turn;
use baton_inputs::{DataRoot, Origin, Surveyed, survey_input};
use baton_protocol::{
    Version,
    access::Sources,
    params::Params,
    view::{Refusal, Submit},
};
use baton_sql::{InputPath, fill_path};
use baton_types::{DeclaredColumn, Service};

use crate::{Definition, KeptTypes, PinnedInput, Plans, Submission, Summary, dry_run::Needs, reach::Reach};

/// Before it, a pin could have wrong partition values, take a stored column for a missing one, or hold a misread model or
/// PostgreSQL value.
const FIRST_EDITION_WITH_SOUND_PINS: u32 = 3;

/// What a submission is derived from.
pub struct Basis<'a> {
    /// The submission whose inputs it takes over.
    pub parent: &'a Submission,
    /// What that one has read.
    pub sources: &'a Sources,
    /// The inputs that are fixed anew instead.
    pub refresh: &'a [String],
    /// The version that it goes on from. With 0 it reads the batches that were fixed at submission.
    pub base: Version,
    /// If the parent itself began after that version: the inputs for which it began with a cut of their topics.
    pub first_cuts: Option<Vec<String>>,
    /// See [`Definition::kept_types`]. Left out, they are the parent's.
    pub kept_types: Option<KeptTypes>,
    /// See [`Definition::queries`]. Likewise.
    pub queries: Option<Vec<String>>,
    /// For a refresh: each input's [accepted columns](baton_connectors::Snapshot::accepted_columns). Otherwise it is empty.
    pub columns: Vec<Vec<String>>,
}

impl Basis<'_> {
    /// Refuses `paths` unless each of the parent's `old` ones is refreshed, or can be taken over.
    fn check_refresh(&self, old: &[InputPath], paths: &[InputPath]) -> Result<(), Refusal> {
        if let Some(name) = self.refresh.iter().find(|name| paths.iter().all(|input| input.name != **name)) {
            if self.parent.definition.sent_models.contains(name) {
                let advice = format!("send another with `--model {name}=FILE`");
                return Err(Refusal::Invalid(format!(
                    "the model `{name}` was sent, and has no path to be read from; {advice}"
                )));
            }
            let names = Vec::from_iter(paths.iter().map(|input| input.name.as_str())).join(", ");
            return Err(Refusal::Invalid(format!("there is no input `{name:.128}` to refresh; there are: {names}")));
        }
        let is_kept = |at: usize| self.is_kept(old, at, paths);
        if let Some(InputPath { name, .. }) =
            (0..old.len()).find(|&at| !is_kept(at) && !self.refresh.contains(&old[at].name)).map(|at| &old[at])
        {
            return Err(Refusal::Invalid(format!(
                "a fork keeps its parent's input `{name}` as it was written; to change it, add `--refresh {name}`"
            )));
        }
        if self.parent.definition.edition < FIRST_EDITION_WITH_SOUND_PINS {
            let pins = old.iter().zip(self.parent.inputs.iter().zip(&self.parent.definition.inputs));
            let unsound = pins.filter(|(old, (input, snapshot))| {
                !old.is_stream && !self.refresh.contains(&old.name) && says_more_than_its_files(old, input, snapshot)
            });
            let options = Vec::from_iter(unsound.map(|(old, _)| format!("--refresh {}", old.name))).join(" ");
            if !options.is_empty() {
                return Err(Refusal::Invalid(format!(
                    "the parent's release may have misread some of its inputs; add `{options}`"
                )));
            }
        }
        Ok(())
    }

    fn is_kept(&self, old: &[InputPath], at: usize, paths: &[InputPath]) -> bool {
        paths.iter().any(|new| keeps(new, &old[at], &self.parent.definition.inputs[at]))
    }

    /// For each of `paths`, the position of the input of the parent that it takes over, if any. The parent has these `old` paths.
    pub(crate) async fn inherited(
        &self,
        root: DataRoot<'_>,
        old: &[InputPath],
        paths: &[InputPath],
    ) -> Result<Vec<Option<usize>>, Refusal> {
        self.check_refresh(old, paths)?;
        let mut positions = Vec::new();
        for new in paths {
            let mut position = old.iter().position(|old| old.name == new.name);
            if self.refresh.contains(&new.name) {
                // A stream's later batches can be read anew although the first, which only gives the columns, is gone.
                let is_gone = self.base > 0
                    && new.spec.path.contains("{iteration}")
                    && position.is_some_and(|at| self.is_kept(old, at, paths))
                    && survey_input(root, &new.spec).await.is_err_and(|error| !error.is_transient());
                position = position.filter(|_| is_gone);
            }
            positions.push(position);
        }
        Ok(positions)
    }

    /// The parent's input at this position, in place of a new survey. It is pruned anew.
    pub(crate) fn surveyed(&self, position: usize, spec: &InputSpec) -> Surveyed {
        let (input, mut snapshot) = (&self.parent.inputs[position], self.parent.definition.inputs[position].clone());
        snapshot.files = [&input.files[..], &input.pruned.files()].concat();
        snapshot.captured = input.captured.clone();
        let mut scope = input.scope.clone();
        // A first batch that only gives the columns may be long gone.
        scope.omitted.retain(|_| self.base == 0 || !input.is_stream());
        (snapshot.redeclared(spec), scope, Origin::Inherited)
    }

    /// Widens the `reaches` of the workflow with this `summary` to the parent's, where pruning anew could only fail: it looks at
    /// files that may have changed or gone.
    pub(crate) fn keep_pins(&self, reaches: &mut [Reach], summary: &Summary, inherited: &[Option<usize>]) {
        for ((reach, is_read), old) in reaches.iter_mut().zip(&summary.inputs_read).zip(inherited) {
            let Some(old) = old.map(|old| &self.parent.inputs[old]) else { continue };
            if !is_read {
                *reach = Reach::of(&old.scope);
            } else if old.copy.is_some() {
                reach.widen(Reach::of(&old.scope));
            }
        }
    }

    /// Like [`Self::finish`], it names every field, so that a new one is not forgotten.
    pub(crate) fn shape(&self, derived: &mut Definition) {
        // See `params`, `surveyed` and `sent_models::names`. The request has the workflow and the data root.
        let Definition {
            kept_types,
            queries,
            question: _,
            is_offset_pruned: _,
            edition: _,
            params: _,
            inputs: _,
            sent_models: _,
            workflow: _,
            data: _,
        } = &self.parent.definition;
        derived.kept_types = self.kept_types.as_ref().unwrap_or(kept_types).clone();
        derived.queries = self.queries.as_ref().or(queries.as_ref()).cloned();
        derived.inputs.iter_mut().zip(&self.columns).for_each(|(input, names)| input.accept_columns(names));
    }

    /// The last step, for a submission whose inputs are [`Self::inherited`] so.
    pub(crate) fn finish(&self, derived: &mut Submission, inherited: &[Option<usize>]) {
        let Submission {
            inputs,
            rows,
            demand,
            // See `shape`.
            definition: _,
            // These name files of a run, and are handed over with them.
            inheritance: _,
            refreshed_for: _,
            // These are worked out anew.
            footprint_bytes: _,
            columns: _,
            tables: _,
            groups: _,
            places: _,
            nonce: _,
        } = self.parent;
        for (input, old) in derived.inputs.iter_mut().zip(inherited) {
            let Some(old) = old.map(|old| &inputs[old]) else { continue };
            // See `surveyed`. The workflow has the period of refreshes.
            let PinnedInput { scope, files, copy, copy_until, pruned: _, captured: _, refresh: _, is_inherited: _ } =
                old;
            let is_covered = || BTreeSet::from_iter(&input.files).is_subset(&files.iter().collect());
            (input.copy, input.copy_until, input.is_inherited) = (copy.filter(|_| is_covered()), *copy_until, true);
            if input.is_stream() {
                // A batch's digest depends on the columns that are pinned, and is to be compared with the parent's.
                input.scope.omitted.retain(|column| scope.omitted.contains(column));
            }
        }
        if derived.rows == *rows {
            // Only as many workers find all that their parent's have prepared.
            (derived.demand.workers, derived.demand.may_narrow) = (demand.workers, demand.may_narrow);
        }
    }
}

impl Plans {
    /// The inputs of the `parent` to which the parameters of a `request` that is derived from it give another path.
    pub async fn moved_inputs(&self, parent: &Definition, request: &Submit) -> Result<Vec<String>, Refusal> {
        let turn = Turn::brief(&request.owner, &request.id);
        let sent = request.models.keys().chain(&parent.sent_models).cloned().collect();
        let old = self.needs(turn, &parent.workflow, &parent.sent_models).await?;
        let new = self.needs(turn, &request.workflow, &sent).await?;
        let params = params(&new, Some(parent), request)?;
        let is_kept =
            |input: &InputPath| new.paths.iter().any(|it| (&it.name, &it.spec.path) == (&input.name, &input.spec.path));
        let is_moved =
            |input: &InputPath| moves(input, &parent.params, &params) && !request.models.contains_key(&input.name);
        let moved = old.paths.iter().filter(|input| is_kept(input) && is_moved(input));
        Ok(moved.map(|input| input.name.clone()).collect())
    }
}

/// All the parameters of a request. Those that it does not set have the `parent`'s values, if there is one.
pub(crate) fn params(needs: &Needs, parent: Option<&Definition>, request: &Submit) -> Result<Params, Refusal> {
    let mut settings = parent.map(|parent| parent.params.clone()).unwrap_or_default();
    settings.retain(|name, _| needs.defaults.contains_key(name));
    settings.extend(request.params.clone());
    needs.params(&settings)
}

/// Whether an input, as it is written, has one path with the `old` parameters and another with the `new`.
pub(crate) fn moves(input: &InputPath, old: &Params, new: &Params) -> bool {
    let path = match &input.spec.service {
        None => &input.spec.path,
        Some(Service::Sent { in_place_of, .. }) => in_place_of,
        Some(_) => return false,
    };
    fill_path(path, old) != fill_path(path, new)
}

/// Whether the `new` input can take over the snapshot of the `old`. It may add to `columns` and `optional`, and a stream
/// may say how its dates and numbers are written.
fn keeps(new: &InputPath, old: &InputPath, snapshot: &Snapshot) -> bool {
    let (mut added, spec) = (old.spec.clone(), &new.spec);
    let is_kept = |old: &DeclaredColumn| {
        // The files that fit a strict type are read alike without that.
        spec.columns.contains(old) || spec.columns.contains(&DeclaredColumn { is_strict: false, ..old.clone() })
    };
    if spec.service.is_none() && added.columns.iter().all(is_kept) && snapshot.takes(spec) {
        added.columns.clone_from(&spec.columns);
    }
    if added.optional.iter().all(|it| spec.optional.contains(it)) {
        added.optional.clone_from(&spec.optional);
    }
    if new.is_stream {
        added.csv.date_format = added.csv.date_format.or(spec.csv.date_format.clone());
        added.csv.decimal = added.csv.decimal.or(spec.csv.decimal);
    }
    (&new.name, spec, new.refresh) == (&old.name, &added, old.refresh)
}

/// Whether the pin has partition values, a model or a database's rows, or says how its files' columns are found.
fn says_more_than_its_files(path: &InputPath, input: &PinnedInput, snapshot: &Snapshot) -> bool {
    input.files.iter().chain(&*input.pruned.files()).any(File::is_in_partition)
        || !snapshot.mapping.is_by_name()
        || path.spec.is_model
        || path.spec.service.is_some()
}

#[cfg(test)]
mod tests {
    use std::{fs, path::Path};

    use baton_protocol::{admission::Demand, review::Tables, stored, view::EmptyTables};
    use baton_sql::Workflow;

    use super::*;

    const WORKFLOW: &str = "
inputs:
  plain: plain.csv
  parted: parted/
  uneven: uneven/
  rates: {postgres: {connection: claims, table: rates}}
  today: days/{iteration}/
loop: {iterations: 2}
steps: {s: SELECT k FROM plain}
sinks: {out: {from: s}}
";
    const FILES: [(&str, &str); 6] = [
        ("plain.csv", "k\n1\n"),
        ("parted/year=2024/a.csv", "k\n1\n"),
        ("uneven/a.csv", "k,extra\n1,2\n"),
        ("uneven/b.csv", "k\n3\n"),
        ("days/1/year=2024/a.csv", "k\n1\n"),
        ("days/1/_SUCCESS", ""),
    ];

    /// The submission as that edition has stored it. The database's table has the pin of a plain file.
    fn parent(root: &Path, paths: &[InputPath], edition: u32) -> Submission {
        let root = root.to_str().unwrap();
        let file_of = |input: &InputPath| if input.spec.is_captured() { &paths[0] } else { input }.spec.clone();
        let pins = paths.iter().map(|input| baton_connectors::look_at(root, &file_of(input))).collect::<Vec<_>>();
        pins.iter().for_each(|pin| _ = pin.as_ref().unwrap());
        let (definition, inputs) = Definition::new(WORKFLOW, root, Params::default(), paths, pins).unwrap();
        let (analyst, data, tables, work) = Default::default();
        let submission = Submission {
            definition: Definition { edition, ..definition },
            inputs,
            rows: 1,
            demand: Demand {
                analyst,
                data,
                tables,
                bytes: 0,
                workers: 1,
                work,
                has_priority: false,
                measured_bytes: None,
                may_narrow: false,
                kind: Default::default(),
            },
            footprint_bytes: 0,
            columns: EmptyTables { state: Vec::new(), sinks: Vec::new() },
            tables: Tables { state: Vec::new(), sinks: Vec::new(), steps: Vec::new() },
            inheritance: Default::default(),
            refreshed_for: None,
            groups: Default::default(),
            places: None,
            nonce: 0,
        };
        stored::decode(&stored::encode(&submission)).unwrap()
    }

    #[test]
    fn a_fork_must_refresh_the_pins_that_an_old_edition_may_have_misread() {
        let (root, paths) = (tempfile::tempdir().unwrap(), Workflow::parse(WORKFLOW).unwrap().inputs().to_vec());
        for (path, rows) in FILES.map(|(path, rows)| (root.path().join(path), rows)) {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, rows).unwrap();
        }
        let asked_for = |edition, refresh: &[&str]| {
            let (parent, sources) = (&parent(root.path(), &paths, edition), &Sources::default());
            let refresh = &Vec::from_iter(refresh.iter().map(|&name| name.into()));
            let basis = Basis {
                parent,
                sources,
                refresh,
                base: 1,
                first_cuts: None,
                kept_types: None,
                queries: None,
                columns: vec![],
            };
            let refusal = basis.check_refresh(&paths, &paths).err()?;
            Some(refusal.to_string().split('`').nth(1).unwrap().to_owned())
        };
        for edition in [0, 1, 2] {
            assert_eq!(asked_for(edition, &[]).unwrap(), "--refresh parted --refresh uneven --refresh rates");
            assert_eq!(asked_for(edition, &["parted", "rates"]).unwrap(), "--refresh uneven");
            assert_eq!(asked_for(edition, &["parted", "uneven", "rates"]), None);
        }
        assert_eq!([3, 4, crate::EDITION].map(|edition| asked_for(edition, &[])), [None, None, None]);
    }
}
