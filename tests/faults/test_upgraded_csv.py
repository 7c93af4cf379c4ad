"""CSV streams that the release before has begun."""

from harness.queries import rows_of, write

from .test_upgrades import fleet_of, submit_and_fork_in_mid_upgrade, upgrade

TEXT = "paid;weight;seen\n1.250,50;0,5;04.03.2024 10:00:00.5\n2;1,250;04.03.2024 10:00:00.25\n"


def test_a_csv_stream_goes_on_unless_its_options_have_another_meaning(tmp_path, earlier):
    def feed(version, **options):
        # In the last batch `weight` does not show its decimal sign.
        text = TEXT.replace(";0,5;", ";1,500;") if version == 3 else TEXT
        batch = {f"{version}/a.csv": text, f"{version}/_SUCCESS": ""} if version else {}
        options = {"path": "{iteration}/", **options}
        return write(tmp_path, batch, "SELECT paid, weight FROM t", options, loop={"iterations": 3})

    with fleet_of(earlier, tmp_path) as fleet:
        plain = fleet.submit(*feed(1))
        changed = {
            "`%f`": fleet.submit(*feed(None, csv={"date_format": "%d.%m.%Y %H:%M:%S.%f"})),
            "a declared type": fleet.submit(*feed(None, columns={"paid": "REAL"})),
        }
        for run in (plain, *changed.values()):
            fleet.wait_for_version(run, 1)
        later, fork = submit_and_fork_in_mid_upgrade(fleet, *feed(None))
        feed(2)
        feed(3)
        for run in (plain, later):
            assert rows_of(fleet, run) == [(2, 1.25), (1250.5, 0.5)] * 2 + [(2, 1.25), (1250.5, 1.5)]
        assert rows_of(fleet, fork)[-4:] == rows_of(fleet, plain)[2:]
        for words, run in changed.items():
            assert fleet.wait_for_pause(run, words)["saved_version"] == 1


def test_only_a_column_of_fractions_stands_in_for_signs_that_are_not_on_record(tmp_path, earlier):
    sound = "paid;weight\n12,50;0,5\n", "paid;weight\n13,50;1,250\n"
    streams = {
        "tabs": [text.replace(";", "\t") for text in sound],
        "counts": ["lines;weight\n3;980.5\n", "lines;weight\n11,12;1,250\n"],
        "lists": ["lines;weight\n1,2;12,000\n", "lines;weight\n3,4;1,250\n"],
    }

    def feed(name, version):
        batch = {f"{version}/a.csv": streams[name][version - 1], f"{version}/_SUCCESS": ""}
        return write(tmp_path / name, batch, "SELECT weight FROM t", {"path": "{iteration}/"}, loop={"iterations": 2})

    with fleet_of(earlier, tmp_path) as fleet:
        runs = {name: fleet.submit(*feed(name, 1)) for name in streams}
        for run in runs.values():
            fleet.wait_for_version(run, 1)
        upgrade(fleet, fleet.workers)
        for name in streams:
            feed(name, 2)
        assert rows_of(fleet, runs.pop("tabs")) == [(0.5,), (1.25,)]
        for run in runs.values():
            assert "fraction or thousands" in fleet.wait_for_phase(run, "failed")["reason"]
