//! Encrypts what the catalog must keep for the workers, though its disks and snapshots must not show it.

use ring::{
    aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce},
    hkdf::{HKDF_SHA256, Prk, Salt},
};

/// The same on every machine of a fleet. The default is an open cluster's, which has no secret.
#[derive(Clone)]
pub struct Cipher(std::sync::Arc<Prk>);

impl Default for Cipher {
    fn default() -> Self {
        Self::new(&[])
    }
}

impl Cipher {
    pub(crate) fn new(secret: &[u8]) -> Self {
        Self(Salt::new(HKDF_SHA256, b"baton catalog").extract(secret).into())
    }

    /// No other contents may have this `name`: it selects the key, which is used with a fixed nonce.
    pub fn encrypt(&self, name: &str, contents: &[u8]) -> Vec<u8> {
        let ((key, nonce), mut bytes) = (self.key(name), contents.to_vec());
        key.seal_in_place_append_tag(nonce, Aad::empty(), &mut bytes).expect("it is far below 256 GiB");
        bytes
    }

    /// The contents, if this fleet has encrypted them under this name.
    pub fn decrypt(&self, name: &str, encrypted: &[u8]) -> Option<Vec<u8>> {
        let (key, nonce) = self.key(name);
        Some(key.open_in_place(nonce, Aad::empty(), &mut encrypted.to_vec()).ok()?.to_vec())
    }

    fn key(&self, name: &str) -> (LessSafeKey, Nonce) {
        let key = self.0.expand(&[name.as_bytes()], &CHACHA20_POLY1305).expect("a key is short").into();
        (LessSafeKey::new(key), Nonce::assume_unique_for_key([0; NONCE_LEN]))
    }
}

#[test]
fn only_the_same_fleet_decrypts() {
    let encrypted = Cipher::new(b"ours").encrypt("a", b"Ann");
    assert_eq!(Cipher::new(b"ours").decrypt("a", &encrypted).unwrap(), b"Ann");
    assert_eq!(Cipher::new(b"ours").decrypt("b", &encrypted), None);
    assert_eq!(Cipher::default().decrypt("a", &encrypted), None);
}
