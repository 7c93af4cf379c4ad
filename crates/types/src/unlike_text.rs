//! An input's column that is read as text, though its source compares the values in a way of its own.

use serde::{Deserialize, Serialize};

/// What a workflow does with texts. A source that differs from text in one of these differs in the later ones too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum TextUse {
    /// It gives them to a pattern or a function.
    Search,
    /// It asks which are equal.
    Equality,
    /// It asks which is greater.
    Order,
}

impl TextUse {
    /// In ascending order.
    pub const ALL: [Self; 3] = [Self::Search, Self::Equality, Self::Order];

    /// As in "it cannot be ordered".
    pub fn done(self) -> &'static str {
        match self {
            Self::Search => "searched",
            Self::Equality => "compared",
            Self::Order => "ordered",
        }
    }

    /// What to write about a `column` of which this is the first refused use.
    pub fn advice(self, column: &str) -> String {
        let instead = if self == Self::Order { "rank it with CASE" } else { "convert it, as with `lower`" };
        format!("{instead}; or if its text is meant, write `{column} || ''`")
    }
}

/// One such column.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnlikeText {
    /// Its name.
    pub column: String,
    /// Its type in PostgreSQL. Without one, it is a file's ordered category.
    pub database_type: Option<String>,
    /// The first use for which its texts would give another answer.
    pub first_refused: TextUse,
}

impl UnlikeText {
    /// A file's `column` whose categories are not in the order of their texts.
    pub fn ordered_category(column: String) -> Self {
        Self { column, database_type: None, first_refused: TextUse::Order }
    }
}
