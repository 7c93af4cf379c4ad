"""A store's refusal that passes costs only time, and one that lasts gives its cause at once."""

from botocore.retries import standard

from harness import Cluster, Processes, baton
from harness.postgres import make_certificate
from harness.s3 import TOKEN, Proxy

RETRIED_BY_BOTOCORE = {
    *standard.TransientRetryableChecker._TRANSIENT_ERROR_CODES,
    *standard.ThrottledRetryableChecker._THROTTLED_ERROR_CODES,
}
PASSING = [
    *((400, code) for code in sorted(RETRIED_BY_BOTOCORE)),
    *((status, "Busy") for status in (408, 429, 500, 502, 503, 504, 509)),
    (307, "TemporaryRedirect"),
    (400, "KMS.ThrottlingException"),
    (409, "OperationAborted"),
]
LASTING = {
    (403, "InvalidAccessKeyId"): "check the AWS_* variables",
    (301, "PermanentRedirect"): "AWS_REGION to eu-west-2",
    (400, "AuthorizationHeaderMalformed"): "AWS_REGION to eu-west-2",
    (400, "ExpiredToken"): "new credentials",
    (403, "RequestTimeTooSkewed"): "clocks",
    (403, "InvalidObjectState"): "restore it",
    (400, "KMS.DisabledException"): "KMS key",
    (501, "NotImplemented"): "AWS_ENDPOINT",
}


def test_what_passes_is_tried_again_for_a_listing_a_head_and_a_read(s3, in_bucket):
    with Proxy(s3) as proxy:
        for refusal in PASSING:
            left = dict.fromkeys([("GET", True), ("HEAD", False), ("GET", False)], refusal)
            proxy.fault = lambda method, path, left=left: left.pop((method, "list-type" in path), None)
            baton("check", *in_bucket, env=Processes(**proxy.environment).env)
            assert not left, refusal


def test_what_lasts_refuses_a_submission_with_its_cause_and_its_remedy(s3, in_bucket, tmp_path):
    with Proxy(s3) as proxy, Cluster(tmp_path / "cluster", 3, **proxy.environment) as cluster:
        for refusal, remedy in LASTING.items():
            proxy.fault = lambda *_, refusal=refusal: refusal
            said = cluster.command("submit", *in_bucket, check=False).output
            assert f"{refusal[1]}; " in said and remedy in said and TOKEN not in said
            assert "may or may not" not in said


def test_so_does_a_certificate_that_the_workers_do_not_trust(s3, in_bucket, tmp_path):
    make_certificate(tmp_path, "store")
    with Proxy(s3, tmp_path / "store") as proxy, Cluster(tmp_path / "cluster", 2, **proxy.environment) as cluster:
        said = cluster.command("submit", *in_bucket, check=False).output
        assert "SSL_CERT_FILE" in said and "may or may not" not in said
