//! Keeps all that a transaction reads to one moment.
//!
//! A snapshot decides which rows are seen, but a query finds its tables by the newest catalog. So after a `TRUNCATE`, a
//! rewrite, a swap, a new partition or a refreshed view it may see what the database never had. Each of those replaces
//! a row of the catalog that the snapshot still sees, which is how they are found.

use baton_protocol::view::Refusal;
use tokio_postgres::Client;

use super::reading::answer;

const BEGIN: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET LOCAL lock_timeout = '5s'";

/// The transaction has a lock on all that it has read, also behind views and functions. A row's `xmax` is the low half
/// of the id of the transaction that has replaced it. Nothing records what a function calls, so if a view or a policy
/// uses any that is not built in, all count. A concurrent refresh replaces a view's row too, but only changes rows, and
/// leaves it the file and the name that the newest catalog has.
const IS_REDEFINED: &str = "\
    WITH used(id) AS (SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND locktype = 'relation'), \
    caller(classid, objid) AS ( \
        SELECT tableoid, oid FROM pg_rewrite WHERE ev_class IN (TABLE used) UNION ALL \
        SELECT tableoid, oid FROM pg_policy WHERE polrelid IN (TABLE used)), \
    definition(replacer) AS ( \
        SELECT xmax FROM pg_proc WHERE pronamespace::regnamespace::text !~ '^pg_temp_' AND EXISTS ( \
            SELECT FROM caller JOIN pg_depend USING (classid, objid) \
            WHERE refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass)) UNION ALL \
        SELECT xmax FROM pg_class WHERE CASE WHEN oid IN (TABLE used) THEN relkind <> 'm' \
            OR relfilenode IS DISTINCT FROM pg_relation_filenode(oid) \
            OR ARRAY[(SELECT nspname FROM pg_namespace WHERE oid = relnamespace), relname]::text[] COLLATE \"C\" \
               IS DISTINCT FROM (pg_identify_object_as_address(tableoid, oid, 0)).object_names END UNION ALL \
        SELECT xmax FROM pg_attribute WHERE attrelid IN (TABLE used) UNION ALL \
        SELECT xmax FROM pg_rewrite WHERE ev_class IN (TABLE used) UNION ALL \
        SELECT xmax FROM pg_inherits WHERE inhparent IN (TABLE used) UNION ALL \
        SELECT xmax FROM pg_policy WHERE polrelid IN (TABLE used) UNION ALL \
        SELECT xmax FROM pg_namespace WHERE oid IN (SELECT relnamespace FROM pg_class WHERE oid IN (TABLE used)) UNION ALL \
        SELECT xmax FROM pg_enum) \
    SELECT EXISTS (SELECT FROM used WHERE NOT EXISTS (SELECT FROM pg_class WHERE oid = id)) OR EXISTS ( \
        SELECT FROM definition, txid_snapshot_xmin(txid_current_snapshot()) oldest, \
                    LATERAL (SELECT (nullif(replacer::text::int8, 0) - oldest) & 4294967295) distance(ahead) \
        WHERE CASE WHEN ahead < 2147483648 THEN txid_status(oldest + ahead) = 'committed' END)";

/// Waits for those who are redefining the `tables` before it takes its snapshot, so that [`confirm`] seldom fails.
pub async fn begin(client: &Client, tables: &[String]) -> Result<(), Refusal> {
    answer(client.batch_execute(BEGIN)).await?;
    for table in tables {
        let lock = format!("SAVEPOINT unlocked; LOCK TABLE {table} IN ACCESS SHARE MODE; RELEASE unlocked");
        match answer(client.batch_execute(&lock)).await {
            // Not all that can be read can be locked: a materialized view cannot.
            Err(Refusal::Invalid(_)) => answer(client.batch_execute("ROLLBACK TO unlocked; RELEASE unlocked")).await?,
            outcome => outcome?,
        }
    }
    Ok(())
}

/// Fails unless all that has been read so far is of the snapshot's moment.
pub async fn confirm(client: &Client) -> Result<(), Refusal> {
    if answer(client.query_typed_one(IS_REDEFINED, &[])).await?.get(0) {
        return Err(Refusal::Unavailable("a table was reloaded or altered while it was being copied".into()));
    }
    Ok(())
}
