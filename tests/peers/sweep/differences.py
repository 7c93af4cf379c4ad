"""Where Baton means to give another result than DuckDB. docs/functions.md states each kind."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Difference:
    # A pattern for the whole call, in which each argument is its kind, as in `avg(decimal)`.
    calls: str
    # A pattern for a part of DuckDB's kind of type, and what Baton has in its place. The values are still compared.
    kind: tuple = ()
    # A condition in DuckDB's SQL on the arguments `#0`, `#1` and so on, and on DuckDB's result `THEIRS`.
    # The rows or groups that meet it are left out.
    rows: str = ""


HAS_NAN = "LIKE '%nan%'"
IS_HUGE = "bool_or(NOT abs(#0) < 1e4 OR NOT abs(#1) < 1e4) OVER ()"

READ_TOO = r"'on|off|tr| true |20240229|.*(t23|T230000|:60| \+02:00| PM)| 2024-02-29 |0[xb].*|-?\.5|\+.*'"
# An infinity, a year that has not four digits, spaces in a date, and `PM`, which DuckDB takes for a zone.
ODD_TIMES = r"'(?i)-?inf.*|(\d\d|\d{5})-\d\d-\d\d|.*BC.*|2024 02 29|.* PM'"

DIFFERENCES = [
    # Numbers. A constant with a point is a DOUBLE, and so is what DuckDB would compute in 32 bits.
    Difference(r".*\bhalf\b.*", kind=("decimal", "float")),
    Difference(r"(ceil|ceiling|floor|round|trunc|round_even|roundbankers)\(half\b.*", kind=("integer", "float")),
    Difference(r"(fdiv|fmod|weighted_avg|wavg|trunc)\(.*\bfloat\b.*", rows="true"),
    Difference(r"(TRY_)?CAST\(float AS DECIMAL\(38, 10\)\)", rows="#0 = 0.7::FLOAT"),
    Difference(r"(avg|mean)\((DISTINCT )?(decimal|whole|wide)\).*", kind=("float", "decimal")),
    Difference(r"(ceil|ceiling|floor)\((int|bigint|ubigint|two)\)", kind=("float", "integer")),
    Difference(r"(lag|lead)\((int|decimal), 1, (half|double)\).*", rows="true"),
    # Statistics are exact, where DuckDB's go by floats. An infinity gives NaN.
    Difference(
        r"(median|approx_median|mad|quantile_cont|approx_percentile_cont)\((DISTINCT )?(whole|wide)\b.*", rows="true"
    ),
    Difference(r"(quantile_cont|approx_percentile_cont)\((DISTINCT )?decimal, (0.3|0.9)\).*", rows="true"),
    Difference(r"(covar\w*|regr_(sxy|slope|intercept))\(.*", rows=IS_HUGE),
    Difference(r"regr_intercept\(.*", rows="abs(THEIRS) < 1e-11"),
    Difference(r"to_microseconds\(.*", rows="abs(#0) >= 2 ** 53"),
    Difference(r"(kurtosis\w*|skewness)\(.*", rows="bool_or(NOT abs(#0) < 1e4) OVER ()"),
    Difference(r"(median|approx_median)\((DISTINCT )?(float|double)\).*", rows="bool_or(isnan(#0)) OVER ()"),
    # Among ties, the least value is taken.
    Difference(r"(arg_?m(in|ax)\w*|m(in|ax)_by)\(.*", rows="count(DISTINCT #1) OVER () < count(#1) OVER ()"),
    Difference(r"mode\(.*", rows="mode(#0 ORDER BY #0) OVER () <> mode(#0) OVER ()"),
    # Texts. They follow Unicode, and NaN is written as PostgreSQL writes it.
    Difference(r".*'\\w\+'.*", rows="strlen(#0) > length(#0)"),
    Difference(r"(upper|ucase)\(.*", rows="#0 LIKE '%ß%'"),
    Difference(r"(TRY_)?CAST\((doubles?|float) AS VARCHAR.*", rows=f"THEIRS::VARCHAR {HAS_NAN}"),
    Difference(r"concat\w*\(.*\b(doubles?|float)\b.*", rows=f"THEIRS {HAS_NAN}"),
    Difference(r"(string_agg|group_concat|listagg)\((DISTINCT )?(doubles?|float)\b.*", rows=f"THEIRS {HAS_NAN}"),
    Difference(
        r"(\w*aggr\w*\(doubles, 'string_agg'|(\w+_to_string|\w+_join|list_string_agg)\(doubles|format\(.*doubles).*",
        rows=f"THEIRS {HAS_NAN}",
    ),
    Difference(r"json_group_object\((DISTINCT )?(doubles?|float),.*", rows=f"THEIRS::VARCHAR {HAS_NAN}"),
    # A cast to bytes also reads the characters that DuckDB refuses.
    Difference(r"(TRY_)?CAST\(.* AS BLOB\)", rows="strlen(#0::VARCHAR) > length(#0::VARCHAR)"),
    # A negative length is none.
    Difference(r"overlay\(.*,.*,.*,.*\)", rows="#3 < 0"),
    # Time. Intervals compare by length, a series of dates has dates, there is no session's zone,
    # and an instant's days are counted as a timestamp's.
    Difference(r"(greatest|least|max|min)\((DISTINCT )?interval, .*", rows="true"),
    Difference(r"(range|generate_series)\(date, date, .*", kind=("timestamp", "date")),
    Difference(r"(TRY_)?CAST\((date|timestamp) AS TIMESTAMPTZ\)", rows="true"),
    Difference(r"(TRY_)?CAST\(\w+ AS TIMESTAMPTZ\)", rows="#0::VARCHAR !~ '.*:.*[-+A-Z].*'"),
    Difference(
        r"date_?sub\(.*instant.*",
        rows="THEIRS <> date_sub(#0, #1::TIMESTAMP, #2::TIMESTAMP) AND #0 !~ 'hour|minute|.*second'",
    ),
    # Texts that are cast. Baton also reads some that only PostgreSQL does, and reads a list or a struct only as JSON.
    Difference(
        r"TRY_CAST\(\w+ AS (BOOLEAN|DATE|TIME\w*|INTERVAL|FLOAT|DOUBLE|DECIMAL.*)\)",
        rows=f"THEIRS IS NULL AND #0::VARCHAR ~ {READ_TOO}",
    ),
    Difference(r"(TRY_)?CAST\(\w+spelling AS (DATE|TIME\w*|INTERVAL)\)", rows=f"#0 ~ {ODD_TIMES}"),
    Difference(r"(TRY_)?CAST\(\w+spelling AS TIME\)", rows="#0 NOT LIKE '%:%' OR #0 LIKE '%.1234567'"),
    Difference(r"(TRY_)?CAST\(\w+spelling AS INTERVAL\)", rows=r"#0 ~ '.*(\.1234567|\+02|Z)|12\.'"),
    Difference(r"(TRY_)?CAST\(\w+spelling AS VARCHAR\[\]\)", rows="#0 LIKE '[[%'"),
    Difference(r"TRY_CAST\(\w+spelling AS FLOAT\)", rows="isinf(THEIRS) AND #0 ~ '\\d.*'"),
    Difference(
        r"(TRY_)?CAST\((\w+spelling|json) AS (.*\]|STRUCT.*)\)", rows="#0 !~ '\\[[\\d, ]*\\d\\]|\\[\\]|\\[\"[^,]*\"\\]'"
    ),
    # JSON. A cast leaves out the spaces, and only the standard's forms are valid.
    Difference(
        r"(TRY_)?CAST\((\w+spelling|json|text|wide|whole) AS JSON\)",
        rows="THEIRS::VARCHAR <> json(THEIRS)::VARCHAR OR THEIRS::VARCHAR ~ '(?i)-?(nan|inf.*)|.*,[]}]'",
    ),
    Difference(r"TRY_CAST\((wide|doubles?|float) AS JSON\)", rows="true"),
]
