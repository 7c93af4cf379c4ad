"""A real PostgreSQL server, with a password and TLS."""

import contextlib
import os
import shutil
import signal
import socket
import subprocess
import tempfile
from pathlib import Path

import psycopg

from .command import dying, wait_for

PASSWORD = "never-show-this"
POOLER = """
[databases]
claims = host=127.0.0.1 port={server}
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = {port}
unix_socket_dir =
logfile = pooler.log
auth_type = scram-sha-256
auth_file = users.txt
pool_mode = transaction
server_reset_query_always = 1
"""


def make_certificate(folder, name):
    """A certificate for localhost in NAME.crt and NAME.key, and its authority's in NAME-ca.crt, which is returned."""
    common = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2"
    for options in (
        f"-subj /CN={name} -keyout {name}-ca.key -out {name}-ca.crt",
        f"-subj /CN=localhost -keyout {name}.key -out {name}.crt -CA {name}-ca.crt -CAkey {name}-ca.key"
        " -addext subjectAltName=DNS:localhost -addext basicConstraints=CA:FALSE",
    ):
        subprocess.run(f"{common} {options}".split(), cwd=folder, check=True, capture_output=True)
    return Path(folder, f"{name}-ca.crt")


def reserve_port():
    """A bound socket that does not listen. A server can take its port, and the kernel gives it to no one else."""
    holder = socket.socket()
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    holder.bind(("127.0.0.1", 0))
    return holder


class Postgres:
    """Up inside a `with` block. The role `baton` owns the database `claims`, and is no superuser."""

    def __enter__(self):
        # PostgreSQL refuses to run as root, and another user cannot reach pytest's folders.
        self._user = {"user": "nobody", "group": "nogroup", "extra_groups": []} if os.getuid() == 0 else {}
        self.folder = Path(tempfile.mkdtemp(prefix="baton-postgres-"))
        self._reserved = reserve_port()
        self.data, self.port, self._server = self.folder / "data", self._reserved.getsockname()[1], None
        self.url = f"postgres://baton:{PASSWORD}@localhost:{self.port}/claims"
        self.authority = make_certificate(self.folder, "server")
        for path in [self.folder, *self.folder.iterdir()] if self._user else []:
            shutil.chown(path, "nobody")
        assert self._spawn("initdb", "--no-sync", "-U", "admin", "-E", "UTF8", "--no-locale", self.data).wait() == 0
        rules = ["local all all trust", "local replication all trust", "host all all all scram-sha-256"]
        (self.data / "pg_hba.conf").write_text("\n".join(rules))
        self.start()
        with self.connect("admin", "postgres") as admin:
            admin.execute(f"CREATE ROLE baton LOGIN PASSWORD '{PASSWORD}'")
            admin.execute("CREATE DATABASE claims OWNER baton")
        return self

    def __exit__(self, *_):
        self.kill()
        self._reserved.close()
        shutil.rmtree(self.folder)

    def _spawn(self, program, *arguments):
        binary = max(Path("/usr/lib/postgresql").glob(f"*/bin/{program}"))
        with open(self.folder / "log", "a") as log:
            return subprocess.Popen([binary, *arguments], stdout=log, stderr=log, cwd=self.folder, **self._user)

    def start(self):
        settings = {
            "port": self.port,
            "unix_socket_directories": self.folder,
            "shared_buffers": "16MB",
            "dynamic_shared_memory_type": "mmap",
            "fsync": "off",  # A killed process loses no writes, and recovery would sync every file.
            "ssl": "on",
            "ssl_cert_file": self.folder / "server.crt",
            "ssl_key_file": self.folder / "server.key",
        }
        self._server = self._spawn("postgres", "-D", self.data, *(f"--{k}={v}" for k, v in settings.items()))

        def answers():
            assert self._server.poll() is None, (self.folder / "log").read_text()[-2000:]
            with contextlib.suppress(psycopg.OperationalError), self.connect("admin", "postgres"):
                return True

        wait_for("PostgreSQL to start", answers)

    def signal(self, number):
        """Sends it to every process of the server."""
        for pid in self._held_family():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def _held_family(self):
        """The pids of the server's processes. The first is left stopped, so that it starts no more, and comes last."""
        first = self._server.pid
        os.kill(first, signal.SIGSTOP)
        wait_for("PostgreSQL to start no more processes", lambda: _stat(first)[0] in "TZX")
        return [*(int(pid) for pid in os.listdir("/proc") if pid.isdigit() and _stat(pid)[1] == str(first)), first]

    def kill(self):
        if self._server.poll() is None:
            with dying("PostgreSQL", self._held_family()):
                self.signal(signal.SIGKILL)
                self._server.wait()
            # The host has room for only a few thousand segments of shared memory, and keeps them until it restarts.
            _, segment = (self.data / "postmaster.pid").read_text().splitlines()[6].split()
            subprocess.run(["ipcrm", "--shmem-id", segment], capture_output=True)
            # Their pid may be another's by the next start.
            for lock in (self.data / "postmaster.pid", *self.folder.glob(".s.PGSQL.*.lock")):
                lock.unlink()

    def back_up(self):
        address = "-h", self.folder, "-p", str(self.port), "-U", "admin"
        assert self._spawn("pg_basebackup", *address, "-c", "fast", "--no-sync", "-D", "backup").wait() == 0

    def restore(self):
        """Starts again from the backup."""
        self.kill()
        shutil.rmtree(self.data)
        (self.folder / "backup").rename(self.data)
        self.start()

    def reconfigure(self, *rules, **files):
        """Starts again with these rules for TCP, and with these files, such as `server_crt`, in its folder."""
        (self.data / "pg_hba.conf").write_text("\n".join(["local all all trust", *rules]))
        for name, source in files.items():
            (self.folder / name.replace("_", ".")).write_bytes(source.read_bytes())
        self.kill()
        self.start()

    @contextlib.contextmanager
    def pooler(self):
        """The URL of a PgBouncer in transaction mode, which resets a server's session after every transaction."""
        with reserve_port() as reserved:
            port = reserved.getsockname()[1]
            (self.folder / "users.txt").write_text(f'"baton" "{PASSWORD}"\n')
            (self.folder / "pooler.ini").write_text(POOLER.format(server=self.port, port=port))
            url = self.url.replace(f"localhost:{self.port}", f"127.0.0.1:{port}")

            def answers():
                with contextlib.suppress(psycopg.OperationalError), psycopg.connect(url):
                    return True

            with subprocess.Popen(["/usr/sbin/pgbouncer", "-q", "pooler.ini"], cwd=self.folder, **self._user) as pooler:
                try:
                    wait_for("PgBouncer to start", answers)
                    yield url
                finally:
                    pooler.kill()

    def for_secured(self, *names):
        """The variables with which a secured cluster delivers to it, and reads from it, under these names."""
        urls = {f"BATON_POSTGRES_{name.upper()}": f"{self.url}?sslrootcert={self.authority}" for name in names}
        return urls | {"BATON_READABLE_POSTGRES": ",".join(names)}

    def connect(self, user="baton", database="claims"):
        return psycopg.connect(host=str(self.folder), port=self.port, user=user, dbname=database, autocommit=True)

    def query(self, sql, *parameters):
        with self.connect() as session:
            cursor = session.execute(sql, parameters or None)
            return cursor.fetchall() if cursor.description is not None else None


def _stat(pid):
    """A process's state and its parent's pid."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rsplit(") ", 1)[1].split()[:2]
    except OSError:
        return "X", None
