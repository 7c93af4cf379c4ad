//! Where in a group's order a quantile is, and the value between two neighbours.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray, PrimitiveArray},
    compute::cast,
    datatypes::{ArrowPrimitiveType, DECIMAL256_MAX_PRECISION, DataType, Decimal256Type, Float64Type, Int64Type, i256},
};
use baton_functions::quantiles::{Neighbour, PARTS, parts, position};

use super::Kernel;

/// From the number of values: how many come before that one.
pub fn values_before(neighbour: Neighbour, share: f64) -> Kernel {
    Kernel::new(format!("values_before[{neighbour:?} {share}]"), None, move |arguments| {
        let before = |count: i64| neighbour.values_before(count, share);
        Ok(Arc::new(arguments[0].as_primitive::<Int64Type>().unary::<_, Int64Type>(before)))
    })
}

/// From the values below and above, and the number of values. As in DuckDB, a decimal is cut and a time is rounded.
pub fn interpolate(share: f64) -> Kernel {
    Kernel::new(format!("interpolate[{share}]"), None, move |arguments| {
        let data_type = arguments[0].data_type();
        let between = match *data_type {
            DataType::Float32 | DataType::Float64 => {
                each::<Float64Type>(arguments, DataType::Float64, share, |low, high, way| {
                    if low == high { low } else { low * (1.0 - way) + high * way }
                })
            }
            DataType::Decimal128(_, scale) | DataType::Decimal256(_, scale) => {
                let wide = DataType::Decimal256(DECIMAL256_MAX_PRECISION, scale);
                each::<Decimal256Type>(arguments, wide, share, |low, high, way| {
                    let (floor, rest) = exactly(low, high, way);
                    floor + i256::from(i64::from(floor.is_negative() && rest > 0))
                })
            }
            _ => each::<Int64Type>(arguments, DataType::Int64, share, |low, high, way| {
                let (floor, rest) = exactly(low.into(), high.into(), way);
                floor.as_i128() as i64 + i64::from(2 * rest >= PARTS)
            }),
        };
        Ok(cast(&between?, data_type)?)
    })
}

/// The whole number at or below the point, and by how many [`PARTS`] the point is above it.
fn exactly(low: i256, high: i256, way: f64) -> (i256, i128) {
    let (all, taken) = (i256::from_i128(PARTS), parts(way));
    let small = ((high - low) % all).as_i128() * taken;
    (low + (high - low) / all * i256::from_i128(taken) + i256::from_i128(small / PARTS), small % PARTS)
}

fn each<T: ArrowPrimitiveType>(
    arguments: &[ArrayRef],
    data_type: DataType,
    share: f64,
    between: impl Fn(T::Native, T::Native, f64) -> T::Native,
) -> datafusion_common::Result<ArrayRef> {
    let (low, high) = (cast(&arguments[0], &data_type)?, cast(&arguments[1], &data_type)?);
    let rows =
        low.as_primitive::<T>().iter().zip(high.as_primitive::<T>()).zip(arguments[2].as_primitive::<Int64Type>());
    let values = rows.map(|((low, high), count)| Some(between(low?, high?, position(count?, share).fract())));
    Ok(Arc::new(PrimitiveArray::<T>::from_iter(values).with_data_type(data_type)))
}
