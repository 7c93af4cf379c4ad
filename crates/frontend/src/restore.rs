//! Taking in the runs of a backup. A run's files come first and then its record, so it appears whole or not at all.

use std::{collections::BTreeMap, time::Duration};

use baton_coordinator::consider;
use baton_protocol::{
    Digest, Version,
    backup::{BackedUpRecord, BackupName, ClusterFacts, Handover, Restoration},
    checkpoint::{FileName, ID_RULE, RunKey, is_valid_id},
    record::RunRecord,
    restrictions::Restrictions,
    view::Refusal,
};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{Worker, unavailable};

/// An upload that has stood still for so long is dropped.
const UPLOAD_SILENCE: Duration = Duration::from_secs(10);
/// No upload begins while the others will take more than this part of the worker's memory.
const UPLOADS_DIVISOR: u64 = 8;

/// The files of which only some parts have come.
#[derive(Default)]
pub(crate) struct Uploads(Mutex<BTreeMap<(RunKey, FileName), Upload>>);

struct Upload {
    contents: Vec<u8>,
    bytes: usize,
    heard_at: Instant,
}

/// Some bytes of a file.
pub struct Part<'a> {
    /// How many come before them.
    pub offset: usize,
    /// The bytes.
    pub contents: &'a [u8],
    /// How many the file has.
    pub file_bytes: usize,
}

impl Uploads {
    /// Gives the file once it is whole.
    fn add(&self, file: (RunKey, FileName), part: Part, most_bytes: usize) -> Result<Option<Vec<u8>>, Refusal> {
        let mut uploads = self.0.lock();
        let mut contents = uploads.remove(&file).filter(|_| part.offset > 0).map(|it| it.contents).unwrap_or_default();
        uploads.retain(|_, upload| upload.heard_at.elapsed() < UPLOAD_SILENCE);
        let awaited_bytes = uploads.values().fold(0, |sum, upload| upload.bytes.saturating_add(sum));
        if contents.len() != part.offset || (part.offset == 0 && awaited_bytes > most_bytes) {
            return Err(Refusal::Unavailable(
                "this worker has had no room for the file; send it again from its start".into(),
            ));
        }
        contents.extend_from_slice(part.contents);
        if contents.len() >= part.file_bytes {
            return Ok(Some(contents));
        }
        uploads.insert(file, Upload { contents, bytes: part.file_bytes, heard_at: Instant::now() });
        Ok(None)
    }
}

impl Worker {
    /// Takes over the revocations and restrictions, and stops the deliveries of a new cluster. Any other must have been restored from the same one.
    pub async fn begin_restore(&self, facts: ClusterFacts, backup: Option<BackupName>) -> Result<(), Refusal> {
        let (ClusterFacts { cluster, revoked, restrictions, .. }, is_new) = (facts, self.has_had_no_run().await?);
        let is_own = cluster == self.identity()? || cluster == self.site().await?.identity;
        self.change_restoration(|earlier| match earlier.filter(|earlier| earlier.original == cluster) {
            Some(earlier) if !is_own => {
                Ok(Restoration { backup: backup.max(earlier.backup.filter(|_| !is_new)), ..earlier })
            }
            None if is_new && !is_own => Ok(Restoration { original: cluster.clone(), may_deliver: false, backup }),
            _ => Err(Refusal::Invalid(
                "this cluster has been used; start a new one, on empty folders, and restore into that".into(),
            )),
        })
        .await?;
        let adopt = |all: &mut Restrictions| all.add(&restrictions);
        self.parts.registry.change_restrictions(adopt).await.map_err(unavailable)?;
        self.parts.membership.adopt_revocations(revoked).await.map_err(unavailable)
    }

    /// Returns from a file's last part once that is durable.
    pub async fn restore_file(&self, run: RunKey, name: FileName, part: Part<'_>) -> Result<(), Refusal> {
        require_valid(&run)?;
        let most_bytes = self.parts.executors.memory.budget_bytes / UPLOADS_DIVISOR;
        let Some(contents) = self.uploads.add((run.clone(), name), part, most_bytes as usize)? else { return Ok(()) };
        if baton_host::in_place(contents.len(), || Digest::of(&contents)) != name.digest {
            return Err(Refusal::Invalid(format!("the file {name} does not match its name")));
        }
        // The number of its copies goes by the number of machines.
        self.parts.fleet.refresh().await.map_err(unavailable)?;
        self.parts.store.put(&run, name, contents.into()).await.map_err(|error| Refusal::Unavailable(error.to_string()))
    }

    /// Adds a run whose files have been restored. One that was added before stays as it is: this gives `false` if that is deleted, and
    /// fails if it was added from an older record.
    pub async fn restore_run(&self, original: BackedUpRecord) -> Result<bool, Refusal> {
        let mut handover = Handover { versions: original.earlier_clusters, ..original.record.handover() };
        let (parts, record) = (&self.parts, original.record.restored());
        require_valid(&record.run)?;
        let restoration = self.restoration().await?.ok_or_else(not_restored)?;
        handover.versions.insert(restoration.original, handover.version);
        let (run, id) = (&record.run, &record.run.id);
        loop {
            let entry = parts.registry.get(id).await.map_err(unavailable)?;
            if let Some(found) = &entry.record {
                let is_there = stands_for(found, parts.registry.handover(id).await.map_err(unavailable)?, &record)?;
                if found.wants_coordinator() {
                    consider(&parts.coordinator, id);
                }
                return parts.registry.confirm(found).await.map(|()| is_there).map_err(unavailable);
            }
            let lacking =
                |missing| Refusal::Unavailable(format!("a file of run {id} has not been restored: {missing}"));
            let submission = parts.store.get(run, record.submission_file()).await.map_err(lacking)?;
            let submission = parts.stored_submissions.save(&record, &submission).await.map_err(Refusal::Unavailable)?;
            self.check_permission().await?;
            parts.registry.note_handovers(&[(id, handover.clone())], &[]).await.map_err(unavailable)?;
            parts.registry.create(&entry, record.clone(), &submission).await.map_err(unavailable)?;
        }
    }

    /// Lets a restored or copied cluster deliver to databases.
    pub async fn allow_delivery(&self) -> Result<(), Refusal> {
        self.change_restoration(|held| Ok(Restoration { may_deliver: true, ..held.ok_or_else(not_restored)? })).await
    }

    /// `None` unless this cluster was restored from a backup, or is a copy.
    pub async fn restoration(&self) -> Result<Option<Restoration>, Refusal> {
        self.site().await?;
        Ok(self.parts.registry.restoration().await.map_err(unavailable)?.unzip().0)
    }

    /// The newest backup that this cluster may have runs from.
    pub async fn restored_backup(&self) -> Result<Option<BackupName>, Refusal> {
        let is_new = self.has_had_no_run().await?;
        Ok(self.restoration().await?.and_then(|restoration| restoration.backup).filter(|_| !is_new))
    }

    /// If the run has come from another cluster: the version that it had saved there.
    pub async fn restored_at(&self, id: &str) -> Result<Option<Version>, Refusal> {
        Ok(self.handover_of(id).await?.map(|handover| handover.version))
    }

    /// Each cluster that the run has come through, the last one first, with the version that it had saved there.
    pub async fn earlier_clusters(&self, id: &str) -> Result<Vec<(String, Version)>, Refusal> {
        let Some((restoration, handover)) = self.restoration().await?.zip(self.handover_of(id).await?) else {
            return Ok(vec![]);
        };
        Ok([(restoration.original, handover.version)].into_iter().chain(handover.versions).collect())
    }

    async fn handover_of(&self, id: &str) -> Result<Option<Handover>, Refusal> {
        let entry = self.parts.registry.get(id).await.map_err(unavailable)?;
        let Some(record) = entry.live() else { return Ok(None) };
        let handover = self.parts.registry.handover(id).await.map_err(unavailable)?;
        let unnoted = record.restored_at.map(|version| Handover { version, ..record.handover() });
        Ok(handover.filter(|it| it.uid == record.facts.submission).or(unnoted))
    }

    /// The newest version that `retain` has let go, or 0.
    pub async fn last_removed_version(&self, id: &str) -> Result<Version, Refusal> {
        let entry = self.parts.registry.get(id).await.map_err(unavailable)?;
        Ok(entry.live().and_then(|record| record.oldest).map_or(0, |oldest| oldest.head.version))
    }

    async fn has_had_no_run(&self) -> Result<bool, Refusal> {
        Ok(self.parts.registry.page("", 1).await.map_err(unavailable)?.is_empty())
    }

    async fn change_restoration(
        &self,
        change: impl Fn(Option<Restoration>) -> Result<Restoration, Refusal>,
    ) -> Result<(), Refusal> {
        self.site().await?;
        loop {
            let (found, revision) = self.parts.registry.restoration().await.map_err(unavailable)?.unzip();
            if self.parts.registry.swap_restoration(revision, &change(found)?).await.map_err(unavailable)? {
                return Ok(());
            }
        }
    }
}

/// Whether the run that was `found` under an id is that of the backup, and not deleted. It fails if the backup has more.
fn stands_for(found: &RunRecord, handover: Option<Handover>, backed_up: &RunRecord) -> Result<bool, Refusal> {
    let (id, is_same) = (&found.run.id, found.facts.submission == backed_up.facts.submission);
    let is_as_new =
        handover.map_or(is_same && found.restored_at == backed_up.restored_at, |it| it.sequence >= backed_up.sequence);
    let has_all = is_as_new
        && found.orders >= backed_up.orders
        && found.saved_version() >= backed_up.saved_version()
        && found.answers.newest() >= backed_up.answers.newest();
    match is_same {
        true if has_all || found.is_deleted() => Ok(!found.is_deleted()),
        true => Err(Refusal::Invalid(format!(
            "this cluster has run {id} from an older backup, and may have gone on with it; restore into a new cluster"
        ))),
        false if is_as_new => Ok(false),
        false => Err(Refusal::Invalid(format!("another run has had the id {id} in this cluster"))),
    }
}

fn require_valid(run: &RunKey) -> Result<(), Refusal> {
    if is_valid_id(&run.id) { Ok(()) } else { Err(Refusal::Invalid(ID_RULE.into())) }
}

fn not_restored() -> Refusal {
    Refusal::Invalid("this cluster has not been restored from a backup".into())
}
