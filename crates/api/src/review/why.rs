//! Where a key appears in a sink, and what state was in force there.
//!
//! A version may have more rows than a worker can hold. So its batches are fetched and filtered a few at a time, and
//! only the rows that match are kept for the answer.

use arrow::error::ArrowError;
use axum::{
    Extension,
    extract::{Path, Query, rejection::QueryRejection},
    response::Response,
};
use baton_frontend::{Worker, arrow_bytes, decode_sink_rows, decode_table, encode_table, schema_of};
use baton_plan::StateLink;
use baton_protocol::{
    Version,
    checkpoint::{SinkBatch, pack},
    codec,
    review::{Appearance, Rows, Tables, Why},
    view::{NamedTable, Page, Refusal, SavedVersion},
};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use serde::{Deserialize, Serialize};

use super::{MAX_EXCERPT_BYTES, MAX_ROWS, Pairs, in_force::in_force, key::Key, read, rows, unreadable};
use crate::{
    answer::Answer,
    render::{View, compute, render},
};

/// An answer takes no further version once it is this large.
const MAX_ANSWER_BYTES: usize = 2 << 20;
/// Nor once so many bytes of rows have been searched for it.
const MAX_SEARCHED_BYTES: u64 = 64 << 20;
/// One sandbox filters about this much.
const FILTER_BYTES: usize = 4 << 20;
/// A file counts as no less, because a small one may take as long to search as any, if its rows repeat a long text.
const LEAST_FILE_BYTES: usize = FILTER_BYTES / 32;
const FILTERS_AT_ONCE: usize = 4;

/// The query is `from`, `to`, and one `key` or more.
pub(super) async fn why(
    Extension(worker): Extension<Worker>,
    Path((id, sink)): Path<(String, String)>,
    query: Result<Query<Pairs>, QueryRejection>,
) -> Answer<Response> {
    let query = query?.0.only(&["key", "from", "to"])?;
    let (terms, from, to) = (query.all("key"), query.number("from")?.unwrap_or(1), query.number("to")?);
    let (mut page, sink) = read(&worker, &id, &sink, Some(from)).await?;
    page.versions.retain(|saved| to.is_none_or(|to| saved.version <= to));
    let from = from.max(page.status.oldest_version);
    let tables = worker.tables(&id).await?;
    let NamedTable { name, arrow: columns } = page.columns.sinks[sink].clone();
    let outline = tables.sinks.get(sink).filter(|outline| outline.name == name);
    let outline = outline.ok_or_else(|| Refusal::Unavailable(format!("run {id} has just been replaced")))?;
    let question = Question { columns, terms, unnamed: outline.key.clone() };

    let (mut batches, mut searched_bytes) = (Vec::new(), 0);
    page.versions.retain_mut(|saved| {
        let is_searched = searched_bytes < MAX_SEARCHED_BYTES;
        for batch in std::mem::take(&mut saved.sinks).swap_remove(sink).into_iter().filter(|_| is_searched) {
            searched_bytes += batch.stored_bytes();
            batches.push((saved.version, batch));
        }
        is_searched
    });
    let (matches, left_at) = find(&worker, &page, sink, &question, batches).await?;
    page.versions.retain(|saved| left_at.is_none_or(|version| saved.version < version));
    let links = if matches.is_empty() || tables.state.is_empty() {
        Vec::new()
    } else {
        worker.state_links(&id, &page.status.uid, sink).await?
    };
    Ok(render(&worker, View::Why(Search { page, tables, sink, links, question, matches, from }.into())).await?)
}

/// The rows of these batches that have the key; and the first version that was left out, if earlier ones fill an answer.
async fn find(
    worker: &Worker,
    page: &Page,
    sink: usize,
    question: &Question,
    batches: Vec<(Version, SinkBatch)>,
) -> Result<(Vec<Matches>, Option<Version>), Refusal> {
    let filter = async |batches: Vec<(Version, SinkBatch)>| {
        let fetch = async |(version, batch): (Version, SinkBatch)| {
            worker.sink_rows(&page.status.id, &page.status.uid, sink, &batch).await.map(|rows| (version, rows))
        };
        let batches = try_join_all(batches.into_iter().map(fetch).collect::<Vec<_>>()).await?;
        let reply = compute(worker, View::Matches(Filter { question: question.clone(), batches })).await?;
        Ok::<Vec<Matches>, Refusal>(codec::decode(&reply).expect("this same program has encoded it"))
    };
    let least_bytes = |batch: &SinkBatch| batch.file().map_or(0, |_| LEAST_FILE_BYTES);
    let groups = pack(batches, FILTER_BYTES, |(_, batch)| least_bytes(batch).max(batch.stored_bytes() as usize));
    let mut filtered = stream::iter(groups.into_iter().map(filter).collect::<Vec<_>>()).buffered(FILTERS_AT_ONCE);
    let mut all = Vec::<Matches>::new();
    while let Some(found) = filtered.try_next().await? {
        for matches in found {
            let is_full = all.iter().map(|kept| kept.bytes).sum::<usize>() >= MAX_EXCERPT_BYTES;
            if is_full && all.last().is_some_and(|last| last.version < matches.version) {
                return Ok((all, Some(matches.version)));
            }
            matches.add_to(&mut all);
        }
    }
    Ok((all, None))
}

/// A key, as it was typed.
#[derive(Clone, Serialize, Deserialize)]
struct Question {
    /// The sink without rows.
    columns: Bytes,
    terms: Vec<String>,
    /// The column of a term that names none.
    unnamed: String,
}

/// The rows with the key, in some batches of one version.
#[derive(Serialize, Deserialize)]
pub struct Matches {
    version: Version,
    total: usize,
    /// What the rows of `first` take in Arrow.
    bytes: usize,
    /// Arrow streams with all of them, or with at least as many as an answer shows.
    first: Vec<Bytes>,
}

impl Matches {
    /// Appends them to those of earlier batches. Once a version has enough for an answer, the rest are only counted.
    fn add_to(self, all: &mut Vec<Self>) {
        let Some(last) = all.last_mut().filter(|last| last.version == self.version) else { return all.push(self) };
        if last.total < MAX_ROWS && last.bytes < MAX_EXCERPT_BYTES {
            last.first.extend(self.first);
            last.bytes += self.bytes;
        }
        last.total += self.total;
    }
}

/// A search in some batches.
#[derive(Serialize, Deserialize)]
pub struct Filter {
    question: Question,
    batches: Vec<(Version, Bytes)>,
}

/// What the answer is made from.
#[derive(Serialize, Deserialize)]
pub struct Search {
    /// The versions that were searched, without their sinks.
    page: Page,
    tables: Tables,
    sink: usize,
    /// For each state table.
    links: Vec<Vec<StateLink>>,
    question: Question,
    matches: Vec<Matches>,
    from: Version,
}

impl Question {
    fn key(&self) -> Result<Key, Refusal> {
        let columns = schema_of(&self.columns).map_err(unreadable)?;
        Key::parse(&self.terms, &columns, &self.unnamed).map_err(Refusal::Invalid)
    }
}

impl Filter {
    pub fn run(self) -> Result<Vec<Matches>, Refusal> {
        let (key, schema) = (self.question.key()?, schema_of(&self.question.columns).map_err(unreadable)?);
        let mut all = Vec::new();
        let mut filter = |(version, rows)| {
            let found = key.find(&decode_sink_rows(&schema, rows)?)?;
            let (total, first) = (found.num_rows(), found.slice(0, found.num_rows().min(MAX_ROWS)));
            if total > 0 {
                let (bytes, first) = (arrow_bytes(&first), vec![encode_table(&schema, &[first])?]);
                Matches { version, total, bytes, first }.add_to(&mut all);
            }
            Ok(())
        };
        self.batches.into_iter().try_for_each(&mut filter).map_err(unreadable)?;
        Ok(all)
    }
}

impl Search {
    pub fn run(self) -> Result<Why, Refusal> {
        let (status, key) = (self.page.status.clone(), self.question.key()?.terms());
        let (mut why, mut bytes) = (Why { status, key, appearances: Vec::new(), first: self.from, next: self.from }, 0);
        for saved in &self.page.versions {
            why.next = saved.version + 1;
            let Some(matches) = self.matches.iter().find(|matches| matches.version == saved.version) else { continue };
            let appearance = self.appearance(saved, matches).map_err(unreadable)?;
            let state_bytes: usize = appearance.in_force.iter().map(|state| state.table.rows.get().len()).sum();
            bytes += appearance.found.rows.get().len() + state_bytes;
            why.appearances.push(appearance);
            if bytes >= MAX_ANSWER_BYTES {
                break;
            }
        }
        Ok(why)
    }

    /// The state is shown as it bears on the rows that are shown, so that it does not depend on how they were saved.
    fn appearance(&self, saved: &SavedVersion, matches: &Matches) -> Result<Appearance, ArrowError> {
        let first = matches.first.iter().map(|rows| decode_table(rows));
        let found = rows::excerpt(&schema_of(&self.question.columns)?, first, 0, MAX_ROWS)?;
        let sink = &self.tables.sinks[self.sink];
        let of_table = |((table, state), links): ((_, &NamedTable), &Vec<StateLink>)| {
            in_force(table, &decode_table(&state.arrow)?, links, &sink.rules_hit, &found)
        };
        let in_force =
            self.tables.state.iter().zip(&saved.state).zip(&self.links).map(of_table).collect::<Result<_, _>>()?;
        let found = Rows { total: matches.total, ..rows::stretch(&found, 0, MAX_ROWS)? };
        Ok(Appearance { version: saved.version, found, in_force, carried: sink.carried.clone() })
    }
}
