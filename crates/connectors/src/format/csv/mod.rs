//! CSV files: a header row, commas, and double quotes, inside which a line may break. An empty field is NULL.

mod narrow;
mod quoting;
mod records;
mod rows;
mod survey;
pub(super) mod values;

use std::sync::Arc;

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
        &[".csv"]
    }

    fn layout(&self) -> Layout {
        Layout::Records { cuts: Vec::new() }
    }

    fn survey(&self, opener: &Opener, _: &InputSpec, files: &mut [File]) -> Result<Survey> {
        let (schema, rows) = survey::survey(opener, files)?;
        Ok(Survey::new(schema, rows))
    }

    fn decode(&self, file: Arc<OpenFile>, piece: &Piece, wanted: Wanted) -> Result<Box<dyn Decoder>> {
        Ok(Box::new(rows::Rows::new(file, piece, wanted)?))
    }

    /// A header, a record and a batch each have a limit.
    fn is_bounded(&self) -> bool {
        true
    }
}
