//! Where a run may go.

pub const WORKERS: usize = 400;
pub const MACHINE: usize = 8;

/// For medium runs. A small one gets a machine.
#[derive(Clone, Copy, PartialEq)]
pub enum Placing {
    /// As `Overlapping`, with 48 workers.
    Narrowed,
    /// The fleet is cut at the run's width, so that the last cut overlaps the first. Its fast workers are cut likewise.
    Overlapping,
    /// The same, but a placement is judged by its worst worker, and not by the mean of the squares.
    ByTheWorst,
    /// The fleet is cut into equal parts of about that width.
    Parts,
    FastOfParts,
}

pub fn placements(placing: Placing, width: usize, is_slow: impl Fn(usize) -> bool) -> Vec<Vec<usize>> {
    let all = Vec::from_iter(0..WORKERS);
    let fast = Vec::from_iter((0..WORKERS).filter(|&worker| !is_slow(worker)));
    let cut = |order: &[usize], width| {
        let from = |first| Vec::from_iter(order.iter().copied().cycle().skip(first).take(width));
        Vec::from_iter((0..order.len()).step_by(width).map(from))
    };
    let part = WORKERS / ((WORKERS + width / 2) / width);
    match placing {
        _ if width == MACHINE || width == WORKERS => cut(&all, width),
        Placing::Narrowed => [cut(&all, 48), cut(&fast, 48)].concat(),
        Placing::Overlapping | Placing::ByTheWorst => [cut(&all, width), cut(&fast, width)].concat(),
        Placing::Parts => cut(&all, part),
        Placing::FastOfParts => {
            Vec::from_iter(all.chunks(part).map(|it| it.iter().copied().filter(|&it| !is_slow(it)).collect()))
        }
    }
}
