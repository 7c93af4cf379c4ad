//! A model as a function of its features.

use std::{collections::HashSet, sync::Arc};

use arrow::{
    array::AsArray,
    datatypes::{DataType, Int64Type},
};
use baton_models::{Feature, Forest, Labels};
use baton_types::in_plan;
use datafusion_common::{Result, plan_err};
use datafusion_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDFImpl, Signature, Volatility};

use super::{
    Output, refusals, results,
    values::{ANY_INTEGER, bits_as_real, numbers, type_for},
};
use crate::types::type_name;

#[derive(Debug, PartialEq, Eq, Hash)]
pub(super) struct Predict {
    name: String,
    model: String,
    forest: Arc<Forest>,
    output: Output,
    signature: Signature,
}

impl Predict {
    pub fn new(model: &str, forest: Arc<Forest>, output: Output) -> Self {
        let (name, signature) = (output.function_of(model, &forest), Signature::user_defined(Volatility::Immutable));
        Self { name, model: model.into(), forest, output, signature }
    }
}

impl ScalarUDFImpl for Predict {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn coerce_types(&self, arguments: &[DataType]) -> Result<Vec<DataType>> {
        let coerced = |(given, feature): (DataType, &Feature)| match (&feature.labels, given) {
            (labels, DataType::Null) => type_for(labels),
            (Some(Labels::LongIntegers(_)), DataType::Decimal128(_, 0)) => ANY_INTEGER,
            (Some(Labels::LongIntegers(_)), given) if given.is_integer() => ANY_INTEGER,
            (Some(Labels::LongIntegers(_) | Labels::Texts(_) | Labels::OfProgram), given) => given,
            (Some(Labels::Numbers(_)), given @ DataType::Float32) | (None, given @ DataType::Boolean) => given,
            (_, given) if given.is_numeric() || given == DataType::Boolean => DataType::Float64,
            (_, given) => given,
        };
        let (options, features) = arguments.split_at(self.output.options());
        let features = features.iter().map(in_plan).zip(&self.forest.features).map(coerced);
        Ok(options.iter().map(|_| DataType::Int64).chain(features).collect())
    }

    /// DataFusion would hide the cause of an error in the coercion.
    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        let arguments = &arguments[self.output.options()..];
        if self.forest.rivals().iter().any(|&at| arguments[at] != DataType::Boolean) {
            let listed = (1..).zip(&self.forest.features).filter(|(_, feature)| feature.labels.is_some());
            let listed = Vec::from_iter(
                listed.map(|(at, it)| if it.name.is_empty() { format!("{at}") } else { it.name.clone() }),
            )
            .join(", ");
            return plan_err!(
                "the model's file does not say of which features its lists of categories are; name each `category` column \
                 of the data frame that it was trained on, as in `{{path: ..., categories: [{listed:.1000}]}}`"
            );
        }
        for (position, (given, feature)) in (1..).zip(arguments.iter().zip(&self.forest.features)) {
            let place = || match &*feature.name {
                "" => format!("feature {position}"),
                name => format!("feature {position} (`{name:.100}`)"),
            };
            if let (Some(Labels::Numbers(labels)), DataType::Float32) = (&feature.labels, given) {
                if HashSet::<_>::from_iter(labels.iter().copied().map(bits_as_real)).len() < labels.len() {
                    return plan_err!("{} has categories that a REAL cannot tell apart; give it a DOUBLE", place());
                }
                continue;
            }
            let (wanted, hint) = match type_for(&feature.labels) {
                wanted if wanted == *given => continue,
                DataType::Float64 if *given == DataType::Boolean => continue,
                DataType::Utf8 if self.forest.is_onnx() => {
                    ("a text", "; declare a CSV file's column as VARCHAR under `columns`")
                }
                DataType::Utf8 => (
                    "a text",
                    "; declare a CSV file's column as VARCHAR under `columns`, or list the feature under the model's `codes`",
                ),
                ANY_INTEGER => ("an integer", ""),
                _ => ("a number", ""),
            };
            let (function, given) = (self.output.function(), type_name(given));
            return plan_err!("`{function}` takes {wanted} as {}, and not a {given}{hint}", place());
        }
        Ok(results::data_type(self.output))
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let (options, features) = call.args.split_at(self.output.options());
        let count = options.first().map(|count| count.to_array(1)).transpose()?;
        let count = count.and_then(|it| it.as_primitive::<Int64Type>().iter().next()?).unwrap_or(0);
        let given = features.iter().map(|given| given.to_array(call.number_rows)).collect::<Result<Vec<_>>>()?;
        let columns = Vec::from_iter(given.iter().enumerate().map(|(at, given)| numbers(given, &self.forest, at)));
        let columns = Vec::from_iter(columns.iter().map(|column| &**column));
        let results = results::compute(&self.forest, self.output, count.max(0) as usize, &columns)?;
        if self.forest.can_fail() {
            refusals::check(&self.model, &self.forest, &given, &columns, &results)?;
        }
        Ok(results.into())
    }
}
