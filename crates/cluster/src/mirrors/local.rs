//! This worker's own mirror: the rule's state machine, joined to its files.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use baton_catalog::Unavailable;
use baton_host::{Host, Shared};
use baton_mirror::{ClusterId, Control, Mirror, Position, Rejection, Report};
use baton_protocol::copies::Member;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::{
    copy::{Contents, Files, Head},
    gate::Gate,
    layout::{Changes, MIRRORED, REVOKED},
    message::{Batch, MirrorReply, bridges},
    state::{Look, Pages},
};

const FIRST_RETRY: Duration = Duration::from_millis(10);
const LONGEST_RETRY: Duration = Duration::from_secs(10);
/// A batch of a term that this worker has not heard of waits so long for it to ask the catalog.
const TERM_TIMEOUT: Duration = Duration::from_secs(3);
/// A worker whose disk is slower than this may be declared gone, though it answers.
const DISK_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) struct LocalMirror {
    host: Host,
    machine: String,
    gate: Arc<Gate>,
    /// None until the disk has been read. Its report may be ahead of the files.
    rule: Shared<Option<Mirror<String>>>,
    /// See [`Head::others`].
    others: Mutex<Vec<Member>>,
    is_unreadable: AtomicBool,
    is_stopping: AtomicBool,
    revoked: Mutex<Option<Bytes>>,
    files: tokio::sync::Mutex<(Files, Option<Snapshot>)>,
    copying: Shared<Copying>,
}

/// A snapshot of several pages that a batch waits for.
#[derive(Default)]
struct Copying {
    /// How many it has, until it has ended.
    pages: u64,
    /// Why the last has failed, until a caller is told.
    failure: Option<MirrorReply>,
}

/// The catalog's pages, as they were at various times. The changes of all that time make a copy of them.
#[derive(Clone)]
struct Snapshot {
    contents: Contents,
    from: Position,
    until: Position,
}

impl LocalMirror {
    pub fn new(host: Host, machine: String, gate: Arc<Gate>) -> Self {
        let (rule, others, is_unreadable, is_stopping, revoked, copying) = Default::default();
        Self {
            files: (Files::new(host.disk.clone()), None).into(),
            host,
            machine,
            gate,
            rule,
            others,
            is_unreadable,
            is_stopping,
            revoked,
            copying,
        }
    }

    /// Comes before all else. It insists, as an error must not pass for an empty disk.
    pub async fn read_disk(&self) {
        let mut retry = FIRST_RETRY;
        let head = loop {
            let read = self.files.lock().await.0.read().await;
            match read {
                Ok(head) => break head,
                Err(error) => {
                    tracing::warn!(%error, "this worker takes no work until it can read its copy of the catalog")
                }
            }
            self.is_unreadable.store(true, Relaxed);
            sleep(retry).await;
            retry = LONGEST_RETRY.min(retry * 2);
        };
        self.is_unreadable.store(false, Relaxed);
        self.begin_with(&mut self.files.lock().await.0, head);
    }

    fn begin_with(&self, files: &mut Files, head: Head) {
        *self.revoked.lock() = head.contents.tail.get(REVOKED).cloned().flatten();
        *self.others.lock() = head.others.clone();
        self.rule.update(|rule| *rule = Some(Mirror::start(head.report.clone())));
        (files.head, files.is_synced) = (head, false);
        self.gate.doubts.notify_one();
    }

    pub fn has_read_disk(&self) -> bool {
        self.rule.peek(Option::is_some)
    }

    /// Whether it has tried to, in vain.
    pub fn is_unreadable(&self) -> bool {
        self.is_unreadable.load(Relaxed)
    }

    /// See [`Mirror::has_caught_up`].
    pub fn has_caught_up(&self) -> bool {
        self.rule.peek(|rule| rule.as_ref().is_some_and(Mirror::has_caught_up))
    }

    /// Whether the catalog was open, and this disk's own, at the last look.
    pub fn is_admitted(&self) -> bool {
        self.rule.peek(|rule| rule.as_ref().is_some_and(|rule| rule.tag().is_some()))
    }

    pub fn cluster(&self) -> Option<ClusterId> {
        self.rule.peek(|rule| rule.as_ref()?.report().cluster())
    }

    /// What its copy has of the revoked tokens.
    pub async fn revoked(&self) -> Option<Bytes> {
        self.rule.until(Option::is_some).await;
        self.revoked.lock().clone()
    }

    /// See [`Mirror::handle_control`].
    pub fn handle_control(&self, control: &Control<String>) -> Result<(), Rejection> {
        self.with_rule(|rule| rule.handle_control(control))
    }

    pub fn note_others(&self, others: Vec<Member>) {
        *self.others.lock() = others;
    }

    fn with_rule<T>(&self, step: impl FnOnce(&mut Mirror<String>) -> T) -> T {
        self.rule.update(|rule| step(rule.as_mut().expect("the disk has been read")))
    }

    /// What its head is to be, by now.
    pub async fn head(&self) -> Head {
        self.updated(&self.files.lock().await.0.head)
    }

    fn updated(&self, head: &Head) -> Head {
        let report = Report { copy: head.report.copy.clone(), ..self.with_rule(|rule| rule.report().clone()) };
        Head { report, others: self.others.lock().clone(), has_stopped: self.has_stopped(head), ..head.clone() }
    }

    fn has_stopped(&self, head: &Head) -> bool {
        self.is_stopping.load(Relaxed) || (head.has_stopped && !self.has_caught_up())
    }

    /// Comes before anything that lets others retire this worker. A disk that fails must not keep it from leaving.
    pub async fn note_stop(self: &Arc<Self>) {
        self.is_stopping.store(true, Relaxed);
        if self.cluster().is_some() {
            self.has_sound_disk().await;
        }
    }

    /// Syncs its promise and its note. Gives the report, and whether the disk has taken it.
    pub async fn sync_report(&self) -> (Report<String>, io::Result<()>) {
        let files = &mut self.files.lock().await.0;
        let head = self.updated(&files.head);
        (head.report.clone(), files.write(head).await)
    }

    /// Whether its disk has been read, and soon takes what it has still to write.
    pub async fn has_sound_disk(self: &Arc<Self>) -> bool {
        let (this, (sender, outcome)) = (self.clone(), futures::channel::oneshot::channel());
        // In a task, as a write that was dropped could land after a later one.
        self.host.spawn(async move {
            let _ =
                sender.send(this.has_read_disk() && !this.host.disk.is_stalled() && this.sync_report().await.1.is_ok());
        });
        matches!(timeout(DISK_TIMEOUT, outcome).await, Ok(Ok(true)))
    }

    /// Answers [`MirrorRequest::Sync`](super::MirrorRequest::Sync). The work goes on if the caller hangs up.
    pub async fn take(self: &Arc<Self>, batch: Batch) -> MirrorReply {
        if let pages @ 1.. = self.copying.peek(|it| it.pages) {
            self.copying.until(|it| it.pages != pages).await;
            return MirrorReply::Copying;
        } else if let Some(failure) = self.copying.update(|it| it.failure.take()) {
            return failure;
        }
        let (this, (sender, reply)) = (self.clone(), futures::channel::oneshot::channel());
        self.host.spawn(async move {
            let _ = sender.send(this.sync(batch).await.unwrap_or_else(|reply| reply));
            // So that the next batch need not wait for a segment.
            let Files { head, disk, .. } = &mut this.files.lock().await.0;
            let _ = head.contents.append(&**disk, Changes::new()).await;
        });
        tokio::select! {
            biased;
            reply = reply => reply.unwrap_or(MirrorReply::Unsynced),
            () = self.copying.until(|it| it.pages > 0) => MirrorReply::Copying,
        }
    }

    async fn sync(
        &self,
        Batch { header, since, changes, is_all_known, .. }: Batch,
    ) -> Result<MirrorReply, MirrorReply> {
        let Position { term, .. } = header.position;
        let admits = |rule: &Option<Mirror<String>>| rule.as_ref().is_some_and(|rule| rule.admits(term.tag));
        if !self.rule.peek(admits) {
            self.gate.doubts.notify_one();
            timeout(TERM_TIMEOUT, self.rule.until(admits)).await.map_err(|_| failed(Unavailable::Restarted))?;
        }
        let (files, snapshot) = &mut *self.files.lock().await;
        snapshot.take_if(|snapshot| snapshot.until.term != term);
        let copy = files.head.report.position();
        let has = snapshot.as_ref().map(|snapshot| snapshot.from).or(copy);
        if has >= Some(header.position) {
            return Err(if snapshot.is_some() { MirrorReply::Behind(has) } else { failed(Unavailable::Restarted) });
        } else if !has.is_some_and(|has| bridges(since, term, has)) {
            if !is_all_known {
                return Err(MirrorReply::Behind(has));
            }
            *snapshot = None;
            files.remove_others().await;
            let taken = self.take_snapshot(|pages| self.copying.update(|it| it.pages = pages)).await;
            let is_long = self.copying.peek(|it| it.pages > 0);
            let taken = taken.map(|taken| *snapshot = Some(taken));
            if is_long {
                self.copying.update(|it| *it = Copying { pages: 0, failure: taken.err() });
                return Ok(MirrorReply::Copying);
            }
            taken?;
        }
        let mut contents = match snapshot {
            Some(it) if it.until.term != term || it.until > header.position => {
                return Err(MirrorReply::Behind(Some(it.from)));
            }
            Some(it) => it.contents.clone(),
            None => files.head.contents.clone(),
        };
        let report = self.with_rule(|rule| rule.handle_batch(&header).map(|()| rule.report().clone()));
        let report = report.map_err(|_| failed(Unavailable::Restarted))?;
        contents.append(&*files.disk, changes).await.map_err(unsynced)?;
        let confirmed = Some(since)
            .filter(|since| since.term == term)
            .max(files.head.confirmed.filter(|it| it.term == term))
            .or(files.head.confirmed);
        let (others, has_stopped) = (self.others.lock().clone(), self.has_stopped(&files.head));
        files.write(Head { report, confirmed, contents, others, has_stopped }).await.map_err(unsynced)?;
        (*snapshot, *self.revoked.lock()) = (None, files.head.contents.tail.get(REVOKED).cloned().flatten());
        Ok(MirrorReply::Synced(self.machine.clone()))
    }

    /// If there are several pages, `on_page` is given the number of each, from 1.
    async fn take_snapshot(&self, on_page: impl Fn(u64)) -> Result<Snapshot, MirrorReply> {
        let (catalog, mut contents) = (&*self.gate.raw, Contents::new(self.host.runtime.random()));
        let before = Look::at(catalog).await.map_err(failed)?;
        let (mut pages, mut number) = (Pages::of(catalog, &MIRRORED), 0);
        while let Some(page) = pages.next().await.map_err(failed)? {
            let changes = page.into_iter().map(|entry| (entry.key, Some(entry.value))).collect();
            contents.append(&*self.host.disk, changes).await.map_err(unsynced)?;
            if number > 0 || pages.has_more() {
                number += 1;
                on_page(number);
            }
        }
        contents.end_snapshot();
        let after = Look::at(catalog).await.map_err(failed)?;
        match before.state.control.base.as_ref().zip(after.state.control.last_cut()) {
            Some((from, until)) if before.is_open() && after.is_open() && before.state.control.term == until.term => {
                Ok(Snapshot { contents, from: from.position, until })
            }
            _ => Err(failed(Unavailable::Restarted)),
        }
    }

    /// Shows `see` the copy's changes, the oldest first, if it is still at `position`. One that proves damaged is given up.
    pub async fn replay(&self, position: Position, mut see: impl FnMut(Changes)) -> Result<(), Unavailable> {
        let parts = self.head().await.contents.parts();
        for part in parts {
            see(self.read_part(position, part).await?);
        }
        Ok(())
    }

    /// One step of that.
    pub async fn read_part(&self, position: Position, part: u64) -> Result<Changes, Unavailable> {
        let files = &mut self.files.lock().await.0;
        let unread = |cause: &dyn std::fmt::Display| {
            Unavailable::Other(format!("a copy of the catalog cannot be read: {cause}"))
        };
        if files.head.report.position() != Some(position) {
            return Err(unread(&"it has changed"));
        }
        let changes = files.head.contents.read(&*files.disk, part).await.map_err(|error| unread(&error))?;
        changes.ok_or_else(|| {
            self.give_up(files);
            unread(&"it is damaged")
        })
    }

    /// From now on the disk counts as empty, until it has caught up again.
    fn give_up(&self, files: &mut Files) {
        tracing::warn!("this worker's copy of the catalog is damaged, and is made again");
        let report = Report { promised: self.updated(&files.head).report.promised, ..Report::default() };
        self.begin_with(files, Head { report, ..Head::default() });
    }

    /// Forgets all, even its promise.
    pub async fn wipe(&self) -> io::Result<()> {
        let files = &mut self.files.lock().await.0;
        files.write(Head::default()).await.map(|()| self.begin_with(files, Head::default()))
    }

    /// Looks for damage, so that the copies do not rot unseen one after another, and replaces a long log.
    pub async fn maintain(&self) {
        let mut held = self.files.lock().await;
        let (files, snapshot) = &mut *held;
        if !self.has_read_disk() {
            return;
        } else if files.scrub().await.is_ok_and(|is_whole| !is_whole) {
            self.give_up(files);
            *snapshot = None;
        }
        if !files.is_synced {
            let _ = files.write(self.updated(&files.head)).await;
        }
        if files.head.contents.is_mostly_log() && snapshot.is_none() {
            let sweep = files.remove_others().await;
            // Batches go on meanwhile. The next one after this brings the changes that the snapshot lacks.
            drop(held);
            let taken = self.take_snapshot(drop).await.ok();
            let (files, snapshot) = &mut *self.files.lock().await;
            if files.sweeps == sweep {
                *snapshot = taken;
            }
        }
    }
}

fn failed(error: Unavailable) -> MirrorReply {
    MirrorReply::Failed(error.to_string())
}

fn unsynced(error: io::Error) -> MirrorReply {
    tracing::warn!(%error, "cannot keep a copy of the catalog");
    MirrorReply::DiskFailed(error.to_string())
}
