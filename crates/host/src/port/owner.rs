//! Keeps other users of the host away from a node that has no credentials.
//!
//! The kernel knows whose the other end of a loopback connection is, so the owner's programs have nothing to show.
//! Like the data roots, this is set once and holds for the whole process: no port can forget it.

use std::{
    fs,
    io::{self, Read},
    net::{IpAddr, SocketAddr},
    path::PathBuf,
    sync::{LazyLock, OnceLock},
};

use socket2::{Socket, Type};
use tokio::net::TcpStream;

use super::turn_away;

const REFUSAL: &[u8] = b"HTTP/1.1 403 Forbidden\r\nconnection: close\r\ncontent-type: application/json\r\n\r\n\
    {\"forbidden\": \"this cluster is only for the user who started it; a shared one needs `baton up --secure`\"}";

static OWNER: OnceLock<u32> = OnceLock::new();
/// The one name that the kernel gives to all the users that this user namespace does not map, if there are any.
static UNMAPPED: LazyLock<Option<u32>> = LazyLock::new(|| {
    fs::read_to_string("/proc/self/uid_map").ok().filter(|map| !map.contains(&u32::MAX.to_string()))?;
    fs::read_to_string("/proc/sys/kernel/overflowuid").ok()?.trim().parse().ok()
});
/// Whether netlink has ever told of a socket.
static HAS_ANSWERED: OnceLock<()> = OnceLock::new();

/// From now on this process talks over loopback only to its own user, and to root, who could read its files anyway.
pub fn keep_to_owner() {
    OWNER.get_or_init(own_user);
}

/// The user that this process runs as.
pub fn own_user() -> u32 {
    // SAFETY: `geteuid` only reads.
    unsafe { libc::geteuid() }
}

/// Fails, and tells the caller why, if an accepted connection is another user's.
pub async fn check_caller(stream: &mut TcpStream) -> io::Result<()> {
    let Some(&owner) = OWNER.get() else { return Ok(()) };
    let checked = check_user(owner, stream.peer_addr()?, stream.local_addr()?);
    if checked.is_err() {
        turn_away(stream, REFUSAL).await?;
    }
    // This fails after a reset, when another socket may have taken the caller's address.
    checked.and(stream.peer_addr().map(drop))
}

/// Fails if another user listens where a node has just been dialled, having taken the port while that was down.
pub fn check_listener(address: SocketAddr) -> io::Result<()> {
    OWNER.get().map_or(Ok(()), |&owner| check_listener_is(owner, address))
}

/// The same for a client, which may be root's, of a cluster that is only for this `owner`.
pub fn check_listener_is(owner: u32, address: SocketAddr) -> io::Result<()> {
    if !address.ip().to_canonical().is_loopback() {
        return Ok(());
    }
    check_user(owner, address, (address.ip(), 0).into()).map_err(|error| match error.kind() {
        io::ErrorKind::InvalidData => {
            io::Error::new(io::ErrorKind::ConnectionRefused, format!("{error}; only --insecure trusts it"))
        }
        _ => error,
    })
}

/// For the socket at `local` that is connected to `remote`, or that listens if the port of that is 0.
fn check_user(owner: u32, local: SocketAddr, remote: SocketAddr) -> io::Result<()> {
    let [local, remote] = [local, remote].map(|address| SocketAddr::new(address.ip().to_canonical(), address.port()));
    match user_by_netlink(local, remote).or_else(|_| user_by_table(local, remote))? {
        Some((user, inode))
            if user == 0
                || ([owner, own_user()].contains(&user) && (Some(user) != *UNMAPPED || is_in_sight(inode))) =>
        {
            Ok(())
        }
        Some((user, _)) => {
            Err(io::Error::new(io::ErrorKind::InvalidData, format!("{local} belongs to another user ({user})")))
        }
        None => Err(io::ErrorKind::ConnectionReset.into()),
    }
}

/// Whether a process holds this socket whose descriptors this one may see, which takes the same user and namespace.
fn is_in_sight(inode: u32) -> bool {
    let entries = |folder: PathBuf| fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let socket = PathBuf::from(format!("socket:[{inode}]"));
    let mut descriptors = entries("/proc".into()).flat_map(|process| entries(process.join("fd")));
    descriptors.any(|descriptor| fs::read_link(descriptor).is_ok_and(|target| target == socket))
}

/// The socket's user and inode; see sock_diag(7). A socket that its process has closed has no inode, and only seems to be root's.
fn user_by_netlink(local: SocketAddr, remote: SocketAddr) -> io::Result<Option<(u32, u32)>> {
    const REQUEST_BYTES: u32 = 72;
    const SOCK_DIAG_BY_FAMILY: u16 = 20;
    const LOOPBACK_INTERFACE: u32 = 1;
    const ANY_STATE: [u8; 4] = [0xff; 4];
    const NO_COOKIE: [u8; 8] = [0xff; 8];
    let ip = |address: SocketAddr| match address.ip() {
        IpAddr::V4(ip) => (u128::from(ip.to_bits()) << 96).to_be_bytes(),
        IpAddr::V6(ip) => ip.octets(),
    };
    let family = if local.is_ipv4() { libc::AF_INET } else { libc::AF_INET6 };
    let request: &[&[u8]] = &[
        &REQUEST_BYTES.to_ne_bytes(),
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &(libc::NLM_F_REQUEST as u16).to_ne_bytes(),
        &[0; 8],
        &[family as u8, libc::IPPROTO_TCP as u8, 0, 0],
        &ANY_STATE,
        &local.port().to_be_bytes(),
        &remote.port().to_be_bytes(),
        &ip(local),
        &ip(remote),
        &LOOPBACK_INTERFACE.to_ne_bytes(),
        &NO_COOKIE,
    ];
    let mut kernel = Socket::new(libc::AF_NETLINK.into(), Type::DGRAM, Some(libc::NETLINK_SOCK_DIAG.into()))?;
    kernel.send(&request.concat())?;
    let mut reply = [0; 88];
    if kernel.read(&mut reply)? < reply.len() || reply[4..6] != SOCK_DIAG_BY_FAMILY.to_ne_bytes() {
        // A kernel that was built without this service gives the same error as for a socket that is gone.
        return if HAS_ANSWERED.get().is_some() { Ok(None) } else { Err(io::ErrorKind::Unsupported.into()) };
    }
    HAS_ANSWERED.get_or_init(|| ());
    let [user, inode] = [20, 21].map(|word| u32::from_ne_bytes(reply.as_chunks().0[word]));
    // In place of a connection that is gone, the kernel gives a listener on its port.
    Ok((reply[22..24] == remote.port().to_be_bytes() && inode != 0).then_some((user, inode)))
}

/// The same from the list of all sockets, which takes milliseconds. Some kernels and sandboxes have nothing else.
fn user_by_table(local: SocketAddr, remote: SocketAddr) -> io::Result<Option<(u32, u32)>> {
    let address = |text: &str| {
        let (ip, port) = text.split_once(':')?;
        let word = |at: usize| Some(u32::from_str_radix(ip.get(at..at + 8)?, 16).ok()?.to_ne_bytes());
        let ip = match ip.len() {
            8 => IpAddr::from(word(0)?),
            _ => IpAddr::from(<[u8; 16]>::try_from([word(0)?, word(8)?, word(16)?, word(24)?].concat()).ok()?),
        };
        Some(SocketAddr::new(ip.to_canonical(), u16::from_str_radix(port, 16).ok()?))
    };
    let table = fs::read_to_string("/proc/net/tcp")? + &fs::read_to_string("/proc/net/tcp6").unwrap_or_default();
    Ok(table.lines().find_map(|line| {
        let [_, near, far, _, _, _, _, user, _, inode, ..] = Vec::from_iter(line.split_whitespace())[..] else {
            return None;
        };
        let (near, far) = (address(near)?, address(far)?);
        let is_it = match remote.port() {
            0 => far.port() == 0 && near.port() == local.port() && (near == local || near.ip().is_unspecified()),
            _ => (near, far) == (local, remote),
        };
        user.parse().ok().zip(inode.parse().ok()).filter(|_| is_it && inode != "0")
    }))
}

#[test]
fn a_socket_has_a_user_only_while_a_process_holds_it() {
    let own = Some(own_user());
    for user in [user_by_netlink, user_by_table] {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let server = listener.local_addr().unwrap();
        let stream = std::net::TcpStream::connect(server).unwrap();
        let client = stream.local_addr().unwrap();
        let found = [user(server, (server.ip(), 0).into()), user(client, server)];
        assert_eq!(found.map(|it| it.unwrap().unzip().0), [own; 2]);
        assert_eq!(user(server, (server.ip(), 1).into()).unwrap(), None);
        drop(stream);
        assert_eq!(user(client, server).unwrap(), None);
    }
}
