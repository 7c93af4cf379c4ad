//! Encrypts what the catalog must keep for the workers, though its disks and snapshots must not show it.

use std::sync::Arc;

use ring::{
    aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce},
    hkdf::{HKDF_SHA256, Prk, Salt},
};
use rustls::pki_types::{SubjectPublicKeyInfoDer, pem::PemObject};

use crate::credentials::ED25519_KEY_BYTES;

/// The same on every machine of a fleet. The default is an open cluster's, which has no secret.
#[derive(Clone)]
pub struct Cipher {
    secret: Arc<Prk>,
    pem: Arc<[u8]>,
}

impl Default for Cipher {
    fn default() -> Self {
        Self::new(&[], &[])
    }
}

impl Cipher {
    /// Its secret is the key that checks tokens, which every machine has and no client gets. `pem` is a `tokens.pub`.
    pub fn from_pem(pem: &[u8]) -> Option<Self> {
        Some(Self::new(SubjectPublicKeyInfoDer::from_pem_slice(pem).ok()?.last_chunk::<ED25519_KEY_BYTES>()?, pem))
    }

    fn new(secret: &[u8], pem: &[u8]) -> Self {
        Self { secret: Salt::new(HKDF_SHA256, b"baton catalog").extract(secret).into(), pem: pem.into() }
    }

    /// What it was made from.
    pub fn pem(&self) -> &[u8] {
        &self.pem
    }

    /// Tells it from other ciphers, and tells nothing of its secret.
    pub fn id(&self) -> u64 {
        u64::from_be_bytes(*self.encrypt(b"id", &[]).first_chunk().expect("a tag has 16 bytes"))
    }

    /// No other contents may have this `name`: it selects the key, which is used with a fixed nonce.
    pub fn encrypt(&self, name: &[u8], contents: &[u8]) -> Vec<u8> {
        let ((key, nonce), mut bytes) = (self.key(name), contents.to_vec());
        key.seal_in_place_append_tag(nonce, Aad::empty(), &mut bytes).expect("it is far below 256 GiB");
        bytes
    }

    /// The contents, if this fleet has encrypted them under this name.
    pub fn decrypt(&self, name: &[u8], encrypted: &[u8]) -> Option<Vec<u8>> {
        let (key, nonce) = self.key(name);
        Some(key.open_in_place(nonce, Aad::empty(), &mut encrypted.to_vec()).ok()?.to_vec())
    }

    fn key(&self, name: &[u8]) -> (LessSafeKey, Nonce) {
        let key = self.secret.expand(&[name], &CHACHA20_POLY1305).expect("a key is short").into();
        (LessSafeKey::new(key), Nonce::assume_unique_for_key([0; NONCE_LEN]))
    }
}

#[test]
fn only_the_same_fleet_decrypts() {
    let encrypted = Cipher::new(b"ours", b"").encrypt(b"a", b"Ann");
    assert_eq!(Cipher::new(b"ours", b"").decrypt(b"a", &encrypted).unwrap(), b"Ann");
    assert_eq!(Cipher::new(b"ours", b"").decrypt(b"b", &encrypted), None);
    assert_eq!(Cipher::default().decrypt(b"a", &encrypted), None);
}
