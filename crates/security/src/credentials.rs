//! One machine's part of the fleet's trust, and both ends of its TLS.
//!
//! Nodes and clients share a worker's port. A node asks for the protocol [`PEER_PROTOCOL`] in its first message, and
//! must then show a certificate. Anyone else is never asked for one, so a browser does not prompt, and gets only HTTP.

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, anyhow};
use rustls::{
    ClientConfig, ServerConfig,
    client::{Resumption, WebPkiServerVerifier, danger::ServerCertVerifier},
    pki_types::{PrivateKeyDer, ServerName, SubjectPublicKeyInfoDer, UnixTime, pem::PemObject},
    server::{Acceptor, WebPkiClientVerifier, danger::ClientCertVerifier},
};
use tokio::{net::TcpStream, time::timeout};
use tokio_rustls::{LazyConfigAcceptor, TlsAcceptor, TlsConnector, client, server};
use x509_cert::{Certificate, der::Decode};

use crate::{BadToken, Bearer, Cipher, DatagramKeys, explain, now_ms, tls};

const PEER_PROTOCOL: &[u8] = b"baton-peer";
const HANDSHAKE_WITHIN: Duration = Duration::from_secs(30);
pub(crate) const ED25519_KEY_BYTES: usize = 32;

/// The files in a machine's folder.
pub struct Files {
    /// The authority's certificate.
    pub authority: PathBuf,
    /// The machine's certificate.
    pub certificate: PathBuf,
    /// Its secret key.
    pub key: PathBuf,
    /// The public key that checks tokens.
    pub token_key: PathBuf,
}

impl Files {
    /// Their paths, whether they exist or not.
    pub fn in_folder(dir: &Path) -> Self {
        let [authority, certificate, key, token_key] =
            ["ca.pem", "node.pem", "node.key", "tokens.pub"].map(|name| dir.join(name));
        Self { authority, certificate, key, token_key }
    }
}

/// See the module.
pub struct Credentials {
    files: Files,
    to_peers: TlsConnector,
    to_catalog: ClientConfig,
    from_nodes: Arc<ServerConfig>,
    from_clients: Arc<ServerConfig>,
    datagrams: DatagramKeys,
    token_key: [u8; ED25519_KEY_BYTES],
    cipher: Cipher,
    expires_at_s: u64,
}

/// A connection to a worker's port.
pub enum Accepted {
    /// From a machine of the fleet.
    Peer(server::TlsStream<TcpStream>),
    /// From anyone.
    Client(server::TlsStream<TcpStream>),
}

impl Credentials {
    /// Reads a machine's folder, and checks it as others will who dial `address`.
    pub fn load(dir: &Path, address: &str) -> Result<Self> {
        let files = Files::in_folder(&std::path::absolute(dir)?);
        let (roots, chain) = (tls::roots(&files.authority)?, tls::certificates(&files.certificate)?);
        // A parser's own words might quote the file.
        let key = PrivateKeyDer::from_pem_slice(&tls::read(&files.key)?);
        let key = key.map_err(|_| anyhow!("{} holds no key", files.key.display()))?;
        let token_pem = tls::read(&files.token_key)?;
        let token_key = SubjectPublicKeyInfoDer::from_pem_slice(&token_pem).ok();
        let token_key = token_key.and_then(|key| key.last_chunk().copied()).zip(Cipher::from_pem(&token_pem));
        let (token_key, cipher) =
            token_key.with_context(|| format!("{} holds no public key", files.token_key.display()))?;

        WebPkiServerVerifier::builder_with_provider(roots.clone(), tls::provider())
            .build()?
            .verify_server_cert(&chain[0], &chain[1..], &host_of(address)?, &[], UnixTime::now())
            .map_err(|error| {
                anyhow!("nobody would accept a node at {address}: {}", in_words(io::Error::other(error)))
            })?;

        let expires_at_s =
            Certificate::from_der(&chain[0])?.tbs_certificate.validity.not_after.to_unix_duration().as_secs();

        let accepting = |callers: Arc<dyn ClientCertVerifier>, protocol: &[u8]| {
            let mut config = ServerConfig::builder_with_provider(tls::provider())
                .with_protocol_versions(&[&rustls::version::TLS13])?
                .with_client_cert_verifier(callers)
                .with_single_cert(chain.clone(), key.clone_key())
                .with_context(|| format!("{} is not the certificate's key", files.key.display()))?;
            config.alpn_protocols = vec![protocol.to_vec()];
            // Connections last long, so resuming would save little, and each one shows its certificate afresh.
            config.send_tls13_tickets = 0;
            anyhow::Ok(Arc::new(config))
        };
        let nodes = WebPkiClientVerifier::builder_with_provider(roots.clone(), tls::provider()).build()?;
        let from_nodes = accepting(nodes.clone(), PEER_PROTOCOL)?;
        let signing_key = tls::provider().key_provider.load_private_key(key.clone_key())?;
        let signer = signing_key.choose_scheme(&nodes.supported_verify_schemes()).context("the key cannot sign")?;
        let datagrams =
            DatagramKeys { certificate: chain[0].clone(), intermediates: chain[1..].to_vec(), signer, nodes };
        let from_clients = accepting(WebPkiClientVerifier::no_client_auth(), b"http/1.1")?;
        let mut to_catalog = tls::dialling(roots)?.with_client_auth_cert(chain, key)?;
        to_catalog.resumption = Resumption::disabled();
        let mut to_peers = to_catalog.clone();
        to_peers.alpn_protocols = vec![PEER_PROTOCOL.to_vec()];
        Ok(Self {
            files,
            to_peers: Arc::new(to_peers).into(),
            to_catalog,
            from_nodes,
            from_clients,
            datagrams,
            token_key,
            cipher,
            expires_at_s,
        })
    }

    /// When the certificate stops being accepted, in seconds since 1970.
    pub fn expires_at_s(&self) -> u64 {
        self.expires_at_s
    }

    /// For the failure detector's probes.
    pub fn datagrams(&self) -> &DatagramKeys {
        &self.datagrams
    }

    /// For what the catalog keeps.
    pub fn cipher(&self) -> Cipher {
        self.cipher.clone()
    }

    /// For etcd, which reads them itself.
    pub fn files(&self) -> &Files {
        &self.files
    }

    /// For an HTTP client of the catalog.
    pub fn catalog_config(&self) -> ClientConfig {
        self.to_catalog.clone()
    }

    /// Secures a connection that was made to the worker at `address`.
    pub async fn dial(&self, address: &str, stream: TcpStream) -> io::Result<client::TlsStream<TcpStream>> {
        self.to_peers.connect(host_of(address)?, stream).await.map_err(in_words)
    }

    /// Secures a connection to a worker's port.
    pub async fn accept(&self, stream: TcpStream) -> io::Result<Accepted> {
        let handshake = async {
            let begun = LazyConfigAcceptor::new(Acceptor::default(), stream).await?;
            if begun.client_hello().alpn().is_some_and(|mut protocols| protocols.any(|name| name == PEER_PROTOCOL)) {
                begun.into_stream(self.from_nodes.clone()).await.map(Accepted::Peer)
            } else {
                begun.into_stream(self.from_clients.clone()).await.map(Accepted::Client)
            }
        };
        timeout(HANDSHAKE_WITHIN, handshake).await?.map_err(in_words)
    }

    /// Secures a connection to a port that is only for machines of the fleet.
    pub async fn accept_node(&self, stream: TcpStream) -> io::Result<server::TlsStream<TcpStream>> {
        timeout(HANDSHAKE_WITHIN, TlsAcceptor::from(self.from_nodes.clone()).accept(stream)).await?.map_err(in_words)
    }

    /// Whose token this is, if the authority made it and it has not expired. It may have been revoked.
    pub fn verify(&self, token: &str) -> Result<Bearer, BadToken> {
        Bearer::verify(token, &self.token_key, now_ms())
    }
}

fn host_of(address: &str) -> io::Result<ServerName<'static>> {
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
    ServerName::try_from(host.to_owned()).map_err(|_| io::Error::other(format!("no certificate can name `{host}`")))
}

fn in_words(error: io::Error) -> io::Error {
    explain(&error).map_or(error, |words| io::Error::new(io::ErrorKind::InvalidData, words))
}
