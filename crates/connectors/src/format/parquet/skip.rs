//! Tells from the statistics in a footer whether a row group is wanted.

use arrow::datatypes::DataType;
use parquet::file::statistics::Statistics;

use super::footer::Footer;
use crate::source::Wanted;

/// Whether `wanted` may want any row of a row group.
pub(super) fn is_wanted(footer: &Footer, group: usize, wanted: &Wanted) -> bool {
    let range_of = |column: usize| range(footer, group, wanted.schema.field(column).name());
    wanted.ranges.as_ref().is_none_or(|may_pass| may_pass(&range_of))
}

/// The range of a column in a row group, for the types whose stored integers are their values. Writers have disagreed
/// about the order of other types.
fn range(footer: &Footer, group: usize, name: &String) -> Option<(i64, i64)> {
    let (position, field) = footer.schema.column_with_name(name)?;
    let mut chunks = footer.metadata.row_group(group).columns().iter();
    let chunk = chunks.find(|chunk| chunk.column_path().parts() == std::slice::from_ref(name))?;
    let range = match (chunk.statistics()?, field.data_type()) {
        (_, meant) if meant != footer.decoded.field(position).data_type() => return None,
        (Statistics::Int32(ints), DataType::Int32 | DataType::Date32) => {
            (i64::from(*ints.min_opt()?), i64::from(*ints.max_opt()?))
        }
        (Statistics::Int64(ints), DataType::Int64 | DataType::Timestamp(..)) => (*ints.min_opt()?, *ints.max_opt()?),
        _ => return None,
    };
    (range.0 <= range.1).then_some(range)
}
