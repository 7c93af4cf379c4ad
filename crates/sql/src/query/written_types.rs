//! The types that DataFusion would read as others than were written. It asks about each, also inside lists and structs.

use std::{collections::HashMap, sync::Arc};

use arrow::datatypes::{DECIMAL256_MAX_PRECISION, DataType, Field, FieldRef, TimeUnit};
use datafusion_common::{Result, plan_err};
use datafusion_expr::planner::TypePlanner;
use datafusion_sql::sqlparser::ast::{self, ExactNumberInfo, TimezoneInfo};

/// A key in a field's metadata.
const IN_FULL: &str = "baton.unit_is_written";
/// A field's name. Unlike metadata, it does not reach the column that a cast makes.
const WRITTEN: &str = "written";

#[derive(Debug)]
pub struct WrittenTypes;

impl TypePlanner for WrittenTypes {
    fn plan_type_field(&self, written: &ast::DataType) -> Result<Option<FieldRef>> {
        use ast::DataType::{Decimal, Numeric, Timestamp};
        match written {
            // DataFusion would take both numbers modulo 256 before it looks at them.
            Decimal(digits) | Numeric(digits) if !fits(digits) => {
                plan_err!("there is no type {written}: a decimal has at most {DECIMAL256_MAX_PRECISION} digits")
            }
            Timestamp(Some(9), zone) => {
                let zone = matches!(zone, TimezoneInfo::Tz | TimezoneInfo::WithTimeZone).then(|| "UTC".into());
                let field = Field::new("", DataType::Timestamp(TimeUnit::Nanosecond, zone), true);
                Ok(Some(Arc::new(field.with_metadata(HashMap::from([(IN_FULL.to_owned(), String::new())])))))
            }
            Timestamp(None, TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => {
                Ok(Some(Arc::new(Field::new(WRITTEN, DataType::Timestamp(TimeUnit::Nanosecond, None), true))))
            }
            _ => Ok(None),
        }
    }
}

/// Whether the target of a cast was written as `TIMESTAMP`, and is not one that coercion chose.
pub fn is_written(target: &Field) -> bool {
    target.name() == WRITTEN
}

/// Whether it was written as `TIMESTAMP(9)`, and not as `TIMESTAMP`.
pub fn is_written_in_full(field: &Field) -> bool {
    field.metadata().contains_key(IN_FULL)
}

fn fits(digits: &ExactNumberInfo) -> bool {
    let most = u64::from(DECIMAL256_MAX_PRECISION);
    match *digits {
        ExactNumberInfo::None => true,
        ExactNumberInfo::Precision(precision) => precision <= most,
        ExactNumberInfo::PrecisionAndScale(precision, scale) => precision <= most && scale.unsigned_abs() <= most,
    }
}
