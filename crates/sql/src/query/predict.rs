//! `predict(model, features...)`. Each model becomes a function of its features, which is named by the model's contents.

use std::{collections::HashMap, ops::ControlFlow, sync::Arc};

use arrow::{
    array::{ArrayRef, AsArray, Float64Array},
    datatypes::{DataType, Decimal128Type, Float64Type},
};
use baton_models::{Feature, Forest, Labels};
use baton_types::in_plan;
use datafusion_common::{Result, plan_err};
use datafusion_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility};
use datafusion_sql::sqlparser::ast::{self, FunctionArg::Unnamed, FunctionArgExpr, Spanned, VisitMut, VisitorMut};

use super::{bare, folded, folded_path, parts::name_as_written, path_of, quoted};
use crate::{sql_error::SqlError, types::type_name};

pub const PREDICT: &str = "predict";
const ANY_INTEGER: DataType = DataType::Decimal128(38, 0);

type Models = HashMap<String, Arc<Forest>>;

/// The model, if this is a call of `predict` that begins with one.
pub fn model_of(function: &ast::Function) -> Option<&ast::Ident> {
    let ast::FunctionArguments::List(list) = &function.args else { return None };
    let Unnamed(FunctionArgExpr::Expr(ast::Expr::Identifier(model))) = list.args.first()? else { return None };
    (folded_path(&function.name) == PREDICT).then_some(model)
}

/// Has each call name its model's own function, and gives those.
pub fn bind_models(query: &mut ast::Query, models: &Models) -> Result<Vec<Arc<ScalarUDF>>, Vec<SqlError>> {
    if !models.is_empty() {
        query.visit(&mut Binding(models)).break_value().map_or(Ok(()), |sql_error| Err(vec![sql_error]))?;
    }
    let function = |(model, forest): (&String, &Arc<Forest>)| {
        let signature = Signature::user_defined(Volatility::Immutable);
        Arc::new(Predict { name: function_name(model, forest), forest: forest.clone(), signature }.into())
    };
    Ok(models.iter().map(function).collect())
}

fn function_name(model: &str, forest: &Forest) -> String {
    format!("{PREDICT}[{model} {:032x}]", forest.digest)
}

struct Binding<'a>(&'a Models);

impl VisitorMut for Binding<'_> {
    type Break = SqlError;

    fn pre_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<SqlError> {
        name_as_written(select, |part| matches!(part, ast::Expr::Function(function) if model_of(function).is_some()));
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<SqlError> {
        if let ast::Expr::Function(function) = expr
            && let Some(model) = model_of(function).map(folded)
            && let ast::FunctionArguments::List(list) = &mut function.args
        {
            list.args.remove(0);
            if let Err(sql_error) = check_features(&model, &self.0[&model].features, &list.args) {
                return ControlFlow::Break(sql_error.at(function.name.span()));
            }
            function.name = vec![quoted(&function_name(&model, &self.0[&model]))].into();
        }
        ControlFlow::Continue(())
    }
}

fn check_features(model: &str, features: &[Feature], given: &[ast::FunctionArg]) -> Result<(), SqlError> {
    let names = || Vec::from_iter(features.iter().map(|it| &*it.name).filter(|name| !name.is_empty())).join(", ");
    let refuse = |cause| Err(SqlError::new(cause, format!("give its features in their order: {:.1000}", names())));
    if given.len() != features.len() {
        return refuse(format!("the model `{model}` has {} features, and is given {}", features.len(), given.len()));
    }
    for (position, (argument, own)) in (1..).zip(given.iter().zip(features)) {
        let Unnamed(FunctionArgExpr::Expr(value)) = argument else {
            return refuse("`predict` takes its features by position".into());
        };
        let Some([.., column]) = path_of(uncast(value)) else { continue };
        let is_named = |feature: &Feature| feature.is_called(&column.value);
        if let Some(right) = features.iter().position(is_named).filter(|_| !is_named(own)) {
            return refuse(format!(
                "`{}` is feature {} of `{model}`, but is given as feature {position}",
                column.value,
                right + 1
            ));
        }
    }
    Ok(())
}

fn uncast(value: &ast::Expr) -> &ast::Expr {
    if let ast::Expr::Cast { expr, .. } = bare(value) { uncast(expr) } else { bare(value) }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Predict {
    name: String,
    forest: Arc<Forest>,
    signature: Signature,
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
            (Some(Labels::LongIntegers(_) | Labels::Texts(_)), given) => given,
            (_, given) if given.is_numeric() || given == DataType::Boolean => DataType::Float64,
            (_, given) => given,
        };
        Ok(arguments.iter().map(in_plan).zip(&self.forest.features).map(coerced).collect())
    }

    /// DataFusion would hide the cause of an error in the coercion.
    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        for (position, (given, feature)) in (1..).zip(arguments.iter().zip(&self.forest.features)) {
            let (wanted, hint) = match type_for(&feature.labels) {
                wanted if wanted == *given => continue,
                DataType::Utf8 => (
                    "a text",
                    "; declare a CSV file's column as VARCHAR under `columns`, or list the feature under the model's `codes`",
                ),
                ANY_INTEGER => ("an integer", ""),
                _ => ("a number", ""),
            };
            return plan_err!("`predict` takes {wanted} as feature {position}, and not a {}{hint}", type_name(given));
        }
        Ok(DataType::Float64)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let column = |(given, feature): (&ColumnarValue, _)| Ok(numbers(&given.to_array(call.number_rows)?, feature));
        let columns = call.args.iter().zip(&self.forest.features).map(column).collect::<Result<Vec<_>>>()?;
        Ok(ColumnarValue::Array(Arc::new(Float64Array::from(self.forest.predict(&columns)))))
    }
}

fn type_for(labels: &Option<Labels>) -> DataType {
    match labels {
        Some(Labels::Texts(_)) => DataType::Utf8,
        Some(Labels::LongIntegers(_)) => ANY_INTEGER,
        Some(Labels::Numbers(_) | Labels::Codes) | None => DataType::Float64,
    }
}

/// A label becomes its code. One that the model has not seen is missing, as NULL is.
fn numbers(given: &ArrayRef, feature: &Feature) -> Vec<f64> {
    fn codes<K: Eq + std::hash::Hash>(
        labels: impl Iterator<Item = K>,
        given: impl Iterator<Item = Option<K>>,
    ) -> Vec<f64> {
        let known: HashMap<_, _> = labels.zip(0..).collect();
        given
            .map(|label| label.and_then(|label| known.get(&label)).map_or(f64::NAN, |&code: &u32| code.into()))
            .collect()
    }
    let (floats, bits) = (|| given.as_primitive::<Float64Type>().iter(), |number: f64| (number + 0.0).to_bits());
    match &feature.labels {
        Some(Labels::Texts(labels)) => codes(labels.iter().map(String::as_str), given.as_string::<i32>().iter()),
        Some(Labels::LongIntegers(labels)) => {
            codes(labels.iter().copied(), given.as_primitive::<Decimal128Type>().iter())
        }
        Some(Labels::Numbers(labels)) => codes(labels.iter().copied().map(bits), floats().map(|it| it.map(bits))),
        Some(Labels::Codes) | None => floats().map(|number| number.unwrap_or(f64::NAN)).collect(),
    }
}
