//! Reads a connection's URL.

use std::time::Duration;

use reqwest::Url;
use rustls::{
    ClientConfig, RootCertStore,
    pki_types::{CertificateDer, pem::PemObject},
};
use tokio_postgres::{
    Config,
    config::{SslMode, TargetSessionAttrs},
};
use tokio_postgres_rustls::MakeRustlsConnect;

use super::{KIND, Postgres, errors::TIMEOUT, hosts::one_by_one};

pub(super) fn parse(url: &str) -> Result<Postgres, String> {
    let malformed = || format!("write {}", KIND.usage);
    let (base, query) = url.split_once('?').unwrap_or((url, ""));
    // The driver would take a bare `?` as part of the password, and so we would miss an `sslmode` behind it.
    if query.contains('@') {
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
    // A server that is read-only may be an old primary, and what it has then says nothing of its successor.
    config.target_session_attrs(TargetSessionAttrs::ReadWrite);
    // So that a silent address leaves time for the next one of the same name.
    config.connect_timeout(TIMEOUT - Duration::from_secs(1));
    #[allow(deprecated, reason = "ring lacks only the post-quantum algorithms")]
    let tls = ClientConfig::builder_with_provider(rustls::crypto::ring::default_provider().into())
        .with_safe_default_protocol_versions()
        .expect("ring has the default versions")
        .with_root_certificates(roots)
        .with_no_client_auth();
    Ok(Postgres { hosts: one_by_one(&config), tls: MakeRustlsConnect::new(tls) })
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
fn the_driver_gets_what_it_knows() {
    let plain = parse("postgres://u:a%40b@h1,h2/d?target_session_attrs=read-write").unwrap();
    assert_eq!((plain.hosts[1].get_password(), plain.hosts[1].get_ssl_mode()), (Some(&b"a@b"[..]), SslMode::Disable));
}
