//! The options of a connection's URL that are about TLS.

use std::sync::Arc;

use rustls::{
    ClientConfig, SupportedProtocolVersion,
    crypto::CryptoProvider,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    sign::{CertifiedKey, SingleCertAndKey},
    version::{TLS12, TLS13},
};
use tokio_postgres::config::SslMode;
use tokio_postgres_rustls::MakeRustlsConnect;

use super::{url::Options, verifier::Verifier};

#[derive(Clone)]
pub(super) struct Tls {
    pub mode: SslMode,
    /// For a second login, if the server will not have the first.
    pub fallback: Option<SslMode>,
    pub connector: MakeRustlsConnect,
}

impl Tls {
    pub fn new(options: &mut Options, is_secured: bool) -> Result<Self, String> {
        let authorities = options.remove("sslrootcert");
        // libpq would go on in plain text if these authorities do not vouch for the server.
        let default = if is_secured || authorities.is_some() { "verify-full" } else { "prefer" };
        let sslmode = options.remove("sslmode").unwrap_or(default.into());
        let (mode, fallback) = match &*sslmode {
            "disable" => (SslMode::Disable, None),
            "allow" => (SslMode::Disable, Some(SslMode::Prefer)),
            "prefer" => (SslMode::Prefer, Some(SslMode::Disable)),
            "require" | "verify-ca" | "verify-full" => (SslMode::Require, None),
            _ => return Err("`sslmode` is disable, allow, prefer, require, verify-ca or verify-full".into()),
        };
        let is_verified = sslmode.starts_with("verify") || (authorities.is_some() && sslmode != "disable");
        let trusted = is_verified.then(|| trusted(authorities.as_deref())).transpose()?;

        #[allow(deprecated, reason = "ring lacks only the post-quantum algorithms")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let verifier = Verifier::new(trusted, sslmode == "verify-full", provider.signature_verification_algorithms)?;
        let builder = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&versions(options)?)
            .map_err(|_| "`ssl_min_protocol_version` and `ssl_max_protocol_version` must allow TLSv1.2 or TLSv1.3")?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(verifier));
        let mut config = match (options.remove("sslcert"), options.remove("sslkey")) {
            (None, None) => builder.with_no_client_auth(),
            (Some(chain), Some(key)) => builder.with_client_cert_resolver(Arc::new(identity(&chain, &key, &provider)?)),
            _ => return Err("give both `sslcert` and `sslkey`, or neither".into()),
        };
        config.enable_sni = options.remove("sslsni").is_none_or(|value| value == "1");
        config.alpn_protocols = vec![b"postgresql".into()];
        Ok(Self { mode, fallback, connector: MakeRustlsConnect::new(config) })
    }
}

fn versions(options: &mut Options) -> Result<Vec<&'static SupportedProtocolVersion>, String> {
    let mut minor = |option: &str, default| {
        let Some(name) = options.remove(option) else { return Ok(default) };
        let minor = ["TLSv1", "TLSv1.1", "TLSv1.2", "TLSv1.3"].iter().position(|it| it.eq_ignore_ascii_case(&name));
        minor.ok_or(format!("`{option}` is a version such as TLSv1.2"))
    };
    let allowed = minor("ssl_min_protocol_version", 2)?..=minor("ssl_max_protocol_version", 3)?;
    Ok([(2, &TLS12), (3, &TLS13)]
        .into_iter()
        .filter_map(|(minor, it)| allowed.contains(&minor).then_some(it))
        .collect())
}

/// The certificates in a file, or else the system's.
fn trusted(file: Option<&str>) -> Result<Vec<CertificateDer<'static>>, String> {
    match file {
        None | Some("system") => Ok(rustls_native_certs::load_native_certs().certs),
        Some(file) => certificates("sslrootcert", file),
    }
}

fn certificates(option: &str, file: &str) -> Result<Vec<CertificateDer<'static>>, String> {
    match CertificateDer::pem_file_iter(file).and_then(Result::<Vec<_>, _>::from_iter) {
        Ok(found) if found.is_empty() => Err(format!("its `{option}` has no certificate in PEM")),
        found => found.map_err(|error| format!("cannot read its `{option}`: {error}")),
    }
}

/// The server judges the certificate. rustls would refuse one of X.509's first version.
fn identity(chain: &str, key: &str, provider: &CryptoProvider) -> Result<SingleCertAndKey, String> {
    let unfit = |cause: String| format!("its `sslkey` must be a key in PEM, without a passphrase: {cause}");
    let key = PrivateKeyDer::from_pem_file(key).map_err(|error| unfit(error.to_string()))?;
    let key = provider.key_provider.load_private_key(key).map_err(|error| unfit(error.to_string()))?;
    Ok(CertifiedKey::new(certificates("sslcert", chain)?, key).into())
}
