"""A way to the store on which some reads stall. It only passes bytes on, so requests keep their signatures."""

import contextlib
import os
import random
import socket
import threading
import time
from collections.abc import Iterator
from urllib.parse import urlsplit

STALL_S = 5
CHUNK_BYTES = 1 << 20


@contextlib.contextmanager
def stalling(endpoint: str, share: float) -> Iterator[str]:
    """Gives an endpoint that leads to this plain HTTP one, and holds back that share of the reads."""
    store = urlsplit(endpoint)
    with socket.create_server(("127.0.0.1", 0), backlog=1024) as listener:
        arguments = (listener, (store.hostname, store.port or 80), share)
        threading.Thread(target=_accept, args=arguments, daemon=True).start()
        yield f"http://127.0.0.1:{listener.getsockname()[1]}"
        listener.shutdown(socket.SHUT_RDWR)


def _accept(listener: socket.socket, store: tuple[str, int], share: float) -> None:
    with contextlib.suppress(OSError):
        while True:
            threading.Thread(target=_serve, args=(listener.accept()[0], store, share), daemon=True).start()


def _serve(client: socket.socket, address: tuple[str, int], share: float) -> None:
    with contextlib.suppress(OSError), client, socket.create_connection(address) as store:
        for end in client, store:
            end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        (answers := threading.Thread(target=_pass_answers, args=(store, client), daemon=True)).start()
        try:
            while request := client.recv(CHUNK_BYTES):
                if request.startswith(b"GET ") and random.random() < share:
                    time.sleep(STALL_S)
                store.sendall(request)
        finally:
            store.shutdown(socket.SHUT_RDWR)
            answers.join()


def _pass_answers(store: socket.socket, client: socket.socket) -> None:
    """The bytes stay in the kernel, so this costs the machine little."""
    out, into = os.pipe()
    with contextlib.suppress(OSError):
        while left := os.splice(store.fileno(), into, CHUNK_BYTES):
            while left:
                left -= os.splice(out, client.fileno(), left)
    with contextlib.suppress(OSError):
        client.shutdown(socket.SHUT_RDWR)
    os.close(out)
    os.close(into)
