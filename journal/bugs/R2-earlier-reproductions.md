# R2: The reproductions of the bugs of ae3bbdf, played again

**State:** none shows its bug.

**Found by** the check that earlier bugs have stayed fixed.

All 161 scripts ran on a build from just before 6214a3b9, two at a time on three cores of an overloaded host. 151 held. Ten did not reach their situation,
because the product has changed around them. Six of those held once a copy had been mended. The other four name a setting, a request or a file of ae3bbdf.

| bug | why the script does not get there | mended | the test that covers it |
| --- | --- | --- | --- |
| L9, a sink in `pg_temp` | A secured cluster checks the database's certificate, and the URL names no authority. | Held, with `sslrootcert`. | `tests/test_postgres.py::test_no_run_makes_a_table_that_hides_another` |
| S1, a forged digest | The same. | Held, with `sslrootcert`. | `tests/test_caches.py::test_a_constant_that_is_made_to_collide_does_not_take_the_place_of_another` |
| L13, the embedded catalog empties itself | Since its fix, the script's hand-made write does not make the catalog set its file aside. That was not traced further. | | `the_incarnation_outlasts_an_error_only_if_every_write_does` in `crates/catalog/src/embedded/table.rs` |
| W36, a setting fails a run | The rule `prune-rule-columns` cannot be switched off, and `up` refuses the name. | | `tests/test_errors.py::test_no_switch_decides_whether_damage_is_noticed` |
| W53, the console's next page | It reads the visible text of cells, which the console hides while a page loads. | Held, reading the cells' contents. | `tests/test_console.py::test_paging_skips_no_row_where_a_worker_cuts_pages_short` |
| H1, `why` and a stalled disk | `why` searches the newest 1,000 versions, and the row is in version 5. | Held, with `--from 1`. | `tests/faults/test_stalled_disks.py::test_the_next_epoch_and_readers_do_without_a_stalled_disk` |
| H5, a sink writer that cannot read a record | It spoils a file in `records-*`. The mirrors have replaced those. H5's other two scripts held. | | `tests/faults/test_half_dead.py::test_a_sink_writer_that_reaches_no_saved_rows_is_replaced` |
| H8, one unreadable file | It spoils `records/witness-state`, which the mirrors have replaced too. | | `tests/faults/test_forgetful_catalog.py::test_the_first_worker_cannot_read_its_disk_and_the_others_name_it_until_it_is_forgotten` |
| H23, a removed input | Its control must fail, but a folder with only a README counts as a missing mount, so it pauses. | Held, with a Parquet file as the neighbour. | `tests/faults/test_inputs.py::test_a_run_waits_and_says_why_while_no_machine_has_its_mount` |
| O1, queued runs in an outage | None of its eight runs is queued. | Held, with 40 runs of ten times the size. | `tests/faults/test_pauses.py::test_runs_that_have_not_begun_name_an_outage_and_not_the_queue` |
