"""Settings are read in one place, are documented, and are refused if they are misspelt."""

import os
import re

import pytest

from harness import ROOT, Cluster, baton


def test_the_page_is_what_the_binary_prints():
    assert (ROOT / "docs/configuration.md").read_text() == baton("config").stdout, (
        "baton config > docs/configuration.md"
    )


def test_no_other_code_reads_the_environment():
    sources = [file for file in ROOT.glob("crates/*/src/**/*.rs") if "tests" not in (file.stem, file.parent.name)]
    readers = {str(file.relative_to(ROOT)) for file in sources if re.search(r"env::vars?(_os)?\b", file.read_text())}
    # The launcher hands its PATH on to etcd, and S3 has AWS's own variables.
    others = {"crates/catalog/src/launcher/process.rs", "crates/connectors/src/store/s3/settings.rs"}
    assert readers == {"crates/cli/src/config.rs", *others}
    assert not any('"BATON_' in (ROOT / file).read_text() for file in others)


@pytest.mark.parametrize(
    ("name", "value", "advice"),
    [
        ("BATON_REPLN", "never", "did you mean BATON_REPLAN?"),
        ("BATON_CLUSTR", "a:1", "did you mean BATON_CLUSTER?"),
        ("BATON_GO_FASTER", "1", "baton config"),
        ("BATON_REPLAN", "nevr", "never, auto, eagerly"),
        ("BATON_STRATEGY", "fast", "`cheapest`, `fetch`, `shuffle` or a seed"),
        ("BATON_SIMD", "avx", "baseline, avx2, avx512"),
        ("BATON_LARGE_RUNS", "0", "from 1"),
        ("BATON_CREDIT_BYTES", "lots", "give a size"),
        ("BATON_CACHE_DIGESTS", "true", "baton config"),
        ("BATON_LOG", "debgu", "debug"),
        ("BATON_INSECURE", "flase", "true or false"),
    ],
)
def test_a_bad_setting_is_refused_before_anything_starts(name, value, advice, tmp_path):
    done = baton("up", "--dir", tmp_path / "cluster", env=os.environ | {name: value}, check=False)
    assert done.returncode and name in done.stderr and advice in done.stderr
    assert not (tmp_path / "cluster").exists()


def test_a_misspelt_secret_is_not_quoted_and_help_still_works():
    env = os.environ | {"BATON_POSTGRE_CLAIMS": "postgres://ann:hunter2@db/claims"}
    refused = baton("schema", env=env, check=False)
    assert "BATON_POSTGRE_CLAIMS" in refused.stderr and "hunter2" not in refused.output
    assert baton("config", env=env).stdout and baton("--help", env=env).stdout


def test_empty_variables_and_those_of_the_tests_are_left_alone():
    baton("schema", env=os.environ | {"BATON_REPLAN": "", "BATON_TEST_PERCENT": "2", "BATON_BENCH_CACHE": "x"})


def test_the_variables_of_a_kubernetes_service_stop_no_worker(tmp_path):
    kinds = ["SERVICE_HOST", "SERVICE_PORT", "SERVICE_PORT_HTTP", "PORT", "PORT_7420_TCP", "PORT_7420_TCP_ADDR"]
    variables = {f"{service}_{kind}": "tcp://10.0.0.1:7420" for service in ("BATON", "BATON_WORKER") for kind in kinds}
    with Cluster(tmp_path / "cluster", 2, **variables) as cluster:
        assert cluster.command("status").returncode == 0
