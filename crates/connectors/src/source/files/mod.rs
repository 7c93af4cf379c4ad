//! Inputs that are files: any [`Format`](format::Format), in any [`Store`].

mod names;

pub(crate) use self::names::join;
use super::{Decoder, Source, Survey, Wanted};
use crate::{
    File, InputError,
    error::Result,
    format,
    root::inside,
    snapshot::ITERATION,
    split::Piece,
    store::{Found, OpenFile, Stat, Store},
};

struct Files<S>(S);

/// For the list of sources.
pub(super) fn in_store(store: impl Store + 'static) -> Option<Result<Box<dyn Source>>> {
    Some(Ok(Box::new(Files(store))))
}

impl<S: Store> Source for Files<S> {
    fn list(&self, path: &str) -> Result<Vec<File>> {
        let first = path.replace(ITERATION, "1");
        let files = if path.contains(ITERATION) {
            let missing = "has no _SUCCESS file; a stream's first batch must be there at submission";
            self.list_batch(path, 1)?.ok_or_else(|| InputError::missing(&first, missing))?
        } else {
            self.files_at(&inside(path)?)?
        };
        let place = inside(&first)?;
        match files.first() {
            None => {
                let kinds = format::extensions(" or ");
                return Err(InputError::missing(&first, format!("holds no {kinds} file to take the columns from")));
            }
            // Whoever names one file means that file, wherever it is.
            Some(file) if file.path == place => {}
            Some(_) => self.check_outside_tables(&place)?,
        }
        Ok(files)
    }

    fn list_batch(&self, path: &str, iteration: u64) -> Result<Option<Vec<File>>> {
        let batch = inside(&path.replace(ITERATION, &iteration.to_string()))?;
        self.0.exists(&join(&batch, "_SUCCESS"))?.then(|| self.files_at(&batch)).transpose()
    }

    fn survey(&self, path: &str, files: &mut [File]) -> Result<Survey> {
        let first = files.first().ok_or_else(|| InputError::missing(path, "holds no file"))?;
        format::survey(names::format_of(&first.path)?, &self.0, files)
    }

    fn decode(&self, piece: &Piece, wanted: Wanted) -> Result<Box<dyn Decoder>> {
        format::decode(names::format_of(&piece.file.path)?, OpenFile::open(&self.0, &piece.file)?, piece, wanted)
    }

    fn store(&self) -> Option<&dyn Store> {
        Some(&self.0)
    }
}

impl<S: Store> Files<S> {
    /// The file at `path`, or the data files of that folder, by name. No store or format has a say in which they are.
    fn files_at(&self, path: &str) -> Result<Vec<File>> {
        let (paths, stats) = match self.0.find(path)? {
            Found::File(stat) => (vec![path.to_owned()], vec![stat]),
            Found::Folder(entries) => {
                let paths = names::data_files(path, entries)?;
                let stats = self.0.stat(path, &paths)?;
                (paths, stats)
            }
        };
        assert_eq!(paths.len(), stats.len(), "a store describes every file");
        let file = |(path, Stat { bytes, revision }): (String, Stat)| {
            Ok(File { layout: names::format_of(&path)?.layout(), path, bytes, revision })
        };
        paths.into_iter().zip(stats).map(file).collect()
    }

    /// Refuses a folder that lies inside a table with a log, such as one of its partitions. It may hold dead files too.
    fn check_outside_tables(&self, path: &str) -> Result<()> {
        let mut inner = path;
        while !inner.is_empty() {
            let (outer, name) = inner.rsplit_once('/').unwrap_or(("", inner));
            let refusal = |table| names::table_refusal(path, &format!("is inside `{outer}/`, which is {table}"));
            for (log, table) in names::LOGS {
                if !self.0.some_names_in(&join(outer, log))?.is_empty() {
                    return Err(refusal(table));
                }
            }
            let is_icebergs = |name: &String| name.ends_with(".metadata.json") || name.ends_with(".avro");
            if name == "data" && self.0.some_names_in(&join(outer, "metadata"))?.iter().any(is_icebergs) {
                return Err(refusal(names::ICEBERG));
            }
            inner = outer;
        }
        Ok(())
    }
}
