//! The table in a CSV file: its header and its rows, without the empty rows and columns that a spreadsheet saves.

use std::sync::Arc;

use arrow::datatypes::DataType;
use baton_types::CsvOptions;

use super::{
    column::Column,
    evidence::is_value,
    notation::Notation,
    numbers::Decimals,
    records::Records,
    sniff,
    text::{Text, without_empty_rows},
    values::Candidates,
};
use crate::{InputError, InputSpec, error::Result, format::columns::MAX_COLUMNS, objection::written, store::OpenFile};

/// The header, and all before it, is read again for each block of the file.
const MAX_HEADER_BYTES: u64 = 1 << 20;
/// No message advises to leave out more.
const MOST_FOOTER_LINES: u64 = 30;
const BYTE_ORDER_MARK: &[u8] = b"\xEF\xBB\xBF";

pub(super) struct Sheet {
    /// At the current row.
    pub records: Records,
    notation: Notation,
    /// For each field of a record, that of its column, if it has one of its own.
    own_notations: Vec<Option<Notation>>,
    /// Each column's name, and its position among a record's fields.
    pub columns: Vec<(String, usize)>,
    /// Whether it may have any.
    pub has_rows: bool,
    /// All fields of the header, and its line.
    header: Vec<String>,
    header_line: u64,
    /// Whether the rows end with a delimiter that the header lacks.
    has_closing_delimiter: bool,
    options: CsvOptions,
}

impl Sheet {
    /// Reads up to the end of the header.
    pub fn open(file: Arc<OpenFile>, InputSpec { csv: options, .. }: &InputSpec) -> Result<Self> {
        let (path, mut text) = (file.path.clone(), Text::new(file, options));
        text.take(BYTE_ORDER_MARK)?;
        (0..options.skip).try_for_each(|_| text.skip_line(MAX_HEADER_BYTES))?;
        let announced = announced_delimiter(&mut text)?;
        let unused = if options.decimal == Some(b',') { b';' } else { b',' };
        let delimiter = match options.delimiter.or(announced) {
            Some(known) => known,
            None => sniff::delimiter(&text, options)?.unwrap_or(unused),
        };
        let decimals = options.decimal.map_or(Decimals::Own { delimiter }, Decimals::Given);

        let mut records = Records::new(text, delimiter);
        records.next_line = Some(1 + options.skip + u64::from(announced.is_some()));
        let mut header = options.names.clone();
        if header.is_empty() {
            if !next_filled(&mut records)? {
                return Err(InputError::damaged(&path, "it has no header row"));
            } else if records.width() > MAX_COLUMNS || records.text.offset() > MAX_HEADER_BYTES {
                let problem = format!("its header has more than {MAX_COLUMNS} columns, or is over 1 MiB");
                return Err(InputError::unsupported(&path, format!("cannot be read: {problem}")));
            }
            header = records.fields()?.map(Into::into).collect();
        }
        let is_padded = header.len() > 1 && header[1..].iter().all(|name| name.starts_with(' '));
        let mut notation = Notation::new(options, decimals, is_padded);
        notation.is_between_commas = delimiter == b',' && options.decimal.is_none();
        let header = Vec::from_iter(header.iter().map(|name| notation.unpadded(name).trim().to_owned()));

        let mut first_row = Records::new(records.text.sample(), delimiter);
        first_row.next_line = records.next_line;
        let has_lone_nulls = header.len() == 1 && !first_row.text.ahead()?.is_empty();
        let outcome = next_filled(&mut first_row);
        let has_rows = outcome != Ok(false) || !records.text.is_all_read() || has_lone_nulls;
        let first_row = (outcome == Ok(true)).then_some(first_row);
        let has_closing_delimiter =
            first_row.as_ref().is_some_and(|row| row.width() == header.len() + 1 && row.is_blank_from(header.len()));
        // One column without a name is kept: that is how pandas and R write their index.
        let unnamed = header.iter().filter(|name| name.is_empty()).count();
        let columns = header.iter().cloned().zip(0..).filter(|(name, _)| !name.is_empty() || unnamed == 1).collect();
        let (header_line, options) = (records.line(), options.clone());
        let own_notations = header.iter().map(|name| notation.of_column(&options, name)).collect();
        let sheet = Self {
            records,
            notation,
            own_notations,
            columns,
            has_rows,
            header,
            header_line,
            has_closing_delimiter,
            options,
        };
        if sheet.options.names.is_empty() && sheet.header_is_row() {
            return Err(sheet.without_header());
        } else if let Some(row) = first_row.filter(|_| unnamed > 1)
            && row.fields()?.zip(&sheet.header).filter(|(field, name)| name.is_empty() && !field.is_empty()).count() > 1
        {
            let advice = sheet.if_header(row.line());
            return Err(row.damaged(format!("has values in columns that have no name; {advice}")));
        }
        Ok(sheet)
    }

    /// How this field of each record is written.
    #[inline]
    pub fn notation(&self, field: usize) -> &Notation {
        self.own_notations.get(field).and_then(Option::as_ref).unwrap_or(&self.notation)
    }

    fn header_is_row(&self) -> bool {
        // `NaN` and `inf` are numbers only beside another.
        let is_cell =
            |name: &String| self.notation.text(name).is_empty() || is_value(name) || Candidates::of(name).has_number();
        self.header.iter().all(is_cell) && self.header.iter().any(|name| is_value(name))
    }

    /// Whether what was taken for the header could be a row: it has a number, a date, a NULL, or another value of this type.
    pub fn header_may_have_cell(&self, of: &DataType) -> bool {
        let fits = |name: &String| is_value(name) || Column::new(name, of, true).push(name, &self.notation).is_some();
        self.options.names.is_empty() && self.header.iter().any(fits)
    }

    fn without_header(&self) -> InputError {
        let numbered = Vec::from_iter((1..=self.header.len()).map(|number| format!("column{number}")));
        let (own, skip) = self.renamed();
        let [as_row, as_header] = [(numbered, self.options.skip), (own, skip)]
            .map(|(names, skip)| written(&CsvOptions { names, skip, ..self.options.clone() }));
        let (line, first) = (self.header_line, self.header.iter().find(|it| !it.is_empty()).map_or("", String::as_str));
        let problem = format!(
            "has no header: line {line} has only numbers and dates, such as `{first:.60}`; beside the input's `path`, \
             write `csv: {as_row}`. If they are the columns' names, `csv: {as_header}`"
        );
        InputError::unsupported(&self.records.text.file.path, problem)
    }

    fn if_header(&self, line: u64) -> String {
        let options = written(&CsvOptions { skip: line.saturating_sub(1), ..self.options.clone() });
        format!("if it is the header, write `csv: {options}` beside the input's `path`")
    }

    /// R writes no name above its rows' labels.
    fn if_labelled(&self) -> String {
        let (names, skip) = self.renamed();
        let options =
            written(&CsvOptions { names: [vec!["row".into()], names].concat(), skip, ..self.options.clone() });
        format!("if the first column has no name, write `csv: {options}` beside the input's `path`")
    }

    /// For a record with too few fields.
    fn if_footer(&self) -> Result<String> {
        let mut rest = self.records.text.sample();
        let rest = rest.ahead()?;
        let rest = if self.options.skip_last == 0 { without_empty_rows(rest, self.options.delimiter) } else { rest };
        let lines = 1 + String::from_utf8_lossy(rest).lines().count() as u64;
        if !self.records.text.is_all_read() || lines > MOST_FOOTER_LINES {
            return Ok("add the fields that it lacks; only lines at the end can be left out, by `skip_last`".into());
        }
        let options = written(&CsvOptions { skip_last: self.options.skip_last + lines, ..self.options.clone() });
        Ok(format!("if it and all below it are no rows, write `csv: {options}` beside the input's `path`"))
    }

    /// The header with a number after each repeated name, and its line.
    pub fn renamed(&self) -> (Vec<String>, u64) {
        let mut seen = std::collections::HashMap::new();
        let numbered = |name: &String| match *seen.entry(name.clone()).and_modify(|count| *count += 1).or_insert(1) {
            count if count > 1 && !name.is_empty() => format!("{name}_{count}"),
            _ => name.clone(),
        };
        (self.header.iter().map(numbered).collect(), self.header_line.max(self.options.skip))
    }

    pub fn names(&self) -> Vec<&str> {
        self.columns.iter().map(|(name, _)| name.as_str()).collect()
    }

    /// For each field of a record, what `make` gives for its column's name.
    pub fn by_field<T>(&self, make: impl Fn(&str) -> Option<T>) -> Vec<Option<T>> {
        let mut made = Vec::from_iter(self.header.iter().map(|_| None));
        self.columns.iter().for_each(|(name, field)| made[*field] = make(name));
        made
    }

    /// Moves to the next row, if one begins before `end`.
    pub fn advance(&mut self, end: u64) -> Result<bool> {
        let header_width = self.header.len();
        while self.records.advance(end)? {
            let (records, width) = (&self.records, self.records.width());
            // An empty row means nothing, except that it is how a lone NULL is written.
            if records.is_blank_from(0) && (header_width, width) != (1, 1) {
                continue;
            } else if self.repeats_header()? {
                return Err(records.damaged("repeats the header; remove it, or keep the files that were joined apart"));
            }
            // A field too many is not let pass just for being empty: a delimiter in a text may have shifted the others.
            let fits = match self.has_closing_delimiter {
                true => width == header_width + 1 && records.is_blank_from(header_width),
                false => width <= header_width && self.header[width..].iter().all(String::is_empty),
            };
            if fits {
                return Ok(true);
            }
            let advice = match self.has_closing_delimiter {
                true => "the first row ends with one more delimiter, and this one does not".into(),
                false if width == header_width + 1 && records.line() == self.header_line + 1 && header_width > 1 => {
                    format!("a field with the `delimiter` in it needs quotes, or {}", self.if_labelled())
                }
                false if width > header_width => {
                    format!("a field with the `delimiter` in it needs quotes, or {}", self.if_header(records.line()))
                }
                false => self.if_footer()?,
            };
            return Err(records.damaged(format!("has {width} fields, and the header {header_width}; {advice}")));
        }
        Ok(false)
    }

    /// Where files were joined, it may come after a byte order mark.
    #[inline]
    fn repeats_header(&self) -> Result<bool> {
        let last = self.header.iter().rfind(|name| !name.is_empty()).map_or(&[][..], String::as_bytes);
        let contents = self.records.contents().trim_ascii_end();
        if !contents.strip_suffix(b"\"").unwrap_or(contents).ends_with(last) || self.records.width() < self.header.len()
        {
            return Ok(false);
        }
        let is_name = |(field, name): (&str, &String)| match field.strip_prefix('\u{feff}') {
            Some(field) => field.trim_matches('"').trim() == name,
            None => self.notation.unpadded(field).trim() == name,
        };
        Ok(self.records.fields()?.zip(&self.header).all(is_name))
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
