"""Data on which an optimization would take far more room or time than the plain plan."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq


def write(folder, columns, files=1, **options):
    folder.mkdir()
    table = pa.table(columns)
    step = -(-table.num_rows // files)
    for number in range(files):
        pq.write_table(table.slice(number * step, step), folder / f"{number}.parquet", **options)


def policies(root, claims=2_500_000):
    """Ten claims for each policy, in no order."""
    ids = np.arange(claims) * 1_000_003 % claims
    write(root / "claims", {"policy_id": ids // 10, "amount": ids * 7919 % 100_000, "day": ids * 13 % 60}, files=4)


def more_policies(root):
    policies(root, 4_500_000)


def amounts(root):
    write(root / "claims", {"amount": np.arange(600_000) * 7919 % 100_000}, files=4)


def text(length, seed):
    return np.random.default_rng(seed).integers(97, 123, length, dtype=np.uint8).tobytes().decode()


def a_few_long_notes(root):
    notes, is_audited = [text(12, claim) for claim in range(10_000)], [False] * 10_000
    notes[1], is_audited[1] = text(9_000, 1), True
    for claim in range(0, 10_000, 333):
        notes[claim], is_audited[claim] = text(300_000, claim), True
    write(root / "claims", {"notes": notes, "is_audited": is_audited})


def one_long_note_in_a_dictionary(root):
    notes = ["ab", "cd"] * 5000 + [text(500_000, 1)]
    write(root / "claims", {"notes": notes, "amount": range(len(notes))})


def unknown_providers(root):
    """Half of the rows of both tables have the provider 0."""
    ids = np.arange(200_000)
    providers = np.where(ids % 2 == 0, 0, ids)
    write(root / "claims", {"id": ids, "provider": providers, "cents": ids % 1000})
    write(root / "payments", {"provider": providers, "paid": ids % 777})


def one_file_of_notes(root):
    write(root / "claims", {"notes": [f"note {row} " + "x" * 200 for row in range(64_000)]})


def coded_terms(root):
    write(root / "claims", {"claim_id": range(40_000), "terms": ["a" * 2500, "b" * 2500] * 20_000})


def longer_coded_terms(root):
    write(root / "claims", {"claim_id": range(40_000), "terms": ["a" * 10_000, "b" * 10_000] * 20_000})
