//! Inputs that are files: any [`Format`](format::Format), in any [`Store`].

mod names;

pub(crate) use self::names::join;
use super::{Decoder, Source, Survey, Wanted};
use crate::{
    File, InputError, InputSpec,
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
    fn list(&self, InputSpec { path, version, .. }: &InputSpec) -> Result<Vec<File>> {
        if version.is_some() {
            return Err(InputError::path(path, "is no table with versions; remove `version`"));
        }
        let first = path.replace(ITERATION, "1");
        let files = if path.contains(ITERATION) {
            let missing = "has no _SUCCESS file; a stream's first batch must be there at submission";
            self.batch_at(&inside(&first)?)?.ok_or_else(|| InputError::missing(&first, missing))?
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
            Some(_) => self.check_outside_tables(&place, "")?,
        }
        Ok(files)
    }

    fn list_batch(&self, path: &str, iteration: u64) -> Result<Option<Vec<File>>> {
        let batch = inside(&path.replace(ITERATION, &iteration.to_string()))?;
        let Some(files) = self.batch_at(&batch)? else { return Ok(None) };
        // Each look at a bucket is a request. It has no links, and the submission has looked at all that the batches share.
        let shared = match path.split_once(ITERATION).filter(|_| self.0.is_remote()) {
            Some((shared, _)) => self.0.locations(&inside(shared)?)?.concat(),
            None => String::new(),
        };
        self.check_outside_tables(&batch, &shared)?;
        Ok(Some(files))
    }

    fn survey(&self, spec: &InputSpec, files: &mut [File]) -> Result<Survey> {
        let first = files.first().ok_or_else(|| InputError::missing(&spec.path, "holds no file"))?;
        format::survey(names::format_of(&first.path)?, &self.0, spec, files)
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
                crate::listing::check(path, &entries)?;
                let paths = names::data_files(path, entries)?;
                let stats = self.0.stat(path, &paths)?;
                (paths, stats)
            }
        };
        assert_eq!(paths.len(), stats.len(), "a store describes every file");
        let file = |(path, Stat { bytes, revision, real_place }): (String, Stat)| {
            Ok(File { layout: names::format_of(&path)?.layout(), path, bytes, revision, real_place })
        };
        paths.into_iter().zip(stats).map(file).collect()
    }

    /// Refuses a folder that lies inside a table with a log, such as one of its partitions. It may hold dead files too.
    /// The table may be above the data root, or at the other end of a link. The folders that `checked` is in are passed over.
    fn check_outside_tables(&self, path: &str, checked: &str) -> Result<()> {
        for location in self.0.locations(path)? {
            let mut inner = location.as_str();
            while !inner.is_empty() {
                let (outer, name) = inner.rsplit_once('/').unwrap_or(("", inner));
                if !checked.is_empty() && checked.starts_with(outer) {
                    break;
                } else if let Some(table) = self.table_at(path, outer, name)? {
                    // What is above the data root is not for everyone to know, and may differ between machines.
                    let folder = outer.rsplit_once('/').map_or(outer, |(_, folder)| folder);
                    return Err(names::table_refusal(path, &format!("is inside `{folder}/`, which is {table}")));
                }
                inner = outer;
            }
        }
        Ok(())
    }

    /// The kind of table that is at `location`, if its folder `child` holds data of that table.
    fn table_at(&self, path: &str, location: &str, child: &str) -> Result<Option<&'static str>> {
        let names_in = |folder| self.0.some_names_at(path, &join(location, folder));
        for (log, table) in names::LOGS {
            if !names_in(log)?.is_empty() {
                return Ok(Some(table));
            }
        }
        // A bucket gives only the first names, which may all be those of manifests.
        let is_icebergs = |name: &String| {
            name.trim_end_matches(".gz").ends_with(".metadata.json") || (self.0.is_remote() && name.ends_with(".avro"))
        };
        Ok((child == "data" && names_in("metadata")?.iter().any(is_icebergs)).then_some(names::ICEBERG))
    }

    /// The files of a batch, if it is complete.
    fn batch_at(&self, batch: &str) -> Result<Option<Vec<File>>> {
        self.0.exists(&join(batch, "_SUCCESS"))?.then(|| self.files_at(batch)).transpose()
    }
}
