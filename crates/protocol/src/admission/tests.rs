mod turns;

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;

use super::*;
use crate::copies::Member;

const MIB: u64 = 1 << 20;
/// Runs leave up to 50 MiB of that free, and none counts for more than 300.
const TABLE_BYTES: u64 = 400 * MIB;

/// A scheduler, and applicants and coordinators that do as they are told.
struct Hall {
    scheduler: Scheduler,
    members: Vec<Member>,
    absent: BTreeSet<String>,
    now: Duration,
    /// With the moment when each began to wait.
    runs: BTreeMap<String, (Application, Duration)>,
    catalog: BTreeSet<RunKey>,
    prepares_at_once: bool,
    /// Of the runs that are submitted.
    horizon: Horizon,
    may_narrow: bool,
    kind: Kind,
    /// Otherwise they go by the data.
    tables: Option<Digest>,
    /// The most of their work that comes before the loop.
    preparing: Duration,
    /// What must hold after every step.
    check: fn(&Hall),
    yields: usize,
    /// The run that does not yield when it is asked to, or `*` for all.
    stuck: &'static str,
}

impl Hall {
    fn new(workers: usize) -> Self {
        let member = |number| Member {
            name: format!("w{number:03}"),
            machine: format!("m{number}"),
            host: String::new(),
            address: String::new(),
            life: 0,
            threads: 1,
            table_bytes: TABLE_BYTES,
            draining: false,
            failures: Default::default(),
            gone: false,
            silent: false,
            spare_machines: None,
            stopping_at_size: None,
            retires_at_size: None,
        };
        Self {
            scheduler: Scheduler::new(Policy::default()),
            members: (0..workers).map(member).collect(),
            absent: BTreeSet::new(),
            now: Duration::from_secs(1000),
            runs: BTreeMap::new(),
            catalog: BTreeSet::new(),
            prepares_at_once: true,
            horizon: Horizon::LastIteration,
            may_narrow: false,
            kind: Kind::Run,
            tables: None,
            preparing: Duration::from_secs(10),
            check: |_| {},
            yields: 0,
            stuck: "",
        }
    }

    /// The analyst is the id's first letter. A run has a second's work for each MiB.
    fn submit(&mut self, id: &str, data: u128, mib_each: u64, workers: usize) {
        let (data, bytes) = (Digest(data), mib_each * MIB * workers as u64);
        let half = Duration::from_millis(500) * (bytes / MIB) as u32;
        let preparing = half.min(self.preparing);
        let work = Work { preparing, iteration: 2 * half - preparing, iterations: 1, horizon: self.horizon };
        let demand = Demand {
            analyst: id[..1].into(),
            data,
            tables: self.tables.unwrap_or(data),
            bytes,
            workers,
            work,
            has_priority: false,
            measured_bytes: None,
            may_narrow: self.may_narrow,
            kind: self.kind,
        };
        let (run, standing) = (RunKey { id: id.into(), generation: 1 }, Standing::Waiting(Duration::ZERO));
        self.catalog.insert(run.clone());
        self.runs.insert(id.into(), (Application { run, epoch: 1, from: "w000".into(), demand, standing }, self.now));
        self.step(Duration::from_millis(1));
    }

    /// A run of a second, that needs all the room.
    fn submit_brief(&mut self, id: &str, data: u128) {
        self.submit(id, data, 200, 2);
        let work = Work { preparing: Duration::from_secs(2), ..Work::default() };
        self.runs.get_mut(id).unwrap().0.demand.work = work;
    }

    /// As if another scheduler had let it begin, on all workers.
    fn admit_elsewhere(&mut self, id: &str) {
        let placement = self.members.iter().map(|member| member.name.clone()).collect();
        self.runs.get_mut(id).unwrap().0.standing =
            Standing::Running { placement, is_prepared: false, awaits: Awaited::Processor };
    }

    fn let_wait(&mut self, id: &str, awaited: Awaited) {
        if let Standing::Running { awaits, .. } = &mut self.runs.get_mut(id).unwrap().0.standing {
            *awaits = awaited;
        }
    }

    fn demand(&mut self, id: &str) -> &mut Demand {
        &mut self.runs.get_mut(id).unwrap().0.demand
    }

    fn place(&self, id: &str) -> Place {
        self.scheduler.queue(Some(id)).next().unwrap()
    }

    /// The words must not name the other, as not everyone may know of it.
    fn waits_for_tables(&self, id: &str, other: &str) -> bool {
        let Place { reason, behind, .. } = self.place(id);
        reason.ends_with("prepared by another run") && behind.as_deref() == Some(other)
    }

    fn end(&mut self, id: &str) {
        let (application, _) = self.runs.remove(id).unwrap();
        self.catalog.remove(&application.run);
        self.scheduler.leave(&application.run, application.epoch);
        self.step(Duration::from_millis(1));
    }

    fn wait(&mut self, seconds: u64) {
        (0..seconds).for_each(|_| self.step(RENEWAL_GAP));
        // A run that has just yielded applies again at once, and then another may be asked to.
        for _ in 0..=self.runs.len() {
            let yields = self.yields;
            self.step(Duration::ZERO);
            if self.yields == yields {
                return;
            }
        }
        panic!("runs yield without end");
    }

    fn step(&mut self, time: Duration) {
        self.exchange(time);
        (self.check)(self);
    }

    fn exchange(&mut self, time: Duration) {
        self.now += time;
        for (application, since) in self.runs.values_mut() {
            match &mut application.standing {
                Standing::Waiting(waited) => *waited = self.now - *since,
                Standing::Running { is_prepared, .. } => *is_prepared |= self.prepares_at_once,
            }
            self.scheduler.note_call(self.now, application);
            self.scheduler.hear(self.now, application.clone());
        }
        self.scheduler.expect(self.catalog.clone());
        self.scheduler.expire(self.now);
        self.scheduler.admit(self.now, &self.members, &self.absent);
        for (application, since) in self.runs.values_mut() {
            match self.scheduler.verdict(application) {
                Verdict::Go { placement, .. } => {
                    application.standing =
                        Standing::Running { placement, is_prepared: false, awaits: Awaited::Processor }
                }
                Verdict::Stay(Outlook { must_yield: true, .. })
                    if ![&*application.run.id, "*"].contains(&self.stuck) =>
                {
                    (application.standing, *since) = (Standing::Waiting(Duration::ZERO), self.now);
                    application.epoch += 1;
                    if application.demand.kind == Kind::Query {
                        application.demand.kind = Kind::RepeatedQuery;
                    }
                    self.yields += 1;
                }
                Verdict::Stay(_) | Verdict::Wait => {}
            }
        }
    }

    fn worker_group(&self, id: &str) -> Option<Vec<String>> {
        if let Standing::Running { placement, .. } = &self.runs[id].0.standing { Some(placement.clone()) } else { None }
    }

    fn running(&self) -> String {
        Vec::from_iter(self.runs.keys().filter(|id| self.worker_group(id).is_some()).cloned()).join(" ")
    }

    fn outlook(&self, id: &str) -> Option<Outlook> {
        if let Verdict::Stay(outlook) = self.scheduler.verdict(&self.runs[id].0) { Some(outlook) } else { None }
    }

    /// The order in which the workers serve the admitted runs.
    fn served(&self) -> String {
        let ranked = BTreeSet::from_iter(self.runs.keys().filter_map(|id| Some((self.outlook(id)?.backlog, &**id))));
        Vec::from_iter(ranked.into_iter().map(|(_, id)| id)).join(" ")
    }

    fn queue(&self) -> String {
        let queue: BTreeMap<_, _> = self.scheduler.queue(None).map(|place| (place.place, place.id)).collect();
        Vec::from_iter(queue.into_values()).join(" ")
    }
}

#[test]
fn runs_over_the_same_data_share_a_team_and_one_of_them_prepares() {
    let mut hall = Hall::new(20);
    (hall.prepares_at_once, hall.preparing) = (false, Duration::MAX);
    hall.submit("a", 1, 200, 5);
    hall.submit("b", 1, 200, 5);
    assert!(hall.waits_for_tables("b", "a"));
    hall.prepares_at_once = true;
    hall.wait(1);
    assert_eq!(hall.worker_group("a"), hall.worker_group("b"), "twice 200 MiB fit, as the tables count once");
}

#[test]
fn many_small_runs_spread_over_the_fleet() {
    let mut hall = Hall::new(20);
    (0..20).for_each(|number| hall.submit(&format!("a{number}"), 1, 1, 2));
    hall.wait(1);
    let places: Vec<_> = hall.runs.keys().flat_map(|id| hall.worker_group(id).unwrap()).collect();
    let runs = |member: &Member| places.iter().filter(|name| **name == member.name).count();
    assert!(hall.members.iter().all(|member| (1..=3).contains(&runs(member))));
}

#[test]
fn a_death_changes_only_the_placement_that_it_hits() {
    let worker_groups = |absent: &[&str]| {
        let mut hall = Hall::new(20);
        hall.absent = absent.iter().map(|name| name.to_string()).collect();
        ('a'..='l').for_each(|analyst| hall.submit(&analyst.to_string(), 1, 100, 5));
        hall.wait(1);
        BTreeSet::from_iter(hall.runs.keys().filter_map(|id| hall.worker_group(id)))
    };
    assert_eq!(worker_groups(&[]).intersection(&worker_groups(&["w007"])).count(), 3);
}

#[test]
fn short_runs_are_served_first_and_an_analysts_runs_add_up() {
    let mut hall = Hall::new(2);
    for ((id, mib_each), data) in
        [("g", 100), ("a1", 10), ("a2", 10), ("a3", 10), ("b", 15), ("g2", 1)].into_iter().zip(1..)
    {
        hall.submit(id, data, mib_each, 2);
    }
    hall.wait(1);
    assert_eq!(hall.served(), "g2 a1 b a2 a3 g");
    assert_eq!(hall.outlook("b").unwrap().delay, Duration::from_secs(11));
}

#[test]
fn a_run_takes_the_rank_of_one_that_waits_for_its_tables() {
    let mut hall = Hall::new(2);
    hall.prepares_at_once = false;
    hall.submit("a", 1, 100, 2);
    hall.submit("b", 2, 10, 2);
    assert_eq!(hall.served(), "b a");
    hall.submit("c", 1, 1, 2);
    assert_eq!((&*hall.served(), &*hall.queue()), ("a b", "c"));
}

#[test]
fn a_run_goes_where_its_data_is_warm() {
    let mut hall = Hall::new(20);
    ["a", "b"].into_iter().for_each(|id| hall.submit(id, 1, 1, 2));
    hall.end("a");
    hall.scheduler = Scheduler::new(Policy::default());
    hall.wait(1);
    let warm = hall.worker_group("b");
    hall.end("b");
    hall.submit("c", 1, 1, 2);
    assert_eq!(hall.worker_group("c"), warm);
}

#[test]
fn a_small_run_shuns_slow_workers() {
    let few_slow: fn(&str) -> bool = |name| !name.ends_with(['1', '2']);
    let most_slow: fn(&str) -> bool = |name| name.ends_with(['1', '2', '3', '4']);
    for (is_fast, data) in [few_slow, most_slow].into_iter().flat_map(|it| (1..=20).map(move |data| (it, data))) {
        let mut hall = Hall::new(20);
        for member in &hall.members {
            let speed_probe = Duration::from_micros(if is_fast(&member.name) { 100 } else { 200 });
            hall.scheduler.note_speed_probe(member.name.clone(), speed_probe);
        }
        for id in ["a", "b", "c", "d"] {
            hall.submit(id, data, 1, 2);
            assert!(hall.worker_group(id).unwrap().iter().all(|worker| is_fast(worker)), "{id} over data {data}");
        }
    }
}

#[test]
fn analysts_take_turns() {
    let mut hall = Hall::new(2);
    for (id, data) in ["a1", "a2", "a3", "a4", "b1", "b2", "c1"].into_iter().zip(1..) {
        hall.submit(id, data, 200, 2);
    }
    assert_eq!((&*hall.running(), &*hall.queue()), ("a1", "a2 b1 c1 b2 a3 a4"));
    hall.end("a1");
    hall.wait(1);
    assert_eq!((&*hall.running(), &*hall.queue()), ("a2", "b1 c1 a3 b2 a4"));
}

#[test]
fn two_hundred_runs_of_one_analyst_leave_room_for_others() {
    let mut hall = Hall::new(2);
    (0..200).for_each(|number| hall.submit(&format!("a{number}"), 1, 1, 2));
    hall.submit("b", 2, 10, 2);
    assert!(hall.worker_group("b").is_some() && hall.worker_group("a199").is_none());
}

#[test]
fn an_operator_can_limit_the_large_runs() {
    let mut hall = Hall::new(2);
    hall.scheduler = Scheduler::new(Policy { large_runs: Some(3), ..Policy::default() });
    ["a", "b", "c", "d"].into_iter().for_each(|id| hall.submit(id, 1, 40, 2));
    hall.submit("s", 2, 1, 2);
    assert_eq!(hall.running(), "a b c s");
}

#[test]
fn smaller_runs_that_keep_coming_do_not_keep_a_large_one_out() {
    let mut hall = Hall::new(2);
    hall.horizon = Horizon::Endless;
    (0..4).for_each(|number| hall.submit(&format!("{number}"), number, 20, 2));
    hall.submit("giant", 99, 5000, 2);
    for number in 4..8 {
        assert!(hall.worker_group("giant").is_none());
        hall.submit(&format!("{number}"), number, 20, 2);
        hall.end(&format!("{}", number - 4));
    }
    assert_eq!(hall.running(), "4 5 6 giant");
}

#[test]
fn a_small_run_passes_large_ones_and_a_large_one_is_not_passed_for_ever() {
    let mut hall = Hall::new(4);
    hall.submit("a", 1, 100, 4);
    hall.submit("b", 2, 5000, 4);
    hall.submit("c", 3, 100, 4);
    hall.submit("d", 4, 1, 2);
    assert_eq!((&*hall.running(), &*hall.queue()), ("a d", "b c"));
    hall.end("a");
    assert_eq!(hall.running(), "b d", "what never fits goes alone");
}

#[test]
fn an_endless_run_takes_turns_with_its_memory() {
    let mut hall = Hall::new(2);
    for (id, data) in ["a", "b", "c", "d"].into_iter().zip(1..) {
        hall.submit(id, data, 40, 2);
    }
    assert_eq!(hall.running(), "a b c d");
    hall.submit("e", 9, 250, 2);
    hall.wait(40);
    assert_eq!(hall.running(), "a e");
    hall.wait(35);
    assert_eq!(hall.running(), "a b c d");
}

#[test]
fn a_brief_run_is_next_whoever_waits() {
    for waiting in [&[][..], &["a2", "a3", "a4"], &["b", "c", "d"]] {
        let mut hall = Hall::new(2);
        ["a1"].iter().chain(waiting).zip(1..).for_each(|(id, data)| hall.submit(id, data, 200, 2));
        hall.wait(19);
        hall.submit_brief("a9", 9);
        hall.wait(10);
        assert_eq!(hall.running(), "a1", "it has its turn");
        hall.wait(3);
        assert_eq!(hall.running(), "a9");
        hall.end("a9");
        assert_eq!(hall.running(), *waiting.first().unwrap_or(&"a1"));
    }
}

#[test]
fn brief_runs_that_keep_coming_do_not_keep_a_long_one_out() {
    let mut hall = Hall::new(2);
    hall.submit_brief("a0", 0);
    hall.submit("along", 999, 200, 2);
    let admitted_after = (1..200).find(|&second| {
        hall.submit_brief(&format!("a{second}"), second);
        hall.wait(1);
        hall.end(&format!("a{}", second - 1));
        hall.running() == "along"
    });
    assert_eq!(admitted_after, Some(90));
}

#[test]
fn a_run_that_can_no_longer_save_is_not_waited_for_without_end() {
    let mut hall = Hall::new(2);
    hall.stuck = "a";
    hall.submit("a", 1, 100, 2);
    hall.submit("b", 2, 100, 2);
    hall.submit("c", 3, 250, 2);
    hall.wait(300);
    assert_eq!(hall.running(), "a b");
    hall.wait(45);
    assert_eq!(hall.running(), "a c");
}

#[test]
fn a_new_scheduler_hears_everyone_first_and_keeps_the_order() {
    let mut hall = Hall::new(2);
    for (id, data) in ["c", "b", "a"].into_iter().zip(1..) {
        hall.submit(id, data, 200, 2);
        hall.wait(1);
    }
    hall.scheduler = Scheduler::new(Policy::default());
    let late = hall.runs.remove("c").unwrap();
    hall.step(Duration::ZERO);
    hall.runs.insert("c".into(), late);
    hall.wait(3);
    assert_eq!((&*hall.running(), &*hall.queue()), ("c", "b a"));
}

#[test]
fn a_queued_run_that_reaches_a_new_scheduler_first_stays_queued() {
    for waited in [2 * RENEWAL_GAP, RETRY_GAP] {
        let mut hall = Hall::new(1);
        hall.submit("a", 1, 200, 1);
        hall.submit("b", 2, 200, 1);
        hall.step(waited);
        hall.scheduler = Scheduler::new(Policy::default());
        let late = hall.runs.remove("a").unwrap();
        hall.step(Duration::ZERO);
        hall.runs.insert("a".into(), late);
        hall.wait(3);
        assert_eq!((&*hall.running(), &*hall.queue()), ("a", "b"), "after {waited:?}");
    }
}

#[test]
fn small_runs_that_ask_the_next_in_line_do_not_make_it_admit_a_large_one() {
    let mut hall = Hall::new(2);
    hall.submit("a", 1, 200, 2);
    hall.submit("b", 2, 200, 2);
    hall.scheduler = Scheduler::new(Policy::default());
    let stray = std::mem::take(&mut hall.runs).remove("b").unwrap();
    for _ in 0..5 {
        hall.wait(1);
        hall.submit("s", 3, 1, 2);
        hall.end("s");
    }
    hall.runs.insert("b".into(), stray);
    hall.wait(2);
    assert_eq!(hall.queue(), "b");
}

#[test]
fn a_new_large_run_that_was_let_in_without_room_goes_back() {
    let mut hall = Hall::new(2);
    hall.submit("a", 1, 250, 2);
    hall.submit("b", 2, 200, 2);
    hall.prepares_at_once = false;
    hall.submit("s", 3, 1, 2);
    hall.admit_elsewhere("b");
    hall.wait(1);
    assert_eq!((&*hall.running(), &*hall.queue(), hall.yields), ("a s", "b", 1));
}

#[test]
fn a_small_run_begins_beside_large_ones_that_have_more_than_all_the_room() {
    let mut hall = Hall::new(2);
    hall.submit("a", 1, 200, 2);
    hall.submit("b", 2, 200, 2);
    hall.admit_elsewhere("b");
    hall.submit("s", 3, 10, 2);
    assert_eq!(hall.running(), "a b s");
}

#[test]
fn a_small_run_begins_between_a_large_one_and_the_one_that_it_has_passed() {
    let mut hall = Hall::new(2);
    hall.submit("a", 1, 200, 2);
    hall.submit("b", 2, 200, 2);
    hall.submit("c", 1, 200, 2);
    hall.end("a");
    hall.submit("d", 1, 200, 2);
    hall.submit("s", 3, 10, 2);
    assert_eq!((&*hall.running(), &*hall.queue()), ("c s", "b d"));
}

#[test]
fn short_runs_and_giants_do_not_wait_for_each_other() {
    let mut hall = Hall::new(2);
    hall.submit("g", 10, 300, 2);
    hall.submit("h", 11, 300, 2);
    (0..8).for_each(|number| hall.submit(&number.to_string(), number, 20, 2));
    assert_eq!((&*hall.running(), &*hall.queue()), ("0 1 2 3 4 5 6 g", "h 7"));
    hall.end("g");
    assert!(hall.worker_group("h").is_some());
}

#[test]
fn brief_runs_get_a_machine_each_and_go_back_to_it() {
    let mut hall = Hall::new(48);
    hall.members.iter_mut().enumerate().for_each(|(at, member)| member.machine = format!("m{}", at / 8));
    hall.absent.insert("w020".into());
    let mut machines_of = |id: &str, data| {
        hall.submit(id, data, 1, 8);
        let workers = hall.worker_group(id).unwrap();
        BTreeSet::from_iter(workers.iter().map(|name| name[1..].parse::<usize>().unwrap() / 8))
    };
    let mut machines =
        Vec::from_iter(["a", "b", "c", "d"].into_iter().zip(1..).flat_map(|(id, data)| machines_of(id, data)));
    machines.sort_unstable();
    assert_eq!(machines, [1, 3, 4, 5], "the first has the scheduler, and the third lacks a worker");

    hall.wait(1);
    let (warm, demand) = (hall.worker_group("d"), hall.runs["d"].0.demand.clone());
    ["a", "b", "c", "d"].into_iter().for_each(|id| hall.end(id));
    hall.submit("e", 4, 1, 8);
    assert_eq!(hall.worker_group("e"), warm);

    let width = |workers, work, members| Demand { workers, work, ..demand.clone() }.narrowed(members).workers;
    assert_eq!([5, 14, 17].map(|workers| width(workers, demand.work, &hall.members)), [5, 8, 17]);
    assert_eq!(width(14, Work { iterations: 100, ..demand.work }, &hall.members), 14);
    assert_eq!(width(14, demand.work, &hall.members[..24]), 14);
}

#[test]
fn runs_share_their_tables_although_a_worker_has_returned_between_them() {
    let mut hall = Hall::new(20);
    (hall.absent, hall.prepares_at_once) = (["w007".into()].into(), false);
    hall.submit("a", 1, 200, 20);
    hall.absent.clear();
    hall.submit("b", 1, 200, 20);
    assert!(hall.waits_for_tables("b", "a"));
    hall.prepares_at_once = true;
    hall.wait(1);
    assert_eq!(hall.running(), "a b");
}

#[test]
fn a_run_that_waits_for_tables_keeps_its_place_in_line() {
    let mut hall = Hall::new(20);
    (hall.absent, hall.prepares_at_once) = (["w007".into()].into(), false);
    [("a", 1), ("b", 1), ("c", 1), ("d", 2)].into_iter().for_each(|(id, data)| hall.submit(id, data, 200, 20));
    hall.absent.clear();
    hall.prepares_at_once = true;
    hall.wait(3);
    assert_eq!((&*hall.running(), &*hall.queue()), ("a b c", "d"));
}

#[test]
fn a_run_that_is_about_to_end_keeps_its_memory_but_not_for_ever() {
    let mut hall = Hall::new(2);
    hall.submit_brief("a", 1);
    hall.submit("b", 2, 200, 2);
    hall.wait(85);
    assert_eq!((&*hall.running(), hall.yields), ("a", 0));
    hall.wait(10);
    assert_eq!(hall.running(), "b");
}

#[test]
fn a_new_small_run_does_not_wait_for_a_new_scheduler() {
    let mut hall = Hall::new(2);
    hall.submit("a", 1, 1, 2);
    hall.scheduler = Scheduler::new(Policy::default());
    hall.runs.remove("a");
    hall.submit("b", 2, 1, 2);
    assert_eq!(hall.running(), "b");
}

#[test]
fn a_silent_run_is_reported_once_and_then_forgotten() {
    let mut hall = Hall::new(2);
    hall.submit("a", 1, 200, 2);
    let at = |seconds| hall.now + Duration::from_secs(seconds);
    assert_eq!([2, 3, 4].map(at).map(|now| hall.scheduler.expire(now).len()), [0, 1, 0]);
    hall.scheduler.expire(hall.now + Duration::from_secs(6));
    assert!(hall.scheduler.is_idle());
}

proptest! {
    /// Whatever is submitted and however often the scheduler dies, memory is not promised twice and every run gets its
    /// turn.
    #[test]
    fn memory_is_never_overbooked_and_no_run_starves(
        runs in prop::collection::vec((0..4_u8, 40..400_u64, 2..8_usize, 0..8_u8), 1..30),
    ) {
        let mut hall = Hall::new(7);
        hall.check = |hall| {
            for member in &hall.members {
                let here = hall.runs.iter().filter(|(id, _)| hall.worker_group(id).is_some_and(|worker_group| worker_group.contains(&member.name)));
                let bytes: Vec<_> = here.map(|(_, (run, _))| (run.demand.bytes / run.demand.workers as u64).min(TABLE_BYTES / 4 * 3)).collect();
                assert!(bytes.iter().sum::<u64>() <= TABLE_BYTES);
            }
        };
        for (number, &(analyst, mib_each, workers, event)) in runs.iter().enumerate() {
            hall.submit(&format!("{analyst}-{number}"), number as u128, mib_each, workers);
            match event {
                0 => hall.scheduler = Scheduler::new(Policy::default()),
                1 => hall.wait(20),
                _ => {}
            }
        }
        for _ in &runs {
            hall.wait(3);
            let first = hall.runs.keys().find(|id| hall.worker_group(id).is_some()).expect("some run has a reservation").clone();
            hall.end(&first);
        }
        prop_assert!(hall.scheduler.is_idle());
    }
}

#[test]
fn a_placement_is_foreseen_from_the_data_alone() {
    let mut hall = Hall::new(20);
    for data in 1..10 {
        let work = Work { preparing: Duration::from_secs(1), ..Work::default() };
        let guess = Demand {
            analyst: "a".into(),
            data: Digest(data),
            tables: Digest(0),
            bytes: MIB,
            workers: 2,
            work,
            has_priority: false,
            measured_bytes: None,
            may_narrow: false,
            kind: Kind::Run,
        };
        let foreseen = hall.scheduler.foresee(&guess, &hall.members, &hall.absent);
        assert!(hall.scheduler.is_idle());
        hall.submit("a", data, 1, 2);
        let verdict = hall.scheduler.verdict(&hall.runs["a"].0);
        let placement = match (verdict, hall.runs["a"].0.standing.clone()) {
            (Verdict::Go { placement, .. }, _) | (_, Standing::Running { placement, .. }) => placement,
            _ => panic!("an idle fleet admits it"),
        };
        assert_eq!(placement, foreseen);
        hall.end("a");
    }
}

#[test]
fn a_placement_has_few_machines_but_never_one_and_a_death_changes_few_placements() {
    let mut members = Hall::new(400).members;
    members.iter_mut().enumerate().for_each(|(at, member)| member.machine = format!("m{}", at / 8));
    let (data, work) = (Digest(7), Work { horizon: Horizon::Endless, ..Work::default() });
    let ring = WorkerRing::new(
        &members,
        &Demand {
            analyst: "a".into(),
            data,
            tables: data,
            bytes: 0,
            workers: 2,
            work,
            has_priority: false,
            measured_bytes: None,
            may_narrow: false,
            kind: Kind::Run,
        },
    );
    for (width, most_machines) in [(2, 2), (14, 4), (110, 16)] {
        let cut = |dead: usize| ring.placements(Vec::from_iter(0..400), width, |worker| worker / 8 != dead);
        let (calm, after_a_death) = (cut(usize::MAX), cut(20));
        assert!(width <= 8 || BTreeSet::from_iter(calm.concat()).len() == 400);
        for placement in calm.iter().chain(&after_a_death) {
            let machines = BTreeSet::from_iter(placement.iter().map(|worker| worker / 8)).len();
            assert!(placement.len() == width && (2..=most_machines).contains(&machines), "{placement:?}");
        }
        let changed = calm.iter().zip(&after_a_death).filter(|(before, after)| before != after).count();
        assert!(changed <= if width > 8 { 3 } else { 8 });
    }
}

#[test]
fn a_run_with_priority_is_admitted_and_served_first_and_yields_to_no_other() {
    let mut hall = Hall::new(2);
    for (id, data) in [("a", 1), ("b", 2), ("c", 3)] {
        hall.submit(id, data, 200, 2);
    }
    assert_eq!((hall.running(), hall.queue()), ("a".into(), "b c".into()));
    hall.runs.get_mut("c").unwrap().0.demand.has_priority = true;
    hall.wait(1);
    assert_eq!(hall.queue(), "c b");
    hall.wait(100);
    assert_eq!(hall.running(), "c");
    hall.submit("d", 4, 5, 2);
    hall.wait(300);
    assert_eq!((hall.served(), hall.yields), ("c d".into(), 1));
}

#[test]
fn a_run_that_proves_smaller_than_its_guess_lets_others_in_and_so_does_the_next_of_its_kind() {
    let mut hall = Hall::new(2);
    hall.submit("a", 1, 200, 2);
    hall.submit("b", 2, 200, 2);
    assert_eq!(hall.queue(), "b");
    hall.runs.get_mut("a").unwrap().0.demand.measured_bytes = Some(2 * 20 * MIB);
    hall.wait(1);
    assert_eq!((&*hall.running(), hall.yields), ("a b", 0));
    hall.end("a");
    hall.submit("c", 1, 200, 2);
    hall.submit("d", 3, 200, 2);
    assert_eq!((&*hall.running(), &*hall.queue()), ("b c", "d"));
}

#[test]
fn a_run_leaves_its_tables_on_a_slow_worker_only_if_that_repays_making_them_again() {
    for (slowness, stays) in [(2.5, true), (4.0, false)] {
        let mut hall = Hall::new(20);
        hall.submit("a", 1, 1, 2);
        hall.wait(1);
        let home = hall.worker_group("a").unwrap();
        hall.end("a");
        for Member { name, .. } in &hall.members {
            let factor = if home.contains(name) { slowness } else { 1.0 };
            hall.scheduler.note_speed_probe(name.clone(), Duration::from_micros(100).mul_f64(factor));
        }
        hall.submit("b", 1, 1, 2);
        assert_eq!(hall.worker_group("b").unwrap() == home, stays, "{slowness}");
    }
}

#[test]
fn a_brief_run_leaves_its_tables_only_for_several_longer_ones() {
    for (longer, stays) in [(1, true), (3, false)] {
        let mut hall = Hall::new(20);
        hall.submit("a", 1, 1, 2);
        hall.wait(1);
        let home = hall.worker_group("a").unwrap();
        hall.end("a");
        for id in &["x", "y", "z"][..longer] {
            hall.submit(id, 2, 10, 2);
            hall.runs.get_mut(*id).unwrap().0.standing =
                Standing::Running { placement: home.clone(), is_prepared: true, awaits: Awaited::Processor };
        }
        hall.wait(1);
        hall.submit("b", 1, 1, 2);
        assert_eq!(hall.worker_group("b").unwrap() == home, stays, "{longer}");
    }
}

/// Fifty machines of eight workers.
fn large_hall() -> Hall {
    let mut hall = Hall::new(400);
    hall.members.iter_mut().enumerate().for_each(|(at, member)| member.machine = format!("m{}", at / 8));
    hall
}

#[test]
fn a_wide_run_goes_where_most_of_its_columns_are_although_a_machine_there_has_died() {
    let mut hall = large_hall();
    hall.prepares_at_once = false;
    hall.submit("b", 2, 4, 96);
    assert_eq!(hall.worker_group("b").unwrap()[0], "w192");
    hall.runs.get_mut("b").unwrap().0.standing = Standing::Running {
        placement: hall.members[288..384].iter().map(|it| it.name.clone()).collect(),
        is_prepared: true,
        awaits: Awaited::Processor,
    };
    hall.wait(1);
    hall.end("b");
    hall.absent = hall.members[296..304].iter().map(|it| it.name.clone()).collect();
    hall.submit("c", 2, 4, 96);
    assert_eq!(hall.worker_group("c").unwrap()[0], "w288");
}

#[test]
fn wide_runs_that_crowd_the_fleet_get_narrower_placements_to_themselves_until_it_is_calm_again() {
    let mut hall = large_hall();
    hall.may_narrow = true;
    hall.submit("giant", 100, 200, 400);
    let mut submit = |id: &str, data: u128, mib_each, workers| {
        hall.submit(id, data, mib_each, workers);
        hall.worker_group(id).unwrap()
    };
    let first = [submit("a", 1, 4, 110), submit("b", 2, 4, 100)];
    assert_eq!(first.map(|it| it.len()), [110, 100], "a giant gives way to them, and so is no crowd");
    assert_eq!(submit("c", 3, 4, 115).len(), 48);
    assert_eq!(submit("d", 4, 25, 110).len(), 110, "it would no longer be small on its workers");
    assert_eq!(submit("e", 5, 4, 24).len(), 24, "it has little to save");
    ["a", "b", "d", "e"].into_iter().for_each(|id| hall.end(id));

    let mut taken = BTreeSet::from_iter(hall.worker_group("c").unwrap());
    for number in 0..7 {
        let id = format!("{number}");
        hall.submit(&id, 10 + number as u128, 4, 100 + 2 * number);
        let group = hall.worker_group(&id).unwrap();
        assert_eq!(Some(group.len()), hall.runs[&id].0.demand.width_in_a_crowd(&hall.members));
        assert!(group.into_iter().all(|worker| taken.insert(worker)), "run {id} meets another");
    }
    hall.may_narrow = false;
    hall.submit("f", 6, 4, 110);
    assert_eq!(hall.worker_group("f").unwrap().len(), 110);

    (0..7).for_each(|number| hall.end(&format!("{number}")));
    ["c", "f"].into_iter().for_each(|id| hall.end(id));
    hall.may_narrow = true;
    hall.submit("h", 7, 4, 110);
    assert_eq!(hall.worker_group("h").unwrap().len(), 110, "it is alone");
    hall.wait(60);
    hall.submit("i", 8, 4, 110);
    assert_eq!(hall.worker_group("i").unwrap().len(), 110);
}

#[test]
fn only_so_many_wide_runs_go_at_once_the_shortest_first_and_none_waits_for_ever() {
    let mut hall = large_hall();
    hall.may_narrow = true;
    (0..30).for_each(|number| hall.submit(&format!("a{number:02}"), number, 4, 110));
    let taken = |hall: &Hall| hall.runs.keys().filter_map(|id| hall.worker_group(id)).map(|it| it.len()).sum::<usize>();
    assert_eq!(taken(&hall), 2 * 110 + 7 * 48);
    hall.submit("long", 100, 9, 110);
    hall.submit("short", 101, 3, 110);
    hall.submit("tiny", 102, 1, 8);
    assert!(hall.worker_group("tiny").is_some() && hall.worker_group("short").is_none());
    assert!(hall.scheduler.queue(Some("short")).all(|it| it.place == 1 && it.reason.contains("wide runs")));
    hall.end("a02");
    assert!(hall.worker_group("short").is_some() && hall.worker_group("long").is_none());

    hall.wait(30);
    hall.submit("next", 103, 3, 110);
    ["a03", "a04"].into_iter().for_each(|id| hall.end(id));
    assert!(hall.worker_group("a09").is_some() && hall.worker_group("long").is_some(), "analysts take turns");
    assert!(hall.worker_group("next").is_none());

    hall.wait(95);
    assert!(hall.worker_group("next").is_some(), "runs that go on and on are no longer counted");
}

#[test]
fn a_demand_goes_by_the_threads_that_it_gets_and_not_by_the_workers_that_it_would_like() {
    let mut hall = Hall::new(4);
    hall.members.iter_mut().for_each(|member| member.threads = 8);
    hall.submit("a", 1, 1, 2);
    let (fleet, demand) = (Capacity::of_fleet(&hall.members), hall.demand("a").clone());
    let on = |workers, seconds| {
        let work = Work { preparing: Duration::from_secs(seconds), ..Work::default() };
        let Fit { workers, time, is_brief, .. } = Demand { workers, work, ..demand.clone() }.on(fleet);
        (workers, time.as_secs(), is_brief)
    };
    assert_eq!([on(2, 32), on(2, 64), on(5000, 3200)], [(2, 2, true), (2, 4, false), (4, 100, false)]);
}

#[test]
fn a_giant_does_not_pass_a_shorter_run() {
    let mut hall = Hall::new(2);
    [("a", 1), ("b", 2), ("giant", 3)].into_iter().for_each(|(id, data)| hall.submit(id, data, 200, 2));
    let giant = hall.demand("giant");
    (giant.workers, giant.work.iterations) = (5000, 50);
    hall.wait(1);
    assert_eq!(hall.queue(), "b giant");
}

#[test]
fn runs_that_prepare_no_table_wait_for_each_other_only_over_the_same_data() {
    let mut hall = Hall::new(2);
    (hall.prepares_at_once, hall.tables) = (false, Some(Digest::of_parts([""; 0])));
    [("a", 1), ("b", 2), ("c", 1)].into_iter().for_each(|(id, data)| hall.submit(id, data, 10, 2));
    assert!(hall.running() == "a b" && hall.waits_for_tables("c", "a"));
}
