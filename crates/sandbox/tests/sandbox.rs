//! Each way in which a job can end, in real child processes.

use std::{alloc::System, hint::black_box, sync::Arc, time::Duration};

use baton_sandbox::{Event, Job, Limits, Metered, Stop, Supervisor, Task, ask, call};

#[global_allocator]
static ALLOCATOR: Metered<System> = Metered(System);

const ECHO: Task = Task { name: "echo", run: |request| request };
const ASK: Task = Task { name: "ask", run: |request| ask(&request) };
const ID: Task = Task { name: "id", run: |_| std::process::id().to_le_bytes().into() };
const HOARD: Task =
    Task { name: "hoard", run: |_| black_box(Vec::from_iter((0..999).map(|_| vec![1; 1 << 20]))).concat() };
/// Fills 300 MiB, and keeps them until it has its answer.
const HOLD: Task =
    Task { name: "hold", run: |_| (black_box(vec![1u8; 300 << 20]), ask(&std::process::id().to_le_bytes())).1 };
/// Fills 300 MiB, and ends once it has outlived the process whose id it is given.
const OUTLIVE: Task = Task {
    name: "outlive",
    run: |id| {
        let _held = black_box(vec![1u8; 300 << 20]);
        let stat = format!("/proc/{}/stat", u32::from_le_bytes(id.try_into().unwrap()));
        while !std::fs::read_to_string(&stat).unwrap().contains(") Z ") {
            std::thread::sleep(Duration::from_millis(10));
        }
        Vec::new()
    },
};
const SPIN: Task = Task { name: "spin", run: |_| vec![u8::from((0..u128::MAX).all(|_| black_box(true)))] };
const RECURSE: Task = Task { name: "recurse", run: |_| vec![depth(0) as u8] };
const PANIC: Task = Task { name: "panic", run: |_| panic!("on purpose") };
const KILL: Task = Task {
    name: "kill",
    // SAFETY: it takes no pointer.
    run: |_| vec![unsafe { libc::raise(libc::SIGKILL) } as u8],
};
const LIMITS: Limits = Limits { memory_bytes: 16 << 20, processor_time: None, may_yield: true };

fn depth(so_far: u64) -> u64 {
    if black_box(so_far) == u64::MAX { 0 } else { black_box(depth(so_far + 1)) + 1 }
}

fn main() {
    baton_sandbox::init(&[ECHO, ASK, ID, HOARD, HOLD, OUTLIVE, SPIN, RECURSE, PANIC, KILL]);
    let test = libtest_mimic::Trial::test("a_job_ends_in_each_way", || {
        a_job_ends_in_each_way();
        Ok(())
    });
    let arguments = libtest_mimic::Arguments { test_threads: Some(1), ..libtest_mimic::Arguments::from_args() };
    libtest_mimic::run(&arguments, vec![test]).exit();
}

fn a_job_ends_in_each_way() {
    let run = |task| call(task, LIMITS, &[]).map(|reply| reply.bytes);

    let large = vec![7; 8 << 20];
    assert_eq!(call(ECHO, LIMITS, &large).unwrap().bytes, large);
    assert_eq!(run(ID), run(ID), "a sandbox is used again");

    let mut job = Job::start(ASK, LIMITS, b"question").unwrap();
    assert!(matches!(job.wait(), Ok(Event::Question(question)) if question == b"question"));
    job.answer(b"answer").unwrap();
    assert!(matches!(job.wait(), Ok(Event::Done(reply)) if reply.bytes == b"answer"));

    assert_eq!(run(HOARD), Err(Stop::Memory(16 << 20)));
    assert_eq!(call(ECHO, LIMITS, &vec![0; 17 << 20]).unwrap_err(), Stop::Memory(16 << 20));
    let brief = Limits { processor_time: Some(Duration::from_millis(50)), ..LIMITS };
    assert_eq!(call(SPIN, brief, &[]).unwrap_err(), Stop::Time);
    assert!(matches!(run(RECURSE), Err(Stop::Crash(_))));
    assert_eq!(run(PANIC), Err(Stop::Crash("on purpose".into())));
    assert!(matches!(run(KILL), Err(Stop::Unavailable(_))), "a kill from outside is not the job's fault");

    let (yielded, has_yielded) = std::sync::mpsc::channel();
    let supervisor = Arc::new(Supervisor::new(0, None, move || _ = yielded.send(())));
    std::thread::scope(|scope| {
        let endless = scope.spawn(|| supervisor.run(|| run(SPIN)));
        has_yielded.recv().unwrap();
        supervisor.cancel();
        assert_eq!(endless.join().unwrap(), Err(Stop::Cancelled));
    });
    assert_eq!(run(ECHO), Ok(vec![]));

    #[cfg(target_os = "linux")]
    {
        the_younger_of_two_that_do_not_fit_together_is_killed();
        an_idle_job_does_not_keep_a_call_out_for_ever();
    }
}

#[cfg(target_os = "linux")]
fn the_younger_of_two_that_do_not_fit_together_is_killed() {
    baton_sandbox::limit_total(0);
    let start = || Job::start(HOLD, Limits { memory_bytes: 1 << 30, ..LIMITS }, &[]).unwrap();
    let mut older = start();
    assert!(matches!(older.wait(), Ok(Event::Question(_))));
    let mut younger = start();
    // It may get as far as its question. As that has no answer, only its death ends the second wait.
    let end = younger.wait().and_then(|_| younger.wait());
    assert!(matches!(end, Err(Stop::Crowded(limit)) if limit == 512 << 20));
    older.answer(b"spared").unwrap();
    assert!(matches!(older.wait(), Ok(Event::Done(reply)) if reply.bytes == b"spared"));
}

#[cfg(target_os = "linux")]
fn an_idle_job_does_not_keep_a_call_out_for_ever() {
    let limits = Limits { memory_bytes: 1 << 30, ..LIMITS };
    let mut idle = Job::start(HOLD, limits, &[]).unwrap();
    let Ok(Event::Question(id)) = idle.wait() else { panic!("it asks") };
    call(OUTLIVE, limits, &id).unwrap();
    assert!(matches!(idle.wait(), Err(Stop::Crowded(_))));
}
