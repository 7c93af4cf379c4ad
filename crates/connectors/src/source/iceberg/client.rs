//! The requests by which `baton-delivery` changes a table in a REST catalog. The library's client takes only its own transactions,
//! which it moves onto a newer snapshot without asking.
//!
//! As in `rest`, no message quotes the catalog's URL or its answer.

use std::{collections::HashMap, sync::Arc};

use parking_lot::Mutex;
use reqwest::{Client, Method, RequestBuilder};
use serde_json::Value;
use url::Url;

use super::rest::{TIMEOUT, settings, variable_of};
use crate::store::s3;

const MOST_ANSWER_BYTES: usize = 256 << 20;

type Properties = HashMap<String, String>;

/// An operator's connection to a catalog.
pub struct IcebergCatalog {
    variable: String,
    client: Client,
    given: Properties,
    /// Those with the catalog's own, and a token.
    login: Mutex<Option<Arc<Properties>>>,
}

/// Why a request has failed.
pub struct CatalogError {
    /// That of the answer, if there was one.
    pub status: Option<u16>,
    /// For a person.
    pub reason: String,
}

impl IcebergCatalog {
    /// It reads the system's certificates, and so blocks.
    pub fn new(connection: &str) -> Result<Self, String> {
        let variable = variable_of(connection);
        let given = settings(connection).ok_or_else(|| format!("{variable} is not set to a catalog's URL"))?;
        let client = s3::client().timeout(TIMEOUT).build().map_err(|error| error.to_string())?;
        Ok(Self { variable, client, given, login: Mutex::default() })
    }

    /// Whether this process has the connection.
    pub fn is_known(connection: &str) -> bool {
        settings(connection).is_some()
    }

    /// Gets what is at this `path` below the catalog's prefix, or posts a `body` there.
    pub async fn request(&self, path: &[&str], body: Option<&Value>) -> Result<Value, CatalogError> {
        let send = async |login: &Properties| {
            let request = self.begin(login, if body.is_some() { Method::POST } else { Method::GET }, true, path)?;
            self.send(body.into_iter().fold(request, RequestBuilder::json)).await
        };
        let known = self.login.lock().clone();
        if let Some(login) = known {
            match send(&login).await {
                // The token has expired.
                Err(CatalogError { status: Some(401 | 419), .. }) => *self.login.lock() = None,
                outcome => return outcome,
            }
        }
        // Its status must not be taken for one about the table.
        let login = Arc::new(self.log_in().await.map_err(|error| CatalogError { status: None, ..error })?);
        *self.login.lock() = Some(login.clone());
        send(&login).await
    }

    async fn log_in(&self) -> Result<Properties, CatalogError> {
        let mut own = self.given.clone();
        if let Some(credential) = own.get("credential").filter(|_| !own.contains_key("token")) {
            let (id, secret) = credential.split_once(':').map_or((None, &**credential), |(id, it)| (Some(id), it));
            let mut form = HashMap::from([("grant_type", "client_credentials"), ("scope", "catalog")]);
            form.extend(id.map(|id| ("client_id", id)).into_iter().chain([("client_secret", secret)]));
            form.extend(["scope", "audience", "resource"].into_iter().filter_map(|key| Some((key, &**own.get(key)?))));
            let request = match own.get("oauth2-server-uri") {
                Some(url) => with_headers(self.client.post(url), &own),
                None => self.begin(&own, Method::POST, false, &["oauth", "tokens"])?,
            };
            let answer = self.send(request.form(&form)).await?;
            own.insert("token".into(), answer["access_token"].as_str().ok_or_else(|| self.senseless())?.into());
        }
        let warehouse = Vec::from_iter(own.get_key_value("warehouse"));
        let config = self.send(self.begin(&own, Method::GET, false, &["config"])?.query(&warehouse)).await?;
        let part = |name: &str| serde_json::from_value::<Properties>(config[name].clone()).unwrap_or_default();
        Ok(part("defaults").into_iter().chain(own).chain(part("overrides")).collect())
    }

    fn begin(
        &self,
        login: &Properties,
        method: Method,
        has_prefix: bool,
        path: &[&str],
    ) -> Result<RequestBuilder, CatalogError> {
        // A prefix has its escapes already.
        let prefix = login.get("prefix").filter(|_| has_prefix).map_or("", |it| it.trim_matches('/'));
        let url = Url::parse(&format!("{}/v1/{prefix}", login["uri"].trim_end_matches('/')));
        let mut url = url.map_err(|_| self.senseless())?;
        url.path_segments_mut().map_err(|()| self.senseless())?.pop_if_empty().extend(path);
        let request = with_headers(self.client.request(method, url), login);
        Ok(login.get("token").into_iter().fold(request, RequestBuilder::bearer_auth))
    }

    async fn send(&self, request: RequestBuilder) -> Result<Value, CatalogError> {
        let variable = &self.variable;
        let silent = |_| CatalogError {
            status: None,
            reason: format!("the catalog in {variable} does not answer, or its certificate is not trusted"),
        };
        let (mut answer, mut body) = (request.send().await.map_err(silent)?, Vec::new());
        if !answer.status().is_success() {
            let status = answer.status().as_u16();
            let advice = if status < 500 { "; check the URL, the login and its rights" } else { "" };
            let reason = format!("the catalog in {variable} has answered with {status}{advice}");
            return Err(CatalogError { status: Some(status), reason });
        }
        while let Some(chunk) = answer.chunk().await.map_err(silent)? {
            body.extend_from_slice(&chunk);
            if body.len() > MOST_ANSWER_BYTES {
                return Err(CatalogError { status: None, reason: "the table's metadata is too large".into() });
            }
        }
        let parsed = tokio::task::spawn_blocking(move || serde_json::from_slice(&body).ok()).await;
        parsed.ok().flatten().ok_or_else(|| self.senseless())
    }

    fn senseless(&self) -> CatalogError {
        CatalogError { status: None, reason: format!("what is at {} answers as no REST catalog does", self.variable) }
    }
}

fn with_headers(request: RequestBuilder, properties: &Properties) -> RequestBuilder {
    let headers = properties.iter().filter_map(|(key, value)| Some((key.strip_prefix("header.")?, value)));
    headers.fold(request, |request, (name, value)| request.header(name, value))
}
