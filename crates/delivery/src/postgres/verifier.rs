//! Judges a server's certificate.
//!
//! rustls goes by the rules of the web. libpq also takes three kinds that PostgreSQL's manual has people make: a
//! certificate that is its own authority, one of X.509's first version, and one whose only name is its Common Name.

use rustls::{
    CertificateError, DigitallySignedStruct, Error, RootCertStore, SignatureScheme,
    client::{
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
        verify_server_cert_signed_by_trust_anchor, verify_server_name,
    },
    crypto::{WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key},
    pki_types::{CertificateDer, ServerName, SignatureVerificationAlgorithm, SubjectPublicKeyInfoDer, UnixTime},
    server::ParsedCertificate,
};
use webpki::{RawPublicKeyEntity, anchor_from_trusted_cert, spki_for_anchor};
use x509_cert::{
    Certificate, Version,
    der::{Decode, Encode, oid::db::rfc4519::COMMON_NAME},
    ext::pkix::{SubjectAltName, name::GeneralName},
};

#[derive(Debug)]
pub(super) struct Verifier {
    /// Without them, any certificate will do.
    trusted: Option<Vec<CertificateDer<'static>>>,
    /// The same, parsed.
    roots: RootCertStore,
    checks_name: bool,
    algorithms: WebPkiSupportedAlgorithms,
}

impl Verifier {
    pub fn new(
        trusted: Option<Vec<CertificateDer<'static>>>,
        checks_name: bool,
        algorithms: WebPkiSupportedAlgorithms,
    ) -> Result<Self, &'static str> {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(trusted.iter().flatten().cloned());
        if trusted.is_some() && roots.is_empty() {
            return Err("found no certificate to trust; add sslrootcert=FILE");
        }
        Ok(Self { trusted, roots, checks_name, algorithms })
    }

    fn may_limit_names(&self, intermediates: &[CertificateDer]) -> bool {
        self.roots.roots.iter().any(|root| root.name_constraints.is_some())
            || intermediates.iter().flat_map(anchor_from_trusted_cert).any(|it| it.name_constraints.is_some())
    }

    /// Without an intermediate. An authority that may vouch only for some names is passed over.
    fn is_signed_by_a_root(&self, certificate: &Certificate) -> bool {
        let Ok(signed) = certificate.tbs_certificate.to_der() else { return false };
        let mut keys = self.roots.roots.iter().filter(|root| root.name_constraints.is_none()).map(spki_for_anchor);
        keys.any(|key| is_signed(&key, self.algorithms.all, &signed, certificate.signature.raw_bytes()))
    }
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        der: &CertificateDer,
        intermediates: &[CertificateDer],
        host: &ServerName,
        _ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let Some(trusted) = &self.trusted else { return Ok(ServerCertVerified::assertion()) };
        let (for_the_web, certificate) = (ParsedCertificate::try_from(der), Certificate::from_der(der));
        let for_the_web = || for_the_web.as_ref().map_err(Error::clone);
        match &certificate {
            Ok(certificate) if trusted.contains(der) => check_dates(certificate, now)?,
            Ok(certificate) if certificate.tbs_certificate.version == Version::V1 => {
                if !self.is_signed_by_a_root(certificate) {
                    let cause =
                        "the server's certificate is of X.509 version 1, and its own issuer is not in `sslrootcert`";
                    return Err(Error::General(cause.into()));
                }
                check_dates(certificate, now)?;
            }
            _ => verify_server_cert_signed_by_trust_anchor(
                for_the_web()?,
                &self.roots,
                intermediates,
                now,
                self.algorithms.all,
            )?,
        }
        if self.checks_name {
            // webpki holds only the alternative names against an authority's limits.
            let certificate = certificate.ok().filter(|_| !self.may_limit_names(intermediates));
            match certificate.and_then(|certificate| common_name(&certificate, host)) {
                Some(name) if is_name_of(&name, host) => {}
                Some(_) => return Err(Error::General("the server's certificate has another host's name".into())),
                None => verify_server_name(for_the_web()?, host)?,
            }
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let key = public_key(certificate)?;
        let mut of_scheme = self.algorithms.mapping.iter().filter(|(scheme, _)| *scheme == signed.scheme);
        let is_valid = of_scheme.any(|(_, algorithms)| is_signed(&key, algorithms, message, signed.signature()));
        is_valid.then(HandshakeSignatureValid::assertion).ok_or(CertificateError::BadSignature.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature_with_raw_key(message, &public_key(certificate)?, signed, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}

/// This is webpki's one way to read a certificate of any version. It confers no trust.
fn public_key(certificate: &CertificateDer) -> Result<SubjectPublicKeyInfoDer<'static>, Error> {
    Ok(spki_for_anchor(&anchor_from_trusted_cert(certificate).map_err(|_| CertificateError::BadEncoding)?))
}

fn is_signed(
    key: &SubjectPublicKeyInfoDer,
    algorithms: &[&dyn SignatureVerificationAlgorithm],
    message: &[u8],
    signature: &[u8],
) -> bool {
    RawPublicKeyEntity::try_from(key).is_ok_and(|key| {
        algorithms.iter().any(|algorithm| key.verify_signature(*algorithm, message, signature).is_ok())
    })
}

fn check_dates(certificate: &Certificate, now: UnixTime) -> Result<(), CertificateError> {
    let validity = &certificate.tbs_certificate.validity;
    match now.as_secs() {
        now if now < validity.not_before.to_unix_duration().as_secs() => Err(CertificateError::NotValidYet),
        now if now > validity.not_after.to_unix_duration().as_secs() => Err(CertificateError::Expired),
        _ => Ok(()),
    }
}

/// It counts only if the certificate has no alternative name of the host's kind.
fn common_name(certificate: &Certificate, host: &ServerName) -> Option<String> {
    let is_of_its_kind = |name: &GeneralName| match host {
        ServerName::IpAddress(_) => matches!(name, GeneralName::IpAddress(_)),
        _ => matches!(name, GeneralName::DnsName(_)),
    };
    let alternatives = certificate.tbs_certificate.get::<SubjectAltName>().ok()?;
    if alternatives.is_some_and(|(_, names)| names.0.iter().any(is_of_its_kind)) {
        return None;
    }
    let mut attributes = certificate.tbs_certificate.subject.0.iter().flat_map(|part| part.0.iter());
    String::from_utf8(attributes.find(|attribute| attribute.oid == COMMON_NAME)?.value.value().into()).ok()
}

fn is_name_of(name: &str, host: &ServerName) -> bool {
    match (name.strip_prefix("*."), host) {
        (Some(domain), ServerName::DnsName(host)) => {
            host.as_ref().split_once('.').is_some_and(|(_, rest)| rest.eq_ignore_ascii_case(domain))
        }
        _ => name.eq_ignore_ascii_case(&host.to_str()),
    }
}
