//! The settings that all of Baton's TLS shares, and its errors in an operator's words.

use std::{error::Error, io, path::Path, sync::Arc};

use anyhow::{Context, Result, ensure};
use rustls::{
    AlertDescription, CertificateError, ClientConfig, ConfigBuilder, RootCertStore,
    client::WantsClientCert,
    crypto::{CryptoProvider, ring},
    pki_types::{CertificateDer, pem::PemObject},
};

/// For a client that trusts only the authority whose certificate is at `path`, and shows no certificate of its own.
pub fn client_config(path: &Path) -> Result<ClientConfig> {
    Ok(dialling(roots(path)?)?.with_no_client_auth())
}

/// TLS 1.2 is there in case a build of etcd has nothing newer. Baton's own servers take only 1.3.
pub(crate) fn dialling(roots: Arc<RootCertStore>) -> Result<ConfigBuilder<ClientConfig, WantsClientCert>> {
    let builder = ClientConfig::builder_with_provider(provider()).with_safe_default_protocol_versions()?;
    Ok(builder.with_root_certificates(roots))
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange, which docs/security.md says")]
pub(crate) fn provider() -> Arc<CryptoProvider> {
    // Left to itself it begins with P-384, whose handshakes cost a wide run more than its rows (journal/security.md).
    let kx_groups = vec![ring::kx_group::X25519, ring::kx_group::SECP256R1];
    Arc::new(CryptoProvider { kx_groups, ..ring::default_provider() })
}

pub(crate) fn roots(path: &Path) -> Result<Arc<RootCertStore>> {
    let mut roots = RootCertStore::empty();
    for certificate in certificates(path)? {
        roots.add(certificate).with_context(|| format!("{} is not an authority's certificate", path.display()))?;
    }
    Ok(Arc::new(roots))
}

pub(crate) fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let text = read(path)?;
    let certificates: Vec<_> = CertificateDer::pem_slice_iter(&text).map_while(Result::ok).collect();
    ensure!(!certificates.is_empty(), "{} holds no certificate", path.display());
    Ok(certificates)
}

pub(crate) fn read(path: &Path) -> Result<Vec<u8>> {
    std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

/// What went wrong with the other end, if it is a matter of TLS and so will not pass by itself.
pub fn explain(error: &(dyn Error + 'static)) -> Option<String> {
    let error = std::iter::successors(Some(error), cause).find_map(|error| error.downcast_ref::<rustls::Error>())?;
    Some(match error {
        rustls::Error::InvalidCertificate(CertificateError::UnknownIssuer | CertificateError::BadSignature) => {
            "its certificate is not from this fleet's authority".into()
        }
        rustls::Error::InvalidCertificate(why) => format!("its certificate is refused: {why}"),
        rustls::Error::NoCertificatesPresented => "it has shown no certificate".into(),
        rustls::Error::InvalidMessage(_) => "it does not speak TLS".into(),
        rustls::Error::AlertReceived(
            alert @ (AlertDescription::UnknownCA
            | AlertDescription::BadCertificate
            | AlertDescription::CertificateExpired),
        ) => format!("it refuses this machine's certificate ({alert:?})"),
        _ => return None,
    })
}

/// An `io::Error` leaves what it wraps out of its chain of sources.
fn cause<'a>(error: &&'a (dyn Error + 'static)) -> Option<&'a (dyn Error + 'static)> {
    match error.downcast_ref::<io::Error>() {
        Some(error) => error.get_ref().map(|inner| inner as _),
        None => (*error).source(),
    }
}
