//! The databases that an operator has named. Their URLs go no further than this file.

use baton_protocol::delivery::{is_valid_connection, variable};
use reqwest::Url;
use rustls::{
    ClientConfig, RootCertStore,
    pki_types::{CertificateDer, pem::PemObject},
};
use tokio_postgres::{Config, config::SslMode};
use tokio_postgres_rustls::MakeRustlsConnect;

/// A name, and the way to a database. It has no `Debug`, as it holds a password.
pub struct Connection {
    pub(crate) name: String,
    pub(crate) config: Config,
    pub(crate) tls: MakeRustlsConnect,
}

/// A connection's variable cannot be used. This never quotes its value.
#[derive(Debug, thiserror::Error)]
#[error("{variable}: {cause}")]
pub struct BadConnection {
    variable: String,
    cause: String,
}

impl Connection {
    /// From the `url` in the variable `BATON_POSTGRES_<NAME>`. An argument would show in the list of processes.
    pub fn new(name: &str, url: &str) -> Result<Self, BadConnection> {
        Self::parse(name, url).map_err(|cause| BadConnection { variable: variable(name), cause })
    }

    /// The name that workflows use.
    pub fn name(&self) -> &str {
        &self.name
    }

    fn parse(name: &str, url: &str) -> Result<Self, String> {
        if !is_valid_connection(name) {
            return Err("a connection's name is 1 to 24 letters, digits and underscores".into());
        }
        let malformed = || "write postgres://USER:PASSWORD@HOST:PORT/DATABASE, with odd characters as %XX".to_owned();
        let (base, query) = url.split_once('?').unwrap_or((url, ""));
        // The driver would take a bare `?` as part of the password, and so we would miss an `sslmode` behind it.
        if query.contains('@') || !["postgres://", "postgresql://"].iter().any(|scheme| base.starts_with(scheme)) {
            return Err(malformed());
        }
        // The driver knows neither `verify-full` nor `sslrootcert`.
        let (ours, others): (Vec<_>, Vec<_>) =
            query.split('&').partition(|pair| pair.starts_with("sslmode=") || pair.starts_with("sslrootcert="));
        let ours = Url::parse(&format!("postgres://?{}", ours.join("&"))).map_err(|_| malformed())?;
        let option = |name| ours.query_pairs().find(|(key, _)| key == name).map(|(_, value)| value);
        let mut config: Config = format!("{base}?{}", others.join("&")).parse().map_err(|_| malformed())?;

        let roots = match (option("sslmode").as_deref(), option("sslrootcert").as_deref()) {
            (Some("disable"), _) | (None, None) => RootCertStore::empty(),
            (None | Some("require" | "verify-ca" | "verify-full"), file) => roots(file)?,
            _ => return Err("sslmode is `disable` or `verify-full`; there is no falling back to plain text".into()),
        };
        config.ssl_mode(if roots.is_empty() { SslMode::Disable } else { SslMode::Require }).application_name("baton");
        #[allow(deprecated, reason = "ring lacks only the post-quantum algorithms")]
        let tls = ClientConfig::builder_with_provider(rustls::crypto::ring::default_provider().into())
            .with_safe_default_protocol_versions()
            .expect("ring has the default versions")
            .with_root_certificates(roots)
            .with_no_client_auth();
        Ok(Self { name: name.into(), config, tls: MakeRustlsConnect::new(tls) })
    }
}

/// The authorities in a file, or else the system's. There is at least one.
fn roots(file: Option<&str>) -> Result<RootCertStore, String> {
    let certificates = match file {
        None | Some("system") => rustls_native_certs::load_native_certs().certs,
        Some(file) => CertificateDer::pem_file_iter(file)
            .and_then(Iterator::collect)
            .map_err(|error| format!("cannot read its sslrootcert: {error}"))?,
    };
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(certificates);
    if roots.is_empty() { Err("found no certificate to trust; add sslrootcert=FILE".into()) } else { Ok(roots) }
}

#[test]
fn a_bad_url_is_refused_and_not_quoted() {
    let bad =
        ["hunter2", "postgres://u:hunter2@h:port/d", "postgres://u:x?hunter2=1@h", "postgres://h?sslmode=hunter2"];
    for url in bad {
        assert!(Connection::parse("queue", url).is_err_and(|cause| !cause.contains("hunter2")), "{url}");
    }
    let plain = Connection::parse("queue", "postgres://u:a%40b@h1,h2/d?target_session_attrs=read-write").unwrap();
    assert_eq!((plain.config.get_password(), plain.config.get_ssl_mode()), (Some(&b"a@b"[..]), SslMode::Disable));
}
