"""A backup takes no gateway's word for a write."""

import pytest

from harness import Cluster, baton
from harness.s3 import S3, Proxy
from test_backup_commits import finish


@pytest.mark.parametrize("folder", ["blobs", "backups"])
def test_a_page_in_answer_to_a_write_fails_the_backup_and_removes_no_other(folder, tmp_path):
    with S3() as s3, Proxy(s3) as proxy, Cluster(tmp_path / "cluster", 2) as cluster:
        bucket, env = s3.new_bucket(), cluster.processes.env | proxy.environment
        backup = "backup", "--cluster", cluster.folder, "--to", f"s3://{bucket}/b", "--keep", 1
        baton(*backup, env=env)
        finish(cluster, tmp_path, "run")
        proxy.fault = lambda method, path: "maintenance" if method == "PUT" and f"/{folder}/" in path else None
        failed = baton(*backup, env=env, check=False)
        assert failed.returncode == 1 and "cannot write" in failed.stderr
        s3.client.head_object(Bucket=bucket, Key="b/backups/000001.json")
