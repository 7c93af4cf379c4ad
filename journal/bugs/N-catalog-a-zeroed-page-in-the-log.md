# N: A zeroed page in the log of a lone etcd member kept it down

**State:** fixed. **Against:** P23, P43.

**How it showed.** The review saw it once. With one page of its log zeroed, a lone member never answered again.

**Cause.** Zeros look like the end of the log, to etcd and to the launcher's inspection. The database had then applied entries
that the log no longer had.

**Fix.** The inspection takes a log that ends before the database's last entry for damaged.

**Test.** `a_zeroed_page_in_the_log_does_not_keep_a_lone_member_down` in `crates/catalog/tests/catalog/damage.rs`.

**Cost.** None known.
