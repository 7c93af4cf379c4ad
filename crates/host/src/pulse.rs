//! Measures how much of the processor this process gets, and how much of that it uses.
//!
//! A short piece of work cannot tell: it is timed only while the process runs. A process that is held still, by its host or by
//! a quota, shows in timers that fire late. One that shares its cores shows in the time for which its threads wait for one.

use std::{
    fs::File,
    os::unix::fs::FileExt,
    sync::{Arc, Weak},
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

/// The mean time between two samples. It varies, so as not to keep step with what holds the process.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(80);
/// After so many in which nothing has happened, they are so many times as rare.
const QUIET_SAMPLES: u32 = 1000;
const QUIET_FACTOR: u32 = 10;
/// A thread that wakes gets a busy core sooner than this.
const LATE: Duration = Duration::from_millis(4);
/// The weight of the newest sample.
const WEIGHT: f64 = 1.0 / 24.0;
/// So many seconds of work without a wait are assumed, so that a few short jobs decide nothing.
const ASSUMED_SECONDS: f64 = 0.05;
/// A thread reads its times no more often.
const REPORT_INTERVAL: Duration = Duration::from_millis(20);
const LEAST_SHARE: f64 = 0.02;

/// The last few seconds, each as a part of the time.
#[derive(Clone, Copy, Debug)]
pub struct Pulse {
    /// In which the process was not held still.
    pub awake: f64,
    /// In which a compute thread that wanted a core had one.
    pub served: f64,
    /// In which the compute threads had jobs.
    pub load: f64,
}

impl Default for Pulse {
    fn default() -> Self {
        Self { awake: 1.0, served: 1.0, load: 0.0 }
    }
}

impl Pulse {
    /// What part of a core a compute thread gets. A quota shows in both measures, so they are not multiplied.
    pub fn share(&self) -> f64 {
        self.awake.min(self.served).max(LEAST_SHARE)
    }
}

#[derive(Default)]
pub(crate) struct Meter(Mutex<State>);

#[derive(Default)]
struct State {
    pulse: Pulse,
    /// The compute threads' recent seconds on a core, and waiting for one.
    ran: f64,
    waited: f64,
}

impl Meter {
    /// `load` gives the part of the threads that have a job just now.
    pub fn start(self: &Arc<Self>, load: impl Fn() -> f64 + Send + 'static) {
        let meter = Arc::downgrade(self);
        // Without it every worker seems sound and idle.
        let _ = thread::Builder::new().name("pulse".into()).spawn(move || sample(&meter, load));
    }

    pub fn pulse(&self) -> Pulse {
        self.0.lock().pulse
    }
}

fn sample(meter: &Weak<Meter>, load: impl Fn() -> f64) {
    let mut quiet = 0;
    loop {
        let interval = SAMPLE_INTERVAL.mul_f64(rand::random_range(0.5..1.5));
        let interval = if quiet < QUIET_SAMPLES { interval } else { interval * QUIET_FACTOR };
        let due = Instant::now() + interval;
        thread::sleep(interval);
        let (is_late, load) = (due.elapsed() > LATE, load());
        let Some(meter) = meter.upgrade() else { return };
        let State { pulse, ran, waited } = &mut *meter.0.lock();
        quiet = if is_late || *ran > ASSUMED_SECONDS / 100.0 { 0 } else { QUIET_SAMPLES.min(quiet + 1) };
        pulse.awake += WEIGHT * (f64::from(!is_late) - pulse.awake);
        pulse.load += WEIGHT * (load - pulse.load);
        pulse.served = 1.0 - *waited / (*ran + *waited + ASSUMED_SECONDS);
        (*ran, *waited) = (*ran * (1.0 - WEIGHT), *waited * (1.0 - WEIGHT));
    }
}

/// The kernel's account of the thread that has made this. Only Linux keeps one.
pub(crate) struct ThreadTimes {
    file: Option<File>,
    reported_ns: [u64; 2],
    reported_at: Instant,
}

impl ThreadTimes {
    pub fn new() -> Self {
        Self { file: File::open("/proc/thread-self/schedstat").ok(), reported_ns: [0; 2], reported_at: Instant::now() }
    }

    pub fn report(&mut self, meter: &Meter) {
        if self.reported_at.elapsed() > REPORT_INTERVAL
            && let Some(now_ns) = self.read()
        {
            let [ran, waited] = [0, 1].map(|at| now_ns[at].saturating_sub(self.reported_ns[at]) as f64 / 1e9);
            (self.reported_ns, self.reported_at) = (now_ns, Instant::now());
            let state = &mut *meter.0.lock();
            (state.ran, state.waited) = (state.ran + ran, state.waited + waited);
        }
    }

    fn read(&self) -> Option<[u64; 2]> {
        let mut line = [0; 80];
        let length = self.file.as_ref()?.read_at(&mut line, 0).ok()?;
        let mut numbers = str::from_utf8(&line[..length]).ok()?.split(' ').map(|number| number.parse().ok());
        Some([numbers.next()??, numbers.next()??])
    }
}
