//! A column whose type was inferred from texts, or stands in for a database's, and may not be the one that is meant.

use std::{
    fmt,
    hash::{Hash, Hasher},
    net::IpAddr,
    sync::Arc,
};

use arrow::array::ArrayRef;
use serde::{Deserialize, Serialize};

/// Between a [`Doubt::file`] and the run that has read it. A doubt is in messages, whose form is fixed.
const OF_RUN: &str = "` of the run `";
/// After the type in a [`Doubt::file`], if the column has other texts too.
const MIXED: &str = " (here mixed with other texts)";
/// After a [`Doubt::file`], if the column has a text such as `NULL` or `NA`.
const PLACEHOLDERS: &str = " (with placeholders)";
/// The type in a [`Doubt::file`], if it is a Parquet file's and not a database's.
const ORDERED_CATEGORY: &str = "an ordered category";

/// Why a column's type is in doubt. That stops only a workflow whose answer the type could change.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Doubt {
    /// The column's name.
    pub column: String,
    /// The first file that gives cause for it, or else its type in a database.
    pub file: String,
    /// What else the column may hold.
    pub suspicion: Suspicion,
    /// The first kind of comparison that could go wrong. See [`Doubt::refuses`].
    pub refused: Option<Comparison>,
    /// A value in that file, and the option under which it would be read. Both are dropped before a run is stored.
    /// A row of totals has no option, but its fields, in JSON.
    pub quoted: Option<(String, String)>,
}

/// What a column may really hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Suspicion {
    /// It is text, and most of its values look like numbers.
    Numbers,
    /// It is text, and most of its values look like dates or times.
    Dates,
    /// It is text for want of any value.
    NoValue,
    /// It has numbers that are spelt in several ways, so different codes may have become equal.
    Codes,
    /// It has the label of a row that sums up the others, or its own name in a repeated header.
    Totals,
    /// It has the texts of a database's type that compares in a way of its own, such as an enum.
    OwnOrder,
    /// It has a database's texts in which capitals or accents do not count, not even for patterns and functions.
    Caseless,
    /// It has the texts of a database's `uuid`, which has other spellings there.
    Uuids,
    /// The same for `inet`, which is written without the mask of a single host.
    Hosts,
    /// The same for `cidr`, which is always written with a mask.
    Networks,
    /// The same for `macaddr`.
    Macs,
    /// It has a database's `char(n)` without the padding, or its `text`, which keeps its own.
    Padded,
}

/// The ways in which a query may compare a column's values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Comparison {
    /// Whether they equal each other.
    Grouping,
    /// Whether they equal other values.
    Equality,
    /// With a value of another type, to which they are cast.
    Conversion,
    /// Which is greater.
    Order,
}

impl Doubt {
    /// About a Parquet file's `column` whose categories are not in the order of their texts.
    pub fn of_ordered_category(column: String) -> Self {
        let (suspicion, refused) = (Suspicion::OwnOrder, Some(Comparison::Order));
        Self { column, file: ORDERED_CATEGORY.into(), suspicion, refused, quoted: None }
    }

    /// Whether it is about such a column.
    pub fn is_of_ordered_category(&self) -> bool {
        self.suspicion == Suspicion::OwnOrder && self.file.starts_with(ORDERED_CATEGORY)
    }

    /// Whether such a comparison could give another result with the type that is meant.
    pub fn refuses(&self, comparison: Comparison) -> bool {
        // Whoever asks which number is greater does not take them for codes.
        self.refused.is_some_and(|first| first <= comparison)
            && (self.suspicion != Suspicion::Codes || comparison <= Comparison::Equality)
            // The other run may have left the odd values out.
            && !(comparison == Comparison::Conversion && self.is_passed_on())
    }

    /// The doubt about a `column` of this `run`'s output that has these values. A row of totals was that run's to deal with.
    pub fn passed_on(&self, run: &str, column: &str) -> Option<Self> {
        let is_named = self.is_certain() || self.is_passed_on();
        let file = if is_named { self.file.clone() } else { format!("{}{OF_RUN}{run}", self.file) };
        (self.suspicion != Suspicion::Totals).then(|| Self { column: column.into(), file, ..self.clone() })
    }

    /// Whether it is about texts such as `9 days 02:00:00` or `2026-9`, which are sound until a query orders them.
    pub fn is_about_order(&self) -> bool {
        self.suspicion == Suspicion::Dates && self.refused == Some(Comparison::Order)
    }

    /// Whether it is about a file that another run has read.
    pub fn is_passed_on(&self) -> bool {
        self.file.contains(OF_RUN)
    }

    /// The doubt about a column that has these values and other texts, as from a `UNION`.
    pub fn mixed(&self) -> Self {
        Self { file: format!("{}{MIXED}", self.file), ..self.clone() }
    }

    /// Whether it is about such a column.
    pub fn is_mixed(&self) -> bool {
        self.has_spellings() && self.file.ends_with(MIXED)
    }

    /// The doubt about a column that also has texts which may stand for NULL.
    pub fn with_placeholders(self) -> Self {
        Self { file: self.file + PLACEHOLDERS, ..self }
    }

    /// Whether it is about such a column. Another run may have left them out.
    pub fn has_placeholders(&self) -> bool {
        self.file.ends_with(PLACEHOLDERS)
    }

    /// Whether it comes from a database's type, and not from a guess.
    pub fn is_certain(&self) -> bool {
        matches!(self.suspicion, Suspicion::OwnOrder | Suspicion::Caseless | Suspicion::Padded) || self.has_spellings()
    }

    /// Whether the database takes several texts for one of its values.
    pub fn has_spellings(&self) -> bool {
        matches!(self.suspicion, Suspicion::Uuids | Suspicion::Hosts | Suspicion::Networks | Suspicion::Macs)
    }

    /// Whether the column has no such text, though the database may take it for one of its values.
    pub fn is_misspelt(&self, constant: &str) -> bool {
        let digits = constant.bytes().filter(u8::is_ascii_hexdigit).count();
        if !may_be_spelling(constant) {
            return false;
        }
        let has_groups = |separator: char, lengths: &[usize]| {
            constant == constant.to_lowercase() && constant.split(separator).map(str::len).eq(lengths.iter().copied())
        };
        let (host, mask) = constant.split_once('/').map_or((constant, None), |(host, mask)| (host, Some(mask)));
        let address = host.parse::<IpAddr>().ok().filter(|it| it.to_string() == host);
        match self.suspicion {
            Suspicion::Uuids => digits == 32 && !has_groups('-', &[8, 4, 4, 4, 12]),
            Suspicion::Macs => digits == 12 && !has_groups(':', &[2; 6]),
            Suspicion::Hosts => address.is_none_or(|it| mask == Some(if it.is_ipv4() { "32" } else { "128" })),
            Suspicion::Networks => address.is_none() || mask.is_none(),
            _ => false,
        }
    }

    /// The same for a text of a row, which may be anything: the database does take it for a value.
    pub fn is_other_spelling(&self, text: &str) -> bool {
        let is_address = || {
            let (host, mask) = text.split_once('/').map_or((text, None), |(host, mask)| (host, Some(mask)));
            let octets = if mask.is_some() { 1..=4 } else { 4..=4 };
            let is_dotted =
                octets.contains(&host.split('.').count()) && host.split('.').all(|it| it.parse::<u8>().is_ok());
            (is_dotted || host.parse::<IpAddr>().is_ok()) && mask.is_none_or(|it| it.parse::<u8>().is_ok())
        };
        // Among other texts, bare digits may well be a digest or a phone number.
        let separators = text.matches(['.', ':', '-']).count();
        let is_clear = !self.is_mixed()
            || match self.suspicion {
                Suspicion::Macs => separators >= 5 || text.split('.').map(str::len).eq([4; 3]),
                _ => separators >= 3 || text.contains("::"),
            };
        is_clear
            && self.is_misspelt(text)
            && (matches!(self.suspicion, Suspicion::Uuids | Suspicion::Macs) || is_address())
    }

    /// The reason, as a clause.
    pub fn cause(&self) -> String {
        let (column, file) = (&self.column, self.file.replace(PLACEHOLDERS, ""));
        let value = self.quoted.as_ref().map_or("an odd value".into(), |(value, _)| format!("`{value}`"));
        match self.suspicion {
            _ if self.is_of_ordered_category() => {
                format!("`{column}` is read as text, but was written as {ORDERED_CATEGORY}, with an order of its own")
            }
            Suspicion::Numbers => format!("`{column}` seems to hold numbers, but is text because `{file}` has {value}"),
            Suspicion::Dates if self.is_about_order() => {
                format!("`{column}` seems to hold quantities or months, but is text because `{file}` has {value}")
            }
            Suspicion::Dates => {
                format!("`{column}` seems to hold dates or times, but is text because `{file}` has {value}")
            }
            Suspicion::Totals if self.quoted.is_some() => {
                format!("`{file}` {}", odd_row(value.trim_matches('`'), column))
            }
            Suspicion::NoValue if self.quoted.is_some() => {
                format!("`{column}` has only {value} in `{file}`, so its type is not known")
            }
            Suspicion::NoValue => format!("`{column}` has no value in `{file}`, so its type is not known"),
            Suspicion::Codes => {
                format!("`{column}` is read as numbers, but `{file}` has {value} among other spellings, as codes do")
            }
            Suspicion::Totals => format!("`{file}` seems to have a row of totals, with {value} in `{column}`"),
            Suspicion::OwnOrder
            | Suspicion::Caseless
            | Suspicion::Uuids
            | Suspicion::Hosts
            | Suspicion::Networks
            | Suspicion::Macs
            | Suspicion::Padded => {
                format!("`{column}` is read as text, which does not compare as its type {file} does in PostgreSQL")
            }
        }
    }

    /// What settles it.
    pub fn hint(&self) -> String {
        let declared = |data_type: &str| format!("`columns: {{{}: {data_type}}}`", self.column);
        let (text, number) = (declared("VARCHAR"), declared("DOUBLE"));
        let option = match (self.suspicion, &self.quoted) {
            (Suspicion::Totals, _) => {
                return format!(
                    "remove that row, or leave it out with WHERE in every query and subquery; to keep it, ask for its label there, or if it is no sum give the input {text}"
                );
            }
            _ if self.is_of_ordered_category() => {
                return format!("rank it with CASE, or write `{} || ''` if its text is meant", self.column);
            }
            (Suspicion::Uuids, _) => return "write the constant in small letters, with its four hyphens".into(),
            (Suspicion::Macs, _) => return "write the constant in small letters, with its five colons".into(),
            (Suspicion::Hosts | Suspicion::Networks, _) => {
                return format!(
                    "spell a constant as PostgreSQL writes it: a host has a mask as a cidr, and none as an inet. Or write `{} || ''` if its text is meant, or read a view that converts it",
                    self.column
                );
            }
            (Suspicion::OwnOrder | Suspicion::Caseless | Suspicion::Padded, _) => {
                return format!("write `{} || ''` if its text is meant, or read a view that converts it", self.column);
            }
            _ if self.is_about_order() && !self.is_passed_on() => {
                return format!("convert it in a step; or beside the input's `path`, give {text} if it is text");
            }
            _ if self.is_passed_on() => {
                return "CAST it, or declare its type under `columns` in that run's workflow".into();
            }
            (Suspicion::Codes, _) | (Suspicion::NoValue, None) => number,
            (Suspicion::NoValue, Some((_, option))) => format!("{number} and {option}"),
            (_, Some((_, option))) => option.clone(),
            (Suspicion::Numbers, None) => "`nulls` or `decimal` under `csv`".into(),
            (Suspicion::Dates, None) => "`date_format` or `nulls` under `csv`".into(),
        };
        format!("beside the input's `path`, give {option}; or {text} if it is text")
    }
}

/// Whether the text has only the characters of a `uuid` or an address.
pub fn may_be_spelling(text: &str) -> bool {
    text.contains(|it: char| it.is_ascii_hexdigit())
        && text.chars().all(|it| it.is_ascii_hexdigit() || ".:/-{}".contains(it))
}

/// What a survey has seen of an undeclared column, beyond its type. Later batches and refreshes are held against it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Habit {
    /// It is text because of so many words, and has no number, date or code. One word counts once, however often it comes.
    Words(u64),
    /// It is a stream's `DOUBLE`.
    Decimals {
        /// As a set of bits: how many decimals those numbers have that end with a zero.
        padded: u64,
        /// By the decimals that numbers need, how many they have, as a set of bits.
        by_need: Vec<u64>,
    },
    /// It has a whole number that no `DOUBLE` holds, or a time that nanoseconds do not reach.
    Extreme,
}

/// What is known of a row that sums up others, or repeats the header.
pub struct TotalsRow {
    /// Empty if it has none.
    pub label: String,
    /// The positions of some of its input's columns, each with one value.
    pub values: Vec<(usize, ArrayRef)>,
}

/// Asks a workflow about a row of one of its inputs.
#[derive(Clone)]
pub struct TotalsTest {
    /// Tells the workflow and the input from any others.
    pub key: (u128, usize),
    /// Whether a result would count the row.
    pub is_counted: Arc<dyn Fn(&TotalsRow) -> bool + Send + Sync>,
}

impl PartialEq for TotalsTest {
    fn eq(&self, other: &Self) -> bool {
        self.key == other.key
    }
}

impl Eq for TotalsTest {}

impl Hash for TotalsTest {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.key.hash(state);
    }
}

impl fmt::Debug for TotalsTest {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.key.fmt(formatter)
    }
}

/// What is said of a file that has a row with this `label`. See [`Suspicion::Totals`].
pub fn odd_row(label: &str, column: &str) -> String {
    let is_header = label.trim_matches(['\u{feff}', '"']) == column;
    let what = if is_header { "repeat its header" } else { "have a row of totals" };
    let label = if label.is_empty() { "NULL".into() } else { format!("`{label}`") };
    format!("seems to {what}, with {label} in `{column}`")
}
