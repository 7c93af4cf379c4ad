"""Whatever is saved or shared is named by a cryptographic digest. See journal/digests.md."""

import re

from harness import ROOT, Cluster
from harness.secured import request

WEAK = re.compile(r"xxhash_rust|crc32|DefaultHasher|\bahash|foldhash|rustc_hash|\bfnv\b")

# Before you add a file, make sure that a collision in it can cost only time, and list it in the journal.
MAY_USE_A_WEAK_HASH = {
    # Checksums against accidents, in bytes that only the fleet's own machines write.
    "catalog/src/etcd/record.rs",
    "catalog/src/launcher/disk/database.rs",
    "catalog/src/launcher/disk/wal.rs",
    "columns/src/wire/decode.rs",
    "columns/src/wire/encode.rs",
    "net/src/frame.rs",
    "net/src/hello.rs",
    # A checksum against accidents in an output folder, which is not trusted any further for it.
    "client/src/output/notes.rs",
    # Hash tables and shards, where the values are then compared.
    "columns/src/eval/dag.rs",
    "columns/src/hash.rs",
    "columns/src/row_hash.rs",
    "operators/src/keys/bytes.rs",
    # Choices that change no answer.
    "connectors/src/split.rs",
    "inputs/src/digests.rs",
    "optimizer/src/layout/mod.rs",
    "optimizer/src/layout/traffic.rs",
    "optimizer/src/rewrite/mod.rs",
    "optimizer/src/switches.rs",
    # SQL's `hash`, which names nothing.
    "scalars/src/hash.rs",
    # It prints a digest, by which nothing is found.
    "cli/src/commands/digest.rs",
}


def test_only_the_listed_files_use_a_weak_hash():
    def uses_one(file):
        return WEAK.search(file.read_text().partition("#[cfg(test)]\nmod tests {")[0])

    files = [file for file in ROOT.glob("crates/*/src/**/*.rs") if "tests" not in file.relative_to(ROOT).parts]
    users = {str(file.relative_to(ROOT / "crates")) for file in files if uses_one(file)}
    assert "net/src/frame.rs" in users
    assert users - MAY_USE_A_WEAK_HASH == set()


def test_a_workflow_is_known_by_blake3(tmp_path):
    """The digest is from the test vectors that are published with BLAKE3."""
    with Cluster(tmp_path, 2) as cluster:
        body = {"id": "x", "workflow": "\0", "data": str(tmp_path)}
        request(cluster.nodes("worker")[0]["address"], "POST", "/v1/runs", body=body)
        log = (cluster.folder / "logs/worker-0.log").read_text()
    assert "1 bytes, 2d3adedff11b61f14c886e35afa03673" in log
