"""A path to a server on which large packets vanish, as with a wrong MTU."""

import contextlib
import socket
import threading

LARGEST_BYTES = 1300


@contextlib.contextmanager
def narrow_path(port):
    """Gives a port that leads to `port`. Nothing more gets there on a connection after its first large write."""
    sockets = [listener := socket.create_server(("127.0.0.1", 0))]

    def carry(source, sink, most):
        with contextlib.suppress(OSError):
            while chunk := source.recv(1 << 16):
                if len(chunk) > most:
                    return
                sink.sendall(chunk)
            sink.shutdown(socket.SHUT_WR)

    def accept():
        with contextlib.suppress(OSError):
            while True:
                near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
                sockets.extend([near, far])
                for way in [(near, far, LARGEST_BYTES), (far, near, 1 << 16)]:
                    threading.Thread(target=carry, args=way, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    try:
        yield listener.getsockname()[1]
    finally:
        for one in sockets:
            with contextlib.suppress(OSError):
                one.shutdown(socket.SHUT_RDWR)
            one.close()
