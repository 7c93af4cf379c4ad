//! Promise 3: a version is saved only once its checkpoint is durable on two machines, and released only after that.

use std::{collections::BTreeSet, ops::RangeInclusive};

use baton_protocol::{
    Digest, Version,
    checkpoint::{FileName, Head, RunKey, VersionOutput},
    record::RunRecord,
    stored::{Never, Stored, decode},
};
use baton_store::{parse_path, path_of};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Verdict, Violation, require};
use crate::world::Drive;

pub const RULE: &str = "promise 3, durable on two machines";
pub const REPAIR_RULE: &str = "lost copies are made again";

/// Whether a copy that a fault has destroyed still counts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Destroyed {
    /// Nobody can know of a loss at the moment it happens.
    Counts,
    /// There has been time to replace it.
    DoesNotCount,
}

/// The head, the files that it names and those that its segments name, as far as any disk still has those lists.
pub fn files_of(drives: &[Drive], run: &RunKey, head: FileName) -> Result<BTreeSet<FileName>, Violation> {
    files_after(drives, run, head, 0..=0)
}

/// The same for a run whose first version is the one after one of the [`bases`].
pub fn files_after(
    drives: &[Drive],
    run: &RunKey,
    head: FileName,
    bases: RangeInclusive<Version>,
) -> Result<BTreeSet<FileName>, Violation> {
    let path = path_of(run, &head);
    let Some(contents) = any_copy(drives, run, &head) else { return Ok([head].into()) };
    let decoded: Head = decode(contents).map_err(|error| Violation::new(RULE, format!("{path}: {error}")))?;
    let base = decoded.segments.first().map_or(*bases.start(), |segment| segment.first - 1);
    let covered = decoded.segments.iter().flat_map(|segment| segment.first..=segment.last);
    require!(
        RULE,
        bases.contains(&base) && covered.eq(base + 1..=head.version),
        "{path} does not hold each version once: {:?}",
        decoded.segments
    );
    let mut files = decoded.files();
    for segment in &decoded.segments {
        let parts = segment.files.iter().map(|file| any_copy(drives, run, file).cloned());
        let Some(parts) = parts.collect::<Option<Vec<_>>>() else { continue };
        let outputs: Vec<VersionOutput> =
            decode(&parts.concat()).map_err(|error| Violation::new(RULE, format!("{segment:?}: {error}")))?;
        files.extend(outputs.iter().flat_map(VersionOutput::files));
    }
    Ok(files.into_iter().chain([head]).collect())
}

/// There is only one, unless `retain` has let versions go. The head drops those a checkpoint later than the record.
pub fn bases(record: &RunRecord) -> RangeInclusive<Version> {
    record.forked_at()..=record.base_version()
}

#[derive(Serialize, Deserialize)]
struct Submission {
    inputs: Vec<Input>,
}

#[derive(Serialize, Deserialize)]
struct Input {
    copy: Option<Digest>,
}

#[derive(Serialize, Deserialize)]
struct CopyIndex {
    chunks: Vec<Digest>,
}

impl Stored for Submission {
    type Format8 = Never;

    const VERSION: u8 = 2;

    fn upgrade(old: baton_protocol::stored::Older<'_>) -> Result<Self, baton_protocol::codec::Malformed> {
        old.read()
    }
}

impl Stored for CopyIndex {
    type Format8 = Never;
}

/// The copies of inputs that a run's submission names, and the submission itself unless it is `in_catalog`. The list must
/// not come from what workers have kept, or a file that all of them had dropped would not be missed.
pub fn irreplaceable_files(
    drives: &[Drive],
    record: &RunRecord,
    in_catalog: Option<&Bytes>,
) -> Result<Vec<FileName>, Violation> {
    let malformed = |error| Violation::new(RULE, format!("{:?}: {error}", record.run));
    let on_disk = |digest| any_copy(drives, &record.run, &FileName::irreplaceable(digest));
    let mut digests = Vec::from_iter(in_catalog.is_none().then_some(record.facts.submission));
    if let Some(submission) = in_catalog.or_else(|| on_disk(record.facts.submission)) {
        for copy in decode::<Submission>(submission).map_err(malformed)?.inputs.iter().filter_map(|it| it.copy) {
            let index = on_disk(copy).map(|index| decode::<CopyIndex>(index)).transpose().map_err(malformed)?;
            digests.extend(index.into_iter().flat_map(|it| it.chunks).chain([copy]));
        }
    }
    let mut files = Vec::from_iter(digests.iter().copied().map(FileName::irreplaceable));
    files.extend(record.failed_batches());
    if digests.iter().any(|&digest| on_disk(digest).is_none()) {
        // With every copy of a list gone, any file may have been on it.
        let kept = drives.iter().flat_map(|drive| drive.files().keys()).filter_map(|path| parse_path(path));
        files.extend(kept.filter(|(run, file)| *run == record.run && file.is_irreplaceable()).map(|(_, file)| file));
    }
    Ok(files)
}

/// Whether `file` holds carried rows or the next versions' states, and no disk has it.
pub fn is_for_resuming_and_extinct(drives: &[Drive], run: &RunKey, head: FileName, file: &FileName) -> bool {
    let head = any_copy(drives, run, &head).and_then(|contents| decode::<Head>(contents).ok());
    let is_earlier = |head: &Head| head.earlier.iter().any(|(_, files)| files.contains(file));
    head.is_some_and(|head| head.carried.contains(file) || is_earlier(&head) || head.pending_files.contains(file))
        && any_copy(drives, run, file).is_none()
}

pub fn any_copy<'a>(drives: &'a [Drive], run: &RunKey, file: &FileName) -> Option<&'a Bytes> {
    let path = path_of(run, file);
    drives.iter().filter_map(|drive| drive.files().get(&path)).find(|contents| Digest::of(contents) == file.digest)
}

/// The file would survive a power cut on two machines.
pub fn check_copies(drives: &[Drive], run: &RunKey, file: &FileName, destroyed: Destroyed) -> Verdict {
    let path = path_of(run, file);
    let has_copy = |drive: &&Drive| {
        drive.durable(&path).is_some_and(|contents| Digest::of(contents) == file.digest)
            || (destroyed == Destroyed::Counts && drive.has_destroyed(&path))
    };
    let machines: BTreeSet<_> = drives.iter().filter(has_copy).map(|drive| drive.machine).collect();
    let rule = if destroyed == Destroyed::Counts { RULE } else { REPAIR_RULE };
    require!(rule, machines.len() >= 2, "{path} is saved, and durable only on the machines {machines:?}");
    Ok(())
}

/// A run's oldest checkpoint is whole, and consists only of irreplaceable files.
pub fn check_oldest(drives: &[Drive], run: &RunKey, head: FileName) -> Verdict {
    let decoded = any_copy(drives, run, &head).and_then(|contents| decode::<Head>(contents).ok());
    for file in decoded.iter().flat_map(Head::files).chain([head]) {
        require!(RULE, file.is_irreplaceable(), "the oldest checkpoint names {}", path_of(run, &file));
        check_copies(drives, run, &file, Destroyed::Counts)?;
    }
    Ok(())
}

/// A client has been shown no more than the catalog has been told.
pub fn check_released(run: &str, shown: Version, saved: Version) -> Verdict {
    require!(RULE, shown <= saved, "{run}: a client was shown version {shown}, when only {saved} were saved");
    Ok(())
}
