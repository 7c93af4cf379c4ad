//! Datagrams between machines of the fleet. They are signed, and not encrypted.
//!
//! ```text
//! the certificate's length: u16 | certificate | the signature's length: u16 | signature | contents
//! ```
//!
//! Each carries its sender's certificate, as it must be understood just when no handshake gets through.

use rustls::{
    pki_types::{CertificateDer, UnixTime},
    server::danger::ClientCertVerifier,
    sign::Signer,
};
use std::sync::Arc;
use webpki::EndEntityCert;

use crate::tls;

/// Goes before what is signed, so that the signature is good for nothing else. TLS begins its own with spaces.
const CONTEXT: &[u8] = b"baton datagram\0";

/// Signs this machine's datagrams, and checks those of others.
pub struct DatagramKeys {
    pub(crate) certificate: CertificateDer<'static>,
    /// Those between this machine's certificate and the authority's. All machines are taken to have the same.
    pub(crate) intermediates: Vec<CertificateDer<'static>>,
    pub(crate) signer: Box<dyn Signer>,
    pub(crate) nodes: Arc<dyn ClientCertVerifier>,
}

impl DatagramKeys {
    /// The datagram for these contents.
    pub fn sign(&self, contents: &[u8]) -> Option<Vec<u8>> {
        let signature = self.signer.sign(&[CONTEXT, contents].concat()).ok()?;
        let length = |part: &[u8]| (part.len() as u16).to_le_bytes();
        Some([&length(&self.certificate), &*self.certificate, &length(&signature), &signature, contents].concat())
    }

    /// The contents, if a machine of the fleet has signed them.
    pub fn verify<'a>(&self, datagram: &'a [u8]) -> Option<&'a [u8]> {
        let (certificate, rest) = split_part(datagram)?;
        let (signature, contents) = split_part(rest)?;
        let certificate = CertificateDer::from(certificate);
        self.nodes.verify_client_cert(&certificate, &self.intermediates, UnixTime::now()).ok()?;
        let (sender, signed) = (EndEntityCert::try_from(&certificate).ok()?, [CONTEXT, contents].concat());
        let mut algorithms = tls::provider().signature_verification_algorithms.all.iter();
        algorithms.any(|&algorithm| sender.verify_signature(algorithm, &signed, signature).is_ok()).then_some(contents)
    }
}

fn split_part(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (length, rest) = bytes.split_first_chunk()?;
    rest.split_at_checked(u16::from_le_bytes(*length).into())
}

#[cfg(test)]
mod tests {
    use crate::{Authority, Credentials};

    #[test]
    fn only_a_whole_datagram_from_a_machine_of_the_fleet_is_accepted() {
        let dir = tempfile::tempdir().unwrap();
        let machine = |fleet: &str, name: &str| {
            let folder = Authority::open_or_found(&dir.path().join(fleet)).unwrap().certify(&[name], 1).unwrap();
            Credentials::load(&folder, name).unwrap()
        };
        let (a, b, stranger) = (machine("ours", "a"), machine("ours", "b"), machine("theirs", "a"));
        let datagram = a.datagrams().sign(b"ping").unwrap();
        assert_eq!(b.datagrams().verify(&datagram), Some(&b"ping"[..]));
        assert_eq!(b.datagrams().verify(&stranger.datagrams().sign(b"ping").unwrap()), None);
        for at in 0..datagram.len() {
            let mut damaged = datagram.clone();
            damaged[at] ^= 1;
            assert_eq!((b.datagrams().verify(&damaged), b.datagrams().verify(&datagram[..at])), (None, None), "{at}");
        }
    }
}
