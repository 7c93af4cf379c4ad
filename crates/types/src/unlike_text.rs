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
