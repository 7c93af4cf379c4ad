//! One saved version of a sink or a state table, as CSV.

use axum::{
    Extension,
    extract::{Path, Query, rejection::QueryRejection},
    http::header,
    response::{IntoResponse, Response},
};
use baton_frontend::Worker;
use baton_protocol::{Version, review::Released, view::Refusal};
use serde::{Deserialize, Serialize};

use super::{
    unreadable,
    whole::{Arrangement, MAX_TABLE_BYTES, WholeTable, too_large},
};
use crate::{
    answer::Answer,
    csv,
    render::{View, compute},
};

pub(super) const ADVICE: &str = "`baton table --format csv` writes it";

/// See [`WholeTable::read`] and [`Arrangement`].
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct SheetQuery {
    table: Option<String>,
    version: Option<Version>,
    filter: Option<String>,
    sort: Option<String>,
    descending: bool,
}

pub(super) async fn sheet(
    Extension(worker): Extension<Worker>,
    Path(id): Path<String>,
    query: Result<Query<SheetQuery>, QueryRejection>,
) -> Answer<Response> {
    let SheetQuery { table, version, filter, sort, descending } = query?.0;
    let sheet =
        Sheet(WholeTable::read(&worker, &id, table, version, ADVICE).await?, Arrangement { filter, sort, descending });
    let headers = [(header::CONTENT_TYPE, "text/csv; charset=utf-8"), (header::X_CONTENT_TYPE_OPTIONS, "nosniff")];
    Ok((headers, compute(&worker, View::Sheet(sheet)).await?).into_response())
}

/// What the answer is made from.
#[derive(Serialize, Deserialize)]
pub struct Sheet(pub(super) WholeTable, pub(super) Arrangement);

impl Sheet {
    pub fn write(self) -> Result<String, Refusal> {
        let (version, rows) = (self.0.version, self.1.apply(self.0.decode()?)?);
        let mut text = csv::header(rows.schema_ref()) + "\n";
        for record in csv::records(version, &rows).map_err(unreadable)? {
            text.extend([&record, "\n"]);
            if text.len() > MAX_TABLE_BYTES {
                return Err(too_large(ADVICE));
            }
        }
        Ok(text)
    }

    /// At most `limit` of its rows, from `offset` on.
    pub fn stretch(self, offset: usize, limit: usize) -> Result<Released, Refusal> {
        let (version, rows) = (self.0.version, self.1.apply(self.0.decode()?)?);
        Ok(Released { version, table: super::rows::stretch(&rows, offset, limit).map_err(unreadable)? })
    }
}
