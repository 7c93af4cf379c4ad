//! Runs an operator and its readers as one [vector program](baton_vector), with the state as its parameters.
//!
//! A **region** is a subtree of projections, look-ups, filters and aggregates. A join with a small table is unrolled into
//! it, and so are the windows over each row's pairs. The first batch is **traced**: that gives a [`Recipe`] for the columns
//! that the program reads, and the program for the way in which those are stored. Later batches and versions only
//! follow the recipe. A program never fails. If a batch fails a guard it goes to the operators, which are still in the tree.
//!
//! | module | what it is |
//! | --- | --- |
//! | `spec` | what is known of an operator before any row |
//! | `feed` | a column as the inputs and parameters of a program |
//! | `recipe` | the steps from a batch to those columns |
//! | `number` | SQL's arithmetic in a program's operations |
//! | `lower` | expressions as numbers |
//! | `copies` | totals and ranks of the pairs of one row |
//! | `sums` | aggregates whose groups are long runs |
//! | `results` | the rows that leave a region |
//! | `trace` | the walk over the operators |
//!
//! See journal/vector-programs.md.

mod copies;
mod feed;
mod lower;
mod number;
mod recipe;
mod results;
mod spec;
mod sums;
mod trace;

use std::sync::Arc;

use baton_columns::Batch;
use baton_vector::Workspace;

pub(crate) use self::{recipe::Matches, spec::FusionSpec};
use self::{
    recipe::{Bound, Recipe},
    sums::Sums,
    trace::{Trace, Tree},
};
use crate::{
    Result,
    lane::{Downstream, Node},
};

/// A smaller batch would not repay the start of a program.
const LEAST_ROWS: usize = 256;
/// A lane gives up once so many batches have failed or needed a new program, beyond a quarter of those that went well.
const MOST_SETBACKS: usize = 6;
/// A program of more operations gives way to other jobs between tiles.
const LONG_WORK: usize = 1000;

/// The place of a node: a position among some readers, then one among its readers, and so on.
type Path = Vec<usize>;

/// One lane's state of the region that begins at one operator.
pub(crate) struct Fusion {
    spec: Arc<FusionSpec>,
    tree: Option<Tree>,
    latest: Option<Arc<Trace>>,
    workspace: Workspace,
    sums: Sums,
    /// Whether no row has come since the latest punctuation.
    is_punctuated: bool,
    /// The only batch since then, which has all rows of its keys if another punctuation comes next.
    first: Option<Batch>,
    successes: usize,
    setbacks: usize,
}

impl Fusion {
    /// `None` if nothing is to be gained there.
    pub fn new(spec: &Arc<FusionSpec>) -> Option<Box<Self>> {
        let (tree, latest, workspace, sums, first, successes, setbacks) = Default::default();
        let spec = spec.is_worth_trying().then(|| spec.clone())?;
        Some(Box::new(Self { spec, tree, latest, workspace, sums, is_punctuated: true, first, successes, setbacks }))
    }

    /// Takes rows for the reader of `next` at this position, which is the region's first operator.
    pub fn push(&mut self, batch: Batch, root: usize, next: &mut Downstream) -> Result<()> {
        if !self.spec.needs_whole_keys {
            return self.run(batch, root, next);
        } else if std::mem::take(&mut self.is_punctuated) {
            self.first = Some(batch);
            return Ok(());
        }
        self.first.take().into_iter().chain([batch]).try_for_each(|batch| next.push_unfused(root, batch))
    }

    pub fn punctuate(&mut self, root: usize, next: &mut Downstream) -> Result<()> {
        self.is_punctuated = true;
        self.first.take().map_or(Ok(()), |first| self.run(first, root, next))
    }

    pub fn finish(&mut self, root: usize, next: &mut Downstream) -> Result<()> {
        self.first.take().map_or(Ok(()), |first| next.push_unfused(root, first))?;
        if self.successes + self.setbacks > 0 {
            self.spec.note_lane(self.successes > 0 && !self.has_given_up());
        }
        self.sums.flush(next)
    }

    fn has_given_up(&self) -> bool {
        self.setbacks > MOST_SETBACKS + self.successes / 4
    }

    fn run(&mut self, batch: Batch, root: usize, next: &mut Downstream) -> Result<()> {
        if batch.rows() < LEAST_ROWS || self.has_given_up() {
            return next.push_unfused(root, batch);
        }
        if let Some((trace, bound)) = self.trace(&batch, root, next)?
            && let Some(columns) = self.compute(&trace, &bound)
        {
            self.successes += 1;
            // The time so far is the first operator's.
            next.visit(&[root], &mut |_, _| Ok(()))?;
            for &(position, copies) in &trace.counts {
                next.count(position, copies.map(|it| it * batch.rows()));
                next.count_in_program(position, copies[0].max(1) * batch.rows());
            }
            self.sums.commit(&trace.sums, &bound, next)?;
            return trace.results.deliver(&columns, batch.rows(), next);
        }
        self.setbacks += 1;
        self.latest.take_if(|latest| latest.program.is_hopeful()).inspect(|_| self.spec.stop_hoping());
        next.push_unfused(root, batch)
    }

    /// The trace that suits `batch`, and its columns.
    fn trace(&mut self, batch: &Batch, root: usize, next: &mut Downstream) -> Result<Option<(Arc<Trace>, Bound)>> {
        let tree = self.tree.get_or_insert_with(|| Tree::new(next.reader(root), vec![root], next.iteration.is_last()));
        let (mut tried, mut others) = (Vec::<Arc<Recipe>>::new(), None);
        let mut candidate = self.latest.clone();
        loop {
            if let Some(trace) = candidate
                && let Some(bound) = trace.recipe.follow(batch, next)?
            {
                let suits =
                    |other: &Arc<Trace>| Arc::ptr_eq(&other.recipe, &trace.recipe) && other.forms == bound.feeds.forms;
                let found =
                    Some(trace.clone()).filter(suits).or_else(|| self.spec.traces(tree).into_iter().find(suits));
                if let Some(found) = found {
                    return Ok(Some((self.latest.insert(found).clone(), bound)));
                }
            }
            tried.extend(self.latest.iter().filter(|_| others.is_none()).map(|latest| latest.recipe.clone()));
            let others = others.get_or_insert_with(|| self.spec.traces(tree).into_iter().rev());
            candidate = others.find(|other| !tried.iter().any(|recipe| Arc::ptr_eq(recipe, &other.recipe)));
            let Some(trace) = &candidate else { break };
            tried.push(trace.recipe.clone());
        }
        self.setbacks += 1;
        let Some((trace, bound)) = Trace::new(tree, batch, next)? else {
            self.setbacks = usize::MAX / 2;
            return Ok(None);
        };
        Ok(Some((self.latest.insert(self.spec.remember(trace)).clone(), bound)))
    }

    /// Runs the program. Gives the columns of its results, unless a guard fails.
    fn compute(&mut self, trace: &Trace, bound: &Bound) -> Option<Vec<baton_columns::Column>> {
        let Trace { program, results, sums, .. } = trace;
        self.workspace.bind(program, &bound.feeds.parameters).then_some(())?;
        let mut narrow = results.begin(program, &self.workspace, bound.rows);
        self.sums.begin(sums, bound);
        let has_passed = self.workspace.run(program, &bound.feeds.inputs(), bound.rows, |tiles| {
            self.sums.add(tiles);
            narrow.iter_mut().for_each(|ints| ints.append(tiles));
            if trace.work > LONG_WORK {
                baton_sandbox::Supervisor::checkpoint();
            }
        });
        if !has_passed {
            self.sums.abandon();
            return None;
        }
        Some(results.columns(&mut self.workspace, narrow, bound))
    }
}

impl Tree {
    /// The operators that a region may have, and their readers.
    fn new(node: &Node, path: Path, is_last: bool) -> Self {
        let readers = node.readers.nodes.iter().enumerate().filter(|_| node.spec.operator.is_some());
        let readers =
            Vec::from_iter(readers.map(|(at, reader)| Self::new(reader, [&path[..], &[at]].concat(), is_last)));
        let own = [usize::from(is_last), node.position, path[path.len() - 1]];
        let shape = own.into_iter().chain(readers.iter().flat_map(|reader| reader.shape.iter().copied())).collect();
        Self { spec: node.spec.clone(), position: node.position, path, readers, shape }
    }
}
