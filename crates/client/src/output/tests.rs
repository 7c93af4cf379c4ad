use std::{
    collections::BTreeMap,
    ffi::OsStr,
    ops::RangeInclusive,
    os::unix::{ffi::OsStrExt, fs::symlink},
    path::PathBuf,
    sync::Arc,
};

use arrow::{
    array::{ArrayRef, AsArray, Int64Array, RecordBatch},
    datatypes::Int64Type,
    ipc::writer::StreamWriter,
};
use baton_columns::{Batch, ipc};
use baton_protocol::{
    checkpoint::Place,
    view::{NamedTable, Phase, RunStatus, SavedVersion},
};
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;

use super::*;

fn table(name: &str, rows: usize) -> NamedTable {
    let column: ArrayRef = Arc::new(Int64Array::from_value(7, rows));
    let batch = RecordBatch::try_from_iter([("x", column)]).unwrap();
    let mut writer = StreamWriter::try_new(Vec::new(), &batch.schema()).unwrap();
    writer.write(&batch).unwrap();
    NamedTable { name: name.into(), arrow: writer.into_inner().unwrap().into() }
}

/// A sink's rows, in batches of at most 50,000.
fn batches(rows: usize) -> Vec<SinkBatch> {
    let batch = |offset: usize| {
        let batch = Batch::from_arrow(&ipc::decode(&table("q", 50_000.min(rows - offset)).arrow).unwrap());
        SinkBatch { offset: offset as u64, rows: batch.rows() as u64, place: Place::Inline(batch.encode()) }
    };
    (0..rows).step_by(50_000).map(batch).collect()
}

fn inline(_: usize, batches: &[(&Page, &SinkBatch)]) -> Fetched {
    let rows =
        |(_, batch): &(_, &SinkBatch)| if let Place::Inline(rows) = &batch.place { Some(rows.clone()) } else { None };
    Box::new(Vec::from_iter(batches.iter().filter_map(rows)).into_iter().map(Ok))
}

/// The state has a row in every version, and the sink in every third.
fn saved(version: Version) -> SavedVersion {
    let rows_in_every = |nth| usize::from(version.is_multiple_of(nth));
    SavedVersion { version, state: vec![table("s", rows_in_every(1))], sinks: vec![batches(rows_in_every(3))] }
}

fn page(uid: &str, versions: RangeInclusive<Version>) -> Page {
    let status = RunStatus {
        id: "run".into(),
        uid: uid.into(),
        name: "test".into(),
        owner: "me".into(),
        phase: Phase::Running,
        saved_version: *versions.end(),
        reason: None,
        reason_code: None,
        place: None,
        iterations: Some(100),
        oldest_version: 1,
        epoch: Some(1),
        coordinator: None,
        workers: vec![],
        submitted_at_ms: 0,
        began_at_ms: None,
        expected_end_ms: None,
        lag_ms: None,
        ended_at_ms: None,
        ended_by: None,
        converged: None,
        orders: 1,
        deliveries: vec![],
        unconfirmed: false,
        priority: false,
        settings: String::new(),
        parent: None,
    };
    let columns = EmptyTables { state: vec![table("s", 0)], sinks: vec![table("q", 0)] };
    Page { status, columns, holders: BTreeMap::new(), versions: versions.map(saved).collect() }
}

/// Does what `baton results` does when the run has saved `last`, and tells where it began.
fn fetch(root: &Path, last: Version) -> Version {
    let mut output = Output::open(root, "run").unwrap();
    let first = output.next_version();
    output.write(&[page("a", first..=last)], &inline).unwrap();
    output.finish().unwrap();
    first
}

fn files(folder: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.sort();
    paths
}

fn versions_in(folder: &Path) -> Vec<i64> {
    let read = |path| ParquetRecordBatchReaderBuilder::try_new(File::open(path).unwrap()).unwrap().build().unwrap();
    let batches = files(folder).into_iter().flat_map(read).map(Result::unwrap);
    batches.flat_map(|batch| batch.column(0).as_primitive::<Int64Type>().values().to_vec()).collect()
}

#[test]
fn a_table_without_rows_has_one_empty_file_and_can_grow_later() {
    let root = tempfile::tempdir().unwrap();
    let sink = root.path().join("sinks/q");
    fetch(root.path(), 1);
    assert_eq!(fetch(root.path(), 2), 2);
    assert_eq!((files(&sink).len(), versions_in(&sink)), (1, vec![]));
    assert_eq!(fetch(root.path(), 10), 3);
    assert_eq!(versions_in(&sink), [3, 6, 9]);
}

#[test]
fn a_forks_files_begin_with_its_first_version() {
    let root = tempfile::tempdir().unwrap();
    for versions in [91..=93, 94..=96] {
        let mut page = page("a", versions);
        page.status.parent = Some(baton_protocol::provenance::Parent { run: "parent".into(), version: 90 });
        Output::open(root.path(), "run").unwrap().write(&[page], &inline).unwrap();
    }
    let sink = root.path().join("sinks/q");
    let names = ["000000000091-000000000093.parquet", "000000000094-000000000096.parquet"];
    assert_eq!(files(&sink), names.map(|name| sink.join(name)));
    fs::remove_file(sink.join(names[0])).unwrap();
    assert!(Output::open(root.path(), "run").err().unwrap().to_string().contains("has lost the file with version 91"));
}

#[test]
fn carries_on_after_a_kill_between_two_tables() {
    for behind in ["sinks/q", "state/s"] {
        let root = tempfile::tempdir().unwrap();
        fetch(root.path(), 4);
        fetch(root.path(), 7);
        fs::remove_file(files(&root.path().join(behind)).pop().unwrap()).unwrap();
        assert_eq!(fetch(root.path(), 9), 5);
        assert_eq!(versions_in(&root.path().join("sinks/q")), [3, 6, 9]);
        assert_eq!(versions_in(&root.path().join("state/s")), Vec::from_iter(1..=9));
    }
}

#[test]
fn refuses_another_runs_folder_unless_it_is_replaced() {
    let root = tempfile::tempdir().unwrap();
    fetch(root.path(), 3);
    assert!(Output::open(root.path(), "other").is_err());
    assert!(Output::open(root.path(), "run").unwrap().write(&[page("b", 4..=4)], &inline).is_err());
    let mut output = Output::replacing(root.path()).unwrap();
    assert_eq!(output.next_version(), 1);
    output.write(&[page("b", 1..=1)], &inline).unwrap();
    assert_eq!(["sinks/q", "state/s"].map(|table| versions_in(&root.path().join(table))), [vec![], vec![1]]);
}

#[test]
fn an_earlier_output_stays_until_its_replacement_exists() {
    let root = tempfile::tempdir().unwrap();
    fetch(root.path(), 3);
    drop(Output::replacing(root.path()).unwrap());
    assert_eq!(fetch(root.path(), 6), 4);
    assert_eq!(versions_in(&root.path().join("sinks/q")), [3, 6]);
}

#[test]
fn any_bad_bit_in_the_folders_notes_gives_an_error_or_the_right_rows() {
    for note in [OWNER, PROGRESS] {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join(OWN).join(note);
        fetch(root.path(), 3);
        fetch(root.path(), 4);
        let sound = fs::read(&path).unwrap();
        for bit in 0..sound.len() * 8 {
            let mut damaged = sound.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            fs::write(&path, damaged).unwrap();
            let Ok(mut output) = Output::open(root.path(), "run") else { continue };
            if output.claim(&page("a", 5..=5)).is_ok() {
                let seen = Vec::from_iter(output.tables.iter().map(|table| table.progress().seen));
                assert!(matches!(seen[..], [3 | 4, 4]), "bit {bit} of {note}");
            }
        }
    }
}

#[test]
fn a_bad_bit_in_a_files_name_or_an_emptied_last_file_is_refused() {
    let root = tempfile::tempdir().unwrap();
    fetch(root.path(), 1);
    fetch(root.path(), 4);
    let folder = root.path().join("state/s");
    for sound in files(&folder) {
        let name = sound.file_name().unwrap().as_bytes();
        for bit in 0..sound.file_stem().unwrap().len() * 8 {
            let mut damaged = name.to_vec();
            damaged[bit / 8] ^= 1 << (bit % 8);
            let damaged = folder.join(OsStr::from_bytes(&damaged));
            if fs::rename(&sound, &damaged).is_ok() {
                assert!(Output::open(root.path(), "run").is_err(), "{damaged:?}");
                fs::rename(&damaged, &sound).unwrap();
            }
        }
    }
    assert_eq!(fetch(root.path(), 6), 5);
    File::create(files(&folder).pop().unwrap()).unwrap();
    assert!(Output::open(root.path(), "run").is_err());
}

/// Each part of the folder in turn becomes a link to another run's output, before the folder is opened or after.
#[test]
fn nothing_is_written_or_removed_through_a_link() {
    fn contents(path: &Path) -> Vec<(PathBuf, Vec<u8>)> {
        if path.is_dir() {
            return files(path).iter().flat_map(|path| contents(path)).collect();
        }
        vec![(path.to_owned(), fs::read(path).unwrap())]
    }
    let parts = ["sinks", "sinks/q", ".baton", ".baton/lock", ".baton/tmp", ".baton/run.json", ".baton/progress.json"];
    for (part, is_replaced, is_late) in parts.iter().flat_map(|part| (0..4).map(move |n| (part, n < 2, n % 2 == 0))) {
        let [root, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        fetch(root.path(), 3);
        fetch(root.path(), 5);
        fetch(other.path(), 2);
        fs::write(other.path().join(".baton/lock"), "precious").unwrap();
        let before = contents(other.path());
        let link = || {
            fs::rename(root.path().join(part), root.path().join("aside")).unwrap();
            symlink(other.path().join(part), root.path().join(part)).unwrap();
        };
        (!is_late).then(link);
        let opened = if is_replaced { Output::replacing(root.path()) } else { Output::open(root.path(), "run") };
        is_late.then(link);
        let _ = opened.and_then(|mut output| output.write(&[page("a", 1..=8)], &inline));
        assert_eq!(contents(other.path()), before, "{part}");
    }
}

#[test]
fn a_listed_table_outside_the_folder_is_refused() {
    let parent = tempfile::tempdir().unwrap();
    let (root, outside) = (parent.path().join("out"), parent.path().join("home"));
    fetch(&root, 3);
    for table in ["../home", "sinks/../../home", "sinks/..", outside.to_str().unwrap()] {
        let owner = serde_json::json!({"id": "run", "uid": "a", "tables": ["sinks/q", "state/s", table]});
        fs::write(root.join(OWN).join(OWNER), owner.to_string()).unwrap();
        assert!(Output::open(&root, "run").is_err() && Output::replacing(&root).is_err() && !outside.exists());
    }
}

#[test]
fn refuses_strange_files_and_a_lost_one() {
    let root = tempfile::tempdir().unwrap();
    fetch(root.path(), 3);
    fetch(root.path(), 6);
    fs::remove_file(&files(&root.path().join("state/s"))[0]).unwrap();
    assert!(Output::open(root.path(), "run").is_err());
    fs::remove_dir_all(root.path().join(OWN)).unwrap();
    assert!(Output::open(root.path(), "run").is_err());
}

#[test]
fn large_versions_keep_their_order_across_row_groups() {
    let root = tempfile::tempdir().unwrap();
    let mut page = page("a", 1..=3);
    page.versions.iter_mut().for_each(|saved| saved.sinks = vec![batches(100_000)]);
    assert_eq!(Output::open(root.path(), "run").unwrap().write(&[page], &inline).unwrap(), 300_000);
    assert_eq!(versions_in(&root.path().join("sinks/q")), [1, 2, 3].map(|version| vec![version; 100_000]).concat());
}

#[test]
fn a_version_whose_batches_stop_coming_leaves_no_file() {
    let root = tempfile::tempdir().unwrap();
    let mut page = page("a", 1..=1);
    page.versions[0].sinks = vec![batches(200_000)];
    let cut_short = |sink, batches: &[(&Page, &SinkBatch)]| inline(sink, &batches[..3]);
    assert!(Output::open(root.path(), "run").unwrap().write(&[page], &cut_short).is_err());
    assert!(files(&root.path().join("sinks/q")).is_empty());
    assert_eq!(Output::open(root.path(), "run").unwrap().next_version(), 1);
}
