//! Inputs that are files: any [`Format`](format::Format), in any [`Store`].

mod assembled;
mod constants;
mod evolution;
mod glob;
mod names;
mod partitions;
mod shadowed;
mod tables;
mod walk;

use self::glob::Glob;
pub(crate) use self::{
    assembled::{constant_in, decode, position_in},
    constants::parse_constant,
    names::join,
};
use super::{
    Decoder, Source, Survey, Wanted, delta, iceberg,
    table::{self, Kind},
};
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
        let first = path.replace(ITERATION, "1");
        let place = inside(&first)?;
        let (top, files) = if path.contains(ITERATION) {
            let missing = "has no _SUCCESS file; a stream's first batch must be there at submission, as a folder";
            (place.as_str(), self.batch_at(&place)?.ok_or_else(|| InputError::missing(&first, missing))?)
        } else if iceberg::is_metadata(&place) {
            return Ok(Vec::new());
        } else if let Some(log) = delta::list(&self.0, &place)? {
            return Ok(log);
        } else {
            // A name that exists means itself, whatever characters it has.
            let (top, found, glob) = match self.0.find(&place) {
                Err(missing @ InputError::Missing { .. }) => {
                    let (top, glob) = Glob::parse(&place)?.ok_or(missing)?;
                    (top, self.0.find(top)?, Some(glob))
                }
                Ok(Found::Folder(entries)) if tables::is_readable(&self.0, &place, &entries)? => {
                    return Ok(Vec::new());
                }
                found => (place.as_str(), found?, None),
            };
            (top, self.files_at(top, found, glob.as_ref())?)
        };
        match files.first() {
            None => {
                let (holds, kinds) = (if top == place { "holds" } else { "matches" }, format::extensions(" or "));
                return Err(InputError::missing(&first, format!("{holds} no {kinds} file to take the columns from")));
            }
            _ if version.is_some() => {
                return Err(InputError::path(path, "is no table with versions; remove `version`"));
            }
            // Whoever names one file means that file, wherever it is.
            Some(file) if file.path == place => {}
            Some(_) => tables::check_outside(&self.0, top, "")?,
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
        tables::check_outside(&self.0, &batch, &shared)?;
        Ok(Some(files))
    }

    fn survey(&self, spec: &InputSpec, files: &mut Vec<File>) -> Result<Survey> {
        let path = inside(&spec.path)?;
        let Some(first) = files.first().filter(|file| !delta::is_in_log(file, &path)) else {
            let kind = match std::mem::take(files) {
                _ if iceberg::is_metadata(&path) => Some(Kind::Iceberg),
                log if log.is_empty() => table::kind_at(&self.0, &path)?,
                log => Some(Kind::Delta(log)),
            };
            let survey;
            (*files, survey) = match kind.ok_or_else(|| InputError::missing(&path, "holds no table"))? {
                Kind::Iceberg => iceberg::survey(&self.0, &path, spec)?,
                Kind::Delta(log) => delta::survey(&self.0, &path, spec, log)?,
            };
            return Ok(survey);
        };
        let mut survey = format::survey(names::format_of(&first.path)?, &self.0, spec, files)?;
        survey.shadowed = shadowed::survey(&format::Opener::Store(&self.0), spec, &survey.schema, files)?;
        partitions::add_columns(&mut survey, spec, files)?;
        Ok(survey)
    }

    fn decode(&self, piece: &Piece, wanted: Wanted) -> Result<Box<dyn Decoder>> {
        assembled::decode(OpenFile::open(&self.0, &piece.file)?, piece, wanted)
    }

    fn store(&self) -> Option<&dyn Store> {
        Some(&self.0)
    }
}

impl<S: Store> Files<S> {
    /// The file that was `found` at `path`, or the data files of that folder, by name. No store or format has a say in
    /// which they are.
    fn files_at(&self, path: &str, found: Found, glob: Option<&Glob>) -> Result<Vec<File>> {
        let listed = match found {
            Found::File(_) if glob.is_some() => Vec::new(),
            Found::File(stat) => vec![(path.to_owned(), stat)],
            Found::Folder(entries) => walk::data_files(&self.0, path, entries, glob)?,
        };
        let file = |(path, Stat { bytes, revision, real_place }): (String, Stat)| {
            let layout = names::format_of(&path)?.layout();
            Ok(File { real_place, ..File::new(path, bytes, revision, layout) })
        };
        let mut files = listed.into_iter().map(file).collect::<Result<Vec<_>>>()?;
        partitions::assign(path, &mut files)?;
        Ok(files)
    }

    /// The files of a batch, if it is complete.
    fn batch_at(&self, batch: &str) -> Result<Option<Vec<File>>> {
        self.0.exists(&join(batch, "_SUCCESS"))?.then(|| self.files_at(batch, self.0.find(batch)?, None)).transpose()
    }
}
