//! Tokens. One is `baton_`, a [`Bearer`] as JSON, `.`, and an Ed25519 signature of all before it, both in base64.
//!
//! A worker needs only a public key to check one, so it knows who asks even while the catalog has no quorum.

use std::{fmt, time::UNIX_EPOCH};

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD as BASE64};
use ring::signature::{ED25519, Ed25519KeyPair, UnparsedPublicKey};
use serde::{Deserialize, Serialize};

/// Lets a scanner find a token that has strayed into a repository.
const PREFIX: &str = "baton_";

/// What a token says of whoever holds it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bearer {
    /// The owner of the runs that are submitted with it.
    pub name: String,
    /// Whether they may read and control anyone's run, drain workers and revoke tokens.
    pub admin: bool,
    /// The groups that they are in, to which data and connections can be restricted.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub groups: Vec<String>,
    /// When it was made, in milliseconds since 1970.
    pub issued_at_ms: u64,
    /// When it stops working.
    pub expires_at_ms: u64,
    /// A token without one is only for asking for one, or for helping a catalog recover.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scope: Option<Scope>,
}

/// What a cluster has said when a token was made for it. With this, no clock decides whether the token is revoked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scope {
    /// The identity of the only cluster that takes the token. If it is empty, that is the one which is founded in [`Self::term`].
    pub cluster: String,
    /// The number of the last revocation that concerns its name, or 0. Each later one has a higher one, and so ends the token.
    pub revocation: u64,
    /// The identity of the copy of that cluster that it was made for, if any. No other site takes it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub copy: Option<String>,
    /// The tag of the catalog's term, if that was closed. Should this very term end all earlier tokens as it opens, it spares this one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub term: Option<u64>,
}

/// What a closed catalog asks of a token, written as the name of a group.
#[derive(Debug, PartialEq, Eq)]
pub struct Recovery {
    /// The random tag of the catalog's term, which no older token can have.
    pub term: u64,
    /// A worker that does not know its cluster gives none.
    pub scope: Option<Scope>,
}

impl Recovery {
    /// The first of these groups that is one.
    pub fn among(groups: &[String]) -> Option<Self> {
        let number = |digits| u64::from_str_radix(digits, 16).ok();
        groups.iter().find_map(|group| {
            let (term, scope) = match Vec::from_iter(group.strip_prefix("recovery-")?.split('_'))[..] {
                [term] => (term, None),
                [term, cluster, last] => (
                    term,
                    Some(Scope { cluster: cluster.into(), revocation: number(last)?, copy: None, term: number(term) }),
                ),
                _ => return None,
            };
            // People may be in a group such as `recovery-2`.
            Some(Self { term: number(term).filter(|&tag| tag > u32::MAX.into())?, scope })
        })
    }
}

impl fmt::Display for Recovery {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "recovery-{:x}", self.term)?;
        self.scope
            .iter()
            .try_for_each(|Scope { cluster, revocation, .. }| write!(formatter, "_{cluster}_{revocation:x}"))
    }
}

/// The name under which an authority asks for a [`Scope`]. No person can have it, and no one can revoke it.
pub const ISSUER: &str = "baton token";

/// Why a token is refused. None of these quotes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadToken {
    /// Damaged, forged, or for another fleet.
    #[error("the token is not one of this fleet's; check BATON_TOKEN")]
    Foreign,
    /// Too old.
    #[error("the token has expired; ask the operator for a new one")]
    Expired,
    /// Dated in the future, where no revocation would reach it.
    #[error("the token's date has not come yet; check the clock of the machine that made it, and this worker's")]
    Early,
}

impl BadToken {
    /// Whether it rests on the clock of whoever has judged the token.
    pub fn is_about_dates(self) -> bool {
        matches!(self, Self::Expired | Self::Early)
    }
}

impl Bearer {
    /// What a token claims. Only its holder may go by that, as the signature is not checked.
    pub fn unverified(token: &str) -> Option<Self> {
        let (claims, _) = token.strip_prefix(PREFIX)?.split_once('.')?;
        serde_json::from_slice(&BASE64.decode(claims).ok()?).ok()
    }

    pub(crate) fn sign(&self, key: &Ed25519KeyPair) -> String {
        let signed = format!("{PREFIX}{}", BASE64.encode(serde_json::to_vec(self).expect("a bearer is plain data")));
        format!("{signed}.{}", BASE64.encode(key.sign(signed.as_bytes())))
    }

    pub(crate) fn verify(token: &str, public_key: &[u8], now_ms: u64) -> Result<Self, BadToken> {
        let read = || {
            let (signed, signature) = token.split_once('.')?;
            let signature = BASE64.decode(signature).ok()?;
            UnparsedPublicKey::new(&ED25519, public_key).verify(signed.as_bytes(), &signature).ok()?;
            Self::unverified(token)
        };
        let bearer = read().ok_or(BadToken::Foreign)?;
        if now_ms < bearer.issued_at_ms {
            return Err(BadToken::Early);
        }
        bearer.check_expiry(now_ms).map(|()| bearer)
    }

    /// Whether the revocation with this number covers it. Below feature level 13 a number was a date, and others are above any date.
    pub fn is_revoked_by(&self, revocation: u64) -> bool {
        self.scope.as_ref().map_or(self.issued_at_ms <= revocation, |scope| scope.revocation < revocation)
    }

    /// Refuses a token that has stopped working by that moment.
    pub fn check_expiry(&self, now_ms: u64) -> Result<(), BadToken> {
        if now_ms < self.expires_at_ms { Ok(()) } else { Err(BadToken::Expired) }
    }
}

/// Whether a token can bear this name. No token is itself such a name, so one given by mistake is never repeated.
pub fn is_valid_name(name: &str) -> bool {
    (1..=64).contains(&name.len()) && name.chars().all(|c| c.is_ascii_alphanumeric() || "-_.@".contains(c))
}

/// The time of day, as tokens tell it.
pub fn now_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

#[cfg(test)]
mod tests {
    use ring::signature::KeyPair;

    use super::*;

    #[test]
    fn a_token_is_good_only_unchanged_in_time_and_under_its_own_key() {
        let [key, other] = [1, 2].map(|seed| Ed25519KeyPair::from_seed_unchecked(&[seed; 32]).unwrap());
        let bearer = Bearer {
            name: "ann".into(),
            admin: false,
            groups: vec!["siu".into()],
            issued_at_ms: 5,
            expires_at_ms: 10,
            scope: None,
        };
        let (token, public) = (bearer.sign(&key), key.public_key().as_ref());
        assert_eq!(Bearer::verify(&token, public, 9), Ok(bearer));
        assert_eq!(Bearer::verify(&token, public, 4), Err(BadToken::Early));
        assert_eq!(Bearer::verify(&token, public, 10), Err(BadToken::Expired));
        assert_eq!(Bearer::verify(&token, other.public_key().as_ref(), 9), Err(BadToken::Foreign));
        assert!(!is_valid_name(&token));
        for at in 0..token.len() {
            let changed =
                format!("{}{}{}", &token[..at], if &token[at..=at] == "A" { 'B' } else { 'A' }, &token[at + 1..]);
            assert_eq!(Bearer::verify(&changed, public, 9), Err(BadToken::Foreign), "{at}");
            assert_eq!(Bearer::verify(&token[..at], public, 9), Err(BadToken::Foreign), "{at}");
        }
    }
}
