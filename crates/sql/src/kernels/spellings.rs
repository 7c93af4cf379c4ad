//! A text that is compared with a database's `uuid` or address must be spelt as the database writes it.

use std::sync::Arc;

use arrow::{
    array::{AsArray, StringArray},
    compute::cast,
    datatypes::DataType,
};
use baton_types::Doubt;
use datafusion_common::exec_err;

use super::Kernel;

/// Gives its texts, and fails for one that the database would take for a value of the `column` with another text.
pub fn spelt_like(column: &Doubt) -> Kernel {
    let doubt = column.clone();
    Kernel::new(
        format!("spelt_like[{:?} {:?} {}]", doubt.suspicion, doubt.column, doubt.file),
        None,
        move |arguments| {
            let texts = cast(&arguments[0], &DataType::Utf8View)?;
            match texts.as_string_view().iter().flatten().find(|text| doubt.is_other_spelling(text)) {
                Some(text) => exec_err!(
                    "{}, so it cannot be compared with `{text:.60}`; convert that to PostgreSQL's spelling, as with `lower`, \
                 or write `{} || ''` if its text is meant",
                    doubt.cause(),
                    doubt.column
                ),
                None => Ok(arguments[0].clone()),
            }
        },
    )
}

/// Writes the 32 digits of a `uuid`, or the 12 of a `macaddr`, as the database does.
pub fn with_separators() -> Kernel {
    let write = |text: &str| {
        let mut digits = text.to_lowercase();
        digits.retain(|it| it.is_ascii_hexdigit());
        let (separator, places) =
            if digits.len() == 32 { ('-', &[20, 16, 12, 8][..]) } else { (':', &[10, 8, 6, 4, 2][..]) };
        places.iter().for_each(|&at| digits.insert(at.min(digits.len()), separator));
        digits
    };
    Kernel::new("with_separators", Some(DataType::Utf8), move |arguments| {
        let texts = cast(&arguments[0], &DataType::Utf8View)?;
        Ok(Arc::new(StringArray::from_iter(texts.as_string_view().iter().map(|text| text.map(write)))))
    })
}
