//! Connections that behave as TCP does: bytes arrive in order, late, or not until a partition heals. And datagrams,
//! which are late or lost.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::pending,
    io::{self, ErrorKind},
    sync::Arc,
    time::Duration,
};

use async_trait::async_trait;
use baton_host::{Network, Socket};
use bytes::Bytes;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, DuplexStream, ReadHalf, WriteHalf, duplex, split},
    sync::mpsc,
    time::sleep,
};

use super::{MachineId, Owner, Process, World};

/// Stands for the catalog's machines in a partition.
pub const CATALOG: MachineId = usize::MAX;
const SOCKET_BUFFER_BYTES: usize = 32 << 10;
const LISTEN_BACKLOG: usize = 1024;
/// As many as Linux holds for a process that does not read them.
const DATAGRAM_BACKLOG: usize = 256;
/// TCP sends a lost packet again after this time, which doubles with each loss in a row.
const FIRST_RETRANSMISSION: Duration = Duration::from_millis(200);

/// The state of the machines and of the network between them.
#[derive(Default)]
pub struct Wires {
    /// Nothing gets from the first machine to the second.
    pub cuts: BTreeSet<(MachineId, MachineId)>,
    /// Only packets of up to so many bytes get from the first machine to the second, as with a wrong MTU. Datagrams
    /// are small, so 0 stands for a firewall that blocks only TCP.
    pub largest_packets: BTreeMap<(MachineId, MachineId), usize>,
    /// The most milliseconds that are added to whatever a machine sends.
    pub delays: BTreeMap<MachineId, u64>,
    /// The most milliseconds that are added to each of a machine's compute jobs.
    pub slow_processors: BTreeMap<MachineId, u64>,
    /// How many in a hundred of a machine's packets are lost.
    pub losses: BTreeMap<MachineId, usize>,
    unpowered: BTreeSet<MachineId>,
    power_cuts: BTreeMap<MachineId, u64>,
    resets: BTreeMap<MachineId, u64>,
    listeners: BTreeMap<String, (MachineId, Option<mpsc::Sender<Socket>>)>,
    mailboxes: BTreeMap<String, mpsc::Sender<Bytes>>,
}

impl Wires {
    pub(super) fn listen(&mut self, address: &str, machine: MachineId) -> mpsc::Receiver<Socket> {
        let (sender, receiver) = mpsc::channel(LISTEN_BACKLOG);
        self.listeners.insert(address.into(), (machine, Some(sender)));
        self.unpowered.remove(&machine);
        receiver
    }

    pub(super) fn open_mailbox(&mut self, address: &str) -> mpsc::Receiver<Bytes> {
        let (sender, receiver) = mpsc::channel(DATAGRAM_BACKLOG);
        self.mailboxes.insert(address.into(), sender);
        receiver
    }

    pub fn stop_listening(&mut self, address: &str) {
        self.mailboxes.remove(address);
        self.listeners.entry(address.into()).and_modify(|(_, listener)| *listener = None);
    }

    /// The machine falls silent, without closing its connections, until a process starts on it.
    pub fn cut_power(&mut self, machine: MachineId) {
        self.unpowered.insert(machine);
        *self.power_cuts.entry(machine).or_default() += 1;
    }

    /// Breaks a machine's connections when they are next used, as a firewall may, though both ends are alive.
    pub fn reset_connections(&mut self, machine: MachineId) {
        *self.resets.entry(machine).or_default() += 1;
    }

    pub(super) fn is_open(&self, from: MachineId, to: MachineId) -> bool {
        !self.cuts.contains(&(from, to)) && !self.unpowered.contains(&from) && !self.unpowered.contains(&to)
    }

    fn end(&self, machine: MachineId) -> End {
        let count = |counts: &BTreeMap<_, _>| counts.get(&machine).copied().unwrap_or(0);
        End { machine, power_cuts: count(&self.power_cuts), resets: count(&self.resets) }
    }
}

/// A machine, and what had happened to it when a connection was made.
#[derive(Clone, Copy)]
struct End {
    machine: MachineId,
    power_cuts: u64,
    resets: u64,
}

impl World {
    /// The time that a packet takes if it is not lost.
    pub(super) async fn fly(&self, from: MachineId) {
        let delay = self.wires.lock().delays.get(&from).copied().unwrap_or(0);
        self.dawdle(self.pace.network + delay).await;
    }

    fn loses_packet(&self, from: MachineId, to: MachineId) -> bool {
        let percent = self.wires.lock().losses.get(&from).copied();
        percent.is_some_and(|percent| from != to && self.chance.below(100) < percent)
    }

    /// The time until a packet gets through, being sent again and again.
    async fn deliver(&self, from: MachineId, to: MachineId) {
        let mut timer = FIRST_RETRANSMISSION;
        while self.loses_packet(from, to) {
            sleep(timer).await;
            timer *= 2;
        }
        self.fly(from).await;
        if !self.wires.lock().is_open(from, to) {
            self.until(|world| world.wires.lock().is_open(from, to)).await;
            self.dawdle(self.chance.any_scale(2000)).await;
        }
    }

    /// The same for so many bytes of a connection, which TCP would send in packets that are as large as they can be.
    async fn deliver_bytes(&self, from: MachineId, to: MachineId, bytes: usize) {
        let fits =
            move |world: &World| world.wires.lock().largest_packets.get(&(from, to)).is_none_or(|&most| bytes <= most);
        if !fits(self) {
            self.until(fits).await;
        }
        self.deliver(from, to).await;
    }

    fn has_lost_power(&self, end: End) -> bool {
        self.wires.lock().end(end.machine).power_cuts != end.power_cuts
    }

    fn was_reset(&self, end: End) -> bool {
        self.wires.lock().end(end.machine).resets != end.resets
    }
}

#[async_trait]
impl Network for Process {
    async fn connect(&self, address: &str) -> io::Result<Socket> {
        let world = &self.world;
        let machine = world.wires.lock().listeners.get(address).ok_or(ErrorKind::HostUnreachable)?.0;
        world.deliver(self.machine, machine).await;
        world.deliver(machine, self.machine).await;
        let ((dialling, near), (accepted, far)) = (duplex(SOCKET_BUFFER_BYTES), duplex(SOCKET_BUFFER_BYTES));
        let wires = world.wires.lock();
        let listener = wires.listeners[address].1.as_ref().ok_or(ErrorKind::ConnectionRefused)?;
        listener.try_send(Box::new(accepted)).map_err(|_| ErrorKind::TimedOut)?;
        world
            .spawn(Owner::Outside, connection(world.clone(), near, far, [wires.end(self.machine), wires.end(machine)]));
        Ok(Box::new(dialling))
    }

    async fn accept(&self) -> Socket {
        match self.incoming.lock().await.recv().await {
            Some(socket) => socket,
            None => pending().await,
        }
    }

    fn send_datagram(&self, address: &str, contents: Bytes) {
        let (world, from, address) = (self.world.clone(), self.machine, address.to_owned());
        let Some(to) = world.wires.lock().listeners.get(&address).map(|(machine, _)| *machine) else { return };
        if world.loses_packet(from, to) || !world.wires.lock().is_open(from, to) {
            return;
        }
        self.world.spawn(Owner::Outside, async move {
            world.fly(from).await;
            if let Some(mailbox) = world.wires.lock().mailboxes.get(&address) {
                let _ = mailbox.try_send(contents);
            }
        });
    }

    async fn receive_datagram(&self) -> Bytes {
        match self.datagrams.lock().await.recv().await {
            Some(contents) => contents,
            None => pending().await,
        }
    }
}

async fn connection(world: Arc<World>, near: DuplexStream, far: DuplexStream, [here, there]: [End; 2]) {
    let ((from_near, to_near), (from_far, to_far)) = (split(near), split(far));
    tokio::select! {
        biased;
        () = carry(&world, from_near, to_far, here, there) => {}
        () = carry(&world, from_far, to_near, there, here) => {}
    }
}

/// Carries bytes one way. It returns when the connection is to be closed.
async fn carry(
    world: &World,
    mut source: ReadHalf<DuplexStream>,
    mut sink: WriteHalf<DuplexStream>,
    from: End,
    to: End,
) {
    let mut bytes = Vec::with_capacity(SOCKET_BUFFER_BYTES);
    loop {
        // Now and then a frame arrives in pieces.
        let most = if world.chance.one_in(16) { 1 + world.chance.any_scale(2000) } else { u64::MAX };
        bytes.clear();
        let _ = (&mut source).take(most).read_buf(&mut bytes).await;
        world.deliver_bytes(from.machine, to.machine, bytes.len()).await;
        if world.has_lost_power(from) {
            return pending().await;
        }
        if bytes.is_empty() || world.was_reset(from) || world.was_reset(to) {
            return;
        }
        if world.has_lost_power(to) {
            // The machine has started again, and answers that it knows no such connection.
            return world.deliver(to.machine, from.machine).await;
        }
        if sink.write_all(&bytes).await.is_err() && !world.has_lost_power(to) {
            // The other direction closes the connection, after the dead process's last bytes.
            return pending().await;
        }
    }
}
