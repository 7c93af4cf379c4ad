//! Checks that a quoted field ends with its closing quote, and notes which fields are quoted.
//!
//! The parser would go on with the field instead. Then a quote that was left open is closed by the next one in the file,
//! and all the rows between the two become one text.

pub(super) struct Quoting {
    delimiter: u8,
    place: Place,
    /// The positions of the current record's quoted fields, ascending.
    quoted: Vec<usize>,
}

/// Where in a field the bytes so far have ended.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Place {
    FieldStart,
    /// In a field that does not begin with a quote, where a quote is a character like any other.
    Unquoted,
    Quoted,
    /// After a quote in a quoted field, which either ends the field or is the first of a pair.
    AfterQuote,
}

impl Quoting {
    pub fn new(delimiter: u8) -> Self {
        Self { delimiter, place: Place::FieldStart, quoted: Vec::new() }
    }

    pub fn begin_record(&mut self) {
        self.place = Place::FieldStart;
        self.quoted.clear();
    }

    /// Takes the next bytes, which begin in `field`. An error is the position of one that may not follow a closing quote.
    pub fn follow(&mut self, bytes: &[u8], mut field: usize) -> Result<(), usize> {
        let is_plain = self.place != Place::AfterQuote && !bytes.contains(&b'"');
        // Without any quote, only the last byte matters.
        let first = if is_plain { bytes.len().saturating_sub(1) } else { 0 };
        self.place = (first..bytes.len()).try_fold(self.place, |place, at| {
            Ok(match (place, bytes[at]) {
                (Place::Quoted, b'"') => Place::AfterQuote,
                (Place::Quoted, _) | (Place::AfterQuote, b'"') => Place::Quoted,
                (Place::FieldStart, b'"') => {
                    self.quoted.push(field);
                    Place::Quoted
                }
                (_, byte) if byte == self.delimiter || matches!(byte, b'\r' | b'\n') => {
                    field += 1;
                    Place::FieldStart
                }
                (Place::AfterQuote, _) => return Err(at),
                (Place::FieldStart | Place::Unquoted, _) => Place::Unquoted,
            })
        })?;
        Ok(())
    }

    pub fn has_quotes(&self) -> bool {
        !self.quoted.is_empty()
    }

    pub fn is_quoted(&self, field: usize) -> bool {
        self.quoted.binary_search(&field).is_ok()
    }
}
