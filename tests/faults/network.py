"""Where a fleet's nodes live: on loopback, or each in a network namespace of its own, where it can be cut off."""

import errno
import random
import shlex
import socket
import subprocess
from pathlib import Path

from harness import wait_for

# The packets that a wrong MTU drops, and those that a firewall may.
LARGE = "meta length gt 1300"
TCP = "meta l4proto tcp"


class Loopback:
    """Needs no privileges. Each fleet has a block of addresses to itself, so ports never clash."""

    def __init__(self):
        self._hosts, self._claim = 0, socket.socket(socket.AF_UNIX)
        while True:
            self._block = "127.{}.{}".format(*random.SystemRandom().choices(range(1, 255), k=2))
            # Only one socket on this host can have the name.
            try:
                self._claim.bind(f"\0baton-tests-{self._block}")
                break
            except OSError as error:
                if error.errno != errno.EADDRINUSE:
                    raise

    def add_host(self):
        self._hosts += 1
        return f"{self._block}.{self._hosts}"

    def enter(self, host=None):
        return []

    def close(self):
        self._claim.close()


class Namespaces:
    """Hosts on one bridge, inside a user namespace: nothing here touches the machine's own network or mounts.

    Clients live beside the bridge, and reach every host whatever is cut.
    """

    CLIENTS = "10.9.0.254"

    def __init__(self):
        self._holders = {}
        self._hold(None, ["unshare", "--map-root-user", "--mount", "--net"])
        self.shell(f"ip link set lo up; ip link add name hub type bridge; ip addr add {self.CLIENTS}/24 dev hub")
        self.shell("ip link set hub up")

    @staticmethod
    def available():
        probe = "PATH=$PATH:/usr/sbin; ip link add name v0 type veth peer name v1 && nft add table inet probe"
        command = ["unshare", "--map-root-user", "--mount", "--net", "sh", "-c", probe]
        return subprocess.run(command, capture_output=True).returncode == 0

    def add_host(self):
        number = len(self._holders)
        host = f"10.9.0.{number}"
        pid = self._hold(host, [*self.enter(), "unshare", "--net"])
        self.shell(f"ip link add name v{number} type veth peer name eth0 netns {pid}")
        self.shell(f"ip link set v{number} master hub up")
        self.shell(f"ip link set lo up; ip addr add {host}/24 dev eth0; ip link set eth0 up", host)
        self.shell(
            "nft add table ip cuts; nft add chain ip cuts incoming '{ type filter hook input priority 0; }'", host
        )
        return host

    def enter(self, host=None):
        """The words that run a command on `host`, or where the clients are."""
        target = str(self._holders[host].pid)
        return ["nsenter", "--target", target, "--user", "--net", "--mount", "--preserve-credentials"]

    def shell(self, script, host=None):
        subprocess.run([*self.enter(host), "sh", "-ec", f"PATH=$PATH:/usr/sbin; {script}"], check=True)

    def drop(self, senders, receivers, only=""):
        """From now on, packets from `senders` to `receivers` vanish: all, or `only` those such as `LARGE`."""
        for receiver in receivers:
            self.shell(f"nft add rule ip cuts incoming ip saddr '{{ {', '.join(senders)} }}' {only} drop", receiver)

    def lose(self, hosts, percent):
        """From now on, so many in a hundred of the packets between these hosts vanish."""
        rule = f"ip saddr '{{ {', '.join(hosts)} }}' numgen random mod 100 lt {percent} drop"
        for receiver in hosts:
            self.shell(f"nft add rule ip cuts incoming {rule}", receiver)

    def reset(self, hosts):
        """From now on, a TCP packet between these hosts now and then breaks its connection, as a firewall may."""
        rule = f"ip saddr '{{ {', '.join(hosts)} }}' tcp flags psh numgen random mod 100 lt 1 reject with tcp reset"
        for receiver in hosts:
            self.shell(f"nft add rule ip cuts incoming {rule}", receiver)

    def narrow(self, host, mbit_s, queue_ms):
        """From now on, `host` receives at this rate, through a queue that drops what would wait longer."""
        device = f"v{list(self._holders).index(host)}"
        self.shell(f"tc qdisc replace dev {device} root tbf rate {mbit_s}mbit burst 32k latency {queue_ms}ms")

    def heal(self):
        for host in filter(None, self._holders):
            self.shell("nft flush chain ip cuts incoming", host)

    def mount_small_disk(self, folder, mebibytes):
        """Returns the path at which the new disk is seen from outside the namespace."""
        self.shell(f"mount -t tmpfs -o size={mebibytes}m disk {shlex.quote(str(folder))}")
        return Path(f"/proc/{self._holders[None].pid}/root{folder}")

    def close(self):
        for holder in self._holders.values():
            holder.communicate()

    def _hold(self, host, unshare):
        # The namespace lasts until its holder's input is closed, so it ends with the test, however that ends.
        holder = self._holders[host] = subprocess.Popen([*unshare, "cat"], stdin=subprocess.PIPE)
        wait_for("a namespace", lambda: Path(f"/proc/{holder.pid}/comm").read_text() == "cat\n")
        return holder.pid
