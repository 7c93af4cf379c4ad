"""A path to PostgreSQL on which a `COPY` takes long, and meanwhile crowds out new connections."""

import contextlib
import select
import socket
import threading
import time


@contextlib.contextmanager
def congested_path(port, copy_s, marker=b""):
    """Gives a port that leads to `port`. A connection's first piece of rows with `marker` takes `copy_s` seconds."""
    sockets, copying = [listener := socket.create_server(("127.0.0.1", 0))], set()

    def hold_back(source, chunk):
        """Gives all that has come meanwhile, or nothing if the sender has hung up."""
        copying.add(source)
        due, waiting = time.monotonic() + copy_s, select.poll()
        waiting.register(source, select.POLLIN)
        while chunk and waiting.poll(max(0, due - time.monotonic()) * 1000):
            chunk = chunk + more if (more := source.recv(1 << 16)) else b""
        copying.discard(source)
        return chunk

    def carry(source, sink, is_slow):
        with contextlib.suppress(OSError):
            while chunk := source.recv(1 << 16):
                # The type of the message that has rows.
                if is_slow and chunk.startswith(b"d") and marker in chunk:
                    chunk, is_slow = hold_back(source, chunk), False
                sink.sendall(chunk)
        copying.discard(source)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_WR)

    def accept():
        with contextlib.suppress(OSError):
            while True:
                sockets.append(near := listener.accept()[0])
                if copying:
                    near.close()
                    continue
                sockets.append(far := socket.create_connection(("127.0.0.1", port)))
                for way in [(near, far, True), (far, near, False)]:
                    threading.Thread(target=carry, args=way, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    try:
        yield listener.getsockname()[1]
    finally:
        for one in sockets:
            with contextlib.suppress(OSError):
                one.shutdown(socket.SHUT_RDWR)
            one.close()
