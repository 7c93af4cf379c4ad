//! Marks the files and row groups of a manifest in which no row can pass the input's [`Filter`].
//!
//! The cheapest evidence comes first: partition values, then a table's log, and then the footers of the files that are left.

use std::collections::BTreeSet;

use baton_types::{Bounds, ColumnBounds, Filter, Pruned};

use crate::{
    File, InputError, InputSpec, Snapshot,
    error::Result,
    file::{KeptGroups, Layout, Selection, fingerprint},
    format::{Opener, parquet, parquet::Footer},
    parallel,
    source::{self, Source, table::pins::pin_objects},
    split::scale,
};

/// The footers of so many files are read first, from all over the input. If they exclude nothing, no others are.
const SAMPLE_FILES: usize = 256;

/// Applies the `spec`'s filter to the files that are still read, and brings the snapshot's facts into line with those that are left.
pub fn prune(root: &str, spec: &InputSpec, snapshot: &mut Snapshot) -> Result<(), InputError> {
    prune_and(root, spec, snapshot, false)
}

/// The same, and if they are a table's in a bucket, pins each to its ETag.
pub fn prune_and_pin(root: &str, spec: &InputSpec, snapshot: &mut Snapshot) -> Result<(), InputError> {
    prune_and(root, spec, snapshot, snapshot.is_table_in_bucket())
}

fn prune_and(root: &str, spec: &InputSpec, snapshot: &mut Snapshot, pins: bool) -> Result<()> {
    let mut files = std::mem::take(&mut snapshot.files);
    let (mut kept, mut bounds) = (Vec::new(), ColumnBounds::new());
    if spec.filter != Filter::ALWAYS && !spec.is_model {
        let source = source::open(files.first().map_or(root, |file| file.root_or(root)))?;
        let pruning = Pruning { root, source: &*source, spec, snapshot, columns: spec.filter.columns() };
        kept = pruning.by_partitions(&mut files);
        bounds = kept.iter().cloned().reduce(together).unwrap_or_default();
        if kept.iter().any(|known| known.len() < pruning.columns.len()) {
            pruning.by_log(&mut files)?;
            kept.extend(pruning.by_footers(&mut files)?);
            if pruning.has_used_statistics(&files) {
                pruning.columns.iter().for_each(|&column| _ = bounds.entry(column).or_default());
            }
        }
    }
    for file in &files {
        if let Selection::Unreadable(cause) = &file.part.selection {
            return Err(InputError::damaged(&file.path, cause));
        }
    }
    let all_rows = snapshot.rows.saturating_add(snapshot.pruned.rows);
    let before = std::mem::replace(&mut snapshot.pruned, count(&files, all_rows, &spec.filter));
    snapshot.partition_bounds = bounds;
    snapshot.rows = all_rows - snapshot.pruned.rows;
    let ends = ends(&files).filter(|_| snapshot.pruned != before && snapshot.pruned.files + before.files > 0);
    let mut guess = |ends: Vec<File>| _ = guess_again(root, spec, snapshot, &ends);
    match ends {
        // Each waits for the bucket.
        Some(ends) if pins => parallel::beside(|| guess(ends), || pin_objects(root, &mut files))?,
        Some(ends) => guess(ends),
        None if pins => pin_objects(root, &mut files)?,
        None => {}
    }
    if snapshot.pruned.rows > 0 {
        parquet::guess_from_bounds(snapshot, &kept);
    }
    if snapshot.pruned.files > 0 {
        // The more files two subsets have in common, the likelier it is that their least is the same.
        let hashes =
            files.iter().filter(|file| !file.is_pruned()).map(|it| fingerprint((snapshot.lineage(), &it.path)));
        snapshot.affinity = hashes.min().unwrap_or(snapshot.lineage());
    }
    snapshot.files = files;
    Ok(())
}

/// Keys grow with time, so a few days have few of them. By the whole input's, a join of two subsets would seem to drop most rows.
fn guess_again(root: &str, spec: &InputSpec, snapshot: &mut Snapshot, ends: &[File]) -> Option<()> {
    let source = source::open(ends[0].root_or(root)).ok()?;
    parquet::guess_from_ends(snapshot, spec, &Opener::Store(source.store()?), ends);
    Some(())
}

/// The first and the last of the files that are left.
fn ends(files: &[File]) -> Option<Vec<File>> {
    let place = |file: &&File| {
        // So that day 999 comes before day 1000.
        let values = file.part.partition.iter().map(|(_, value)| (value.as_ref().map(String::len), value.clone()));
        (Vec::from_iter(values), file.commit())
    };
    let left = files.iter().filter(|file| !file.is_pruned() && matches!(file.layout, Layout::RowGroups { .. }));
    let mut ends = vec![left.clone().min_by_key(place)?.clone(), left.max_by_key(place)?.clone()];
    ends.dedup();
    Some(ends)
}

struct Pruning<'a> {
    root: &'a str,
    source: &'a dyn Source,
    spec: &'a InputSpec,
    snapshot: &'a Snapshot,
    /// Those that the filter tests.
    columns: BTreeSet<usize>,
}

impl Pruning<'_> {
    /// Gives what is known of the partitions that are left.
    fn by_partitions(&self, files: &mut [File]) -> Vec<ColumnBounds> {
        let mut kept = Vec::new();
        for partition in files.chunk_by_mut(|one, other| one.part.partition == other.part.partition) {
            let known = self.of_partition(&partition[0]);
            match self.spec.filter.may_pass(&known) {
                true => kept.push(known),
                false => partition.iter_mut().for_each(|file| file.part.selection = Selection::Nothing),
            }
        }
        kept
    }

    /// Whether anything is excluded of a partition that is left.
    fn has_used_statistics(&self, files: &[File]) -> bool {
        files.chunk_by(|one, other| one.part.partition == other.part.partition).any(|partition| {
            partition.iter().any(|file| file.part.selection != Selection::All)
                && self.spec.filter.may_pass(&self.of_partition(&partition[0]))
        })
    }

    fn of_partition(&self, file: &File) -> ColumnBounds {
        let schema = self.snapshot.schema();
        let of_column = |&column: &usize| {
            let field = schema.fields().get(column)?;
            let value = source::constant_in(file, field, self.spec, &self.snapshot.mapping).ok()??;
            Some((column, Bounds::of_constant(&value)))
        };
        self.columns.iter().filter_map(of_column).collect()
    }

    /// A manifest has no statistics, as they are values of rows and ten times its size. So the log is read again.
    fn by_log(&self, files: &mut [File]) -> Result<()> {
        let Some(table) = &self.snapshot.table else { return Ok(()) };
        let (spec, mut marked) = (InputSpec { version: Some(table.version), ..self.spec.clone() }, Vec::new());
        let again = unless_lasting(source::survey(self.root, &spec, &mut marked))?;
        // The filter goes by position, and an Iceberg table's columns can change without a new snapshot.
        let has_same_columns =
            |again: &source::Survey| again.mapping == *self.snapshot.mapping && again.schema == *self.snapshot.schema();
        if again.is_some_and(|again| again.table.as_ref() == Some(table) && has_same_columns(&again)) {
            let excluded = BTreeSet::from_iter(marked.iter().filter(|file| file.is_pruned()).map(|file| &file.path));
            let files = Vec::from_iter(files.iter_mut().filter(|it| !it.is_pruned() && excluded.contains(&it.path)));
            let contradicted = parallel::map(&files, 32, |file| self.footer_contradicts_log(file));
            for (file, is_contradicted) in files.into_iter().zip(contradicted) {
                if !is_contradicted? {
                    file.part.selection = Selection::Nothing;
                }
            }
        }
        Ok(())
    }

    /// Whether a file that the log excludes has statistics of its own which let rows pass. In a bucket it is not looked at.
    fn footer_contradicts_log(&self, file: &File) -> Result<bool> {
        let Some(store) = self.source.store().filter(|store| !store.is_remote()) else { return Ok(false) };
        let (_, passing) = unless_lasting(self.judge(&Opener::Store(store), file))?.unwrap_or_default();
        let is_told = |known: &ColumnBounds| {
            self.columns
                .iter()
                .all(|column| known.get(column).is_some_and(|it| it.least.is_some() || !it.may_have_values))
        };
        Ok(passing.iter().any(is_told))
    }

    /// Gives what is known of the row groups that are left, as far as they have been looked at.
    fn by_footers(&self, files: &mut [File]) -> Result<Vec<ColumnBounds>> {
        let Some(opener) = self.source.store().map(Opener::Store) else { return Ok(Vec::new()) };
        let has_footer = |&at: &usize| !files[at].is_pruned() && matches!(files[at].layout, Layout::RowGroups { .. });
        let all = Vec::from_iter((0..files.len()).filter(has_footer));
        let spread = all.iter().step_by(all.len().div_ceil(SAMPLE_FILES).max(1));
        let sample = BTreeSet::from_iter(spread.chain(all.last()).copied());
        let (first, rest): (Vec<usize>, _) = all.iter().partition(|at| sample.contains(at));
        let mut kept = Vec::new();
        for round in [first, rest] {
            let judged = opener.map(&round, 32, |&at| unless_lasting(self.judge(&opener, &files[at])));
            for (&at, judged) in round.iter().zip(judged) {
                let Some((selection, known)) = judged? else { continue };
                files[at].part.selection = selection;
                kept.extend(known);
            }
            if round.iter().all(|&at| files[at].part.selection == Selection::All) {
                break;
            }
        }
        Ok(kept)
    }

    fn judge(&self, opener: &Opener, file: &File) -> Result<(Selection, Vec<ColumnBounds>)> {
        let footer = Footer::read_with_statistics(&*opener.open(file)?)?;
        let (groups, schema, partition) =
            (footer.metadata.row_groups(), self.snapshot.schema(), self.of_partition(file));
        let mut known = vec![partition.clone(); groups.len()];
        for &column in self.columns.iter().filter(|column| !partition.contains_key(column)) {
            let Some(field) = schema.fields().get(column) else { continue };
            let position = source::position_in(&footer, field, column, &self.snapshot.mapping);
            let bounds = position.and_then(|position| footer.bounds(position, field.data_type()));
            known.iter_mut().zip(bounds.into_iter().flatten()).for_each(|(known, it)| drop(known.insert(column, it)));
        }
        let passing = known.into_iter().enumerate().filter(|(_, known)| self.spec.filter.may_pass(known));
        let (positions, known): (Vec<usize>, _) = passing.unzip();
        let selection = match positions.iter().map(|&group| groups[group].num_rows() as u64).sum() {
            rows if rows == footer.rows => Selection::All,
            0 => Selection::Nothing,
            rows => {
                let (footer, all_rows, all_groups) = (footer.digest(), footer.rows, groups.len());
                Selection::Groups(KeptGroups { footer, positions, rows, all_groups, all_rows }.into())
            }
        };
        Ok((selection, known))
    }
}

fn together(one: ColumnBounds, other: ColumnBounds) -> ColumnBounds {
    one.into_iter().filter_map(|(column, bounds)| Some((column, bounds.with(other.get(&column)?)))).collect()
}

/// What cannot be read excludes nothing, and the run will say what is wrong with it.
fn unless_lasting<T>(outcome: Result<T>) -> Result<Option<T>> {
    outcome.map(Some).or_else(|error| if error.is_transient() { Err(error) } else { Ok(None) })
}

fn count(files: &[File], all_rows: u64, filter: &Filter) -> Pruned {
    let all_bytes = files.iter().map(|file| file.bytes).sum();
    let mut pruned =
        Pruned { filter: fingerprint(filter) as u64, all_files: files.len() as u64, all_bytes, ..Pruned::default() };
    for file in files {
        let rows = match &file.part.selection {
            Selection::All | Selection::Unreadable(_) => continue,
            Selection::Groups(kept) => {
                pruned.row_groups += (kept.all_groups - kept.positions.len()) as u64;
                scale(file.part.live(kept.all_rows), kept.all_rows - kept.rows, kept.all_rows)
            }
            Selection::Nothing => {
                pruned.files += 1;
                file.part.rows.map_or_else(|| scale(all_rows, file.bytes, all_bytes), |rows| file.part.live(rows))
            }
        };
        pruned.rows = pruned.rows.saturating_add(rows).min(all_rows);
        pruned.bytes += file.bytes - file.read_bytes();
    }
    if pruned.files + pruned.row_groups == 0 { Pruned::default() } else { pruned }
}
