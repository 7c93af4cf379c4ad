"""A path to a server on which large packets vanish, as with a wrong MTU."""

import contextlib
import socket
import threading

LARGEST_BYTES = 1300


@contextlib.contextmanager
def narrow_path(port, is_lost=lambda chunk: len(chunk) > LARGEST_BYTES, passes_close=False):
    """Gives a port that leads to `port`. Nothing more gets there on a connection after its first write that is lost.

    That includes the client's closing, unless the path `passes_close`.
    """
    sockets = [listener := socket.create_server(("127.0.0.1", 0))]

    def carry(source, sink, may_lose):
        with contextlib.suppress(OSError):
            while chunk := source.recv(1 << 16):
                if may_lose and is_lost(chunk):
                    if not passes_close:
                        return
                    while source.recv(1 << 16):
                        pass
                    break
                sink.sendall(chunk)
            sink.shutdown(socket.SHUT_WR)

    def accept():
        with contextlib.suppress(OSError):
            while True:
                near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
                sockets.extend([near, far])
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
