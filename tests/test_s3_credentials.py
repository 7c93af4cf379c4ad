"""Whose credentials a process reads S3 with, and which bucket it asks. Every service here is a mock on loopback."""

import hashlib
import json
import os
import signal
from urllib.parse import urlsplit

import pytest

from harness import Cluster, Processes, baton, wait_for
from harness.credentials import Issuer
from harness.s3 import KEY, SECRET, TOKEN

NO_KEYS = dict.fromkeys(["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"], "")
PROCESS = json.dumps({"Version": 1, "AccessKeyId": "PROCESS", "SecretAccessKey": SECRET})
PROFILES = f"""
[profile keys]
aws_access_key_id = PROFILE
aws_secret_access_key = {SECRET}
region = eu-west-2
[profile only-region]
region = eu-west-3
[profile role]
role_arn = arn:aws:iam::123456789012:role/reader
source_profile = keys
[profile orphan]
role_arn = arn:aws:iam::123456789012:role/reader
source_profile = gone
[profile process]
credential_process = echo '{PROCESS}'
[profile sso]
sso_start_url = start
sso_region = us-east-1
sso_account_id = 123456789012
sso_role_name = reader
"""


@pytest.fixture
def issuer():
    with Issuer() as issuer:
        yield issuer


@pytest.fixture
def variables(proxy, issuer, tmp_path):
    """Those of a machine that has a role and some profiles. Its keys are empty."""
    (cache := tmp_path / ".aws/sso/cache").mkdir(parents=True)
    login = {"accessToken": TOKEN, "expiresAt": "2999-01-01T00:00:00Z", "region": "us-east-1", "startUrl": "start"}
    (cache / f"{hashlib.sha1(b'start').hexdigest()}.json").write_text(json.dumps(login))
    (tmp_path / "config").write_text(PROFILES)
    (tmp_path / "token").write_text("BYFILE")
    files = {"HOME": str(tmp_path), "AWS_CONFIG_FILE": str(tmp_path / "config")}
    return proxy.environment | issuer.environment | NO_KEYS | files


@pytest.fixture
def check(in_bucket, variables, issuer, tmp_path):
    def check(**more):
        more = {name: value.format(url=issuer.url, token=tmp_path / "token") for name, value in more.items()}
        done = baton("check", *in_bucket, env=Processes(**variables | more).env, check=False)
        assert SECRET not in done.output and TOKEN not in done.output
        return done

    return check


CONTAINER = {"AWS_CONTAINER_CREDENTIALS_FULL_URI": "{url}/container"}
WEB = {"AWS_WEB_IDENTITY_TOKEN_FILE": "{token}", "AWS_ROLE_ARN": "arn:aws:iam::123456789012:role/reader"}
SIGNERS = {
    "empty keys": ({}, "MACHINE1", "us-east-1"),
    "an empty profile": ({"AWS_PROFILE": ""}, "MACHINE1", "us-east-1"),
    "the other name of the endpoint": ({"AWS_EC2_METADATA_SERVICE_ENDPOINT": ""}, "MACHINE1", "us-east-1"),
    "keys": ({"AWS_ACCESS_KEY_ID": KEY, "AWS_SECRET_ACCESS_KEY": SECRET, "AWS_PROFILE": "keys"}, KEY, "us-east-1"),
    "a profile": ({"AWS_PROFILE": "keys"}, "PROFILE", "eu-west-2"),
    "another region": ({"AWS_PROFILE": "keys", "AWS_REGION": "eu-north-1"}, "PROFILE", "eu-north-1"),
    "only a region": ({"AWS_PROFILE": "only-region"}, "MACHINE1", "eu-west-3"),
    "a role": ({"AWS_PROFILE": "role"}, "AssumeRole1", "us-east-1"),
    "a process": ({"AWS_PROFILE": "process"}, "PROCESS", "us-east-1"),
    "sso": ({"AWS_PROFILE": "sso"}, "SSO1", "us-east-1"),
    "a web identity": (WEB, "AssumeRoleWithWebIdentity1", "us-east-1"),
    "a container": (CONTAINER, "CONTAINER1", "us-east-1"),
    "its token": (CONTAINER | {"AWS_CONTAINER_AUTHORIZATION_TOKEN": "BYNAME"}, "CONTAINERBYNAME1", "us-east-1"),
    "its file": (CONTAINER | {"AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE": "{token}"}, "CONTAINERBYFILE1", "us-east-1"),
}


@pytest.mark.parametrize("case", SIGNERS)
def test_requests_are_signed_by_what_was_configured(case, check, proxy, issuer):
    more, key, region = SIGNERS[case]
    done = check(**more)
    assert done.returncode == 0, done.output
    assert proxy.signers == {(key, region)}
    assert any(path.startswith("/latest") for path in issuer.asked) == key.startswith("MACHINE")
    assert len(issuer.asked) == len(set(issuer.asked))


REFUSALS = {
    "a missing profile": ({"AWS_PROFILE": "gone"}, "profile `gone`"),
    "no profiles at all": ({"AWS_PROFILE": "gone", "AWS_CONFIG_FILE": "/dev/null"}, "profile `gone`"),
    "a missing source": ({"AWS_PROFILE": "orphan"}, "profile `orphan`"),
    "half of the keys": ({"AWS_ACCESS_KEY_ID": KEY}, "SecretAccessKey"),
    "a container that refuses": ({"AWS_CONTAINER_CREDENTIALS_FULL_URI": "{url}/other"}, "cannot be loaded"),
    "a missing token": (WEB | {"AWS_WEB_IDENTITY_TOKEN_FILE": "{token}-gone"}, "cannot be loaded"),
    "no metadata": ({"AWS_EC2_METADATA_DISABLED": "true"}, "there are no credentials"),
}


@pytest.mark.parametrize("case", REFUSALS)
def test_the_machines_role_does_not_stand_in_for_what_fails(case, check, proxy, issuer):
    more, cause = REFUSALS[case]
    done = check(**more)
    assert done.returncode and cause in done.output
    assert not proxy.log and not any(path.startswith("/latest") for path in issuer.asked)


def test_a_public_bucket_needs_none(check, proxy, issuer):
    check(AWS_SKIP_SIGNATURE="true")
    assert proxy.log and not proxy.signers and not issuer.asked


@pytest.mark.parametrize("is_disabled", ["true", "false"])
def test_without_any_a_run_is_refused_and_not_tried_again(is_disabled, in_bucket, proxy, tmp_path):
    """The metadata's address is the harness's, where nothing listens."""
    with Processes(**proxy.environment | NO_KEYS, AWS_EC2_METADATA_DISABLED=is_disabled) as processes:
        said = baton(
            "run", *in_bucket, "--out", tmp_path / "out", "--workers", 2, env=processes.env, check=False
        ).output
    assert "there are no credentials for S3" in said and "may or may not" not in said


def test_a_stream_outlasts_its_credentials_their_issuer_and_a_worker(s3, proxy, issuer, variables, tmp_path):
    bucket, issuer.lifetime_s = s3.new_bucket(), 4

    def add(day):
        for name, body in [("a.csv", f"id\n{day}\n"), ("_SUCCESS", "")]:
            s3.client.put_object(Bucket=bucket, Key=f"days/{day}/{name}", Body=body.encode())

    today = {"path": "days/{iteration}/", "columns": {"id": "BIGINT"}}
    workflow = {"inputs": {"t": today}, "loop": {"iterations": 3}, "sinks": {"t": {"from": "t"}}}
    (file := tmp_path / "days.yaml").write_text(json.dumps(workflow))
    add(1)
    with Cluster(tmp_path / "cluster", 3, **variables) as cluster:
        cluster.wait_for_version(run := cluster.submit(file, f"s3://{bucket}"), 1)
        issuer.edition = 2
        wait_for("the new key", lambda: ("MACHINE2", "us-east-1") in proxy.signers)
        issuer.is_down = True
        cluster.wait_for_status(run, "the cause", lambda it: "credentials for S3" in (it["reason"] or ""))
        add(2)
        issuer.is_down = False
        coordinator = cluster.wait_for_version(run, 2)["coordinator"]
        os.kill(next(it["pid"] for it in cluster.nodes("worker") if it["name"] == coordinator), signal.SIGKILL)
        add(3)
        cluster.wait_for_phase(run, "finished")
        assert cluster.command("table", run, "sinks/t", "--format", "csv").stdout.split()[1:] == ["1,1", "2,2", "3,3"]
        logs = "".join(log.read_text() for log in (cluster.folder / "logs").glob("*.log"))
        assert logs and SECRET not in logs and TOKEN not in logs


def test_the_buckets_name_is_in_the_host_or_that_style_is_refused(in_bucket, proxy):
    """The store is asked as an HTTP proxy, so that no name is looked up."""
    bucket, port = in_bucket[-1].removeprefix("s3://"), proxy.server_port
    hosted = {"AWS_VIRTUAL_HOSTED_STYLE_REQUEST": "true"}
    hosted |= dict.fromkeys(["http_proxy", "HTTP_PROXY"], f"http://127.0.0.1:{port}") | {"no_proxy": "", "NO_PROXY": ""}

    def check(host, data=in_bucket[-1], name="AWS_ENDPOINT"):
        proxy.log.clear()
        env = Processes(**proxy.environment | hosted | {name: f"http://{host}:{port}"}).env
        done = baton("check", *in_bucket[:-1], data, env=env, check=False)
        return done, {urlsplit(path).hostname for _, path, *_ in proxy.log}

    for host, name in [
        ("localhost", "AWS_ENDPOINT"),
        ("localhost", "AWS_ENDPOINT_URL_S3"),
        (f"{bucket}.localhost", "AWS_ENDPOINT"),
    ]:
        done, hosts = check(host, name=name)
        assert (done.returncode, hosts) == (0, {f"{bucket}.localhost"}), done.output
    done, hosts = check(f"{bucket}.localhost", "s3://test")
    assert done.returncode and hosts == {f"test.{bucket}.localhost"}
    for done, hosts in (check("127.0.0.1"), check("localhost", f"s3://{bucket.upper()}")):
        assert "unset AWS_VIRTUAL_HOSTED_STYLE_REQUEST" in done.output and not hosts
