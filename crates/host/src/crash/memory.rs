//! Notes whose work is under way while memory is short, in case the process is killed for it.
//!
//! That is a `SIGKILL` like any other. The next process tells it apart by the kernel's count of such kills, which has
//! then risen since the note. A killer in user space, such as `systemd-oomd`, is not counted there. So a process that
//! was far over its budget is also taken to have run out.

use std::{fs, io, sync::Arc, thread, time::Duration};

use super::{
    MEMORY_NOTE, NoteFile,
    attribution::{all_tags, await_work},
};
use crate::resident_bytes;

const SAMPLE_GAP: Duration = Duration::from_millis(100);
const IDLE_GAP: Duration = Duration::from_secs(5);
/// A note is withdrawn after so many samples that found no marked work, or enough memory.
const SAMPLES_TO_WITHDRAW: u32 = 10;
/// Memory is short from this part of the budget on. A smaller process is hardly why its machine has run out.
const SHORT_DIVISOR: u64 = 2;
/// Far over the budget is a quarter more, and at least this much. Spilling keeps a healthy worker below that.
const LEAST_EXCESS_BYTES: u64 = 512 << 20;

pub(super) fn watch(note_file: Arc<NoteFile>, budget_bytes: u64) -> io::Result<()> {
    let far_over_bytes = budget_bytes.saturating_add(LEAST_EXCESS_BYTES.max(budget_bytes / 4));
    let watch = move || {
        let (mut samples_left, mut last_sample) = (0, Vec::new());
        loop {
            if samples_left == 0 {
                await_work(IDLE_GAP);
            }
            thread::sleep(SAMPLE_GAP);
            let tags = seen_again(&mut last_sample, all_tags());
            let resident = if tags.is_empty() { 0 } else { resident_bytes().unwrap_or(0) };
            if resident > budget_bytes / SHORT_DIVISOR {
                note_file.write(MEMORY_NOTE, [oom_kills(), (resident > far_over_bytes).into()], &tags);
                samples_left = SAMPLES_TO_WITHDRAW;
            } else if samples_left > 0 {
                samples_left -= 1;
                if samples_left == 0 {
                    note_file.write(MEMORY_NOTE, [0; 2], &[]);
                }
            }
        }
    };
    thread::Builder::new().name("baton-memory".into()).spawn(watch).map(drop)
}

/// A run that only waits still answers its peers, and one sample may catch it at that. So it takes two in a row.
fn seen_again(last_sample: &mut Vec<u64>, sample: Vec<u64>) -> Vec<u64> {
    let mut tags = std::mem::replace(last_sample, sample);
    tags.retain(|tag| last_sample.contains(tag));
    tags
}

/// How many processes the kernel has killed for lack of memory since it booted, in any control group.
pub(super) fn oom_kills() -> u64 {
    let counters = fs::read_to_string("/proc/vmstat").unwrap_or_default();
    counters.lines().find_map(|line| line.strip_prefix("oom_kill ")?.parse().ok()).unwrap_or(0)
}

#[test]
fn work_is_named_only_while_it_lasts_from_one_sample_to_the_next() {
    let mut last_sample = Vec::new();
    let named = [vec![1], vec![1, 2], vec![1], vec![1, 2], vec![2]].map(|sample| seen_again(&mut last_sample, sample));
    assert_eq!(named, [vec![], vec![1], vec![1], vec![1], vec![2]]);
}
