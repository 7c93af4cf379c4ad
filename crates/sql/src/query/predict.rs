//! `predict(model, features...)`. Each model becomes a function of its features, which is named by the model's contents.

use std::{
    collections::{HashMap, HashSet},
    ops::ControlFlow,
    sync::Arc,
};

use arrow::{
    array::{ArrayRef, AsArray, Float64Array},
    datatypes::{DataType, Decimal128Type, Float32Type, Float64Type},
};
use baton_models::{Feature, Forest, Labels};
use baton_types::in_plan;
use datafusion_common::{Result, plan_err};
use datafusion_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility};
use datafusion_sql::sqlparser::ast::{
    self, FunctionArg::Unnamed, FunctionArgExpr, Spanned, VisitMut, VisitorMut, visit_expressions,
};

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
    let mut values = Vec::new();
    for argument in given {
        let Unnamed(FunctionArgExpr::Expr(value)) = argument else {
            return refuse("`predict` takes its features by position".into());
        };
        values.push((value, columns_in(value)));
    }
    for (position, ((value, columns), own)) in (1..).zip(values.iter().zip(features)) {
        let [column] = &columns[..] else { continue };
        let Some(right) = features.iter().position(|it| it.is_called(column)).filter(|_| !own.is_called(column)) else {
            continue;
        };
        // A feature may be computed from another, which is then in its own place too.
        let is_derived =
            path_of(uncast(value)).is_none() && values[right].1.iter().any(|it| features[right].is_called(it));
        if !is_derived {
            let cause = format!("`{column}` is feature {} of `{model}`, but is given as feature {position}", right + 1);
            return refuse(cause);
        }
    }
    Ok(())
}

/// Their names, each once.
fn columns_in(value: &ast::Expr) -> Vec<String> {
    let mut names = Vec::<String>::new();
    _ = visit_expressions(value, |part| {
        if let Some([.., column]) = path_of(part)
            && !column.value.starts_with('@')
            && !names.iter().any(|name| name.eq_ignore_ascii_case(&column.value))
        {
            names.push(column.value.clone());
        }
        ControlFlow::<()>::Continue(())
    });
    names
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
            (Some(Labels::Numbers(_)), given @ DataType::Float32) | (None, given @ DataType::Boolean) => given,
            (_, given) if given.is_numeric() || given == DataType::Boolean => DataType::Float64,
            (_, given) => given,
        };
        Ok(arguments.iter().map(in_plan).zip(&self.forest.features).map(coerced).collect())
    }

    /// DataFusion would hide the cause of an error in the coercion.
    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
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
            if let (Some(Labels::Numbers(labels)), DataType::Float32) = (&feature.labels, given) {
                if HashSet::<_>::from_iter(labels.iter().copied().map(bits_as_real)).len() < labels.len() {
                    return plan_err!(
                        "feature {position} has categories that a REAL cannot tell apart; give it a DOUBLE"
                    );
                }
                continue;
            }
            let (wanted, hint) = match type_for(&feature.labels) {
                wanted if wanted == *given => continue,
                DataType::Float64 if *given == DataType::Boolean => continue,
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
        Some(Labels::Texts(labels)) => {
            let all = labels.iter().map(String::as_str);
            let texts = given.as_string::<i32>().iter();
            match are_padded(labels) {
                true => codes(all.map(unpadded), texts.map(|it| it.map(unpadded))),
                false => codes(all, texts),
            }
        }
        Some(Labels::Numbers(labels)) if let Some(reals) = given.as_primitive_opt::<Float32Type>() => {
            codes(labels.iter().copied().map(bits_as_real), reals.iter().map(|it| Some(bits_as_real(it?.into()))))
        }
        Some(Labels::LongIntegers(labels)) => {
            codes(labels.iter().copied(), given.as_primitive::<Decimal128Type>().iter())
        }
        Some(Labels::Numbers(labels)) => codes(labels.iter().copied().map(bits), floats().map(|it| it.map(bits))),
        None if let Some(flags) = given.as_boolean_opt() => {
            flags.iter().map(|it| it.map_or(f64::NAN, f64::from)).collect()
        }
        Some(Labels::Codes) | None => floats().map(|number| number.unwrap_or(f64::NAN)).collect(),
    }
}

/// A database's driver gives the `real` 0.1 as the `DOUBLE` 0.1, and a cast gives 0.10000000149. Both are that `REAL`.
fn bits_as_real(number: f64) -> u32 {
    (number as f32 + 0.0).to_bits()
}

/// Whether spaces fill them to one width. A driver gives a `char(n)` so, and an input gives it without them.
fn are_padded(labels: &[String]) -> bool {
    let width = |label: &String| label.chars().count();
    labels.iter().any(|label| label.ends_with(' ')) && labels.iter().all(|label| width(label) == width(&labels[0]))
}

fn unpadded(text: &str) -> &str {
    text.trim_end_matches(' ')
}
