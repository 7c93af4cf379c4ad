//! Puts together the sides of `AND` and `OR`, and the branches of `CASE`.

use arrow::{
    array::Array,
    buffer::{BooleanBuffer, NullBuffer},
    datatypes::DataType,
};
use datafusion_common::ScalarValue;

use super::{
    floats,
    operand::{IntOperand, Operand},
};
use crate::{
    Column, Dictionary, Ints, Selection, Values,
    column::{Width, with_width},
    simd,
};

/// `OR` if `settling` is true, else `AND`, of two sides without NULLs.
pub(crate) fn logic(settling: bool, left: &Column, right: &Column) -> Option<Column> {
    let (None, None, x, y) = (left.nulls(), right.nulls(), left.bools()?, right.bools()?) else { return None };
    Some(Column::from_bools(if settling { simd::or(x, y) } else { simd::and(x, y) }, None))
}

/// Each row from the branch that has chosen it. Exactly one has.
pub(crate) fn choose(branches: &[(Column, BooleanBuffer)], data_type: &DataType) -> Option<Column> {
    if branches.iter().any(|(value, _)| value.data_type() != data_type) {
        return None;
    }
    if let [(only, _)] = branches {
        return Some(only.clone());
    }
    // As `FILTER` is written: the slots under the NULLs may as well be the other branch's.
    if let [(value, chosen), (null, _)] = branches
        && null.as_constant().is_some_and(ScalarValue::is_null)
        && (data_type.is_integer() || data_type.is_decimal() || data_type == &DataType::Float64)
        && (data_type == &DataType::Float64 || !matches!(value.values(), Values::Arrow(_)))
    {
        let valid = NullBuffer::union(value.nulls(), Some(&NullBuffer::new(chosen.clone())));
        return Some(Column::new(data_type.clone(), value.values().clone(), valid));
    }
    match data_type {
        DataType::Boolean => {
            let bits = union(branches.iter().map(|(value, chosen)| &value.true_rows() & chosen));
            Some(Column::from_bools(bits, nulls(branches)))
        }
        DataType::Float64 => {
            let (((last, _), others), nulls) = (branches.split_last()?, nulls(branches));
            others
                .iter()
                .try_fold(last.clone(), |rest, (value, chosen)| floats::blend(chosen, value, &rest, nulls.clone()))
        }
        _ if data_type.is_integer() => {
            Some(Column::from_ints(data_type.clone(), ints(&int_operands(branches)?, branches)?, nulls(branches)))
        }
        DataType::Decimal128(..) if let Some(values) = int_operands(branches) => {
            Some(Column::from_ints(data_type.clone(), ints(&values, branches)?, nulls(branches)))
        }
        DataType::Utf8 => labels(branches).or_else(|| texts(branches)),
        _ => labels(branches),
    }
}

fn int_operands(branches: &[(Column, BooleanBuffer)]) -> Option<Vec<IntOperand<'_>>> {
    branches.iter().map(|(value, _)| IntOperand::new(value)).collect()
}

/// Constants of any type: the rows choose a branch's number, which selects its value.
fn labels(branches: &[(Column, BooleanBuffer)]) -> Option<Column> {
    let values = branches.iter().map(|(value, _)| value.as_constant().map(|_| value.slice(0, 1)));
    let values = Column::concat(&values.collect::<Option<Vec<_>>>()?);
    let numbers: Vec<IntOperand> = (0..branches.len() as i64).map(IntOperand::constant).collect();
    Some(values.take(&Selection::from_ints(ints(&numbers, branches)?, None)))
}

/// Constants and codes: their dictionaries are put end to end, and the codes are chosen like any integers.
fn texts(branches: &[(Column, BooleanBuffer)]) -> Option<Column> {
    let (mut entries, mut codes, mut count) = (Vec::new(), Vec::new(), 0);
    for (value, _) in branches {
        let (own, shifted) = match value.as_constant() {
            Some(_) => (value.slice(0, 1).text()?, Column::constant(i64::from(count).into(), value.rows())),
            None => {
                let Values::Dictionary(own, dictionary) = value.values() else { return None };
                let shifted = Ints::new(simd::map(&own.to_buffer::<i32>(), move |code| code + count));
                (dictionary.values().clone(), Column::from_ints(DataType::Int64, shifted, None))
            }
        };
        count = Some(count as usize + own.len()).filter(|&count| count <= value.rows().max(256))? as i32;
        entries.push(Column::new(DataType::Utf8, Values::Text(own), None));
        codes.push(shifted);
    }
    let codes = ints(&codes.iter().map(IntOperand::new).collect::<Option<Vec<_>>>()?, branches)?;
    let values = Values::Dictionary(codes, Dictionary::new(Column::concat(&entries).text()?));
    Some(Column::new(DataType::Utf8, values, nulls(branches)))
}

fn ints(values: &[IntOperand], branches: &[(Column, BooleanBuffer)]) -> Option<Ints> {
    let (min, max) = (values.iter().map(|value| value.min).min()?, values.iter().map(|value| value.max).max()?);
    with_width!(Width::holding(min, max), |T| {
        let Operand::Slots(slots) = blend(values.iter().map(IntOperand::cast::<T>).collect(), branches) else {
            return None;
        };
        Some(Ints::bounded(slots, min, max))
    })
}

fn blend<T: arrow::datatypes::ArrowNativeType>(
    mut values: Vec<Operand<T>>,
    branches: &[(Column, BooleanBuffer)],
) -> Operand<T> {
    let last = values.pop().expect("some branch has chosen each row");
    values.iter().zip(branches).fold(last, |others, (value, (_, chosen))| {
        Operand::Slots(simd::blend(chosen, value.side(), others.side()).into())
    })
}

fn nulls(branches: &[(Column, BooleanBuffer)]) -> Option<NullBuffer> {
    branches.iter().find(|(value, _)| value.nulls().is_some())?;
    let valid =
        |(value, chosen): &(Column, BooleanBuffer)| value.nulls().map_or(chosen.clone(), |n| n.inner() & chosen);
    Some(NullBuffer::new(union(branches.iter().map(valid))))
}

fn union(parts: impl Iterator<Item = BooleanBuffer>) -> BooleanBuffer {
    parts.reduce(|all, part| &all | &part).expect("some branch has chosen each row")
}
