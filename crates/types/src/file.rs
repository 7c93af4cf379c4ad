//! Values on their way into a Parquet file, and the Arrow schemas in its footer.

use std::{panic::catch_unwind, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, AsArray},
    compute::{CastOptions, cast_with_options},
    datatypes::{DataType, Date32Type, Date64Type, Schema, Time32MillisecondType, Time32SecondType, TimeUnit},
    error::ArrowError,
    ipc::{convert::try_fb_to_schema, root_as_message_with_opts},
};
use base64::{Engine, prelude::BASE64_STANDARD};
use flatbuffers::VerifierOptions;

use crate::convert_leaves;

/// Where an output file's footer has the columns' types in the plan, if the file has other types.
pub const PLAN_SCHEMA_KEY: &str = "baton:schema";

/// Converts a column from its type in a plan to that from [`in_file`](crate::in_file), or back. A value that does not
/// fit is an error.
pub fn convert_for_file(array: &ArrayRef, wanted: &DataType) -> Result<ArrayRef, ArrowError> {
    const DAY_MS: i64 = 86_400_000;
    convert_leaves(array, wanted, &|leaf, wanted| {
        let misfit = |value: i64| ArrowError::CastError(format!("{value} is out of the range of {wanted}"));
        Ok(match (leaf.data_type(), wanted) {
            // Arrow's own cast rounds towards 1970, which is the wrong day before it.
            (DataType::Date64, DataType::Date32) => {
                let day = |ms: i64| i32::try_from(ms.div_euclid(DAY_MS)).map_err(|_| misfit(ms));
                Arc::new(leaf.as_primitive::<Date64Type>().try_unary::<_, Date32Type, _>(day)?)
            }
            (DataType::Time32(TimeUnit::Second), _) => {
                let ms = |seconds: i32| seconds.checked_mul(1000).ok_or_else(|| misfit(seconds.into()));
                Arc::new(leaf.as_primitive::<Time32SecondType>().try_unary::<_, Time32MillisecondType, _>(ms)?)
            }
            _ => cast_with_options(leaf, wanted, &CastOptions { safe: false, ..CastOptions::default() })?,
        })
    })
}

/// Decodes a schema from a Parquet footer: an Arrow IPC message, in Base64.
pub fn decode_schema(encoded: &str) -> Result<Schema, String> {
    let bytes = BASE64_STANDARD.decode(encoded).map_err(|error| error.to_string())?;
    let message = match &bytes[..] {
        [0xff, 0xff, 0xff, 0xff, _, _, _, _, message @ ..] => message,
        message => message,
    };
    let decode = || {
        // Parts of a message can be shared, and are copied for each use.
        let limits = VerifierOptions { max_apparent_size: 16 << 20, max_tables: 100_000, ..Default::default() };
        let message = root_as_message_with_opts(&limits, message).map_err(|_| "it is no Arrow message")?;
        try_fb_to_schema(message.header_as_schema().ok_or("it is no schema")?).map_err(|error| error.to_string())
    };
    catch_unwind(decode).unwrap_or_else(|_| Err("it makes no sense".into()))
}
