//! Watches each write to the catalog and each removal from a disk, at the moment that it takes effect.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use baton_catalog::Entry;
use baton_protocol::{
    Digest, Version,
    amendments::Amendments,
    checkpoint::{FileName, RunKey},
    record::{RunRecord, Saved},
};
use baton_store::{parse_path, path_of};

use super::{
    Verdict,
    durable::{self, Destroyed},
    require,
};
use crate::{
    cluster::name,
    copies::record_on,
    world::{Moment, NodeId, World},
};

const RULE: &str = "each version is saved once, by the epoch's coordinator";
const DELETED_RULE: &str = "a deleted run stays deleted";
const TIDY_RULE: &str = "old checkpoints are removed";

#[derive(Default)]
pub struct Auditor {
    /// The catalog has gone back in time amid other faults. A version that was shown while no two machines could take
    /// its record may then have to be saved again, and files of forgotten epochs may stay. Nothing else is excused.
    pub may_have_forgotten: bool,
    /// Every loss of a file so far is long past, or came with a restart. So no commit may count on a lost copy.
    pub are_losses_known: bool,
    has_gone_back: bool,
    /// When the last fault began, and from then on the longest that a run has gone without saving.
    pub recovery: Option<(Duration, Duration)>,
    /// The ids that a client has been told are deleted, and that none has submitted since.
    pub deleted: BTreeSet<String>,
    /// By their uids.
    runs: BTreeMap<String, Books>,
    /// The paths of the errors' full messages that were on a disk when a record named them.
    stored_errors: BTreeSet<String>,
}

struct Books {
    run: RunKey,
    /// The digest of all output up to each version that a commit has ended with.
    histories: BTreeMap<Version, Digest>,
    heads: BTreeSet<FileName>,
    /// The newest version in a record that was confirmed.
    confirmed: Version,
    /// Those of the record that was written last.
    amendments: Amendments,
    /// Those of the checkpoint that the catalog names.
    files: BTreeSet<FileName>,
    /// When it last saved a version, or was submitted or resumed.
    moved_at: Duration,
}

impl Auditor {
    /// The newest version that the catalog has ever confirmed.
    pub fn saved_version(&self, uid: &str) -> Version {
        self.runs.get(uid).map_or(0, |books| books.confirmed)
    }

    pub fn catalog_written(&mut self, world: &World, writer: NodeId, old: Option<&Entry>, new: &Entry) -> Verdict {
        if new.key == "mirrors/gate" && world.catalog.lock().is_answering() {
            return self.check_recovered(world);
        } else if new.key == "mirrors/gate" {
            // An opening drops what was only staged.
            self.runs.values_mut().for_each(|books| books.files.clear());
        } else if let Some(confirmed) = record(new) {
            return self.record_confirmed(world, &confirmed);
        }
        let Some(key) = new.key.strip_prefix("staged/").filter(|key| key.starts_with("runs/")) else { return Ok(()) };
        let (new, old) = (parse(new), old.map(parse).or_else(|| world.catalog.lock().entries.get(key).map(parse)));
        // A worker that has not noticed the catalog's restart may write once.
        let is_late = !world.catalog.lock().is_answering();
        let RunRecord { run, phase, epoch, reason, missing, workers, .. } = &new;
        let deleted = new.is_deleted();
        let (coordinator, saved) = (new.coordinator.as_ref().map(|coordinator| &coordinator.name), new.saved_version());
        let missing = missing.map(|file| path_of(run, &file));
        tracing::info!(
            ?phase,
            epoch,
            saved,
            coordinator,
            ?workers,
            reason = reason.as_deref(),
            missing,
            deleted,
            "w{writer} wrote {}",
            run.id
        );
        let may_live = is_late || !self.deleted.contains(&run.id);
        require!(DELETED_RULE, deleted || may_live, "w{writer} wrote {new:?}");

        let is_stored = |path: &String| world.drives.lock().iter().any(|drive| drive.durable(path).is_some());
        self.stored_errors.extend(new.error_file.map(|file| path_of(run, &file)).filter(is_stored));

        let old = old.filter(|old| old.facts == new.facts);
        let fresh = || Books {
            run: run.clone(),
            histories: BTreeMap::new(),
            heads: BTreeSet::new(),
            confirmed: 0,
            amendments: Amendments::default(),
            files: BTreeSet::new(),
            moved_at: world.now(),
        };
        let books = self.runs.entry(new.status().uid).or_insert_with(fresh);
        if std::mem::replace(&mut books.amendments, new.amendments.clone()) != new.amendments {
            // No one has seen a commit that was lost before it was confirmed, so its versions may still be amended.
            books.histories.retain(|&version, _| version <= books.confirmed.max(new.saved_version()));
        }
        if let Some(old) = &old {
            check_step(old, &new)?;
            note_recovery(world, writer, old, &new);
            if old.saved != new.saved || old.is_stopped() {
                let before = std::mem::replace(&mut books.moved_at, world.now());
                if let (Some((since, longest)), false) = (&mut self.recovery, old.is_stopped()) {
                    *longest = (world.now() - before.max(*since)).max(*longest);
                }
            }
        }
        if let Some(oldest) =
            new.oldest.filter(|&it| !is_late && old.as_ref().is_some_and(|old| old.oldest != Some(it)))
        {
            durable::check_oldest(&world.drives.lock(), run, oldest.head)?;
            world.count("checkpoints that became a run's oldest");
        }
        let Some(saved) = new.saved else {
            books.files.clear();
            return Ok(());
        };
        // A head that is not new is being kept, or put back into a catalog that lost it.
        if books.heads.insert(saved.head) {
            check_commit(writer, old.as_ref(), &new, saved)?;
            let known = *books.histories.entry(saved.head.version).or_insert(saved.history);
            require!(
                RULE,
                known == saved.history,
                "{}: version {} was saved with other rows",
                run.id,
                saved.head.version
            );
            if is_late && self.has_gone_back {
                // An order that the catalog has lost may have had these files removed.
                books.files.clear();
                return Ok(());
            }
            let drives = world.drives.lock();
            books.files = durable::files_after(&drives, run, saved.head, durable::bases(&new))?;
            // A checkpoint that the catalog has forgotten may have replaced earlier files, and had them removed.
            books.files.retain(|file| !self.may_have_forgotten || file.epoch == saved.head.epoch);
            let destroyed = if self.are_losses_known { Destroyed::DoesNotCount } else { Destroyed::Counts };
            books.files.iter().try_for_each(|file| durable::check_copies(&drives, run, file, destroyed))?;
            world.count("commits");
            world.mark(Moment::Committed, writer);
        } else if old.and_then(|old| old.saved).is_some_and(|old| old.head != saved.head) {
            // Or it was lost with the catalog and has been made again, to the same bytes, in place of the last one.
            let named = durable::files_after(&world.drives.lock(), run, saved.head, durable::bases(&new))?;
            books.files.retain(|file| named.contains(file));
        }
        Ok(())
    }

    fn record_confirmed(&mut self, world: &World, record: &RunRecord) -> Verdict {
        let Some(books) = self.runs.get_mut(&record.status().uid) else { return Ok(()) };
        // A delete confirms the commits that it has followed.
        let last = books.histories.keys().next_back().copied().filter(|_| record.is_deleted());
        books.confirmed = books.confirmed.max(last.unwrap_or(record.saved_version()));
        let is_back = !record.is_deleted() && self.deleted.contains(&record.run.id);
        require!(DELETED_RULE, !is_back || !world.catalog.lock().is_answering(), "{record:?} was confirmed");
        Ok(())
    }

    fn check_recovered(&self, world: &World) -> Verdict {
        let is_back = |record: &RunRecord| !record.is_deleted() && self.deleted.contains(&record.run.id);
        let back = world.catalog.lock().entries.values().filter_map(record).find(is_back);
        require!(DELETED_RULE, back.is_none(), "the catalog has recovered with {back:?}");
        world.count("recoveries of the catalog");
        Ok(())
    }

    /// A commit that no worker had heard of is lost with the catalog, and its files need not be kept.
    pub fn catalog_went_back(&mut self) {
        self.has_gone_back = true;
        self.runs.values_mut().for_each(|books| books.files.clear());
    }

    /// All that is saved is still on two machines, but for what faults have destroyed.
    pub fn check_saved(&self, world: &World) -> Verdict {
        let drives = world.drives.lock();
        self.saved_files().try_for_each(|(run, file)| durable::check_copies(&drives, run, file, Destroyed::Counts))
    }

    /// A worker may remove a saved file only if two other machines have it.
    pub fn file_removed(&self, world: &World, path: &str) -> Verdict {
        let Some((run, file)) = self.saved_files().find(|(run, file)| path_of(run, file) == path) else {
            return Ok(());
        };
        durable::check_copies(&world.drives.lock(), run, file, Destroyed::Counts)
    }

    /// Every file that the catalog names is on two machines, whatever was destroyed, and no other is kept.
    pub fn check_tidy(world: &World) -> Verdict {
        let (drives, may_have_forgotten) = (world.drives.lock(), world.auditor.lock().may_have_forgotten);
        let (mut named, mut epochs) = (BTreeSet::new(), BTreeMap::new());
        let entries = &world.catalog.lock().entries;
        for record in entries.values().filter_map(record).filter(|record| !record.is_deleted()) {
            epochs.insert(record.run.clone(), record.epoch);
            let holders = drives
                .iter()
                .filter(|drive| record_on(drive, &record.run.id).is_some_and(|it| it.has_gist_of(&record)));
            let machines = BTreeSet::from_iter(holders.map(|drive| drive.machine));
            require!(durable::REPAIR_RULE, machines.len() >= 2, "only the machines {machines:?} have {record:?}");
            let submission = entries.get(&format!("submissions/{}", record.facts.submission)).map(|it| &it.value);
            // An encrypted one does not stand in for the file's copies.
            let submission = submission.filter(|it| baton_protocol::Digest::of(it) == record.facts.submission);
            for file in durable::irreplaceable_files(&drives, &record, submission)? {
                let is_extinct = durable::any_copy(&drives, &record.run, &file).is_none();
                let destroyed = if is_extinct { Destroyed::Counts } else { Destroyed::DoesNotCount };
                durable::check_copies(&drives, &record.run, &file, destroyed)?;
                named.insert(path_of(&record.run, &file));
            }
            if let Some(file) = record.error_file {
                // An error's full message is not computed again if no disk took it, or a fault destroyed it.
                let path = path_of(&record.run, &file);
                let may_be_lost = !world.auditor.lock().stored_errors.contains(&path)
                    || drives.iter().any(|drive| drive.has_destroyed(&path));
                if !may_be_lost || durable::any_copy(&drives, &record.run, &file).is_some() {
                    durable::check_copies(&drives, &record.run, &file, Destroyed::DoesNotCount)?;
                }
                named.insert(path);
            }
            let Some(saved) = record.saved else { continue };
            for file in durable::files_after(&drives, &record.run, saved.head, durable::bases(&record))? {
                // No client reads what a run that has ended would have gone on from, so with every copy gone that is
                // not computed again.
                let is_moot = record.phase.has_ended()
                    && durable::is_for_resuming_and_extinct(&drives, &record.run, saved.head, &file);
                if !is_moot {
                    durable::check_copies(&drives, &record.run, &file, Destroyed::DoesNotCount)?;
                }
                named.insert(path_of(&record.run, &file));
            }
        }
        let mut paths = drives.iter().flat_map(|drive| drive.files().keys()).filter(|path| !named.contains(*path));
        // Those of an epoch that the catalog has lost look like those of one that a worker has yet to hear of.
        let is_stray = |(run, file): (RunKey, FileName)| epochs.get(&run).is_none_or(|epoch| file.epoch <= *epoch);
        let stray = paths.find(|path| parse_path(path).is_some_and(is_stray));
        require!(TIDY_RULE, stray.is_none() || may_have_forgotten, "{stray:?} is still there");
        Ok(())
    }

    /// Whether the run with this uid has failed and is not deleted, and some disk has the full message of its error.
    pub fn has_full_message(world: &World, uid: &str) -> bool {
        let record = world.catalog.lock().entries.values().filter_map(record).find(|it| it.status().uid == uid);
        let file = record.filter(|it| !it.is_deleted()).and_then(|record| Some((record.error_file?, record.run)));
        file.is_some_and(|(file, run)| durable::any_copy(&world.drives.lock(), &run, &file).is_some())
    }

    fn saved_files(&self) -> impl Iterator<Item = (&RunKey, &FileName)> {
        self.runs.values().flat_map(|books| books.files.iter().map(move |file| (&books.run, file)))
    }
}

fn record(entry: &Entry) -> Option<RunRecord> {
    entry.key.starts_with("runs/").then(|| parse(entry))
}

fn parse(entry: &Entry) -> RunRecord {
    serde_json::from_slice(&entry.value).expect("a run's entry holds its record")
}

/// Of any write to a run's record.
fn check_step(old: &RunRecord, new: &RunRecord) -> Verdict {
    let goes_on = new.saved_version() >= old.saved_version() && new.epoch >= old.epoch;
    let stays_ended = !old.phase.has_ended() || (old.phase, old.saved_version()) == (new.phase, new.saved_version());
    require!(RULE, new.is_deleted() || (goes_on && stays_ended && !old.is_deleted()), "{old:?} became {new:?}");
    Ok(())
}

fn check_commit(writer: NodeId, old: Option<&RunRecord>, new: &RunRecord, saved: Saved) -> Verdict {
    let (id, FileName { version, epoch, .. }) = (&new.run.id, saved.head);
    let coordinator = old.and_then(|old| Some((old.coordinator.as_ref()?.name.clone(), old.epoch)));
    require!(
        RULE,
        coordinator == Some((name(writer), epoch)),
        "{id}: w{writer} of epoch {epoch} saved {version} under {coordinator:?}"
    );
    let may_save = old.is_some_and(|old| !old.is_stopped() || old.saved_version() == version);
    require!(RULE, may_save, "{id} was paused or had ended, and version {version} was saved");
    Ok(())
}

fn note_recovery(world: &World, writer: NodeId, old: &RunRecord, new: &RunRecord) {
    if new.epoch > old.epoch {
        world.mark(Moment::Claimed, writer);
        world.count(match (old.epoch, old.saved_version()) {
            (0, _) => "epochs: the first",
            (_, 0) => "epochs: from the start again",
            _ => "epochs: from a checkpoint",
        });
    }
    if !new.is_deleted() && new.layout.moved.iter().any(|(shard, home)| old.layout.moved.get(shard) != Some(home)) {
        world.count("moves of shards");
    }
    if new.epoch == old.epoch && new.replans.changes().len() > old.replans.changes().len() {
        world.count("changes of plan");
    }
    if new.epoch > old.epoch && new.replans.changes().last().is_some_and(|change| change.epoch < old.epoch) {
        world.count("epochs: after a retryable failure in a run that has changed its plan");
    }
    if new.missing.is_some() && old.missing.is_none() {
        world.count("reports that every copy of a file is out of reach");
    }
}
