//! Shows that files are on two machines just now, by those machines' own answers.
//!
//! A checkpoint inherits most of its files, and a machine that had one may have died or lost its disk since. So the
//! holders are asked before each commit. That need not cost more for a longer run: a holder's answers stand for as long
//! as its [stamp](Holding::stamp) is the same, so each is asked only for its stamp and about new files.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter::{from_fn, successors},
    time::Duration,
};

use baton_protocol::{
    checkpoint::{FileName, RunKey},
    copies::{Copies, DURABLE_COPIES, Member, WANTED_COPIES},
};
use futures::{StreamExt, stream, stream::FuturesUnordered};
use tokio::time::{Instant, timeout_at};

use crate::{Holding, Missing, NotDurable, Reply, Request, Store};

/// After this long, further members are asked as well.
const WAVE_GAP: Duration = Duration::from_millis(400);
const WAVE_GROWTH: usize = 4;
const COPIES_AT_ONCE: usize = 8;

/// Why a file is not on two machines, and cannot be put there.
#[derive(Debug)]
pub enum Unproven {
    /// No member in reach has it.
    Missing(Missing),
    /// No second machine takes it.
    NotDurable(NotDurable),
}

/// What members have said of one run's files.
pub struct Evidence {
    store: Store,
    run: RunKey,
    /// By name.
    holders: BTreeMap<String, Holder>,
}

#[derive(Default)]
struct Holder {
    stamp: u64,
    files: BTreeSet<FileName>,
}

/// The files that fewer than two machines have answered for, each with the one that has.
type Short = BTreeMap<FileName, Option<String>>;
/// By a member's name, the files to ask it about.
type Questions = BTreeMap<String, Vec<FileName>>;

impl Evidence {
    /// With nothing known yet.
    pub fn new(store: Store, run: RunKey) -> Self {
        Self { store, run, holders: BTreeMap::new() }
    }

    /// Returns once two machines have answered for each of these files, since this was called. A file that lacks a
    /// second machine is copied to one.
    pub async fn gather(&mut self, files: &BTreeSet<FileName>) -> Result<(), Unproven> {
        self.holders.values_mut().for_each(|holder| holder.files.retain(|file| files.contains(file)));
        self.holders.retain(|_, holder| !holder.files.is_empty());
        let (store, run) = (&self.store.clone(), &self.run.clone());
        let members = store.local_stores.members();
        let ask = async |member: &Member, names: Vec<FileName>| {
            (
                member.name.clone(),
                store.local_stores.ask(member, Request::Lacks { run: run.clone(), names: names.clone() }).await,
                names,
            )
        };
        let (mut short, mut answers) =
            (Short::from_iter(files.iter().map(|&file| (file, None))), FuturesUnordered::new());

        let wider = |width: &usize| (*width < members.len()).then_some(width * WAVE_GROWTH);
        let widths = Vec::from_iter(successors(Some(WANTED_COPIES * WAVE_GROWTH), wider).map(Some));
        for width in [None].into_iter().chain(widths) {
            let mut questions = match width {
                None => self.first_questions(&members, files),
                Some(width) => self.questions(&members, Vec::from_iter(short.keys().copied()), |order| {
                    order.into_iter().take(width).collect()
                }),
            };
            for member in members.iter() {
                answers.extend(questions.remove(&member.name).map(|names| ask(member, names)));
            }
            let next_wave_at = Instant::now() + WAVE_GAP;
            while !short.is_empty()
                && let Ok(Some(answer)) = timeout_at(next_wave_at, answers.next()).await
            {
                self.note(answer, &mut short);
            }
        }

        let copy = async |file: FileName| match store.get(run, file).await {
            Ok(contents) => (file, store.put(run, file, contents).await.map_err(Unproven::NotDurable)),
            Err(missing) => (file, Err(Unproven::Missing(missing))),
        };
        let mut copies = stream::iter(Vec::from_iter(short.keys().copied().map(copy))).buffer_unordered(COPIES_AT_ONCE);
        while !short.is_empty() {
            // A member that has just started reads its files before it answers, and may still be quicker than copying.
            tokio::select! {
                biased;
                Some(answer) = answers.next() => self.note(answer, &mut short),
                Some((file, outcome)) = copies.next() => short.remove(&file).map_or(Ok(()), |_| outcome)?,
            }
        }
        Ok(())
    }

    /// Known holders are asked for their stamps, and the first replicas about the files that have too few of those.
    fn first_questions(&self, members: &[Member], files: &BTreeSet<FileName>) -> Questions {
        let mut holders = BTreeMap::<FileName, usize>::new();
        self.holders.values().flat_map(|holder| &holder.files).for_each(|&file| *holders.entry(file).or_default() += 1);
        let unknown = files.iter().filter(|file| holders.get(file).is_none_or(|&count| count < DURABLE_COPIES));
        let mut questions = self.questions(members, unknown.copied().collect(), |order| {
            let mut copies = Copies::new(order);
            from_fn(|| copies.poll()).collect()
        });
        self.holders.keys().for_each(|name| _ = questions.entry(name.clone()).or_default());
        questions
    }

    /// Asks about each file those of its replicas that `pick` gives. The files are in order.
    fn questions(
        &self,
        members: &[Member],
        files: Vec<FileName>,
        pick: impl Fn(Vec<&Member>) -> Vec<&Member>,
    ) -> Questions {
        let mut questions = Questions::new();
        for group in files.chunk_by(|a, b| a.group == b.group) {
            for member in pick(self.store.likely_replicas(members, &self.run, group[0].group)) {
                questions.entry(member.name.clone()).or_default().extend(group);
            }
        }
        questions
    }

    fn note(&mut self, (name, reply, asked): (String, Reply, Vec<FileName>), short: &mut Short) {
        let Reply::Holding(Holding { machine, stamp, lacking }) = reply else {
            return drop(self.holders.remove(&name));
        };
        let holder = self.holders.entry(name).or_default();
        if holder.stamp != stamp {
            *holder = Holder { stamp, files: BTreeSet::new() };
        }
        holder.files.extend(asked);
        lacking.iter().for_each(|file| _ = holder.files.remove(file));
        for file in &holder.files {
            if short.get_mut(file).is_some_and(|first| *first.get_or_insert_with(|| machine.clone()) != machine) {
                short.remove(file);
            }
        }
    }
}
