"""SeaweedFS: an S3 server that people run in production. It checks signatures, and keeps its objects on a disk."""

import json
import subprocess
import sys
from pathlib import Path

import boto3
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

from .command import wait_for
from .postgres import reserve_port
from .s3 import KEY, S3, SECRET

WEED = Path(sys.prefix, "servers/bin/weed")
PORTS = [f"{server}.port{kind}" for server in ("s3", "master", "volume", "filer") for kind in ("", ".grpc")]


class Seaweed(S3):
    """Up inside a `with` block, on the loopback address, with the bucket `lake`."""

    _more_ports, _more_users = (), ()

    def __init__(self, folder, volume_mib=64):
        self.folder, self._volume_mib = Path(folder), volume_mib

    def __enter__(self):
        self._reserved = {name: reserve_port() for name in [*PORTS, *self._more_ports]}
        self.ports = ports = {name: reserved.getsockname()[1] for name, reserved in self._reserved.items()}
        self.port = ports["s3.port"]
        user = {"name": "tests", "credentials": [{"accessKey": KEY, "secretKey": SECRET}], "actions": ["Admin"]}
        (self.folder / "users.json").write_text(json.dumps({"identities": [user, *self._more_users]}))
        options = {
            "dir": self.folder,
            "ip": "127.0.0.1",
            "ip.bind": "127.0.0.1",
            "master.telemetry": "false",
            "master.volumeSizeLimitMB": self._volume_mib,
            "volume.max": 32,
            "volume.minFreeSpace": "10MiB",
            "s3": "true",
            "s3.config": self.folder / "users.json",
            "s3.localSocket": "s3.sock",
            "filer.localSocket": "filer.sock",
            "s3.port.iceberg": 0,
        } | ports
        command = [WEED, "server", *(f"-{name}={value}" for name, value in options.items())]
        with (self.folder / "log").open("w") as log:
            self._server = subprocess.Popen(command, cwd=self.folder, stdout=log, stderr=log)
        self.environment = {
            "AWS_ENDPOINT": f"http://127.0.0.1:{self.port}",
            "AWS_ALLOW_HTTP": "true",
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": KEY,
            "AWS_SECRET_ACCESS_KEY": SECRET,
        }
        keys = {"aws_access_key_id": KEY, "aws_secret_access_key": SECRET, "region_name": "us-east-1"}
        once = Config(retries={"total_max_attempts": 1})
        self.client = boto3.client("s3", endpoint_url=self.environment["AWS_ENDPOINT"], config=once, **keys)
        try:
            wait_for("SeaweedFS to start", self._takes_an_object)
        except BaseException:
            self.__exit__()
            raise
        return self

    def _takes_an_object(self):
        assert self._server.poll() is None, (self.folder / "log").read_text()
        try:
            if not self.client.list_buckets().get("Buckets"):
                self.client.create_bucket(Bucket="lake")
            return self.client.put_object(Bucket="lake", Key="_ready", Body=bytes(4096))
        except (BotoCoreError, ClientError):
            return None

    def __exit__(self, *_):
        self._server.kill()
        self._server.wait()
        for reserved in self._reserved.values():
            reserved.close()


class IcebergCatalog(Seaweed):
    """Also a REST catalog, with the warehouse `s3://warehouse/`. Its only login is SigV4, so it lets anyone in."""

    _more_ports, _more_users = ("s3.port.iceberg",), ({"name": "anonymous", "actions": ["Admin"]},)

    def create_warehouse(self):
        """Gives the catalog's URL."""
        master = f"-master=127.0.0.1:{self.ports['master.port']}.{self.ports['master.port.grpc']}"
        order = "s3tables.bucket -create -name warehouse -account admin\n"
        subprocess.run([WEED, "shell", master], input=order, text=True, cwd=self.folder, check=True)
        return f"http://127.0.0.1:{self.ports['s3.port.iceberg']}"
