//! Types that PostgreSQL tells apart, and that are one type in a plan.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, ListArray, StringArray};

/// Decides how an integer is divided, and how a text is compared. Like a type, it stays with a value in every column.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Subtype {
    /// The plan's type says it all. A text is a `text`, whose trailing spaces always count.
    #[default]
    Plain,
    /// It is an integer only because `floor` and its kin keep the type of one.
    Rounded,
    /// NULL, or a text between quotes. Either takes the type of the values beside it.
    Untyped,
    /// An input's text, which becomes a `char` where it is compared with one.
    Varchar,
    /// A `char`, with its width if all values have the same. It is held without its trailing spaces.
    Char(Option<u32>),
}

impl Subtype {
    /// That of `text`, `bpchar` or `character(n)`.
    pub fn named(name: &str) -> Self {
        let width = || name.strip_prefix("character(")?.split(')').next()?.parse().ok();
        if name.starts_with("text") { Self::Plain } else { Self::Char(width()) }
    }

    /// PostgreSQL's name for a `char` of this `width`.
    pub fn name_of_char(width: Option<u32>) -> String {
        width.map_or("bpchar".into(), |width| format!("character({width})"))
    }

    /// Whether it is a `char` of any width.
    pub fn is_char(self) -> bool {
        matches!(self, Self::Char(_))
    }
}

/// Texts, or lists of them, as a `char` holds them. Any other values stay as they are.
pub fn unpadded(values: &ArrayRef) -> ArrayRef {
    if let Some(lists) = values.as_list_opt::<i32>() {
        let (item, offsets, items, nulls) = lists.clone().into_parts();
        return Arc::new(ListArray::new(item, offsets, unpadded(&items), nulls));
    }
    let Some(texts) = values.as_string_opt::<i32>() else { return values.clone() };
    Arc::new(StringArray::from_iter(texts.iter().map(|text| Some(text?.trim_end_matches(' ')))))
}
