//! Asks a REST catalog for a table's metadata.
//!
//! Its URL is the worker's own, from a variable, and may hold secrets. So no message quotes it, or the catalog's answer.

use std::{
    collections::HashMap,
    error::Error as _,
    sync::{Arc, OnceLock},
    time::Duration,
};

use baton_types::ConnectedTable;
use iceberg::{Catalog, CatalogBuilder, ErrorKind, TableIdent, io::MemoryStorageFactory, spec::TableMetadata};
use iceberg_catalog_rest::{REST_CATALOG_PROP_URI, RestCatalogBuilder};
use url::Url;

use crate::{InputError, error::Result, store::s3};

/// How the variables begin that hold the URLs of catalogs.
pub const ICEBERG_VARIABLES: &str = "BATON_ICEBERG_";

static CATALOGS: OnceLock<HashMap<String, String>> = OnceLock::new();

pub(super) const TIMEOUT: Duration = Duration::from_secs(20);

/// Gives this process its catalogs, from among these variables.
pub fn use_iceberg_catalogs(variables: impl Iterator<Item = (String, String)>) {
    CATALOGS.get_or_init(|| variables.filter(|(name, _)| name.starts_with(ICEBERG_VARIABLES)).collect());
}

pub(super) fn variable_of(connection: &str) -> String {
    format!("{ICEBERG_VARIABLES}{}", connection.to_ascii_uppercase())
}

/// The properties of a connection, with its `uri`.
pub(super) fn settings(connection: &str) -> Option<HashMap<String, String>> {
    let url = Url::parse(CATALOGS.get()?.get(&variable_of(connection))?).ok();
    let mut url = url.filter(|url| matches!(url.scheme(), "http" | "https"))?;
    let mut properties = HashMap::from_iter(url.query_pairs().into_owned());
    url.set_query(None);
    properties.insert(REST_CATALOG_PROP_URI.into(), url.as_str().trim_end_matches('/').into());
    Some(properties)
}

/// Messages call the table `path`.
pub(super) fn load(ConnectedTable { connection, table }: &ConnectedTable, path: &str) -> Result<TableMetadata> {
    let variable = variable_of(connection);
    let properties = settings(connection).ok_or_else(|| {
        let advice =
            format!("an operator sets {variable} to its URL, such as https://host/api/catalog?warehouse=claims");
        InputError::path(path, format!("needs the catalog `{connection}`; {advice}"))
    })?;
    let client = s3::client().timeout(TIMEOUT).build().map_err(|error| InputError::unsettled(path, error))?;
    let (name, table) = (connection.clone(), table.clone());
    let loaded = s3::wait(async move {
        // The library wants a store, though it reads nothing here.
        let builder =
            RestCatalogBuilder::default().with_client(client).with_storage_factory(Arc::new(MemoryStorageFactory));
        let catalog = builder.load(name, properties).await?;
        Ok(catalog.load_table(&TableIdent::from_strs(table.split('.'))?).await?.metadata().clone())
    });
    loaded.map_err(|error| explain(&error, path, &variable))
}

fn explain(error: &iceberg::Error, path: &str, variable: &str) -> InputError {
    // The library shows an answer's status only in its text.
    let text = error.to_string();
    let status = ["status: ", "code: "].iter().find_map(|key| text.split_once(key)?.1.get(..3)?.parse::<u16>().ok());
    match status {
        _ if matches!(error.kind(), ErrorKind::TableNotFound | ErrorKind::NamespaceNotFound) => {
            InputError::path(path, "is not in that catalog; give its namespace and its name, as in core.policies")
        }
        _ if error.source().is_some_and(|source| source.is::<reqwest::Error>()) => InputError::unsettled(
            path,
            format!("the catalog in {variable} does not answer, or its certificate is not trusted"),
        ),
        Some(status @ (429 | 500..)) => InputError::unsettled(path, format!("its catalog has answered with {status}")),
        Some(status) => InputError::denied(
            path,
            format!("its catalog has answered with {status}; check the URL and the login in {variable}"),
        ),
        None => InputError::unsupported(path, format!("cannot be had from its catalog: {}", error.message())),
    }
}
