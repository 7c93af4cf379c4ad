//! How a run is getting on: a bar on a terminal, plain lines elsewhere.

use std::{
    sync::Mutex,
    time::{Duration, Instant},
};

use baton_client::Event;
use baton_protocol::{
    Version,
    text::escape,
    view::{Phase, RunStatus},
};
use indicatif::{ProgressBar, ProgressStyle};

use super::{note, status_line};

/// Without a terminal, mere progress gets a line no more often than this.
const LINE_EVERY: Duration = Duration::from_secs(1);

/// A failure that the next node makes up for is not worth a line.
const OUTAGE_WORTH_TELLING: Duration = Duration::from_secs(1);

/// The bar that is on the terminal now.
static BAR: Mutex<Option<ProgressBar>> = Mutex::new(None);

/// Takes the bar away while `write` runs.
pub(super) fn above_the_bar(write: impl FnOnce()) {
    match BAR.lock().ok().and_then(|bar| bar.clone()) {
        Some(bar) => bar.suspend(write),
        None => write(),
    }
}

/// Shows the events of one run.
pub struct Progress {
    style: Style,
    /// The phase and reason that the user last heard of.
    told: (Phase, Option<String>),
    /// When the outage began, and what the user has heard of it.
    outage: Option<(Instant, Outage)>,
    has_had_versions: bool,
}

enum Style {
    Bar(ProgressBar),
    Lines { version: Version, at: Instant },
    Quiet,
}

impl Progress {
    /// Shows each step.
    pub fn new() -> Self {
        let template = "{spinner} {prefix} {bar:40.cyan/dim} version {pos} of {len}  {elapsed}";
        let bar = ProgressBar::no_length().with_style(ProgressStyle::with_template(template).expect("it is valid"));
        if bar.is_hidden() {
            return Self::with(Style::Lines { version: 0, at: Instant::now() });
        }
        *BAR.lock().expect("no holder panics") = Some(bar.clone());
        Self::with(Style::Bar(bar))
    }

    /// Shows only why nothing is happening.
    pub fn quiet() -> Self {
        Self::with(Style::Quiet)
    }

    fn with(style: Style) -> Self {
        Self { style, told: (Phase::Running, None), outage: None, has_had_versions: false }
    }

    pub fn show(&mut self, event: &Event) {
        match event {
            Event::Page(page) => {
                let first = page.versions.first().filter(|_| !std::mem::replace(&mut self.has_had_versions, true));
                first.and_then(|first| page.status.loss_of(first.version - 1)).into_iter().for_each(note);
                self.show_status(&page.status);
            }
            Event::Outage(error) => {
                let (since, outage) = self.outage.get_or_insert((Instant::now(), Outage::default()));
                if outage.is_news(since.elapsed(), error.to_string()) {
                    note(format_args!("waiting for the cluster: {error}"));
                }
            }
        }
    }

    fn show_status(&mut self, status: &RunStatus) {
        let was_out = self.outage.take().is_some_and(|(_, outage)| outage.cause.is_some());
        // A run that is queued for no reason is about to begin.
        let is_plain = status.phase == Phase::Queued && status.reason.is_none();
        let now = (if is_plain { Phase::Running } else { status.phase }, status.reason.clone());
        let mut is_news = was_out || std::mem::replace(&mut self.told, now.clone()) != now;
        match &mut self.style {
            Style::Bar(bar) => {
                bar.set_length(status.iterations.unwrap_or(status.saved_version));
                bar.set_prefix(escape(&status.name).into_owned());
                bar.set_position(status.saved_version);
            }
            Style::Lines { version, at } => {
                if status.saved_version > *version && (*version == 0 || at.elapsed() > LINE_EVERY) {
                    (*version, *at, is_news) = (status.saved_version, Instant::now(), true);
                }
            }
            Style::Quiet => {}
        }
        if is_news && !status.phase.has_ended() {
            note(format_args!("{}: {}", status.name, status_line(status)));
        }
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        if let Style::Bar(bar) = &self.style {
            bar.finish_and_clear();
            BAR.lock().expect("no holder panics").take();
        }
    }
}

/// The last line about an outage.
#[derive(Default)]
struct Outage {
    cause: Option<String>,
    had_lasted: Duration,
}

impl Outage {
    /// Whether to tell this cause. Nodes may take turns with theirs, so the lines come ever more seldom.
    fn is_news(&mut self, has_lasted: Duration, cause: String) -> bool {
        let is_news = has_lasted > OUTAGE_WORTH_TELLING.max(2 * self.had_lasted) && self.cause.as_ref() != Some(&cause);
        if is_news {
            *self = Self { cause: Some(cause), had_lasted: has_lasted };
        }
        is_news
    }
}

#[test]
fn a_new_cause_of_an_outage_is_told() {
    let mut outage = Outage::default();
    let causes = [(0, "down"), (2, "down"), (3, "closed"), (5, "closed"), (60, "closed"), (61, "down")];
    let told = causes.iter().filter(|&&(seconds, cause)| outage.is_news(Duration::from_secs(seconds), cause.into()));
    assert_eq!(Vec::from_iter(told.map(|it| it.0)), [2, 5, 61]);
}
