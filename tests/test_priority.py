"""An admin lets a run go before the others."""

from harness.feed import FedRun
from harness.secured import SecuredCluster


def test_only_an_admin_grants_a_priority_and_the_run_goes_on(tmp_path):
    with SecuredCluster(tmp_path, 2) as cluster:
        ann, admin = cluster.analyst("ann"), cluster.analyst("op", "--admin")
        run = FedRun(ann, cluster.data / "run")
        epoch = run.advance(1)["epoch"]
        refused = ann.command("prioritize", run.id, check=False)
        assert refused.returncode == 1 and "only an admin" in refused.stderr and not ann.status(run.id)["priority"]
        assert "with priority" in admin.command("prioritize", run.id).stdout
        status = run.advance(3)
        assert status["priority"] and status["epoch"] == epoch
        admin.command("prioritize", run.id, "--undo")
        assert not ann.status(run.id)["priority"]
        run.finish()
        assert "has ended" in admin.command("prioritize", run.id, check=False).stderr
