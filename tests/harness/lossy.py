"""A path to a worker that loses one answer."""

import contextlib
import socket
import threading


class LossyPath:
    """Passes all bytes on, but for the answer to the first request that changes something."""

    def __init__(self, target):
        host, port = target.split(":")
        self._target, self._listener = (host, int(port)), socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        self._victim, self.has_lost_answer = None, threading.Event()
        threading.Thread(target=self._accept, daemon=True).start()

    def break_connection(self):
        """Only now does the client learn that it will get no answer."""
        with contextlib.suppress(OSError):
            self._victim.shutdown(socket.SHUT_RDWR)

    def close(self):
        self._listener.close()

    def _accept(self):
        with contextlib.suppress(OSError):
            while True:
                client, server = self._listener.accept()[0], socket.create_connection(self._target)
                for ends in ((client, server), (server, client)):
                    threading.Thread(target=self._copy, args=ends, daemon=True).start()

    def _copy(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if self._victim is None and data.startswith((b"POST ", b"DELETE ")):
                    self._victim = source
                if sink is self._victim:
                    self.has_lost_answer.set()
                else:
                    sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)
