//! Promise 3: a version is saved only once its checkpoint is durable on two machines, and released only after that.

use std::collections::BTreeSet;

use baton_protocol::{
    Digest, Version,
    checkpoint::{FileName, Head, RunKey, VersionOutput},
    stored::decode,
};
use baton_store::path_of;
use bytes::Bytes;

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
    files_after(drives, run, head, 0)
}

/// The same for a run whose first version is the one after `base`.
pub fn files_after(
    drives: &[Drive],
    run: &RunKey,
    head: FileName,
    base: Version,
) -> Result<BTreeSet<FileName>, Violation> {
    let path = path_of(run, &head);
    let Some(contents) = any_copy(drives, run, &head) else { return Ok([head].into()) };
    let decoded: Head = decode(contents).map_err(|error| Violation::new(RULE, format!("{path}: {error}")))?;
    let covered = decoded.segments.iter().flat_map(|segment| segment.first..=segment.last);
    require!(
        RULE,
        covered.eq(base + 1..=head.version),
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

/// A client has been shown no more than the catalog has been told.
pub fn check_released(run: &str, shown: Version, saved: Version) -> Verdict {
    require!(RULE, shown <= saved, "{run}: a client was shown version {shown}, when only {saved} were saved");
    Ok(())
}
