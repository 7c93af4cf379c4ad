//! One worker's thread: the least work left goes first, but for a part that is owed to each run.

const STRETCH: f32 = 5.0;

#[derive(Clone, Copy)]
pub struct Sharing {
    /// Whether a run's part also grows while it has no job.
    pub saves_up: bool,
    /// Whether time that no other wants is set against it.
    pub pays_for_gaps: bool,
    pub most_debt: f32,
    pub most_saved: f32,
    pub shared_part: f32,
    pub giants_part: f32,
}

/// One run on one worker.
pub struct Lane {
    pub run: usize,
    pub is_giant: bool,
    /// Of its job.
    pub left: f32,
    pub owed: f32,
    pub is_collecting: bool,
}

/// Serves the lanes for a millisecond. Calls `ends` for each run whose job ends.
pub fn serve(lanes: &mut [Lane], sharing: Sharing, backlog: impl Fn(usize) -> f32, mut ends: impl FnMut(usize)) {
    let wanting = lanes.iter().filter(|lane| lane.left > 0.0).count();
    let sharers = if sharing.saves_up { lanes.len() } else { wanting };
    for lane in lanes.iter_mut().filter(|lane| sharing.saves_up || lane.left > 0.0) {
        let part = if lane.is_giant { sharing.giants_part } else { sharing.shared_part / sharers as f32 };
        lane.owed = (lane.owed + part).min(sharing.most_saved);
        lane.is_collecting = lane.owed > if lane.is_collecting { 0.0 } else { STRETCH };
    }
    let mut free = 1.0_f32;
    while free > 0.0 {
        let standing = |lane: &Lane| (!lane.is_collecting, backlog(lane.run) as u64);
        let Some(lane) = lanes.iter_mut().filter(|lane| lane.left > 0.0).min_by_key(|lane| standing(lane)) else {
            return;
        };
        let time = free.min(lane.left);
        (free, lane.left) = (free - time, lane.left - time);
        if sharing.pays_for_gaps || wanting > 1 {
            lane.owed = (lane.owed - time).max(-sharing.most_debt);
        }
        if lane.left == 0.0 {
            ends(lane.run);
        }
    }
}
