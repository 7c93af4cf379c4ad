//! From a feature's column to the numbers that a model takes.

use std::{borrow::Cow, collections::HashMap};

use arrow::{
    array::{Array, ArrayRef, AsArray},
    datatypes::{DataType, Decimal128Type, Float32Type, Float64Type},
};
use baton_models::{Forest, Labels, are_padded};

pub(super) const ANY_INTEGER: DataType = DataType::Decimal128(38, 0);

pub(super) fn type_for(labels: &Option<Labels>) -> DataType {
    match labels {
        Some(Labels::Texts(_) | Labels::OfProgram) => DataType::Utf8,
        Some(Labels::LongIntegers(_)) => ANY_INTEGER,
        Some(Labels::Numbers(_) | Labels::Codes) | None => DataType::Float64,
    }
}

/// A label becomes its code. One that the model has not seen is missing, as NULL is.
pub(super) fn numbers<'a>(given: &'a ArrayRef, forest: &Forest, feature: usize) -> Cow<'a, [f64]> {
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
    Cow::Owned(match &forest.features[feature].labels {
        Some(Labels::OfProgram) => forest.codes(&mut given.as_string::<i32>().iter()),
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
        Some(Labels::Codes) | None => {
            let values = given.as_primitive::<Float64Type>().values();
            let Some(nulls) = given.nulls().filter(|it| it.null_count() > 0) else { return Cow::Borrowed(values) };
            let mut values = values.to_vec();
            (!nulls.inner()).set_indices().for_each(|row| values[row] = f64::NAN);
            values
        }
    })
}

/// A database's driver gives the `real` 0.1 as the `DOUBLE` 0.1, and a cast gives 0.10000000149. Both are that `REAL`.
pub(super) fn bits_as_real(number: f64) -> u32 {
    (number as f32 + 0.0).to_bits()
}

fn unpadded(text: &str) -> &str {
    text.trim_end_matches(' ')
}
