# A constant with a point is exact until it meets a float

**Problem.** `cents * 1.15 >= 115` dropped the row with 100, `round(1.005, 2)` was 1.0, and `CAST(19.99 * 100 AS BIGINT)` was 1998.
PostgreSQL, DuckDB and Spark all give true, 1.01 and 1999. An independent check found it. The manual called it an exception, and the oracle hid it by writing `0.5e0`.

| option | why not |
| --- | --- |
| A constant is a decimal, as in the peers. | `start: SELECT 0.3 AS weight` makes a `DECIMAL(1, 1)` of a model's weight, and no `next` fits it. Features such as `amount / 100000.0` become quotients of 18 places. |
| The same, but state starts as a `DOUBLE`. | The features are still decimals, and every sink with such a column changes its type. |
| Compare floats with a tolerance. | It guesses, and mends neither `round` nor a cast. |
| **Exact within one expression; a quotient or a column is a `DOUBLE`.** | Chosen. No column changes its type, and nothing follows a value from one query to the next. |

These were weighed by reading the workflows, and only the last was built.

## How

The typing already knew which numbers are floats only because of their constants, to make them exact beside a decimal. Now whatever uses such a number decides.
A comparison, a cast, a decimal, `sum`, `min` and `max` take it as a decimal. Anything else takes the `DOUBLE` that is nearest to its exact value.

Floats are faster, so they stay where decimals would add nothing: for a bare constant, and for constants that a float holds, such as 0.5 and 6.0.
A constant of over 15 digits is taken to have been a float, as when a client prints a weight into a parameter.

Three other parts had to follow, or a threshold such as `cents * 1.15 > cutoff` would have lost its shortcuts:

- The proofs that skip settled rows bound sums and products of decimals.
- Decimal arithmetic whose types have room is known not to fail, so it may still move below a join.
- A rule that is prepared once for all its numbers may not compute with one of them among integers, as the number's digits choose the type.

## What it changed

On 200,000 claims, 38 of the 39 workflows in `examples/` and `bench/workflows/` keep the digest that b5b3acb8 gives, after `check --fix`. `playbook` has a mended rule's text in its state.
In `logistic`, `explain` differs in one constant of a `next`.

The random workflows found one more answer that moved: `CAST(0.5 AS BIGINT)` is 1, as a decimal's half goes away from zero, and a float's would give 0. Both peers agree.
The oracles still read a constant as a float, since DuckDB would make a decimal of the column. So exactness is checked by `tests/test_numbers.py` and against the peers.

**A wrong guess:** that a decimal always has room. `n * 1e-13 * 1e-13` was rounded at 24 places, to 0, as a reader of the code noticed. Such a product is now one of floats.
Reading every exponent as a float, as DuckDB does, would have missed `0.0000000000001`, and made a float of `paid * 1e-2`, which was a decimal. PostgreSQL reads it as exact too.

The cost in speed was not measured.

**Left.** An integer over 2^53 times such a constant as 0.5 is rounded before the product, if the result is selected. The other aggregates take floats.
