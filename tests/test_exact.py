"""Functions and operators keep the digits that they are given. `test_every_function.py` has their ordinary calls."""

import math
from decimal import Decimal
from fractions import Fraction

import pyarrow as pa
import pytest

from harness.queries import refusal, rows, write
from test_functions import assert_all_true

NUMBERS = {
    "n": [-2],
    "unsigned": pa.array([7], pa.uint64()),
    "whole": pa.array([Decimal(10**30 + 7)], pa.decimal128(38, 0)),
    "cents": pa.array([Decimal("7.50")], pa.decimal128(12, 2)),
    "x": [38.4],
    "text": ["7.4"],
    "missing": pa.array([None], pa.list_(pa.int64())),
}


def test_a_whole_quotient_is_truncated_whatever_the_type_of_its_numbers(cluster, tmp_path):
    conditions = [
        f"whole // 10 = {10**29}",
        f"whole // n = -{(10**30 + 7) // 2}",
        "7 // CAST(n AS DECIMAL(5, 0)) = -3",
        "CAST(7 AS DECIMAL(76, 0)) // 2 = 3",
        "whole % 10 // 2 <> whole % 10 / 2",
        "round(cents) // 3 = 2",
        "unsigned // n * 0.1 = -0.3",
        "NULL // n IS NULL",
        "list_sum([4, 5]) // 2 = 4",
    ]
    assert_all_true(cluster, tmp_path, NUMBERS, conditions)


@pytest.mark.parametrize("quotient", ["x // 10", "n // x", "cents // 2", "n // 2.0", "INTERVAL 1 DAY // n"])
def test_a_whole_quotient_of_anything_else_is_refused(tmp_path, quotient):
    said = refusal(*write(tmp_path, {"t.parquet": pa.table(NUMBERS)}, f"SELECT {quotient} AS v FROM t"))
    assert "`//` takes only integers" in said and "write `/`" in said and "trunc" in said


def test_constants_fractions_and_nulls(cluster, tmp_path):
    conditions = [
        "list_sum([0.1, 0.2]) = 0.3",
        "round_even(2.665, 2) = 2.66 AND round_even(2.675, 2) = 2.68",
        "INTERVAL (x) SECOND = INTERVAL 38400 MILLISECOND AND INTERVAL (x) MINUTE = INTERVAL 38 MINUTE",
        "CAST(text AS BIGINT) = 7 AND CAST([text] AS INT[]) = [7]",
        "CAST(CAST(INTERVAL '1 day -90 minutes' AS VARCHAR) AS INTERVAL) = INTERVAL '1350 minutes'",
        "(missing || [n]) IS NULL AND ([n] || missing) IS NULL AND ([n] || NULL) IS NULL AND [n] || [1] = [-2, 1]",
        "concat(missing, [n]) = [n] AND list_concat(missing, missing) = []",
        "NOT [n, NULL] && [NULL, 1]",
    ]
    assert_all_true(cluster, tmp_path, NUMBERS, conditions)


def test_a_text_that_is_compared_with_an_integer_is_not_rounded(cluster, tmp_path):
    workflow, data = write(tmp_path, {"t.parquet": pa.table(NUMBERS)}, "SELECT text = 7 AS v FROM t")
    assert "7.4" in cluster.run(workflow, data, tmp_path / "out", check=False).stderr


@pytest.mark.parametrize("mean", [0, 1.7e9, 1e15])
def test_skewness_and_kurtosis_keep_their_digits_far_from_zero(cluster, tmp_path, mean):
    values = [mean + n * n % 37 / 8 for n in range(5000)]
    n, middle = len(values), sum(map(Fraction, values)) / len(values)
    second, third, fourth = (sum((Fraction(it) - middle) ** power for it in values) / n for power in (2, 3, 4))
    excess = fourth / second**2 - 3
    skewness = math.sqrt(n * (n - 1)) / (n - 2) * float(third) / float(second) ** 1.5
    for window in "", "OVER ()":
        calls = ", ".join(f"{name}(x) {window} AS {name}" for name in ("skewness", "kurtosis", "kurtosis_pop"))
        workflow = write(tmp_path, {"t.parquet": pa.table({"x": values})}, f"SELECT DISTINCT {calls} FROM t")
        assert rows(cluster, *workflow) == [
            (
                pytest.approx(skewness, rel=1e-14),
                float(((n + 1) * excess + 6) * (n - 1) / (n - 2) / (n - 3)),
                float(excess),
            )
        ]


def test_a_digest_that_is_a_text_by_then_is_not_encoded_again(cluster, tmp_path):
    def workflow(digest):
        steps = {"a": f"SELECT {digest} AS h FROM t", "q": "SELECT encode(h, 'hex') AS v FROM a"}
        return write(tmp_path, {"t.csv": "s\nabc\n"}, "", steps=steps)

    assert "digest(x, 'sha256')" in refusal(*workflow("sha256(s)"))
    assert rows(cluster, *workflow("digest(s, 'sha256')"))[0][0].startswith("ba7816bf")


def test_a_text_that_is_no_number_names_the_type_that_it_was_cast_to(cluster):
    said = cluster.command("sql", "SELECT CAST(x AS INT) FROM (VALUES ('1'), ('abc')) t(x)", check=False).stderr
    if "Cannot cast" not in said:
        pytest.fail(said)
    assert "Int32" in said and "Decimal" not in said


def test_a_text_is_rounded_whichever_others_share_its_batch(cluster, tmp_path):
    texts = {"7": 7, "12.5": 13, " 3 ": 3, "1e2": 100, "0x1F": 31, "-0.4": 0, "+5": 5, None: None}
    table = {"t.parquet": pa.table({"at": range(len(texts)), "text": list(texts)})}
    found = rows(cluster, *write(tmp_path, table, 'SELECT "at", CAST(text AS TINYINT) AS v FROM t'))
    assert found == list(enumerate(texts.values()))


def test_a_quotient_by_nullif_of_a_float_keeps_its_fraction(cluster, tmp_path):
    query = "SELECT a / nullif(b, 0.0) AS x, nullif(a, 0.0) / 2 AS y, a // nullif(b, 0.0) AS z FROM t"
    assert rows(cluster, *write(tmp_path, {"t.csv": "a,b\n7,2\n1,0\n"}, query)) == [(3.5, 3.5, 3), (None, 0.5, None)]


@pytest.mark.parametrize("call", ["array_to_string(['a', 'b'], NULL)", "regexp_extract('abc', '(a)', NULL)"])
def test_a_constant_separator_or_group_is_not_null(tmp_path, call):
    assert "is NULL" in refusal(*write(tmp_path, {"t.csv": "a\n1\n"}, f"SELECT {call} AS v FROM t"))


def test_epoch_is_a_time_and_infinity_is_no_finite_one(cluster, tmp_path):
    conditions = [
        "CAST(zero AS DATE) = DATE '1970-01-01' AND epoch(CAST(zero AS TIMESTAMP)) = 0",
        "epoch(TRY_CAST(zero AS TIMESTAMPTZ)) = 0",
        "year(TRY_CAST(never AS DATE)) IS NULL AND epoch(TRY_CAST(never AS TIMESTAMP)) IS NULL",
    ]
    assert_all_true(cluster, tmp_path, {"zero": [" Epoch"], "never": ["infinity"]}, conditions)


def test_bytes_have_their_escapes_without_a_written_cast(cluster, tmp_path):
    conditions = [
        r"b = 'a\xFF' AND b IN ('x', 'a\xFF') AND b <> 'a'",
        r"CASE WHEN b = 'x' THEN b ELSE '\x00' END = CAST('\x00' AS BLOB)",
        r"array_to_string([b, b], ',') = 'a\xFF,a\xFF'",
    ]
    assert_all_true(cluster, tmp_path, {"b": [b"a\xff"]}, conditions)
