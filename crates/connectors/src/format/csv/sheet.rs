//! The table in a CSV file: its header and its rows, without the empty rows and columns that a spreadsheet saves.

use std::sync::Arc;

use super::{notation::Notation, numbers::Decimals, records::Records, sniff, text::Text};
use crate::{InputError, InputSpec, error::Result, format::columns::MAX_COLUMNS, store::OpenFile};

/// The header, and all before it, is read again for each block of the file.
const MAX_HEADER_BYTES: u64 = 1 << 20;
const BYTE_ORDER_MARK: &[u8] = b"\xEF\xBB\xBF";
const SKIP_ADVICE: &str =
    "if the header is not the first line, give the number of lines above it, as in `csv: {skip: 2}`";

pub(super) struct Sheet {
    /// At the current row.
    pub records: Records,
    pub notation: Notation,
    /// Each column's name, and its position among a record's fields.
    pub columns: Vec<(String, usize)>,
    header_width: usize,
    /// An empty row means nothing, except that it is how a lone NULL is written.
    keeps_empty_rows: bool,
    /// Whether the rows end with a delimiter that the header lacks.
    has_closing_delimiter: bool,
}

impl Sheet {
    /// Reads up to the end of the header.
    pub fn open(file: Arc<OpenFile>, InputSpec { csv: options, is_literal, .. }: &InputSpec) -> Result<Self> {
        let (path, mut text) = (file.path.clone(), Text::new(file, options.encoding.as_deref()));
        text.take(BYTE_ORDER_MARK)?;
        (0..options.skip).try_for_each(|_| text.skip_line(MAX_HEADER_BYTES))?;
        let announced = if *is_literal { Some(b',') } else { announced_delimiter(&mut text)? };
        let unused = if options.decimal == Some(b',') { b';' } else { b',' };
        let delimiter = options.delimiter.or(announced).or_else(|| sniff::delimiter(&text)).unwrap_or(unused);
        let decimals = options.decimal.map_or(Decimals::between(delimiter), Decimals::Given);

        let mut records = Records::new(text, delimiter);
        if !next_filled(&mut records)? {
            return Err(InputError::damaged(&path, "it has no header row"));
        } else if records.width() > MAX_COLUMNS || records.text.offset() > MAX_HEADER_BYTES {
            let problem = format!("cannot be read: its header has more than {MAX_COLUMNS} columns, or is over 1 MiB");
            return Err(InputError::unsupported(&path, problem));
        }
        let header = Vec::from_iter(records.fields()?);
        let is_padded = !is_literal && header.len() > 1 && header[1..].iter().all(|name| name.starts_with(' '));
        let notation = Notation::new(options, decimals, is_padded);
        let names = header.iter().map(|name| notation.unpadded(name).trim().to_owned());
        let (mut columns, header_width) = (Vec::from_iter(names.zip(0..)), header.len());

        let mut first_row = Records::new(records.text.sample(), delimiter);
        let first_row = next_filled(&mut first_row).is_ok_and(|is_there| is_there).then_some(first_row);
        let has_closing_delimiter =
            first_row.as_ref().is_some_and(|row| row.width() == header_width + 1 && row.is_blank_from(header_width));
        // One column without a name is kept: that is how pandas and R write their index.
        let unnamed = columns.iter().filter(|(name, _)| name.is_empty()).count();
        if let Some(row) = first_row.filter(|_| unnamed > 1)
            && row.fields()?.zip(&columns).filter(|(field, (name, _))| name.is_empty() && !field.is_empty()).count() > 1
        {
            return Err(row.damaged(format!("has values in columns that have no name; {SKIP_ADVICE}")));
        }
        columns.retain(|(name, _)| !name.is_empty() || unnamed == 1);
        let keeps_empty_rows = header_width == 1 || *is_literal;
        Ok(Self { records, notation, columns, header_width, keeps_empty_rows, has_closing_delimiter })
    }

    pub fn names(&self) -> Vec<&str> {
        self.columns.iter().map(|(name, _)| name.as_str()).collect()
    }

    /// For each field of a record, what `make` gives for its column's name.
    pub fn by_field<T>(&self, make: impl Fn(&str) -> Option<T>) -> Vec<Option<T>> {
        let mut made = Vec::from_iter((0..self.header_width).map(|_| None));
        self.columns.iter().for_each(|(name, field)| made[*field] = make(name));
        made
    }

    /// Moves to the next row, if one begins before `end`.
    pub fn advance(&mut self, end: u64) -> Result<bool> {
        let (records, header_width) = (&mut self.records, self.header_width);
        while records.advance(end)? {
            if records.is_blank_from(0) && !(self.keeps_empty_rows && records.width() == header_width) {
                continue;
            }
            // A field too many is not let pass just for being empty: a delimiter in a text may have shifted the others.
            let width = records.width();
            let fits = match self.has_closing_delimiter {
                true => width == header_width + 1 && records.is_blank_from(header_width),
                false => {
                    width <= header_width
                        && self
                            .columns
                            .iter()
                            .rev()
                            .take_while(|(_, field)| *field >= width)
                            .all(|(name, _)| name.is_empty())
                }
            };
            if fits {
                return Ok(true);
            }
            let advice = match self.has_closing_delimiter {
                true => "the first row ends with one more delimiter, and this one does not".into(),
                false => format!("a field with the `delimiter` in it needs quotes, and {SKIP_ADVICE}"),
            };
            return Err(records.damaged(format!("has {width} fields, and the header {header_width}; {advice}")));
        }
        Ok(false)
    }
}

/// Takes a line such as `sep=;`, which is written for Excel.
fn announced_delimiter(text: &mut Text) -> Result<Option<u8>> {
    let ([b's', b'e', b'p', b'=', sign, b'\r' | b'\n', ..]
    | [b'"', b's', b'e', b'p', b'=', sign, b'"', b'\r' | b'\n', ..]) = *text.ahead()?
    else {
        return Ok(None);
    };
    text.skip_line(u64::MAX).map(|()| Some(sign))
}

fn next_filled(records: &mut Records) -> Result<bool> {
    while records.advance(MAX_HEADER_BYTES + 1)? {
        if !records.is_blank_from(0) {
            return Ok(true);
        }
    }
    Ok(false)
}
