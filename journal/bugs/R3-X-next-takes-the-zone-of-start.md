# A state table moves the instants of `next` to the zone of `start`

**State:** fixed. **Found by** an independent check.

**How it shows.** `start` gives `CAST(NULL AS TIMESTAMPTZ)`, and `next` 21:30 in New York. The instant is kept, but its `hour` is then 2. So it was in 0.2.0.

**Cause.** `next` is cast to the types of `start` (`compile/tables.rs`).

**Fix.** The rule for any column now holds here too, and for `update` (`compile/zones.rs`). A constant in UTC in `start` takes the zone of `next`; as `next` may read the table, the workflow is then compiled again. A constant in `next` takes the table's zone. Two other zones are refused.

A fork that carries on a run of an earlier edition keeps the cast (`KeptTypes::Zones`). Its stored rows have the old zone, and of a carried table not even the types are known beforehand.

**Tests.** The last two in `tests/test_zones.py`, and `test_a_run_whose_next_has_another_zone_than_its_start_goes_on_as_it_was` in `tests/test_upgrade.py`.
