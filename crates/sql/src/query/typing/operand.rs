//! An expression together with its type, so that finding the types of a whole tree takes one pass.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DECIMAL256_MAX_PRECISION, DataType};
use datafusion_common::{DFSchemaRef, ScalarValue};
use datafusion_expr::{Expr, cast, lit};

use super::fractions::exact_part;
use crate::query::long_numbers::carried;

/// A `DOUBLE` constant with more digits before or after its point was not meant as a decimal, as `1e300` is not.
const MOST_WRITTEN_DIGITS: usize = 20;

pub struct Operand {
    pub expr: Expr,
    /// `Null` also if it has none, which coercion will report.
    pub data_type: DataType,
    pub origin: Origin,
    /// The columns that it can name, if it is an item of another query.
    pub schema: Option<DFSchemaRef>,
}

/// Why a number, or a list of numbers, has its type.
#[derive(Clone, Copy, PartialEq)]
pub enum Origin {
    /// It is a `DOUBLE` only because of constants such as `0.5`.
    Fractions,
    /// It is a decimal only because no integer holds both a `BIGINT` and a `BIGINT UNSIGNED`.
    Integers,
    /// It is an integer that `nullif` has compared with a float. A `/` of it asks for the fraction.
    BesideFloat,
    Other,
}

impl Operand {
    pub fn new(expr: Expr, data_type: DataType) -> Self {
        let is_fraction =
            data_type == DataType::Float64 && written_decimal(&expr).is_some() || exact_part(&expr).is_some();
        Self { expr, data_type, origin: if is_fraction { Origin::Fractions } else { Origin::Other }, schema: None }
    }

    pub fn constant(value: ScalarValue) -> Self {
        let data_type = value.data_type();
        Self::new(lit(value), data_type)
    }

    /// A small expression with the same type. A function's type may depend on a constant's value.
    pub fn stand_in(&self) -> Expr {
        match &self.expr {
            constant @ Expr::Literal(..) => constant.clone(),
            _ => cast(lit(ScalarValue::Null), self.data_type.clone()),
        }
    }

    pub fn cast(&mut self, to: DataType) {
        if self.data_type != to {
            *self = Self::new(cast(std::mem::take(&mut self.expr), to.clone()), to);
        }
    }

    pub fn text(&self) -> Option<&str> {
        self.expr.as_literal()?.try_as_str()?
    }

    pub fn is_whole(&self) -> bool {
        self.data_type.is_integer() || self.origin == Origin::Integers
    }
}

/// That of a list's items, and any other type as it is.
pub fn item_type(data_type: &DataType) -> &DataType {
    if let DataType::List(item) = data_type { item_type(item.data_type()) } else { data_type }
}

/// The decimal that a `DOUBLE` constant was written as.
pub fn written_decimal(expr: &Expr) -> Option<ScalarValue> {
    let Some(ScalarValue::Float64(Some(number))) = expr.as_literal() else { return decimal(&carried(expr)?) };
    let digits = if number.fract() == 0.0 { format!("{number}.0") } else { number.to_string() };
    decimal(&digits).filter(|_| digits.split(['-', '.']).all(|part| part.len() <= MOST_WRITTEN_DIGITS))
}

/// The narrowest decimal with these digits.
pub fn decimal(digits: &str) -> Option<ScalarValue> {
    let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
    let precision = u8::try_from(whole.trim_start_matches(['-', '+', '0']).len().max(1) + fraction.len()).ok()?;
    let (units, scale) = (format!("{whole}{fraction}"), fraction.len() as i8);
    match precision {
        ..=DECIMAL128_MAX_PRECISION => Some(ScalarValue::Decimal128(Some(units.parse().ok()?), precision, scale)),
        _ if precision > DECIMAL256_MAX_PRECISION => None,
        _ => Some(ScalarValue::Decimal256(Some(units.parse().ok()?), precision, scale)),
    }
}
