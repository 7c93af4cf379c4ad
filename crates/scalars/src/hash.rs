//! `hash`. Samples, folds and draws are made of it, so **its values must never change**.
//!
//! Equal values hash alike, whatever their types: 5, 5.0 and a decimal 5.00, or a date and its midnight.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, UInt64Array},
    compute::cast,
    datatypes::{
        DECIMAL256_MAX_PRECISION, DataType, Decimal256Type, Float64Type, Int64Type, IntervalMonthDayNanoType, TimeUnit,
        UInt64Type, i256,
    },
};
use datafusion_common::{Result, exec_err};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    arguments::Argument,
    function::{Kind::Any, Scalar},
};

pub(crate) const FUNCTIONS: &[Scalar] = &[Scalar::new(
    "hash",
    &[Any],
    |_| DataType::UInt64,
    |it| Ok(Arc::new(UInt64Array::from(of_rows(&it.all, it.rows)?))),
)
.variadic()
.cheap()];

const START: u64 = 0x9e37_79b9_7f4a_7c15;
const NULL: u64 = 0xbf58_476d_1ce4_e5b9;
const DAY_NANOSECONDS: i128 = 86_400_000_000_000;

pub(crate) fn of_rows(arguments: &[Argument], rows: usize) -> Result<Vec<u64>> {
    let mut hashes = vec![START; rows];
    for argument in arguments {
        let words = words(&argument.array)?;
        match words[..] {
            [word] => hashes.iter_mut().for_each(|hash| *hash = extended(*hash, word)),
            _ => hashes.iter_mut().zip(words).for_each(|(hash, word)| *hash = extended(*hash, word)),
        }
    }
    Ok(hashes)
}

/// Two rounds of SplitMix64's last step. With one between two words, keys that count up side by side would show.
#[inline]
pub(crate) fn extended(hash: u64, word: u64) -> u64 {
    let mix = |bits: u64| {
        let bits = (bits ^ bits >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        bits ^ bits >> 31
    };
    mix(hash.wrapping_add(mix(word)))
}

/// A word that stands for each value.
fn words(values: &ArrayRef) -> Result<Vec<u64>> {
    use DataType::*;
    let nanoseconds = |each: i128| -> Result<Vec<u64>> {
        let ticks = cast(values, &Int64)?;
        Ok(ticks.as_primitive::<Int64Type>().values().iter().map(|&it| of_whole(i128::from(it) * each)).collect())
    };
    let of_lists = |offsets: &[i32], items: Vec<u64>| {
        let list = |ends: &[i32]| items[ends[0] as usize..ends[1] as usize].iter().copied().fold(START, extended);
        offsets.windows(2).map(list).collect()
    };
    let mut all: Vec<u64> = match values.data_type() {
        Null => vec![NULL; values.len()],
        UInt64 => values.as_primitive::<UInt64Type>().values().iter().map(|&it| of_whole(it.into())).collect(),
        it if it.is_integer() || *it == Boolean => {
            cast(values, &Int64)?.as_primitive::<Int64Type>().values().iter().map(|&it| it as u64).collect()
        }
        it if it.is_floating() => {
            cast(values, &Float64)?.as_primitive::<Float64Type>().values().iter().copied().map(of_float).collect()
        }
        &Decimal128(_, scale) | &Decimal256(_, scale) => {
            let wide = cast(values, &Decimal256(DECIMAL256_MAX_PRECISION, scale))?;
            wide.as_primitive::<Decimal256Type>().values().iter().map(|&units| of_decimal(units, scale)).collect()
        }
        Utf8 => values.as_string::<i32>().iter().map(|it| xxh3_64(it.unwrap_or_default().as_bytes())).collect(),
        Binary | FixedSizeBinary(_) => {
            cast(values, &Binary)?.as_binary::<i32>().iter().map(|it| xxh3_64(it.unwrap_or_default())).collect()
        }
        Date32 => nanoseconds(DAY_NANOSECONDS)?,
        Timestamp(unit, _) | Duration(unit) | Time32(unit) | Time64(unit) => nanoseconds(match unit {
            TimeUnit::Second => 1_000_000_000,
            TimeUnit::Millisecond => 1_000_000,
            TimeUnit::Microsecond => 1000,
            TimeUnit::Nanosecond => 1,
        })?,
        Interval(_) => {
            let intervals = cast(values, &crate::function::INTERVAL)?;
            let days = intervals.as_primitive::<IntervalMonthDayNanoType>().values().iter();
            let days = days.map(|it| (30 * i128::from(it.months) + i128::from(it.days), it.nanoseconds));
            days.map(|(days, rest)| of_whole(days * DAY_NANOSECONDS + i128::from(rest))).collect()
        }
        List(_) => of_lists(values.as_list::<i32>().value_offsets(), words(values.as_list::<i32>().values())?),
        Map(..) => {
            let entries: ArrayRef = Arc::new(values.as_map().entries().clone());
            of_lists(values.as_map().value_offsets(), words(&entries)?)
        }
        Struct(_) => {
            let mut all = vec![START; values.len()];
            for field in values.as_struct().columns() {
                all.iter_mut().zip(words(field)?).for_each(|(hash, word)| *hash = extended(*hash, word));
            }
            all
        }
        other => return exec_err!("a {other} has no hash; cast it to VARCHAR"),
    };
    if let Some(nulls) = values.nulls() {
        (!nulls.inner()).set_indices().for_each(|row| all[row] = NULL);
    }
    Ok(all)
}

#[inline]
fn of_whole(whole: i128) -> u64 {
    i64::try_from(whole).map_or_else(|_| extended((whole >> 64) as u64 ^ START, whole as u64), |small| small as u64)
}

#[inline]
fn of_float(float: f64) -> u64 {
    match float as i64 {
        whole if whole as f64 == float && whole != i64::MAX => whole as u64,
        _ if float.is_nan() => !NULL,
        _ if (1e18..1e38).contains(&float.abs()) => of_whole(float as i128),
        _ => float.to_bits(),
    }
}

/// One with a fraction counts as the `DOUBLE` that is nearest to it.
fn of_decimal(units: i256, scale: i8) -> u64 {
    let one = i256::from(10).wrapping_pow(scale.max(0) as u32);
    match (units.to_i128().map(i64::try_from), (units / one).to_i128()) {
        (_, Some(whole)) if scale >= 0 && units % one == i256::ZERO => of_whole(whole),
        (Some(Ok(small)), _) if small.unsigned_abs() < 1 << 53 && (0..=18).contains(&scale) => {
            of_float(small as f64 / one.as_i128() as f64)
        }
        _ => of_float(format!("{units}e{}", -scale).parse().expect("it is a number")),
    }
}
