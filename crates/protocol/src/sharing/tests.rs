use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;

use super::*;
use crate::Digest;

/// An owner, a lot and a position.
type Piece = (Rank, usize, usize);

#[derive(Debug)]
enum Word {
    Ask(usize, Ask),
    Grant(usize, Grant),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Forgery {
    /// The first grant that has pieces names one more, or one less.
    Twice,
    Never,
}

struct Worker {
    partners: Partners,
    /// Until it has closed.
    claims: Option<Claims>,
    /// By lot.
    held: Vec<usize>,
    balance: Balance,
}

/// One stage in one version. Only the words from one worker to another keep their order.
struct Model {
    workers: Vec<Worker>,
    links: BTreeMap<(Rank, Rank), VecDeque<Word>>,
    owned: Vec<Piece>,
    run: Vec<Piece>,
    forgery: Option<Forgery>,
}

fn name(piece: Piece) -> u128 {
    Digest::of_value(piece).0
}

impl Model {
    /// `size` gives the pieces of an owner's lot, how many of them its helper holds, and whether the owner knows of that.
    fn new(count: usize, size: impl Fn(Rank, usize) -> (usize, usize, bool)) -> Self {
        let (listed, mut owned) = (Vec::from_iter(0..count), Vec::new());
        let worker = |rank| {
            let (partners, mut balance) = (Partners::new(&listed, 1, rank), Balance::default());
            let (lots, pieces) = (partners.owners.len(), |lot| size(rank, lot).0);
            for piece in (0..lots).flat_map(|lot| (0..pieces(lot)).map(move |position| (rank, lot, position))) {
                balance.own(name(piece));
                owned.push(piece);
            }
            let held = Vec::from_iter((0..lots).map(|lot| size(partners.owners[lot], lot)).map(|it| it.0.min(it.1)));
            let claims = Claims::new(
                &Vec::from_iter((0..lots).map(pieces)),
                |lot| if size(rank, lot).2 { size(rank, lot).1 } else { 0 },
                |_| true,
            );
            Worker { partners, claims: Some(claims), held, balance }
        };
        let workers = (0..count).map(worker).collect();
        Self { workers, links: BTreeMap::new(), owned, run: Vec::new(), forgery: None }
    }

    /// The worker runs a piece, or else closes if it may. Gives whether it has done anything.
    fn work(&mut self, rank: Rank) -> bool {
        let Worker { partners, claims, balance, .. } = &mut self.workers[rank];
        let piece = claims.as_mut().and_then(Claims::take).map(|claim| match claim {
            Claim::Own(lot, position) => (rank, lot, position),
            Claim::Borrowed(lot, position) => (partners.owners[lot], lot, position),
        });
        piece.into_iter().for_each(|piece| balance.run(name(piece)));
        self.run.extend(piece);
        let has_spoken = self.speak(rank);
        let may_close = |claims: &mut Claims| claims.backlog() == 0 && !claims.expects_more();
        piece.is_some() || has_spoken || self.workers[rank].claims.take_if(may_close).is_some()
    }

    fn speak(&mut self, rank: Rank) -> bool {
        let (Worker { partners, claims: Some(claims), held, .. }, mut has_spoken) = (&mut self.workers[rank], false)
        else {
            return false;
        };
        let mut send = |to, word| {
            has_spoken = true;
            self.links.entry((rank, to)).or_default().push_back(word);
        };
        while let Some(lot) = claims.poll_ended_lot() {
            send(partners.helpers[lot], Word::Grant(lot, Grant::NO_MORE));
        }
        while let Some((lot, ask)) = claims.poll_ask(|lot| held[lot]) {
            send(partners.owners[lot], Word::Ask(lot, ask));
        }
        has_spoken
    }

    fn deliver(&mut self, from: Rank, to: Rank) -> bool {
        let Some(word) = self.links.get_mut(&(from, to)).and_then(VecDeque::pop_front) else { return false };
        match (word, &mut self.workers[to].claims) {
            (Word::Ask(lot, ask), claims) => {
                let mut grant = claims.as_mut().map_or(Grant::NO_MORE, |claims| claims.grant(lot, ask));
                match self.forgery.take_if(|_| !grant.pieces.is_empty() && grant.pieces.end < ask.held) {
                    Some(Forgery::Twice) => grant.pieces.end += 1,
                    Some(Forgery::Never) => grant.pieces.end -= 1,
                    None => {}
                }
                self.links.entry((to, from)).or_default().push_back(Word::Grant(lot, grant));
            }
            (Word::Grant(lot, grant), Some(claims)) => claims.accept(lot, grant).unwrap(),
            (Word::Grant(_, grant), None) => assert_eq!(grant.pieces.len(), 0, "a helper has closed too soon"),
        }
        self.speak(to);
        true
    }

    /// Lets these workers go on until none can.
    fn settle(&mut self, ranks: &[Rank], works: impl Fn(Rank) -> bool) {
        let pairs = Vec::from_iter(ranks.iter().flat_map(|&from| ranks.iter().map(move |&to| (from, to))));
        let mut step =
            |&(from, to): &(Rank, Rank)| if from == to { works(to) && self.work(to) } else { self.deliver(from, to) };
        while pairs.iter().filter(|pair| step(pair)).count() > 0 {}
    }

    fn is_exactly_once(&mut self) -> bool {
        self.run.sort_unstable();
        self.run == self.owned
    }

    fn is_even(&self) -> bool {
        let mut all = Balance::default();
        self.workers.iter().for_each(|worker| all.merge(worker.balance));
        all.is_even()
    }
}

/// The number of workers, their lots, and some steps: a pair of equal ranks is one of that worker, and any other of their link.
type Case = (usize, Vec<(usize, usize, bool)>, Vec<(Rank, Rank)>, Option<Forgery>);

fn under_way(forgery: Option<Forgery>) -> impl Strategy<Value = Case> {
    let sizes = prop::collection::vec((0..24usize, 0..30usize, any::<bool>()), 54);
    let step = prop_oneof![(0..4usize).prop_map(|rank| (rank, rank)), (0..9usize, 0..9usize)];
    (2..=9usize, sizes, prop::collection::vec(step, 0..1500), Just(forgery))
}

fn play((count, sizes, steps, forgery): Case) -> Model {
    let mut model = Model { forgery, ..Model::new(count, |rank, lot| sizes[6 * rank + lot]) };
    for (from, to) in steps.into_iter().map(|(from, to)| (from % count, to % count)) {
        _ = if from == to { model.work(to) } else { model.deliver(from, to) };
    }
    model
}

proptest! {
    #[test]
    fn in_any_order_each_piece_runs_once_and_all_close(case in under_way(None)) {
        let mut model = play(case);
        model.settle(&Vec::from_iter(0..model.workers.len()), |_| true);
        prop_assert!(model.workers.iter().all(|worker| worker.claims.is_none()));
        prop_assert!(model.is_exactly_once() && model.is_even());
    }

    #[test]
    fn whoever_dies_no_piece_runs_twice(case in under_way(None), dead in 0..9usize) {
        let mut model = play(case);
        let count = model.workers.len();
        model.settle(&Vec::from_iter((0..count).filter(|&rank| rank != dead % count)), |_| true);
        prop_assert_eq!(BTreeSet::from_iter(&model.run).len(), model.run.len());
        prop_assert!(model.workers.iter().any(|worker| worker.claims.is_some()) || model.is_exactly_once());
    }

    #[test]
    fn a_worker_that_only_answers_holds_up_no_other(case in under_way(None), stuck in 0..9usize) {
        let mut model = play(case);
        let count = model.workers.len();
        model.settle(&Vec::from_iter(0..count), |rank| rank != stuck % count);
        prop_assert!((0..count).all(|rank| rank == stuck % count || model.workers[rank].claims.is_none()));
    }

    #[test]
    fn the_balance_shows_a_forged_grant(case in prop_oneof![under_way(Some(Forgery::Twice)), under_way(Some(Forgery::Never))]) {
        let mut model = play(case);
        model.settle(&Vec::from_iter(0..model.workers.len()), |_| true);
        let is_honest = model.forgery.is_some();
        prop_assert_eq!((model.is_exactly_once(), model.is_even()), (is_honest, is_honest));
    }
}

/// How long a version takes, against an even share of all speed. A word takes a hundredth of a sound worker's time.
fn time_with(slowness: impl Fn(Rank) -> usize) -> f64 {
    let (count, mut ticks) = (24, 0);
    let mut model = Model::new(count, |_, _| (133, 133, true));
    while model.workers.iter().any(|worker| worker.claims.is_some()) {
        ticks += 1;
        (0..count).filter(|&rank| ticks % slowness(rank) == 0).for_each(|rank| _ = model.work(rank));
        let waiting = Vec::from_iter(model.links.iter().flat_map(|(&link, words)| words.iter().map(move |_| link)));
        waiting.into_iter().filter(|_| ticks % 80 == 0).for_each(|(from, to)| _ = model.deliver(from, to));
    }
    assert!(model.is_exactly_once());
    ticks as f64 * (0..count).map(|rank| 1.0 / slowness(rank) as f64).sum::<f64>() / model.run.len() as f64
}

#[test]
fn a_calm_version_takes_no_longer_and_a_worker_at_a_third_of_the_speed_is_nearly_hidden() {
    let (calm, uneven) = (time_with(|_| 10), time_with(|rank| if rank == 3 { 30 } else { 10 }));
    assert!(calm < 1.005 && uneven < 1.15, "{calm}, {uneven}");
}

#[test]
fn an_owner_wants_copies_only_as_far_as_it_is_behind() {
    let wanted = |run, held| {
        let mut claims = Claims::new(&[100; 6], |_| held, |_| false);
        (0..run).for_each(|_| _ = claims.take());
        claims.grant(0, Ask { held, backlog: 38 }).wanted
    };
    assert_eq!([wanted(600 - 38, 0), wanted(450, 0), wanted(200, 0), wanted(200, 78)], [0, 24, 78, 0]);
}

#[test]
fn helpers_are_on_other_machines_if_there_are_any() {
    for (machines, each) in [(1, 1), (1, 2), (1, 8), (2, 8), (3, 1), (5, 8), (50, 1), (50, 8)] {
        let listed = Vec::from_iter((0..machines * each).rev());
        for &rank in &listed {
            let Partners { helpers, .. } = Partners::new(&listed, each, rank);
            let mut others = BTreeSet::from_iter(helpers.iter().map(|helper| helper / each));
            others.remove(&(rank / each));
            assert_eq!(BTreeSet::from_iter(helpers.iter().filter(|&&it| it != rank)).len(), 6.min(listed.len() - 1));
            assert!(others.len() >= 6.min(machines - 1), "{machines} of {each}: {helpers:?}");
            for (lot, &helper) in helpers.iter().enumerate() {
                assert_eq!(Partners::new(&listed, each, helper).owners[lot], rank);
            }
        }
    }
}
