//! Functions that no query can name. The front end puts them around a cast or an operator that would go wrong alone.
//!
//! They run in the worker's own process, so each makes one pass over its arguments.

mod bytes;
mod decimals;
mod formats;
mod lambdas;
mod packed;
mod places;
mod quantiles;
mod texts;
mod times;

use std::{
    fmt,
    hash::{Hash, Hasher},
    sync::Arc,
};

use arrow::{
    array::{Array, ArrayRef, AsArray, Float64Array},
    datatypes::{DataType, Float64Type, Int64Type},
};
use baton_plan::{Expr, ExprKind};
use baton_types::{Style, formatter};
pub use bytes::{escaping, needs_escapes};
use datafusion_common::{Result, ScalarValue, exec_err};
use datafusion_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility};
pub use decimals::{distances, whole_quotients};
pub use formats::{as_strftime, strftime_formats};
pub use lambdas::{PARAMETERS, of_lambda};
pub use packed::{Packing, counts_by};
pub use places::places;
pub use quantiles::{interpolate, values_before};
pub use texts::{has_own_text, to_text, to_text_inside};
pub use times::{
    INTERVAL, durations_as_intervals, intervals_as_durations, intervals_inside, round_inside, round_timestamps,
    scale_spans, seconds_of_intervals,
};

use crate::{algebra::expr::constant_of, types::type_name};

type Compute = dyn Fn(&[ArrayRef]) -> Result<ArrayRef> + Send + Sync;

/// One such function. Its name must say all that it depends on, as two with one name count as the same.
pub struct Kernel {
    name: String,
    /// `None` stands for the type of the first argument.
    result: Option<DataType>,
    compute: Arc<Compute>,
    signature: Signature,
}

impl Kernel {
    fn new(
        name: impl Into<String>,
        result: Option<DataType>,
        compute: impl Fn(&[ArrayRef]) -> Result<ArrayRef> + Send + Sync + 'static,
    ) -> Self {
        let signature = Signature::variadic_any(Volatility::Immutable);
        Self { name: name.into(), result, compute: Arc::new(compute), signature }
    }

    /// Gives the type `wanted`. `convert` gets each leaf whose type is another there.
    fn of_leaves(name: &str, wanted: &DataType, convert: fn(&ArrayRef, &DataType) -> Result<ArrayRef>) -> Self {
        let wanted = baton_types::in_plan(wanted);
        Self::new(format!("{name}[{wanted}]"), Some(wanted.clone()), move |arguments| {
            Ok(baton_types::convert_leaves(&arguments[0], &wanted, &|leaf, to| Ok(convert(leaf, to)?))?)
        })
    }

    /// The call, for DataFusion's plan.
    pub fn call(self, arguments: Vec<datafusion_expr::Expr>) -> datafusion_expr::Expr {
        ScalarUDF::from(self).call(arguments)
    }

    /// The call, for ours. It is made at once if all arguments are constants, unless it fails.
    pub fn apply(self, arguments: Vec<Expr>) -> Expr {
        let constants: Option<Vec<_>> = arguments.iter().map(|it| constant_of(it)?.to_array().ok()).collect();
        let result = constants.and_then(|constants| (self.compute)(&constants).ok());
        if let Some(Ok(known)) = result.map(|result| ScalarValue::try_from_array(&result, 0)) {
            return Expr::literal(known);
        }
        self.of_rows(arguments)
    }

    /// The call, for ours, which is made only when there are rows.
    pub fn of_rows(self, arguments: Vec<Expr>) -> Expr {
        let data_type = self.result.as_ref().unwrap_or(&arguments[0].data_type).clone();
        Expr { kind: ExprKind::Function(Arc::new(self.into()), arguments), data_type }
    }
}

/// Gives the values for a column of the loop, and fails where its second argument says that `data_type` would cut one.
pub fn uncut(column: &str, data_type: &DataType) -> Kernel {
    let complaint = format!(
        "does not fit `{column}`, which `start` has made a {}; give it a wider type there, as with 1.0 for 1, more \
         places or TIMESTAMP(9), or round the value yourself with CAST",
        type_name(data_type)
    );
    Kernel::new(format!("uncut[{column} {data_type}]"), None, move |arguments| {
        match arguments[1].as_boolean().iter().position(|is_cut| is_cut == Some(true)) {
            Some(row) => exec_err!("{} {complaint}", formatter(&arguments[0], Style::Iso)?.value(row)),
            None => Ok(arguments[0].clone()),
        }
    })
}

/// Takes the cosines of some lists, and then those. DataFusion's is NULL for a list of zeros, which DuckDB divides by.
pub fn nan_for_zeros() -> Kernel {
    Kernel::new("nan_for_zeros", Some(DataType::Float64), |arguments| {
        let has_numbers = |lists: &ArrayRef, row| {
            let items = lists.as_list_opt::<i32>().filter(|it| it.is_valid(row)).map(|it| it.value(row));
            items.is_some_and(|items| !items.is_empty() && items.null_count() == 0)
        };
        let cosines = arguments[0].as_primitive::<Float64Type>().iter().enumerate();
        let of_zeros = |row| arguments[1..].iter().all(|lists| has_numbers(lists, row)).then_some(f64::NAN);
        Ok(Arc::new(Float64Array::from_iter(cosines.map(|(row, cosine)| cosine.or_else(|| of_zeros(row))))))
    })
}

/// Gives a computed `LIMIT` or `OFFSET`, unless it is negative.
pub fn row_count() -> Kernel {
    Kernel::new("row_count", None, |arguments| {
        match arguments[0].as_primitive::<Int64Type>().iter().flatten().find(|rows| *rows < 0) {
            Some(rows) => exec_err!("a LIMIT or OFFSET must not be negative, but is {rows}"),
            None => Ok(arguments[0].clone()),
        }
    })
}

impl ScalarUDFImpl for Kernel {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        Ok(self.result.as_ref().unwrap_or(&arguments[0]).clone())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let arguments = call.args.iter().map(|it| it.to_array(call.number_rows)).collect::<Result<Vec<_>>>()?;
        Ok((self.compute)(&arguments)?.into())
    }
}

impl fmt::Debug for Kernel {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(&self.name)
    }
}

impl PartialEq for Kernel {
    fn eq(&self, other: &Self) -> bool {
        self.name == other.name
    }
}

impl Eq for Kernel {}

impl Hash for Kernel {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.name.hash(state);
    }
}
