//! A constant as part of a key.

use std::hash::{Hash, Hasher};

use arrow::{
    array::{Array, AsArray},
    datatypes::DataType,
};
use datafusion_common::ScalarValue;

/// A value together with its type. Two are equal only if no expression can tell them apart.
///
/// A [`ScalarValue`] alone will not do as a key. Its equality ignores a timestamp's time zone. Its hash also ignores
/// the type, and has only 64 bits for a list, so it cannot serve as a fingerprint either.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Constant {
    data_type: DataType,
    value: ScalarValue,
}

impl Constant {
    /// `value`, as a key.
    pub fn new(value: &ScalarValue) -> Self {
        Self { data_type: value.data_type(), value: value.clone() }
    }
}

impl Hash for Constant {
    fn hash<H: Hasher>(&self, state: &mut H) {
        let Self { data_type, value } = self;
        data_type.hash(state);
        match data_type.is_nested().then(|| value.to_array()) {
            Some(Ok(array)) => hash_items(&array, state),
            _ => value.hash(state),
        }
    }
}

/// Gives the hasher every item of a nested value, and where each list ends.
fn hash_items<H: Hasher>(array: &dyn Array, state: &mut H) {
    array.len().hash(state);
    for row in 0..array.len() {
        array.is_null(row).hash(state);
        match array.data_type() {
            _ if array.is_null(row) => {}
            DataType::List(_) => hash_items(&array.as_list::<i32>().value(row), state),
            DataType::LargeList(_) => hash_items(&array.as_list::<i64>().value(row), state),
            DataType::FixedSizeList(..) => hash_items(&array.as_fixed_size_list().value(row), state),
            DataType::Map(..) => hash_items(&array.as_map().value(row), state),
            DataType::Struct(_) => {
                array.as_struct().columns().iter().for_each(|field| hash_items(&field.slice(row, 1), state));
            }
            _ => ScalarValue::try_from_array(array, row).ok().hash(state),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use ScalarValue::*;

    use super::*;

    fn hash(value: impl Hash) -> u64 {
        let mut hasher = std::hash::DefaultHasher::new();
        value.hash(&mut hasher);
        hasher.finish()
    }

    #[test]
    fn values_that_an_expression_can_tell_apart_have_different_keys() {
        let list = |items: &[ScalarValue]| List(ScalarValue::new_list_nullable(items, &items[0].data_type()));
        let values = [
            TimestampSecond(Some(1), None),
            TimestampSecond(Some(1), Some("Asia/Tokyo".into())),
            TimestampSecond(Some(1), Some("America/New_York".into())),
            TimestampMillisecond(Some(1), None),
            Int64(Some(1)),
            UInt64(Some(1)),
            Int64(None),
            Float64(None),
            Float64(Some(0.0)),
            Float64(Some(-0.0)),
            Decimal128(Some(10), 5, 1),
            Decimal128(Some(10), 5, 2),
            list(&[Float64(Some(0.0))]),
            list(&[Float64(Some(-0.0))]),
            list(&[Float64(None)]),
            list(&["".into(), Utf8(None)]),
            list(&[Utf8(None), "".into()]),
            list(&[list(&[1.into()]), list(&[2.into(), 3.into()])]),
            list(&[list(&[1.into(), 2.into()]), list(&[3.into()])]),
        ];
        let keys: Vec<_> = values.iter().map(Constant::new).collect();
        for key in &keys {
            assert_eq!(keys.iter().filter(|other| *other == key).count(), 1, "{key:?}");
        }
        assert_eq!(keys.iter().map(hash).collect::<HashSet<_>>().len(), keys.len());
    }
}
