//! Which box is worth a pass, if any. The unit of cost is that of running all the rows at hand once.
//!
//! A wide box lasts long and leaves many rows in doubt, and a narrow one does the opposite. A sample shows how many for
//! each of a few horizons.
//!
//! A version waits for every worker that makes a pass in it. All workers see the same states, so those that choose the
//! same horizon have the same box, and leave it in the same version. But each has its own sample, and near the least
//! cost neighbouring horizons differ by less than samples do. So the choice goes by a fixed order, and not by that cost.

/// Boxes nest so deep.
pub(super) const MOST_LEVELS: usize = 3;
/// The numbers of versions that a box can be meant for.
const HORIZONS: [u64; 6] = [4, 8, 16, 32, 48, 64];
/// The same, in the order in which they are preferred. The first that costs at most so many times the least is taken.
/// The first order is for a pass over the whole table, whose box must hold the narrower ones.
const PREFERRED: [[u64; 6]; 2] = [[32, 64, 16, 48, 8, 4], [16, 32, 64, 8, 48, 4]];
const TOLERATED_FACTOR: f64 = 1.25;
/// What a pass costs, apart from copying.
pub(super) const PASS_COST: f64 = 2.0;
/// What it would cost to copy all rows.
const COPY_COST: f64 = 3.0;
/// What it costs to pick rows out of their batches, if they were not copied: for each, and at most for all.
const PICKING_COST: f64 = 6.0;
const MOST_PICKING_COST: f64 = 0.6;
/// A version must be expected to cost less than this with a box, as the expectation is rough.
const WORTHWHILE_COST: f64 = 0.75;

/// A box that could be made.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Candidate {
    pub horizon: u64,
    /// The share of the rows that it leaves in doubt.
    pub doubt: f64,
}

/// Ever wider candidates, up to a horizon of `longest`, or until they leave too many rows.
pub(super) fn candidates(longest: u64, mut doubt_for: impl FnMut(u64) -> f64) -> Vec<Candidate> {
    let mut candidates: Vec<Candidate> = Vec::new();
    for horizon in HORIZONS.map(|horizon| horizon.min(longest)) {
        let is_new = candidates.last().is_none_or(|last| last.horizon < horizon && last.doubt < WORTHWHILE_COST);
        if is_new && PASS_COST < WORTHWHILE_COST * horizon as f64 {
            candidates.push(Candidate { horizon, doubt: doubt_for(horizon) });
        }
    }
    candidates
}

/// The best one for now, and whether to copy its rows. `room` is the share of the rows that there is memory for,
/// and `depth` the number of boxes around it.
pub(super) fn choose(candidates: &[Candidate], room: f64, depth: usize) -> Option<(Candidate, bool)> {
    let (mut options, may_nest) = (Vec::new(), depth + 1 < MOST_LEVELS);
    for (at, outer) in candidates.iter().enumerate() {
        for is_copied in [true, false].into_iter().filter(|&is_copied| !is_copied || outer.doubt <= room) {
            let (making, picking) = match is_copied {
                true => (PASS_COST + COPY_COST * outer.doubt, 0.0),
                false => (PASS_COST, MOST_PICKING_COST.min(PICKING_COST * outer.doubt)),
            };
            let room_left = if is_copied { room - outer.doubt } else { room };
            let with_inner =
                candidates[..at].iter().filter(|inner| may_nest && inner.doubt <= room_left).map(|inner| {
                    (picking + PASS_COST * outer.doubt + COPY_COST * inner.doubt) / inner.horizon as f64 + inner.doubt
                });
            let running = with_inner.fold(picking + outer.doubt, f64::min);
            options.push((making / outer.horizon as f64 + running, *outer, is_copied));
        }
    }
    let least = options.iter().map(|option| option.0).fold(f64::INFINITY, f64::min);
    options.retain(|option| option.0 <= TOLERATED_FACTOR * least && option.0 < WORTHWHILE_COST);
    let best = options.into_iter().min_by(|a, b| a.1.place(depth).cmp(&b.1.place(depth)).then(a.0.total_cmp(&b.0)));
    best.map(|(_, candidate, is_copied)| (candidate, is_copied))
}

impl Candidate {
    /// A horizon that was cut short has the place of the one that it was cut from.
    fn place(&self, depth: usize) -> Option<usize> {
        let uncut = HORIZONS.into_iter().find(|&horizon| horizon >= self.horizon)?;
        PREFERRED[depth.min(1)].iter().position(|&horizon| horizon == uncut)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn chosen(longest: u64, room: f64, doubt_for: fn(u64) -> f64) -> Option<(u64, bool)> {
        choose(&candidates(longest, doubt_for), room, 0).map(|(candidate, is_copied)| (candidate.horizon, is_copied))
    }

    #[test]
    fn a_box_is_made_only_where_it_repays_its_pass() {
        assert_eq!(chosen(100, 0.15, |_| 0.01), Some((64, true)));
        assert_eq!(chosen(100, 0.0, |_| 0.01), Some((64, false)));
        assert_eq!(chosen(100, 0.15, |horizon| if horizon > 8 { 0.9 } else { 0.02 }), Some((8, true)));
        assert_eq!(chosen(100, 0.15, |_| 0.8), None);
        assert_eq!(chosen(2, 0.15, |_| 0.01), None);
    }

    /// These are the shares that `calibrate` has within its widest box, in versions 14, 21 and 54.
    #[test]
    fn workers_whose_samples_differ_a_little_choose_alike() {
        let versions = [[0.168, 0.263, 0.414, 0.74], [0.175, 0.245, 0.389, 0.659], [0.179, 0.216, 0.253, 0.31]];
        for doubts in versions {
            let chosen = |signs: u32| {
                let noise = |at: usize| if signs >> at & 1 == 1 { 0.02 } else { -0.02 };
                let candidate = |at: usize| Candidate { horizon: HORIZONS[at], doubt: doubts[at] + noise(at) };
                choose(&[0, 1, 2, 3].map(candidate), 0.9, 1).map(|(best, is_copied)| (best.horizon, is_copied))
            };
            assert!((0..16).all(|signs| chosen(signs) == Some((16, true))), "{doubts:?}");
        }
    }
}
