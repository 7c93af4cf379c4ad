//! A fleet's authority, its machines' certificates, and analysts' tokens.
//!
//! The operator keeps an [`Authority`], which signs both. A machine's [`Credentials`] let it prove that it is of the
//! fleet, and check others' certificates and tokens, but make neither. No type that holds a secret has a `Debug`.

mod authority;
mod cipher;
mod credentials;
mod datagram;
mod tls;
mod token;

pub use authority::Authority;
pub use cipher::Cipher;
pub use credentials::{Accepted, Credentials, Files};
pub use datagram::DatagramKeys;
pub use tls::{client_config, explain};
pub use token::{BadToken, Bearer, ISSUER, Recovery, Scope, is_valid_name, now_ms};
