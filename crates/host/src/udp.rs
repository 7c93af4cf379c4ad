//! Real datagrams, on the same port as the node's connections.

use std::{
    collections::BTreeMap,
    io,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use baton_security::Credentials;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::{net::UdpSocket, time::sleep};

/// Enough for a certificate with an RSA key, its signature and the contents.
const MAX_DATAGRAM_BYTES: usize = 4096;
/// A name is looked up again after this time. Meanwhile, and if that fails, its last address is used.
const LOOKUP_GAP: Duration = Duration::from_secs(5);
/// A datagram that is not signed as it should be stops all reading for this long. Checking one takes a tenth of that, so
/// a flood cannot take the thread from the connections.
const PAUSE_AFTER_FORGERY: Duration = Duration::from_millis(1);

pub(crate) struct Udp {
    /// The same socket twice. Sending does not go through Tokio, as a datagram that would have to wait is dropped.
    sending: std::net::UdpSocket,
    receiving: UdpSocket,
    credentials: Option<Arc<Credentials>>,
    /// When each name was last looked up, and its address. Only members of the cluster are ever sent anything.
    names: Mutex<BTreeMap<String, (Instant, Option<SocketAddr>)>>,
}

impl Udp {
    pub fn bind(address: SocketAddr, credentials: Option<Arc<Credentials>>) -> io::Result<Arc<Udp>> {
        let sending = std::net::UdpSocket::bind(address)?;
        sending.set_nonblocking(true)?;
        let receiving = UdpSocket::from_std(sending.try_clone()?)?;
        Ok(Arc::new(Udp { sending, receiving, credentials, names: Mutex::default() }))
    }

    pub fn send(self: &Arc<Self>, address: &str, contents: Bytes) {
        if let Ok(address) = address.parse() {
            return self.send_to(address, &contents);
        }
        let mut names = self.names.lock();
        let (looked_up_at, known) = names.get(address).copied().unzip();
        let known = known.flatten();
        if looked_up_at.is_none_or(|at| at.elapsed() > LOOKUP_GAP) {
            names.insert(address.into(), (Instant::now(), known));
            tokio::spawn(self.clone().look_up(address.into(), known.is_none().then(|| contents.clone())));
        }
        drop(names);
        known.into_iter().for_each(|address| self.send_to(address, &contents));
    }

    async fn look_up(self: Arc<Self>, name: String, waiting: Option<Bytes>) {
        let found = tokio::net::lookup_host(&name).await.ok().and_then(|found| found.min_by_key(SocketAddr::is_ipv6));
        let Some(address) = found else { return };
        self.names.lock().insert(name, (Instant::now(), found));
        waiting.into_iter().for_each(|contents| self.send_to(address, &contents));
    }

    fn send_to(&self, address: SocketAddr, contents: &[u8]) {
        let signed = self.credentials.as_ref().map(|credentials| credentials.datagrams().sign(contents));
        if let Some(datagram) = signed.as_ref().map_or(Some(contents), Option::as_deref) {
            let _ = self.sending.send_to(datagram, address);
        }
    }

    pub async fn receive(&self) -> Bytes {
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        loop {
            let datagram = self.receiving.recv(&mut buffer).await.ok().map(|length| &buffer[..length]);
            let contents = match &self.credentials {
                Some(credentials) => datagram.and_then(|datagram| credentials.datagrams().verify(datagram)),
                None => datagram,
            };
            match contents {
                Some(contents) => return Bytes::copy_from_slice(contents),
                None => sleep(PAUSE_AFTER_FORGERY).await,
            }
        }
    }
}
