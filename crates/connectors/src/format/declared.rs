//! An input's `columns`: the types that its workflow declares, in place of those that its files have.

use std::borrow::Cow;

use arrow::{
    array::{ArrayRef, AsArray, StringArray},
    compute::{CastOptions, cast_with_options},
    datatypes::{DataType, Field, FieldRef, Float64Type, Schema},
    error::ArrowError,
};
use baton_types::stands_for;

use super::csv::parse_texts;
use crate::{InputError, InputSpec, error::Result, source::Survey};

/// Gives the columns of a whole input their declared types.
pub(crate) fn declare(survey: &mut Survey, spec: &InputSpec) -> Result<()> {
    let mut fields = survey.schema.fields().to_vec();
    for declared in spec.columns.iter().filter(|it| spec.is_optional(&it.name) && survey.mapping.stored.is_none()) {
        if !fields.iter().any(|field| declared.names(field.name())) {
            fields.push(Field::new(&declared.name, declared.data_type.clone(), true).into());
            survey.variety.resize(fields.len(), None);
            survey.ranges.resize(fields.len(), None);
        }
    }
    let declared = spec.columns.iter().map(|it| (&it.name, "`columns` declares"));
    let with_nulls = spec.csv.column_nulls.iter().map(|(name, _)| (name, "`nulls` names"));
    let mut named = declared
        .chain(with_nulls)
        .chain(spec.optional.iter().map(|name| (name, "`optional` lists without a type under `columns`")));
    if let Some((name, key)) = named.find(|(name, _)| !fields.iter().any(|field| stands_for(name, field.name()))) {
        let known = Vec::from_iter(fields.iter().take(20).map(|field| format!("`{:.60}`", field.name()))).join(", ");
        return Err(InputError::unsupported(
            &spec.path,
            format!("has no column `{name}`, which {key}; it has {known}"),
        ));
    }
    for (position, field) in fields.iter().enumerate() {
        // These tell of the stored values.
        if spec.declared(field.name()).is_some_and(|declared| declared != field.data_type()) {
            survey.ranges.get_mut(position).map(Option::take);
            survey.sorted_columns.retain(|&sorted| sorted != position);
        }
    }
    survey.schema = as_declared(&spec.path, &Schema::new(fields), spec)?;
    Ok(())
}

/// The columns of the file at `path`, with their declared types.
pub(super) fn as_declared(path: &str, schema: &Schema, spec: &InputSpec) -> Result<Schema> {
    let typed = |field: &FieldRef| match spec.declared(field.name()) {
        None => Ok(field.clone()),
        Some(_) if field.data_type().is_nested() => {
            let problem = format!("has a list, struct or map in `{}`, whose type cannot be declared", field.name());
            Err(InputError::unsupported(path, problem))
        }
        Some(declared) => Ok(Field::new(field.name(), declared.clone(), true).into()),
    };
    Ok(Schema::new(schema.fields().iter().map(typed).collect::<Result<Vec<_>>>()?))
}

/// Typed values in their declared type. They fit it if their texts would in a CSV file, so none is rounded or cut.
pub(super) fn convert(path: &str, array: &ArrayRef, column: &Field) -> Result<ArrayRef> {
    converted(array, column.data_type()).map_err(|error| {
        InputError::unsupported(path, format!("does not fit the type declared for `{}`: {error}", column.name()))
    })
}

fn converted(array: &ArrayRef, declared: &DataType) -> Result<ArrayRef, ArrowError> {
    let cast = |to| cast_with_options(array, to, &CastOptions { safe: false, ..CastOptions::default() });
    let parse = |texts: &StringArray| {
        parse_texts(texts.iter().map(Option::unwrap_or_default), declared)
            .map_err(|text| ArrowError::CastError(format!("`{text:.60}` is no {declared}")))
    };
    match (&baton_types::in_plan(array.data_type()), declared) {
        (own, _) if own == declared => Ok(array.clone()),
        (own, _) if own.is_integer() && (declared.is_integer() || declared.is_decimal()) => cast(declared),
        (DataType::Null, _) | (_, DataType::Utf8) => cast(declared),
        (own, _) if own.is_floating() => {
            // The shortest spelling of a large whole number is another whole number.
            let (numbers, texts) = (cast(&DataType::Float64)?, cast(&DataType::Utf8)?);
            let pairs = numbers.as_primitive::<Float64Type>().iter().zip(texts.as_string::<i32>());
            let exact = pairs.map(|(number, text)| match number {
                Some(number) if number.fract() == 0.0 => Some(Cow::Owned(format!("{number:.0}"))),
                _ => text.map(Cow::Borrowed),
            });
            parse(&exact.collect())
        }
        _ => parse(cast(&DataType::Utf8)?.as_string()),
    }
}
