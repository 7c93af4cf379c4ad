"""A table never mixes two clusters' rows of one run, gets no row twice, and gets no value changed."""

import itertools
import re
import shutil

import pytest

from harness import Cluster, baton, wait_for
from harness.postgres import Postgres
from test_backup import submit
from test_backup_commits import COUNTER, amend, counts, feed, refusal
from test_postgres import delivery, send, wait_for_reason
from test_postgres_setups import ADDED, trigger

DELIVERED = COUNTER.replace("from: s", "from: s, postgres: {connection: claims}").replace("4", "endless")


@pytest.fixture
def database():
    with Postgres() as database:
        database.query("CREATE TABLE queue (_run text, _uid text, _version bigint, _row bigint, n bigint, c bigint)")
        yield database


@pytest.fixture
def site(database, tmp_path):
    return lambda name: Cluster(tmp_path / name, 2, BATON_POSTGRES_CLAIMS=database.url)


def begin(cluster, folder, more=""):
    feed(folder, 1, 2)
    submit(cluster, folder, DELIVERED + more, "live", folder)
    reach(cluster, 2)


def reach(cluster, version):
    wait_for(f"the delivery of version {version}", lambda: delivery(cluster, "live")["version"] == version)


def take_over(cluster, folder, *options):
    cluster.command("restore", "--from", folder / "place", *options)
    cluster.command("allow-delivery")


def table(database):
    return [c for (c,) in database.query("SELECT c FROM queue ORDER BY _version")]


def follow_advice(cluster, database):
    """Gives the version up to which the rows were left alone."""
    sound = int(re.search(r"_version above (\d+)", wait_for_reason(cluster, "live", "differs")["reason"])[1])
    database.query("DELETE FROM queue WHERE _version > %s", sound)
    database.query("UPDATE baton_progress SET version = %s WHERE uid = %s", sound, cluster.status("live")["uid"])
    return sound


def test_a_restored_run_that_ends_before_its_original_did_says_so(site, tmp_path):
    with site("a") as a:
        begin(a, tmp_path)
        a.command("backup", "--to", tmp_path / "place")
        feed(tmp_path, 3)
        reach(a, 3)
    shutil.rmtree(tmp_path / "days/3")
    with site("b") as b:
        take_over(b, tmp_path)
        b.command("cancel", "live")
        assert wait_for_reason(b, "live", "delivered up to version 3, and this run has ended")["version"] == 2
        assert baton("status", "live", "--follow", "--cluster", b.file, check=False).returncode == 1


@pytest.mark.parametrize("differs", [False, True])
def test_a_restored_run_with_retain_is_compared_and_goes_on(differs, site, database, tmp_path):
    def step(cluster):
        feed(tmp_path, version := len(list(tmp_path.glob("days/*"))) + 1)
        return cluster.wait_for_version("live", version)

    with site("a") as a:
        begin(a, tmp_path, "retain: {versions: 4}")
        wait_for("versions to go", lambda: step(a)["oldest_version"] > 1)
        a.command("backup", "--to", tmp_path / "place")
        backed_up = a.status("live")["saved_version"]
        if differs:
            amend(a, tmp_path, "live")
        reach(a, [step(a) for _ in range(3)][-1]["saved_version"])
    with site("b") as b:
        take_over(b, tmp_path)
        last = [step(b) for _ in range(12)][-1]["saved_version"]
        if differs:
            assert follow_advice(b, database) == backed_up
        reach(b, last)
        assert table(database) == list(range(last))


def test_also_if_it_has_come_through_clusters_that_never_delivered(site, database, tmp_path):
    def step(cluster):
        feed(tmp_path, version := len(list(tmp_path.glob("days/*"))) + 1)
        reach(cluster, version)
        return cluster.status("live")

    with site("a") as a:
        begin(a, tmp_path, "retain: {versions: 4}")
        wait_for("versions to go", lambda: step(a)["oldest_version"] > 1)
        a.command("backup", "--to", tmp_path / "of-a/place")
    for before, name in "ab", "bc":
        with site(name) as cluster:
            cluster.command("restore", "--from", tmp_path / f"of-{before}/place")
            cluster.command("backup", "--to", tmp_path / f"of-{name}/place")
    with site("d") as d:
        take_over(d, tmp_path / "of-c")
        last = step(d)["saved_version"]
        assert table(database) == list(range(last))


def test_what_another_cluster_has_delivered_does_not_let_a_run_be_deleted(site, tmp_path):
    with site("a") as a:
        begin(a, tmp_path)
        a.command("backup", "--to", tmp_path / "place")
        amend(a, tmp_path, "live")
        feed(tmp_path, 3, 4, 5)
        reach(a, 5)
    with site("b") as b:
        take_over(b, tmp_path)
        wait_for_reason(b, "live", "differs")
        assert "has 2 of its 5 versions" in refusal(b, "delete", "live")


@pytest.mark.parametrize("last", ["a", "c"], ids=["the original", "a second restore"])
def test_the_rows_of_a_stand_in_are_compared_by_whoever_comes_next(last, site, database, tmp_path):
    with site("a") as a:
        begin(a, tmp_path)
        a.command("backup", "--to", tmp_path / "place")
        database.kill()
        amend(a, tmp_path, "live")
        feed(tmp_path, 3, 4, 5)
        a.wait_for_version("live", 5)
        a.command("backup", "--to", tmp_path / "place")
    database.start()
    with site("b") as b:
        take_over(b, tmp_path, "--backup", 1)
        reach(b, 5)
    feed(tmp_path, 6)
    with site(last) as cluster:
        if last == "c":
            take_over(cluster, tmp_path)
        assert follow_advice(cluster, database) == 2
        reach(cluster, 6)
        assert table(database) == counts(cluster, "live") != list(range(6))


def test_a_repeated_restore_leaves_delivery_allowed(site, tmp_path):
    with site("a") as a:
        begin(a, tmp_path)
        a.command("backup", "--to", tmp_path / "place")
    with site("b") as b:
        take_over(b, tmp_path)
        b.command("restore", "--from", tmp_path / "place")
        feed(tmp_path, 3)
        reach(b, 3)


def test_a_copy_of_the_folders_delivers_only_on_request_and_only_after_the_same_rows(site, database, tmp_path):
    with site("a") as a:
        begin(a, tmp_path)
    shutil.copytree(a.folder, tmp_path / "copy")
    with site("a") as a, site("copy") as copy:
        wait_for_reason(copy, "live", "baton allow-delivery")
        a.command("pause", "live")
        amend(copy, tmp_path, "live")
        feed(tmp_path, 3, 4, 5)
        copy.wait_for_version("live", 5)
        a.command("resume", "live")
        reach(a, 5)
        copy.command("allow-delivery")
        assert wait_for_reason(copy, "live", "differs")["version"] == 2
        assert table(database) == list(range(5))


@pytest.mark.parametrize("has_receipt", [True, False])
def test_no_version_comes_again_after_the_runs_progress_was_removed(has_receipt, site, database, tmp_path):
    with site("a") as a:
        begin(a, tmp_path)
        database.query("DELETE FROM queue WHERE _version = 1")
        database.query("DELETE FROM baton_progress" + " WHERE run = 'live'" * has_receipt)
        feed(tmp_path, 3)
        if not has_receipt:
            row = wait_for_reason(a, "live", "lacks this run's row")["reason"].rpartition(": ")[2]
            database.query(f"INSERT INTO baton_progress VALUES {row}")
        reach(a, 3)
        assert table(database) == [1, 2]


def test_values_that_postgresql_has_no_type_for_are_counted_and_hold_up_no_row(site, database, tmp_path):
    kinds = {"moment": "Timestamp(Nanosecond, None)", "clock": "Time64(Nanosecond)", "span": "Duration(Nanosecond)"}
    values = {name: f"arrow_cast(NANOS, '{kind}')" for name, kind in kinds.items()}
    with site("a") as a:
        for name, value in (values | {"list": f"[{values['moment']}]"}).items():
            query = f"SELECT {value.replace('NANOS', '1000001000 + value')} AS x FROM range(3)"
            rounded = a.wait_for_delivery(run := send(a, tmp_path, name, query))
            assert (rounded["version"], rounded["values_adjusted"]) == (1, 2)
            database.query(f"ALTER TABLE {name} ALTER x TYPE text")
            assert a.wait_for_delivery(exact := send(a, tmp_path, name, query))["values_adjusted"] == 0
            assert "1.000001001" in str(database.query(f"SELECT x FROM {name} WHERE _run = %s", exact))
        assert "with 2 values adjusted" in a.command("status", run).stdout


def test_a_nanosecond_is_rounded_as_postgresql_rounds_it(site, database, tmp_path):
    with site("a") as a:
        query = "SELECT arrow_cast(1000001001, 'Timestamp(Nanosecond, None)') AS x"
        assert a.wait_for_delivery(send(a, tmp_path, "odd", query))["values_adjusted"] == 1
    assert database.query("SELECT x FROM odd") == database.query("SELECT '1970-01-01 00:00:01.000001001'::timestamp")


def test_no_value_is_delivered_that_a_float_json_or_a_table_behind_a_view_would_change(site, database, tmp_path):
    database.query(
        f"CREATE TABLE behind ({ADDED}, x numeric(10, 2));"
        "CREATE VIEW facade AS SELECT _run, _uid, _version, _row, x::float8 FROM behind;"
        + trigger("facade", "INSTEAD OF", "INSERT INTO behind VALUES (NEW.*); RETURN NEW;")
    )
    with site("a") as a:
        for name, kind, kept, changed in [
            ("facade", None, "19.5::DOUBLE", "19.996::DOUBLE"),
            ("documents", "jsonb", "'[]'", "array_remove([1], 1)"),
            ("singles", "real", "0.1::DECIMAL(9, 2)", "123456000000::DECIMAL(18, 0)"),
            ("doubles", "float8[]", "[0.1::DECIMAL(9, 2)]", "['123456789012345000000000'::DECIMAL(30, 0)]"),
        ]:
            if kind:
                database.query(f"CREATE TABLE {name} ({ADDED}, x {kind})")
            good, bad = (a.wait_for_delivery(send(a, tmp_path, name, f"SELECT {it} AS x")) for it in (kept, changed))
            assert good["version"] == 1 and "would change a value" in (bad["reason"] or ""), (good, bad)


@pytest.mark.parametrize("writer", ["this release", "a42355aa", "both"])
def test_versions_without_rows_make_no_difference(writer, site, database, tmp_path):
    receipt = "FROM baton_progress WHERE starts_with(uid, 'receipt ')"
    with site("a") as a:
        feed(tmp_path, 1)
        submit(a, tmp_path, DELIVERED.replace("today, t", "today, t WHERE n > 8"), "live", tmp_path)
        reach(a, 1)
        ((first,),) = database.query(f"SELECT ~version {receipt}")
        a.command("backup", "--to", tmp_path / "place")
        database.kill()
        feed(tmp_path, *range(2, 10))
        a.wait_for_version("live", 9)
        database.start()
        reach(a, 9)
    if writer == "a42355aa":
        database.query("DELETE FROM baton_progress WHERE starts_with(uid, 'receipts ')")
    if writer != "this release":
        database.query(f"UPDATE baton_progress SET version = version # {first} WHERE uid IN (SELECT uid {receipt})")
    feed(tmp_path, 10)
    with site("b") as b:
        take_over(b, tmp_path)
        reach(b, 10)
        assert table(database) == [8, 9]


@pytest.mark.parametrize("removed", ["run = 'live'", "true"])
def test_the_receipt_stands_in_for_the_progress_of_a_queue_that_was_worked_off(removed, site, database, tmp_path):
    with site("a") as a:
        begin(a, tmp_path)
        database.query(f"DELETE FROM queue; DELETE FROM baton_progress WHERE {removed}")
        feed(tmp_path, 3)
        if removed == "true":
            row = wait_for_reason(a, "live", "has lost this run's row")["reason"].rpartition(": ")[2]
            assert table(database) == []
            database.query(f"INSERT INTO baton_progress VALUES {row.replace('N)', '2)')}")
        reach(a, 3)
        assert table(database) == [2]


@pytest.mark.parametrize("way", ["restore", "copy"])
def test_a_run_from_before_its_first_delivery_does_not_take_a_wiped_database_for_new(way, site, database, tmp_path):
    database.kill()
    with site("a") as a:
        feed(tmp_path, 1, 2)
        submit(a, tmp_path, DELIVERED, "live", tmp_path)
        a.wait_for_version("live", 2)
        a.command("backup", "--to", tmp_path / "place")
    if way == "copy":
        shutil.copytree(a.folder, tmp_path / "b")
    database.start()
    with site("a") as a:
        reach(a, 2)
    database.query("DELETE FROM queue; DELETE FROM baton_progress")
    with site("b") as b:
        if way == "restore":
            b.command("restore", "--from", tmp_path / "place")
        wait_for_reason(b, "live", "baton allow-delivery")
        b.command("allow-delivery")
        wait_for_reason(b, "live", "baton redeliver")
        assert table(database) == []
        # The order holds in this cluster alone, though a backup has it.
        database.query("ALTER TABLE baton_progress ADD CONSTRAINT closed CHECK (false)")
        b.command("redeliver", "live")
        b.command("backup", "--to", tmp_path / "of-b/place")
        database.query("ALTER TABLE baton_progress DROP CONSTRAINT closed")
        reach(b, 2)
        assert table(database) == [0, 1]
    database.query("DELETE FROM queue; DELETE FROM baton_progress")
    with site("c") as c:
        take_over(c, tmp_path / "of-b")
        wait_for_reason(c, "live", "baton redeliver")
        assert table(database) == []


@pytest.mark.parametrize("error", ["raise_exception", "query_canceled"])
def test_a_table_that_cannot_be_searched_gets_a_new_run(error, site, database, tmp_path):
    database.query(
        f"CREATE FUNCTION may_read() RETURNS bool LANGUAGE plpgsql AS $$BEGIN RAISE {error}; END$$;"
        "INSERT INTO queue (n) VALUES (0); ALTER TABLE queue RENAME TO stored;"
        "CREATE VIEW queue AS SELECT * FROM stored WHERE (SELECT may_read())"
    )
    with site("a") as a:
        begin(a, tmp_path)
    assert database.query("SELECT n FROM stored ORDER BY n") == [(0,), (1,), (2,)]


@pytest.mark.parametrize("has_trigger", [False, True])
def test_a_table_that_a_view_only_looks_up_changes_no_value(has_trigger, site, database, tmp_path):
    insert = "INSERT INTO stored VALUES (NEW._run, NEW._uid, NEW._version, NEW._row, NEW.amount); RETURN NEW;"
    database.query(
        f"CREATE TABLE stored ({ADDED}, amount numeric); CREATE TABLE policies (amount numeric(12, 0));"
        "CREATE VIEW front AS SELECT *, (SELECT max(amount) FROM policies) AS insured FROM stored;"
        + trigger("front", "INSTEAD OF", insert)
        * has_trigger
    )
    with site("a") as a:
        assert a.wait_for_delivery(send(a, tmp_path, "front", "SELECT 19.5::DECIMAL(9, 2) AS amount"))["reason"] is None
    assert database.query("SELECT amount FROM stored") == [(19.5,)]


@pytest.mark.parametrize("moves", ["ab", "abc", "abcd"])
def test_a_moved_cluster_counts_what_its_finished_runs_have_delivered(moves, site, database, tmp_path):
    feed(tmp_path, 1, 2)
    with site("a") as a:
        submit(a, tmp_path, DELIVERED.replace("endless", "2"), "live", tmp_path)
        a.command("status", "live", "--follow")
    # Like a receipt of a42355aa over many versions without rows, this one cannot be compared.
    database.query("UPDATE baton_progress SET version = version # 1 WHERE starts_with(uid, 'receipt ')")
    for source, target in itertools.pairwise(moves):
        shutil.copytree(tmp_path / source, tmp_path / target)
        with site(target) as moved:
            wait_for_reason(moved, "live", "baton allow-delivery")
            moved.command("allow-delivery")
            wait_for("a new report", lambda: "allow-delivery" not in (delivery(moved, "live")["reason"] or ""))
            assert moved.wait_for_delivery("live")["version"] == 2
