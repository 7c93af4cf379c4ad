//! Accounts and their guard, in a process whose size is what the test says.

use std::{
    alloc::System,
    hint::black_box,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
        mpsc,
    },
    thread,
    time::{Duration, Instant},
};

use baton_sandbox::{
    Account, Charging, Guarded, catch_panic, check_memory, ensure_memory, ensure_memory_to_append, start_guard,
};
use parking_lot::{Mutex, MutexGuard};

#[global_allocator]
static ALLOCATOR: Charging<System> = Charging(System);

const MIB: usize = 1 << 20;
const LIMIT_BYTES: usize = 100 * MIB;

/// The process is as large as these accounts and its cache together.
static ACCOUNTS: Mutex<Vec<Arc<Account>>> = Mutex::new(Vec::new());
static CACHE_BYTES: AtomicUsize = AtomicUsize::new(0);

struct Process;

impl Guarded for Process {
    fn resident_bytes(&self) -> usize {
        ACCOUNTS.lock().iter().map(|account| account.bytes()).sum::<usize>() + CACHE_BYTES.load(SeqCst)
    }

    fn shed(&self, _: usize) {
        CACHE_BYTES.store(0, SeqCst);
    }

    fn reason(&self, bytes: usize) -> String {
        format!("about {} MiB", (bytes + MIB) / (10 * MIB) * 10)
    }
}

/// A process has one guard, so the tests take turns.
fn alone() -> MutexGuard<'static, ()> {
    static TURN: Mutex<()> = Mutex::new(());
    let turn = TURN.lock();
    start_guard(Process, LIMIT_BYTES).unwrap();
    ACCOUNTS.lock().clear();
    CACHE_BYTES.store(0, SeqCst);
    turn
}

fn counted(account: Arc<Account>) -> Arc<Account> {
    ACCOUNTS.lock().push(account.clone());
    account
}

fn allocate(account: &Account, mib: usize) -> Vec<u8> {
    account.payer().charge(|| black_box(Vec::with_capacity(mib * MIB)))
}

#[test]
fn a_block_is_refunded_to_whoever_paid_for_it_on_any_thread() {
    let _alone = alone();
    let (payer, other) = (Account::open(), Account::open());
    let large = allocate(&payer, 20);
    let small = payer.payer().charge(|| Vec::from_iter((0..100_000).map(|_| Box::new([1u8; 200]))));
    assert!((36 * MIB..44 * MIB).contains(&payer.bytes()), "{}", payer.bytes());
    let kept = allocate(&other, 5);
    thread::scope(|scope| drop(scope.spawn(|| other.payer().charge(|| drop((large, small))))));
    assert_eq!((payer.bytes(), other.bytes()), (0, kept.capacity()));
}

#[test]
fn what_outlives_its_account_is_refunded_to_no_later_one() {
    let _alone = alone();
    let left = allocate(&Account::open(), 20);
    let later = Vec::from_iter((0..1 << 14).map(|_| Account::open()));
    let blocks = Vec::from_iter(later.iter().map(|account| account.payer().charge(|| vec![1u8; 4096])));
    drop(left);
    assert!(later.iter().all(|account| account.bytes() == 4096));
    drop(blocks);
}

#[test]
fn the_cache_goes_first_then_what_is_optional_and_then_the_largest() {
    let _alone = alone();
    let [small, large, optional] = [Account::open(), Account::open(), Account::optional(usize::MAX)].map(counted);
    let _held = [allocate(&large, 60), allocate(&optional, 20)];
    let stopped = || [&small, &large, &optional].map(|account| account.shortage().is_some());
    let ask = |mib| small.run(|| ensure_memory(mib * MIB));
    CACHE_BYTES.store(15 * MIB, SeqCst);
    assert_eq!((ask(10), CACHE_BYTES.load(SeqCst), stopped()), (Ok(()), 0, [false; 3]));
    assert_eq!((ask(30), stopped()), (Ok(()), [false, false, true]));
    assert_eq!((ask(50), stopped()), (Ok(()), [false, true, true]));
    assert_eq!(large.run(|| ()).unwrap_err().to_string(), "about 60 MiB");
    assert_eq!(ask(200).unwrap_err().to_string(), "about 200 MiB");
}

#[test]
fn two_threads_are_not_given_the_same_room_at_once() {
    let _alone = alone();
    let (account, began) = (counted(Account::open()), Instant::now());
    let ask = || account.run(|| ensure_memory(60 * MIB)).unwrap();
    ask();
    thread::scope(|scope| scope.spawn(ask).join().unwrap());
    assert!(began.elapsed() >= Duration::from_secs(1));
}

#[test]
fn a_small_step_does_not_take_the_room_that_a_large_one_was_given() {
    let _alone = alone();
    let (account, began) = (counted(Account::open()), Instant::now());
    let ask = |mib| account.run(|| ensure_memory(mib * MIB)).unwrap();
    ask(98);
    thread::scope(|scope| scope.spawn(|| ask(4)).join().unwrap());
    assert!(began.elapsed() >= Duration::from_secs(1));
}

#[test]
fn a_large_step_waits_for_the_cache_to_go_even_if_its_account_is_small() {
    let _alone = alone();
    CACHE_BYTES.store(95 * MIB, SeqCst);
    counted(Account::open()).run(|| ensure_memory(20 * MIB)).unwrap();
    assert_eq!(CACHE_BYTES.load(SeqCst), 0);
}

#[test]
fn what_a_stopped_account_still_holds_is_no_room_yet() {
    let _alone = alone();
    let ([large, small], began) = ([Account::open(), Account::open()].map(counted), Instant::now());
    let _held = allocate(&large, 90);
    small.run(|| ensure_memory(20 * MIB)).unwrap();
    assert!(large.shortage().is_some() && began.elapsed() >= Duration::from_secs(2));
}

#[test]
fn filling_a_buffer_comes_to_a_check_although_it_allocates_nothing() {
    let _alone = alone();
    let account = Account::limited(10 * MIB);
    let _held = allocate(&account, 10);
    assert_eq!(account.run(|| ()), Ok(()));
    assert!(account.run(|| (0..4).for_each(|filled| ensure_memory_to_append(filled * MIB, 10 * MIB, MIB))).is_err());
}

#[test]
fn an_account_is_stopped_even_if_it_never_checks() {
    let _alone = alone();
    let (account, (tell, told)) = (counted(Account::open()), mpsc::channel());
    account.on_stop(move |shortage| tell.send(shortage.to_string()).unwrap());
    let _held = allocate(&account, 120);
    assert_eq!(told.recv().unwrap(), "about 120 MiB");
}

#[test]
fn a_shortage_is_not_taken_for_a_panic_and_unwinds_only_to_a_run() {
    let _alone = alone();
    let account = Account::limited(10 * MIB);
    assert!(account.run(|| catch_panic(|| ensure_memory(20 * MIB))).is_err());
    account.payer().charge(|| {
        ensure_memory(0);
        assert!(check_memory(0).is_err());
    });
}
