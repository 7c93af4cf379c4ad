//! Keeps the files that this worker had before the catalog's present term, until every member has [checked in](crate::check_in).
//!
//! Until then a witness may return with a [record that names them](crate::late_records), whatever the catalog says now. If
//! another run has taken that record's id, it returns under a recovered one, and gets copies of the files that it names. A
//! worker need not know whose its files are, as their names hold their digests. Nor need it remember anything: to its next
//! process, all of them are old.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
    time::Duration,
};

use baton_catalog::Unavailable;
use baton_protocol::{
    checkpoint::{FileName, Head, RunKey},
    copies::Member,
    record::RunRecord,
    recovery::TermNumber,
    standing::Standings,
};
use baton_store::{Reply, Request};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::{Cluster, check_in, recovery::name_some, repair::LOAD_TIMEOUT};

const PAUSE: Duration = Duration::from_millis(500);
/// A file waits so long for a worker that has just started.
const NOTE_TIMEOUT: Duration = Duration::from_secs(5);
/// Each member lengthens the time between one worker's reads of the notes by this.
const INQUIRY_GAP_PER_MEMBER: Duration = Duration::from_millis(100);
/// Members that are alive and well check in sooner.
const LONG_WAIT: Duration = Duration::from_secs(10);

/// See the module.
#[derive(Default)]
pub(crate) struct OldFiles(Mutex<Option<Stock>>);

/// What this worker had when it learnt of a term.
struct Stock {
    term: TermNumber,
    /// In order. A run is left out once its files have been [released](release).
    files: BTreeMap<RunKey, Arc<[FileName]>>,
    /// The members that have not checked in, once that has been read.
    absent: Option<Vec<Member>>,
    /// Since when some of the files have stayed for no other reason.
    waiting_since: Option<Instant>,
}

/// Those of one run's files that must stay. It is taken before the record that says which are garbage.
pub(crate) struct Held(Option<(TermNumber, Arc<[FileName]>)>);

impl Held {
    /// Whether `file` must stay, whatever a record of this term says.
    pub fn has(&self, file: &FileName, term: Option<TermNumber>) -> bool {
        self.0.as_ref().is_none_or(|(held_in, files)| Some(*held_in) != term || files.binary_search(file).is_ok())
    }
}

impl OldFiles {
    pub fn of(&self, run: &RunKey) -> Held {
        Held(self.with_stock(|stock| (stock.term, stock.files.get(run).cloned().unwrap_or_default())))
    }

    /// The names of the members for whose sake files are held, if there are any.
    pub fn awaited(&self) -> Option<String> {
        self.with_stock(|stock| stock.absent.as_ref().filter(|it| !it.is_empty()).map(|it| name_some(it.iter())))?
    }

    /// Notes whether a round of repair has kept files only because they are old.
    pub fn note_round(&self, has_waiting_files: bool) {
        let since = |stock: &Stock| stock.waiting_since.unwrap_or_else(Instant::now);
        self.with_stock(|stock| stock.waiting_since = has_waiting_files.then(|| since(stock)));
    }

    /// Whether files have been kept for so long that an operator should know.
    pub fn has_waited_long(&self) -> bool {
        self.with_stock(|stock| stock.waiting_since).flatten().is_some_and(|since| since.elapsed() > LONG_WAIT)
    }

    fn with_stock<R>(&self, look: impl FnOnce(&mut Stock) -> R) -> Option<R> {
        self.0.lock().as_mut().map(look)
    }
}

impl Stock {
    fn is_everyone_heard(&self) -> bool {
        self.absent.as_ref().is_some_and(Vec::is_empty)
    }
}

pub(crate) async fn run(cluster: Arc<Cluster>) {
    loop {
        if let Some(term) = cluster.registry.term()
            && take_stock(&cluster, term, |stock| stock.term == term).await.is_ok()
        {
            keep_stock(&cluster, term).await;
        }
        sleep(PAUSE).await;
    }
}

/// Lists the files that are old in `term`, which must have begun, unless there is a list that `will_do`.
async fn take_stock(cluster: &Cluster, term: TermNumber, will_do: impl Fn(&Stock) -> bool) -> io::Result<()> {
    let OldFiles(stock) = &cluster.old_files;
    if stock.lock().as_ref().is_some_and(&will_do) {
        return Ok(());
    }
    cluster.local_store.discover().await?;
    let files = cluster.local_store.inventory().into_iter().map(|(run, files)| (run, files.into())).collect();
    let mut stock = stock.lock();
    *stock = stock.take().filter(will_do).or(Some(Stock { term, files, absent: None, waiting_since: None }));
    Ok(())
}

/// Comes before this process takes a file, which may be before it goes by any term. That file would otherwise count as old.
async fn take_first_stock(cluster: &Cluster) -> Result<(), Unavailable> {
    let Cluster { old_files, registry, .. } = cluster;
    if old_files.with_stock(|_| ()).is_none() {
        let term = match registry.witness.state.peek(|state| state.promised).await {
            0 => registry.recovery.current_number().await?,
            known => known,
        };
        // A disk that cannot be listed may still take files. They are all held until it can.
        let _ = take_stock(cluster, term, |_| true).await;
    }
    Ok(())
}

/// Waits for the members, and meanwhile gives recovered runs their files. Returns when another term has begun.
async fn keep_stock(cluster: &Cluster, term: TermNumber) {
    let (old_files, mut supplied, mut inquire_at) = (&cluster.old_files, BTreeSet::new(), Instant::now());
    while cluster.registry.term().is_none_or(|now| now == term) {
        let is_waiting = old_files.with_stock(|stock| !stock.files.is_empty() && !stock.is_everyone_heard());
        if is_waiting == Some(true) && Instant::now() >= inquire_at {
            if let Ok(absent) = check_in::absent(&cluster.registry, term).await {
                old_files.with_stock(|stock| stock.absent = Some(absent));
            }
            inquire_at = Instant::now() + INQUIRY_GAP_PER_MEMBER * cluster.fleet.size() as u32;
        }
        // A recovered run should not have to wait for a member that has none of its files.
        for record in cluster.registry.witness.recall_recovered().await {
            let sources =
                |stock: &mut Stock| stock.files.keys().filter(|run| record.may_have_been(run)).cloned().collect();
            for run in old_files.with_stock::<Vec<_>>(sources).unwrap_or_default() {
                let task = (run, record.run.clone(), record.saved.map(|saved| saved.head));
                if !supplied.contains(&task) && supply(cluster, &task.0, &record).await.is_ok() {
                    supplied.insert(task);
                }
            }
        }
        sleep(PAUSE).await;
    }
}

/// Lets a run's old files go, if every member has checked in. This worker has then seen a record that lacks nothing.
/// No round of repair may be under way, as that may still go by an earlier one.
pub(crate) async fn release(cluster: &Cluster, run: &RunKey) -> Result<(), Unavailable> {
    let Cluster { old_files, registry, .. } = cluster;
    let is_due = |stock: &mut Stock| (stock.is_everyone_heard() && stock.files.contains_key(run)).then_some(stock.term);
    let Some(term) = old_files.with_stock(is_due).flatten() else { return Ok(()) };
    for record in registry.list_recovered(&run.id).await?.iter().filter(|record| record.may_have_been(run)) {
        supply(cluster, run, record).await?;
    }
    registry.get(&run.id).await?;
    old_files.with_stock(|stock| stock.files.retain(|held, _| held != run || stock.term != term));
    Ok(())
}

/// Copies to a recovered run those of the files under its former name that its record names.
async fn supply(cluster: &Cluster, from: &RunKey, record: &RunRecord) -> Result<(), Unavailable> {
    let (to, head) = (&record.run, record.saved.map(|saved| saved.head));
    let named = [Some(record.submission_file()), record.error_file, head];
    copy(cluster, from, to, |file| file.is_irreplaceable() || named.contains(&Some(*file))).await?;
    let Some(head) = head else { return Ok(()) };
    let Ok(Ok(head)) = timeout(LOAD_TIMEOUT, cluster.store.load::<Head>(to, &[head])).await else {
        return Err(Unavailable("no copy of the recovered run's head is in reach".into()));
    };
    let named = head.files();
    copy(cluster, from, to, |file| named.contains(file) || head.has_sink_file(file)).await
}

/// Copies files on this worker's disk from one run to another. Repair spreads them, and removes those that are not needed.
pub(crate) async fn copy(
    cluster: &Cluster,
    from: &RunKey,
    to: &RunKey,
    is_wanted: impl Fn(&FileName) -> bool,
) -> Result<(), Unavailable> {
    let store = &cluster.local_store;
    let mut files = store.inventory().into_iter().find(|(run, _)| run == from).map_or_else(Vec::new, |it| it.1);
    // A copy that is merely listed may be gone or damaged. One that is good is not written again.
    files.retain(is_wanted);
    for file in files {
        let outcome = match store.handle(Request::Get(from.clone(), file)).await {
            Reply::Contents(bytes) => store.handle(Request::Put(to.clone(), file, bytes)).await,
            other => other,
        };
        if !matches!(outcome, Reply::Fsynced(_) | Reply::Lacking) {
            return Err(Unavailable(format!("{file} cannot be copied: {outcome:?}")));
        }
    }
    Ok(())
}

/// Answers a request to keep a file. A disk without the members' names takes none, as it could not tell whom to wait for.
pub(crate) async fn put(cluster: &Cluster, request: Request) -> Reply {
    if let Request::Put(run, ..) = &request {
        cluster.orphans.forget(run);
    }
    let state = &cluster.registry.witness.state;
    let note = async {
        let members = cluster.fleet.refresh().await.map_err(|error| error.to_string())?;
        state.update(|state| state.note(&members, &Standings::default())).await.map_err(|error| error.to_string())
    };
    let noted = async {
        take_first_stock(cluster).await.map_err(|error| error.to_string())?;
        if state.has_stored_members() { Ok(()) } else { note.await }
    };
    match timeout(NOTE_TIMEOUT, noted).await.unwrap_or_else(|_| Err("it cannot note the members on its disk".into())) {
        Ok(()) => cluster.local_store.handle(request).await,
        Err(cause) => Reply::Failed(cause),
    }
}
