# R3-X: a `UNION ALL` drops the places of `unnest`'s items in silence

**State:** fixed.

**Found by** an independent check.

**How it shows.** `SELECT list(x) FROM (SELECT unnest([3, 1, 2]) AS x UNION ALL SELECT 0)` gives `[0, 1, 2, 3]`, as on 0.2.0. DuckDB gives `[3, 1, 2, 0]`. A `DISTINCT` does the same. Select each item's place, and order by that.

**Cause.** `Order::appended` knew only of keys.

**Fix.** A union with such a side carries each row's side and places as further columns (`lower/union.rs`). They go again if nothing reads them.

`DISTINCT` stays as it is, and the manual says so. DuckDB keeps no order there either: of `[30, 1, 22, 7, 5, 19, 4]` it gave `[19, 7, 1, 30, 5, 4, 22]`.

**Test.** `tests/test_ties.py::test_items_keep_their_places_through_a_union`.
