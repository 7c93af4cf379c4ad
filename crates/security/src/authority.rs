//! The operator's folder, from which certificates and tokens are made.
//!
//! ```text
//! ca.pem                 for every client
//! ca.key, tokens.key     secret, and needed on no machine of the fleet
//! machines/HOST/         for that machine alone: ca.pem, node.pem, node.key, tokens.pub
//! ```

use std::{
    fs::{self, File},
    io::Write,
    net::IpAddr,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, SignatureAlgorithm,
};
use ring::signature::Ed25519KeyPair;
use rustls::pki_types::DnsName;

use crate::{Bearer, Files, ISSUER, Scope, is_valid_name, now_ms};

const DAY: Duration = Duration::from_secs(24 * 60 * 60);
const AUTHORITY_DAYS: u32 = 20 * 365;
/// Browsers take no Ed25519, and P-384 is far slower in each handshake (journal/security.md).
const CURVE: &SignatureAlgorithm = &rcgen::PKCS_ECDSA_P256_SHA256;
const CA_KEY: &str = "ca.key";
const TOKEN_KEY: &str = "tokens.key";
/// A token must fit in the head of a request.
const MAX_GROUPS: usize = 100;
const PUBLIC: u32 = 0o644;
const SECRET: u32 = 0o600;

/// See the module.
pub struct Authority {
    dir: PathBuf,
}

impl Authority {
    /// The authority in `dir`.
    pub fn open(dir: &Path) -> Result<Self> {
        let hint = "give the folder that `baton certs` made, or DIR/security of `baton up --secure`";
        ensure!(dir.join(CA_KEY).exists(), "there is no {CA_KEY} in {}; {hint}", dir.display());
        Ok(Self { dir: dir.to_owned() })
    }

    /// The authority in `dir`, which is founded if there is none.
    pub fn open_or_found(dir: &Path) -> Result<Self> {
        // The certificate comes last. If it alone is missing, it is made again: a key is never written over.
        let authority = Self { dir: dir.to_owned() };
        if !authority.ca_file().exists() {
            // A new authority must not take the tokens of an old one.
            ensure!(
                dir.join(CA_KEY).exists() || !dir.join(TOKEN_KEY).exists(),
                "{} has {TOKEN_KEY} but no {CA_KEY}; put that back, or remove both to make a new authority",
                dir.display()
            );
            for (name, algorithm) in [(CA_KEY, CURVE), (TOKEN_KEY, &rcgen::PKCS_ED25519)] {
                if !dir.join(name).exists() {
                    write(&dir.join(name), &KeyPair::generate_for(algorithm)?.serialize_pem(), SECRET)?;
                }
            }
            let key = authority.key(CA_KEY)?;
            write(&authority.ca_file(), &authority_params(&key).self_signed(&key)?.pem(), PUBLIC)?;
        }
        Self::open(dir)
    }

    /// The file that clients need.
    pub fn ca_file(&self) -> PathBuf {
        Files::in_folder(&self.dir).authority
    }

    /// Where the credentials of the machine with this first name are put.
    pub fn folder_of(&self, name: &str) -> PathBuf {
        self.dir.join("machines").join(name)
    }

    /// Makes or renews the credentials of the machine that goes by `names`, and gives their folder.
    pub fn certify(&self, names: &[&str], days: u32) -> Result<PathBuf> {
        for name in names {
            let is_host = name.parse::<IpAddr>().is_ok() || DnsName::try_from(*name).is_ok();
            ensure!(is_host, "`{name}` is neither a host's name nor an IP address; leave out any port");
        }
        let first = names.first().context("a machine needs a name")?;
        let mut params = CertificateParams::new(Vec::from_iter(names.iter().map(|&name| name.to_owned())))?;
        describe(&mut params, "Baton machine", days);
        params.is_ca = IsCa::ExplicitNoCa;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        params.use_authority_key_identifier_extension = true;

        let (key, authority_key) = (KeyPair::generate_for(CURVE)?, self.key(CA_KEY)?);
        let certificate = params.signed_by(&key, &Issuer::new(authority_params(&authority_key), authority_key))?;
        let folder = self.folder_of(first);
        let files = Files::in_folder(&folder);
        write(&files.authority, &read(&self.ca_file())?, PUBLIC)?;
        write(&files.token_key, &self.key(TOKEN_KEY)?.public_key_pem(), SECRET)?;
        write(&files.key, &key.serialize_pem(), SECRET)?;
        write(&files.certificate, &certificate.pem(), PUBLIC)?;
        Ok(folder)
    }

    /// A new token.
    pub fn token(&self, name: &str, admin: bool, groups: &[String], days: u32, scope: Option<Scope>) -> Result<String> {
        let are_valid = is_valid_name(name) && groups.iter().all(|group| is_valid_name(group));
        ensure!(are_valid, "a name is 1 to 64 letters, digits, `-`, `_`, `.` or `@`");
        ensure!(groups.len() <= MAX_GROUPS, "a token can be in at most {MAX_GROUPS} groups");
        let issued_at_ms = now_ms();
        let expires_at_ms = issued_at_ms + (DAY * days).as_millis() as u64;
        self.sign(&Bearer { name: name.into(), admin, groups: groups.into(), issued_at_ms, expires_at_ms, scope })
    }

    /// The token with which to ask a cluster for a [`Scope`]. It is good for nothing else, and by any clock.
    pub fn own_token(&self) -> Result<String> {
        self.sign(&Bearer {
            name: ISSUER.into(),
            admin: false,
            groups: Vec::new(),
            issued_at_ms: 0,
            expires_at_ms: u64::MAX,
            scope: None,
        })
    }

    fn sign(&self, bearer: &Bearer) -> Result<String> {
        let key = Ed25519KeyPair::from_pkcs8_maybe_unchecked(self.key(TOKEN_KEY)?.serialized_der());
        Ok(bearer.sign(&key.map_err(|_| anyhow!("{} is not an Ed25519 key", self.dir.join(TOKEN_KEY).display()))?))
    }

    /// Writes a new admin's token to a file that only its owner can read.
    pub fn write_admin_token(&self, path: &Path, name: &str, days: u32, scope: Scope) -> Result<()> {
        write(path, &(self.token(name, true, &[], days, Some(scope))? + "\n"), SECRET)
    }

    fn key(&self, name: &str) -> Result<KeyPair> {
        let path = self.dir.join(name);
        // A parser's own words might quote the file.
        KeyPair::from_pem(&read(&path)?).map_err(|_| anyhow!("{} is damaged", path.display()))
    }
}

fn authority_params(key: &KeyPair) -> CertificateParams {
    let mut params = CertificateParams::default();
    // Two fleets' authorities get two names, so that a mix-up reads as an unknown issuer and not as a forgery.
    let number: String = params.key_identifier(key)[..4].iter().map(|byte| format!("{byte:02x}")).collect();
    describe(&mut params, &format!("Baton fleet {number}"), AUTHORITY_DAYS);
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

fn describe(params: &mut CertificateParams, subject: &str, days: u32) {
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::OrganizationName, subject);
    let now = rcgen::date_time_ymd(1970, 1, 1) + Duration::from_secs(now_ms() / 1000);
    // Another machine's clock may be behind.
    (params.not_before, params.not_after) = (now - DAY, now + DAY * days);
}

fn read(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

/// Whole or not at all, and never readable by more people than `mode` says.
fn write(path: &Path, contents: &str, mode: u32) -> Result<()> {
    let temporary = path.with_extension("new");
    let write = || {
        fs::create_dir_all(path.parent().expect("a file is in a folder"))?;
        let _ = fs::remove_file(&temporary);
        let mut file = File::options().write(true).create_new(true).mode(mode).open(&temporary)?;
        file.write_all(contents.as_bytes())?;
        file.sync_all()?;
        fs::rename(&temporary, path)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
