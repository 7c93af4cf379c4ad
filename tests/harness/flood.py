"""Connections that misbehave, by the thousand, and what they do to the size of a process."""

import contextlib
import os
import resource
import socket
import ssl
from pathlib import Path


def resident_mib(pid):
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") >> 20


def open_files(pid):
    return len(os.listdir(f"/proc/{pid}/fd"))


@contextlib.contextmanager
def flood(address, sent, count, ca=None):
    """Holds `count` connections, each of which has sent as much of `sent` as the server took, and reads nothing."""
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    host, port = address.split(":")
    tls = ca and ssl.create_default_context(cafile=ca)
    with contextlib.ExitStack() as held:
        for _ in range(count):
            connection = held.enter_context(socket.create_connection((host, int(port)), timeout=60))
            # The server may close it at any moment.
            with contextlib.suppress(OSError):
                if tls:
                    connection = held.enter_context(tls.wrap_socket(connection, server_hostname=host))
                connection.sendall(sent)
        yield
