//! `POST /v1/queries`, the one route whose answer is sent while it is being made.

use std::{io, panic::catch_unwind, sync::Arc};

use arrow::{
    array::RecordBatch,
    datatypes::{Field, Schema, SchemaRef},
    error::ArrowError,
    ipc::writer::{StreamEncoder, StreamWriter},
};
use axum::{
    Extension, Json,
    body::Body,
    extract::{
        Query as UrlQuery,
        rejection::{JsonRejection, QueryRejection},
    },
    http::{Version, header},
    response::{IntoResponse, Response},
};
use baton_columns::ipc;
use baton_frontend::Worker;
use baton_http::Unrepeatable;
use baton_protocol::{
    access::Sources,
    queries::{AnswerFrame, Query},
    view::Refusal,
};
use baton_types::{convert_for_file, in_stream};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use serde::Deserialize;

use crate::{
    answer::Answer,
    csv,
    guard::Caller,
    right::{Judged, Right},
};

/// So many batches are being turned into the client's format at a time.
const BATCHES_AT_ONCE: usize = 4;
const END_OF_ARROW: [u8; 8] = [255, 255, 255, 255, 0, 0, 0, 0];

/// How an answer's rows are written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum RowFormat {
    /// An object on each line.
    #[default]
    Json,
    /// With a header, and safe for a spreadsheet.
    Csv,
    /// An Arrow IPC stream.
    Arrow,
    /// [`AnswerFrame`]s, which only Baton's own client reads.
    Frames,
}

impl RowFormat {
    /// The bytes for one frame of an answer that has these `columns`, in parts. Those of all frames, in order, make a file.
    pub fn render(self, columns: &SchemaRef, frame: AnswerFrame) -> Result<Vec<Bytes>, ArrowError> {
        let lines = |records: &mut dyn Iterator<Item = String>| String::from_iter(records.map(|it| it + "\n")).into();
        Ok(vec![match (self, frame) {
            (Self::Frames, frame) => return Ok(frame.encode().into()),
            (_, AnswerFrame::Failed(refusal)) => return Err(ArrowError::ExternalError(refusal.into())),
            (Self::Json, AnswerFrame::Rows(rows)) => baton_types::json_lines(&ipc::from_wire(columns, rows)?)?.into(),
            (Self::Csv, AnswerFrame::Head { .. }) => lines(&mut [csv::plain_header(columns)].into_iter()),
            (Self::Csv, AnswerFrame::Rows(rows)) => lines(&mut csv::plain_records(&ipc::from_wire(columns, rows)?)?),
            (Self::Arrow, AnswerFrame::Head { .. }) => {
                std::mem::take(StreamWriter::try_new(Vec::new(), &portable(columns))?.get_mut()).into()
            }
            (Self::Arrow, AnswerFrame::Rows(rows)) => return arrow_message(&ipc::from_wire(columns, rows)?),
            (Self::Arrow, AnswerFrame::End) => Bytes::from_static(&END_OF_ARROW),
            (Self::Json | Self::Csv, _) => return Ok(Vec::new()),
        }])
    }

    fn media_type(self) -> &'static str {
        match self {
            Self::Json => "application/x-ndjson",
            Self::Csv => "text/csv; charset=utf-8",
            Self::Arrow => "application/vnd.apache.arrow.stream",
            Self::Frames => "application/octet-stream",
        }
    }
}

fn portable(columns: &Schema) -> SchemaRef {
    let fields = columns.fields().iter().map(|field| Field::new(field.name(), in_stream(field.data_type()), true));
    Arc::new(Schema::new(Vec::from_iter(fields)))
}

/// The rows' own buffers are its parts. No type of a plan has a dictionary, so it depends on no other batch's.
fn arrow_message(rows: &RecordBatch) -> Result<Vec<Bytes>, ArrowError> {
    let schema = portable(rows.schema_ref());
    let columns = rows.columns().iter().zip(schema.fields());
    let columns = columns.map(|(column, field)| convert_for_file(column, field.data_type()));
    let rows = RecordBatch::try_new(schema.clone(), columns.collect::<Result<_, _>>()?)?;
    let mut encoder = StreamEncoder::try_new(&schema)?;
    // The first batch comes with the schema.
    encoder.encode(&rows.slice(0, 0))?;
    Ok(encoder.encode(&rows)?.into_iter().map(Bytes::from).collect())
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Options {
    format: RowFormat,
}

/// An answer that fails on its way ends without HTTP's last chunk, so no client takes a part for the whole.
pub(crate) async fn query(
    Extension(worker): Extension<Worker>,
    Extension(caller): Extension<Caller>,
    Extension(right): Extension<Right>,
    version: Version,
    options: Result<UrlQuery<Options>, QueryRejection>,
    body: Result<Json<Query>, JsonRejection>,
) -> Answer<Response> {
    let (query, format) = (body?.0, options?.format);
    if version < Version::HTTP_11 {
        let cause = "a query needs HTTP/1.1, as HTTP/1.0 cannot show that an answer was cut off; in nginx, set `proxy_http_version 1.1`";
        return Err(Refusal::Invalid(cause.into()).into());
    }
    let (sources, head, mut rest) = worker.query(Query { owner: caller.name_or(query.owner), ..query }).await?;
    right.check(&sources).await?;
    let AnswerFrame::Head { rows, columns } = &head else { unreachable!("an answer begins with its head") };
    let headers = [(header::CONTENT_TYPE.as_str(), format.media_type().into()), ("baton-rows", rows.to_string())];
    let columns = ipc::schema_of(columns).expect("this same program has encoded them");
    let mut has_ended = false;
    let rest = stream::poll_fn(move |context| {
        rest.poll_recv(context).map(|frame| {
            let is_last = !matches!(frame, Some(AnswerFrame::Rows(_)));
            let cut_off = || AnswerFrame::Failed(Refusal::Unavailable("the worker stops".into()));
            (!std::mem::replace(&mut has_ended, is_last) || frame.is_some()).then(|| frame.unwrap_or_else(cut_off))
        })
    });
    let frames = stream::iter([head]).chain(rest);
    if format == RowFormat::Frames {
        let frames = while_entitled(frames, right, sources, AnswerFrame::Failed);
        let pieces = frames.flat_map(|frame| stream::iter(frame.encode())).map(Ok::<_, io::Error>);
        return Ok((headers, Extension(Judged), Extension(Unrepeatable), Body::from_stream(pieces)).into_response());
    }
    let worker = worker.beyond_request();
    let render = move |frame| {
        let (worker, columns) = (worker.clone(), columns.clone());
        async move {
            let render = std::panic::AssertUnwindSafe(move || format.render(&columns, frame).map_err(io::Error::other));
            let rendered = worker.compute(|| catch_unwind(render)).await.map_err(io::Error::other)?;
            rendered.unwrap_or_else(|_| Err(io::Error::other("a value cannot be written")))
        }
    };
    let rendered = frames.map(render).buffered(BATCHES_AT_ONCE);
    let rendered = while_entitled(rendered, right, sources, |refusal| Err(io::Error::other(refusal)));
    let pieces = rendered.map_ok(|parts| stream::iter(parts).map(Ok::<_, io::Error>)).try_flatten();
    Ok((headers, Extension(Judged), Extension(Unrepeatable), Body::from_stream(pieces)).into_response())
}

/// The `frames`, as long as the caller may read the `sources`. The first that it may not is `refused` instead, and is the last.
fn while_entitled<T>(
    frames: impl Stream<Item = T>,
    right: Right,
    sources: Sources,
    refused: fn(Refusal) -> T,
) -> impl Stream<Item = T> {
    stream::unfold(Some((Box::pin(frames), right, sources)), move |rest| async move {
        let (mut frames, right, sources) = rest?;
        let frame = frames.next().await?;
        Some(match right.check(&sources).await {
            Ok(()) => (frame, Some((frames, right, sources))),
            Err(refusal) => (refused(refusal), None),
        })
    })
}
