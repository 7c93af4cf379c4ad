//! CSV files: a header row, delimiters, and double quotes, inside which a line may break. An empty field is NULL.
//!
//! A file's `text` is cut into `records`, of which a `sheet` keeps the header and the rows. Its `notation` gives each
//! field the plain form that `values` can parse. A `survey` gathers `evidence` of each column's type.

mod cells;
mod column;
mod dates;
mod evidence;
mod gzip;
mod narrow;
mod notation;
mod numbers;
mod quoting;
mod records;
mod rows;
mod sheet;
mod signs;
mod sniff;
mod survey;
mod tally;
mod text;
mod twins;
mod values;

use std::sync::Arc;

pub use self::cells::csv_cells;
pub(crate) use self::column::{Column as TextColumn, misfit_of_text, parse_text, parse_texts, survey_texts};
use super::{Format, Opener};
use crate::{
    File, InputSpec,
    error::Result,
    file::Layout,
    source::{Decoder, Survey, Wanted},
    split::Piece,
    store::OpenFile,
};

pub(super) struct Csv;

impl Format for Csv {
    fn name(&self) -> &'static str {
        "CSV"
    }

    fn extensions(&self) -> &'static [&'static str] {
        &[".csv", ".tsv", ".csv.gz", ".tsv.gz"]
    }

    fn layout(&self) -> Layout {
        Layout::Records { cuts: Vec::new() }
    }

    fn survey(&self, opener: &Opener, spec: &InputSpec, files: &mut [File]) -> Result<Survey> {
        survey::survey(opener, spec, files)
    }

    fn decode(&self, file: Arc<OpenFile>, piece: &Piece, wanted: Wanted) -> Result<Box<dyn Decoder>> {
        Ok(Box::new(rows::Rows::new(file, piece, wanted)?))
    }

    /// A header, a record and a batch each have a limit.
    fn is_bounded(&self) -> bool {
        true
    }
}
