"""A small read-only S3 store on loopback. It serves a folder, is as slow as it is told to be, and records every read.

Each object's blocks are spread over some servers. A server answers one request after another, at its own rate.
It skips a request whose client has gone, so a timeout wastes none of its time. With `shares` it works on all its
requests at once, as a busy machine does. It answers each when that is done, and drops one whose client has gone.
A read that reaches the end of a file is taken for a footer. It costs a request, and its bytes are not counted, as
footers are a far larger part of these small files than of real ones.
"""

import asyncio
import re
import threading
import time
import zlib
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import parse_qs, unquote, urlsplit

BUCKET = "lake"


@dataclass
class Read:
    asked: float
    worker: str
    key: str
    start: int
    end: int
    is_footer: bool
    server: int
    answered: float | None = None
    given_up: float | None = None

    @property
    def bytes(self) -> int:
        return 0 if self.is_footer or self.answered is None else self.end - self.start


class Store:
    def __init__(self, folder: Path, servers: int = 1, block: int = 1 << 20) -> None:
        self.folder, self.block = folder, block
        self.reads: list[Read] = []
        self.rates = [float("inf")] * servers  # Bytes a second.
        self.request_s = [0.0] * servers  # What a request costs its server besides.
        self.shares = False
        self.slow_prefix: str | tuple[str, ...] = ""  # Other objects cost the servers nothing.
        self.delay_s = 0.0  # Every answer is so much later, which costs the server nothing.
        self.holds: Callable[[Read], bool] = lambda read: False  # No answer for as long as this is true.
        self.queued = [0] * servers
        self._free_at = [0.0] * servers
        self._sizes: dict[str, int] = {}
        self.refresh()
        self._loop = asyncio.new_event_loop()
        threading.Thread(target=self._loop.run_forever, daemon=True).start()
        self.port = asyncio.run_coroutine_threadsafe(self._listen(), self._loop).result()

    def refresh(self) -> None:
        files = sorted(it for it in self.folder.rglob("*") if it.is_file())
        self._sizes = {str(it.relative_to(self.folder)): it.stat().st_size for it in files}

    def limit(self, bytes_a_second: float = float("inf"), request_s: float = 0.0) -> None:
        self.rates = [bytes_a_second / len(self.rates)] * len(self.rates)
        self.request_s = [request_s] * len(self.rates)

    def environment(self, worker: str) -> dict[str, str]:
        """The key is a dummy, and tells the store who asks."""
        return {
            "AWS_ENDPOINT": f"http://127.0.0.1:{self.port}",
            "AWS_ALLOW_HTTP": "true",
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": worker,
            "AWS_SECRET_ACCESS_KEY": "dummy",
            "AWS_EC2_METADATA_DISABLED": "true",
        }

    def of(self, prefix: str, since: float = 0.0, until: float = float("inf")) -> list[Read]:
        return [it for it in list(self.reads) if it.key.startswith(prefix) and since <= it.asked < until]

    def fetched(self, prefix: str, since: float = 0.0, until: float = float("inf")) -> int:
        return sum(it.bytes for it in self.of(prefix, since, until))

    async def _listen(self) -> int:
        self._turns = [asyncio.Lock() for _ in self.rates]
        self._server = await asyncio.start_server(self._serve, "127.0.0.1", 0, backlog=2048)
        return self._server.sockets[0].getsockname()[1]

    async def _serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        try:
            while True:
                first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().split("\r\n")
                headers = {name.lower(): value.strip() for name, _, value in (it.partition(":") for it in lines)}
                method, target, _ = first.split(" ")
                answer = await self._answer(method, target, headers, lambda: reader.at_eof() or writer.is_closing())
                if answer is None:
                    return
                status, more, body = answer
                head = {"Content-Length": len(body), **more}
                text = f"HTTP/1.1 {status} X\r\n" + "".join(f"{name}: {value}\r\n" for name, value in head.items())
                writer.write(text.encode() + b"\r\n" + (b"" if method == "HEAD" else body))
                await writer.drain()
        except (asyncio.IncompleteReadError, ConnectionError):
            pass
        finally:
            writer.close()

    async def _answer(self, method, target, headers, has_gone):
        url = urlsplit(target)
        key, query = unquote(url.path).removeprefix(f"/{BUCKET}").lstrip("/"), parse_qs(url.query)
        worker = (re.findall(r"Credential=([^/]*)", headers.get("authorization", "")) or ["?"])[0]
        if "list-type" in query:
            return 200, {}, self._listing(query.get("prefix", [""])[0], int(query.get("max-keys", [10**6])[0]))
        if key not in self._sizes:
            return 404, {}, b"<Error><Code>NoSuchKey</Code></Error>"
        size = self._sizes[key]
        about = {"ETag": f'"{size}"', "Last-Modified": "Mon, 01 Jan 2024 00:00:00 GMT"}
        if method == "HEAD":
            return 200, {**about, "Content-Length": size}, b""
        start, last = map(int, re.findall(r"\d+", headers.get("range", f"0-{size - 1}")))
        end = min(size, last + 1)
        server = zlib.crc32(f"{key}/{start // self.block}".encode()) % len(self.rates)
        read = Read(time.time(), worker, key, start, end, end >= size - 8, server)
        self.reads.append(read)
        while self.holds(read) and not has_gone():
            await asyncio.sleep(0.05)
        self.queued[server] += 1
        await self._work_on(read, has_gone)
        self.queued[server] -= 1
        if self.delay_s:
            await asyncio.sleep(self.delay_s)
        if has_gone():
            read.given_up = time.time()
            return None
        with open(self.folder / key, "rb") as file:
            file.seek(start)
            body = file.read(end - start)
        read.answered = time.time()
        return 206, {**about, "Content-Range": f"bytes {start}-{end - 1}/{size}"}, body

    async def _work_on(self, read: Read, has_gone: Callable[[], bool]) -> None:
        if not read.key.startswith(self.slow_prefix):
            return
        server = read.server
        cost = self.request_s[server] + (0 if read.is_footer else (read.end - read.start) / self.rates[server])
        if self.shares:
            while cost > 0 and not has_gone():
                began = time.monotonic()
                await asyncio.sleep(min(0.05, cost * self.queued[server]))
                cost -= (time.monotonic() - began) / self.queued[server]
            return
        async with self._turns[server]:
            if cost and not has_gone():
                now = time.monotonic()
                self._free_at[server] = max(self._free_at[server], now - 0.02) + cost
                await asyncio.sleep(self._free_at[server] - now)

    def _listing(self, prefix: str, most: int) -> bytes:
        items: dict[str, str] = {}
        for key, size in self._sizes.items():
            if key.startswith(prefix) and len(items) < most:
                name, slash, _ = key[len(prefix) :].partition("/")
                items[name + slash] = (
                    f"<CommonPrefixes><Prefix>{prefix}{name}/</Prefix></CommonPrefixes>"
                    if slash
                    else f"<Contents><Key>{key}</Key><Size>{size}</Size><ETag>&quot;{size}&quot;</ETag>"
                    "<LastModified>2024-01-01T00:00:00.000Z</LastModified></Contents>"
                )
        return (
            f"<ListBucketResult><IsTruncated>false</IsTruncated>{''.join(items.values())}</ListBucketResult>".encode()
        )
