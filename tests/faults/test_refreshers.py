"""Only some workers can fix a run's input anew."""

import contextlib

from harness.s3 import Proxy

from .fleet import Fleet
from .test_standstills import submit

REFRESHING = """
inputs: {t: {path: t.csv, refresh: 2, columns: {a: BIGINT}}}
loop: {iterations: 1000000}
steps: {out: SELECT a FROM t}
sinks: {out: {from: out}}
"""


def test_a_run_is_refreshed_although_its_coordinator_is_cut_off_from_the_input(s3, tmp_path):
    s3.client.put_object(Bucket=(bucket := s3.new_bucket()), Key="t.csv", Body="a,b\n1,2\n")
    fleet, proxies = Fleet(tmp_path, 3, members=1, threads=1), {}
    with contextlib.ExitStack() as stack:
        for worker in fleet.workers:
            proxies[worker.name] = stack.enter_context(Proxy(s3))
            worker.variables = proxies[worker.name].environment
        stack.enter_context(fleet)
        fleet.wait_for_version(run := submit(fleet, REFRESHING, f"s3://{bucket}"), 6)
        coordinator = fleet.wait_for_status(run, "a coordinator", lambda it: it["coordinator"])["coordinator"]
        proxies[coordinator].fault = lambda *_: 403
        fleet.wait_for_version(run, fleet.status(run)["saved_version"] + 20)
