use proptest::prelude::*;

use super::*;

const NO_WORK: Work =
    Work { preparing: Duration::ZERO, iteration: Duration::ZERO, iterations: 0, horizon: Horizon::Batch };

/// After how many seconds the run begins, if within so many.
fn wait_for(hall: &mut Hall, id: &str, most: u64) -> Option<u64> {
    (1..=most).find(|_| {
        hall.wait(1);
        hall.worker_group(id).is_some()
    })
}

#[test]
fn a_run_beside_one_with_priority_yields_unless_that_would_be_in_vain() {
    for (mib_each, running) in [(150, "a c"), (250, "a b")] {
        let mut hall = Hall::new(2);
        [("a", 1), ("b", 2)].into_iter().for_each(|(id, data)| hall.submit(id, data, 150, 2));
        hall.demand("a").has_priority = true;
        hall.submit("c", 3, mib_each, 2);
        hall.wait(45);
        assert_eq!((&*hall.running(), hall.yields), (running, usize::from(running == "a c")));
    }
}

#[test]
fn a_turn_is_several_times_the_preparation_but_a_brief_run_does_not_wait_for_that() {
    let turn = |is_brief, iteration: u64| {
        let mut hall = Hall::new(2);
        hall.prepares_at_once = false;
        hall.submit("a", 1, 200, 2);
        hall.wait(20);
        hall.prepares_at_once = true;
        hall.demand("a").work = Work { iteration: Duration::from_secs(iteration), iterations: 1, ..Work::default() };
        if is_brief {
            hall.submit_brief("b", 2)
        } else {
            hall.submit("b", 2, 200, 2)
        }
        wait_for(&mut hall, "b", 300).unwrap() / 10 * 10
    };
    assert_eq!([turn(false, 1000), turn(true, 1000)], [80, 30]);
    assert_eq!([turn(false, 10), turn(true, 10)], [240, 90], "it is about to end");
}

#[test]
fn a_run_that_was_taken_for_brief_does_not_pass_the_one_that_it_makes_way_for() {
    let mut hall = Hall::new(2);
    hall.submit_brief("a", 1);
    hall.demand("a").work.horizon = Horizon::Until;
    hall.submit("b", 2, 200, 2);
    assert!(wait_for(&mut hall, "b", 40).is_some());
    assert_eq!(hall.yields, 1);
}

#[test]
fn a_run_that_has_had_a_turn_cuts_no_other_turn_short() {
    let mut hall = Hall::new(2);
    hall.preparing = Duration::from_secs(2 * 20);
    hall.submit("a", 1, 200, 2);
    hall.submit_brief("b", 2);
    hall.runs.get_mut("b").unwrap().0.epoch = 2;
    assert_eq!(wait_for(&mut hall, "b", 300).unwrap() / 10, 8);
}

#[test]
fn a_run_that_found_its_tables_has_the_turn_of_one_that_made_them() {
    let mut hall = Hall::new(2);
    hall.preparing = Duration::from_secs(2 * 20);
    [("a", 1), ("b", 2)].into_iter().for_each(|(id, data)| hall.submit(id, data, 200, 2));
    assert_eq!(wait_for(&mut hall, "b", 300).unwrap() / 10, 8);
}

#[test]
fn all_that_have_been_idle_for_a_turn_yield_at_once_and_before_any_that_works() {
    let mut hall = Hall::new(2);
    hall.submit("work", 9, 100, 2);
    for (number, awaited) in [Awaited::Client, Awaited::Batch, Awaited::Mending].into_iter().enumerate() {
        hall.submit(&number.to_string(), number as u128, 55, 2);
        hall.let_wait(&number.to_string(), awaited);
    }
    hall.submit("z", 10, 100, 2);
    hall.stuck = "*";
    hall.wait(32);
    let asked = hall.runs.keys().filter(|id| hall.outlook(id).is_some_and(|it| it.must_yield));
    assert_eq!(Vec::from_iter(asked), ["0", "1", "2"]);
}

#[test]
fn a_run_that_gets_nothing_from_the_store_takes_turns_and_one_that_loads_does_not() {
    for (awaited, yields) in [(Awaited::Store, true), (Awaited::Processor, false)] {
        let mut hall = Hall::new(2);
        hall.prepares_at_once = false;
        [("a", 1), ("b", 2)].into_iter().for_each(|(id, data)| hall.submit(id, data, 200, 2));
        hall.let_wait("a", awaited);
        hall.wait(1);
        assert_eq!(hall.place("b").reason.ends_with("waits for an input"), yields);
        assert_eq!(hall.place("b").behind.unwrap(), "a");
        assert_eq!(wait_for(&mut hall, "b", 200).is_some(), yields);
    }
}

#[test]
fn a_query_gives_way_once_while_it_computes_and_again_while_it_is_read() {
    let mut hall = Hall::new(2);
    (hall.kind, hall.prepares_at_once) = (Kind::Query, false);
    hall.submit("q", 1, 200, 2);
    hall.kind = Kind::Run;
    hall.submit("a", 2, 200, 2);
    assert!(hall.place("a").reason.ends_with("is a query") && hall.place("a").behind.is_none());
    assert!(wait_for(&mut hall, "a", 35).is_some());
    hall.end("a");
    hall.submit("b", 3, 200, 2);
    assert_eq!(wait_for(&mut hall, "b", 200), None);
    hall.let_wait("q", Awaited::Reader);
    assert!(wait_for(&mut hall, "b", 3).is_some());
}

#[test]
fn a_run_that_has_left_the_queue_goes_back_if_a_silent_one_still_has_the_room() {
    let mut hall = Hall::new(2);
    [("a", 1), ("b", 2)].into_iter().for_each(|(id, data)| hall.submit(id, data, 200, 2));
    hall.runs.get_mut("b").unwrap().0.epoch = 5;
    hall.prepares_at_once = false;
    let mut silent = hall.runs.remove("a").unwrap();
    hall.wait(10);
    assert_eq!(hall.running(), "b");
    silent.0.epoch += 1;
    hall.runs.insert("a".into(), silent);
    hall.wait(1);
    assert_eq!((&*hall.running(), &*hall.queue()), ("a", "b"));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    /// Nothing ends here, so every place must be given up.
    #[test]
    fn whatever_has_the_places_each_run_gets_its_turn(
        runs in prop::collection::vec((20..250_u64, 1..4_usize, 0..6_usize, any::<bool>()), 2..8),
    ) {
        let mut hall = Hall::new(3);
        hall.submit("priority", 99, 20, 3);
        (hall.demand("priority").has_priority, hall.demand("priority").work) = (true, NO_WORK);
        let waits = [Awaited::Processor, Awaited::Store, Awaited::Batch, Awaited::Client, Awaited::Mending, Awaited::Reader];
        for (number, &(mib_each, workers, wait, is_endless)) in runs.iter().enumerate() {
            hall.kind = if waits[wait] == Awaited::Reader { Kind::Query } else { Kind::Run };
            hall.horizon = if is_endless { Horizon::Endless } else { Horizon::LastIteration };
            hall.submit(&number.to_string(), number as u128, mib_each, workers);
        }
        let mut served = BTreeSet::new();
        for _ in 0..100 * runs.len() {
            for (number, &(_, _, wait, _)) in runs.iter().enumerate() {
                served.extend(hall.worker_group(&number.to_string()).map(|_| number));
                hall.let_wait(&number.to_string(), waits[wait]);
            }
            hall.wait(1);
            prop_assert!(hall.worker_group("priority").is_some());
        }
        prop_assert_eq!(served.len(), runs.len());
    }
}
