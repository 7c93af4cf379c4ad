//! A value with the keys that order it, packed into bytes that compare in that order; and the way back.

use std::sync::Arc;

use arrow::{
    array::{
        Array, ArrayRef, AsArray, BinaryArray, LargeStringArray, ListArray, MapArray, StructArray, new_null_array,
    },
    buffer::{NullBuffer, OffsetBuffer},
    compute::{SortOptions, cast},
    datatypes::{DataType, Field},
    row::{RowConverter, SortField},
};
use baton_functions::{gathered, ordering::canonical};
use baton_plan::{SortKey, has_floats};
use datafusion_common::Result;

use super::Kernel;

/// The types and directions of the keys, and then of the value, which decides their ties.
#[derive(Clone, Debug)]
pub struct Packing {
    columns: Vec<(DataType, SortOptions)>,
    /// Whether the value comes once more, with its bits as they are. In the columns before, equal floats are the same.
    keeps_bits: bool,
}

impl Packing {
    /// The last of the `keys` is the value.
    pub fn new(keys: &[SortKey], is_distinct: bool) -> Self {
        let column = |key: &SortKey| (key.value.data_type.clone(), SortOptions::new(key.descending, key.nulls_first));
        let mut columns = Vec::from_iter(keys.iter().map(column));
        let bits = columns.last().filter(|(value, _)| has_floats(value) && !is_distinct).cloned();
        let keeps_bits = bits.is_some();
        columns.extend(bits);
        Self { columns, keeps_bits }
    }

    /// Takes the keys. It gives NULL where one of those at the positions `needed` is.
    pub fn pack(self, needed: Vec<usize>) -> Kernel {
        Kernel::new(format!("packed[{} {needed:?}]", self.name()), Some(DataType::Binary), move |keys| {
            let mut columns = Vec::from_iter(keys.iter().map(canonical));
            columns.extend(keys.last().filter(|_| self.keeps_bits).cloned());
            let columns = columns.iter().zip(&self.columns).map(|(column, (data_type, _))| cast(column, data_type));
            let rows = self.converter()?.convert_columns(&columns.collect::<Result<Vec<_>, _>>()?)?;
            let nulls =
                needed.iter().fold(None, |all, &at| NullBuffer::union(all.as_ref(), keys[at].logical_nulls().as_ref()));
            let (offsets, bytes, _) = rows.try_into_binary()?.into_parts();
            Ok(Arc::new(BinaryArray::new(offsets, bytes, nulls)))
        })
    }

    /// The value.
    pub fn unpack(self) -> Kernel {
        Kernel::new(format!("unpacked[{}]", self.name()), Some(self.value_type()), move |packed| {
            Ok(self.unpacked(packed[0].as_binary::<i32>().iter())?.pop().expect("there is a value"))
        })
    }

    /// The list of the values that were [`gathered`].
    pub fn unpack_list(self) -> Kernel {
        let data_type = DataType::new_list(self.value_type(), true);
        Kernel::new(format!("unpacked_list[{}]", self.name()), Some(data_type), move |groups| {
            Ok(Arc::new(self.lists(&groups[0])?))
        })
    }

    /// The map of the pairs of a key and a count that were [`gathered`].
    pub fn unpack_counts(self) -> Kernel {
        let data_type = counts_by(&self.columns[0].0);
        Kernel::new(format!("unpacked_counts[{}]", self.name()), Some(data_type.clone()), move |groups| {
            let DataType::Map(entries, _) = &data_type else { unreachable!("it is a map") };
            let DataType::Struct(pair) = entries.data_type() else { unreachable!("a map has pairs") };
            let (offsets, columns) = self.items(&groups[0])?;
            let pairs = StructArray::try_new(pair.clone(), columns, None)?;
            Ok(Arc::new(MapArray::try_new(entries.clone(), offsets, pairs, groups[0].nulls().cloned(), false)?))
        })
    }

    /// The texts that were [`gathered`], with the `separator` between them.
    pub fn unpack_text(self, separator: String) -> Kernel {
        Kernel::new(format!("unpacked_text[{} {separator:?}]", self.name()), Some(DataType::Utf8), move |groups| {
            let lists = self.lists(&groups[0])?;
            let join = |texts: ArrayRef| Vec::from_iter(texts.as_string::<i32>().iter().flatten()).join(&separator);
            let texts = LargeStringArray::from_iter(lists.iter().map(|texts| texts.map(join)));
            Ok(cast(&texts, &DataType::Utf8)?)
        })
    }

    fn lists(&self, groups: &ArrayRef) -> Result<ListArray> {
        let (offsets, mut columns) = self.items(groups)?;
        let (field, values) =
            (Field::new_list_field(self.value_type(), true), columns.pop().expect("there is a value"));
        Ok(ListArray::try_new(field.into(), offsets, values, groups.nulls().cloned())?)
    }

    /// Where each group's begin, and all their columns.
    fn items(&self, groups: &ArrayRef) -> Result<(OffsetBuffer<i32>, Vec<ArrayRef>)> {
        let items = || groups.as_binary::<i32>().iter().map(|group| gathered(group.unwrap_or_default()));
        Ok((OffsetBuffer::from_lengths(items().map(Iterator::count)), self.unpacked(items().flatten().map(Some))?))
    }

    fn unpacked<'a>(&self, packed: impl Iterator<Item = Option<&'a [u8]>>) -> Result<Vec<ArrayRef>> {
        let converter = self.converter()?;
        let nulls = Vec::from_iter(self.columns.iter().map(|(data_type, _)| new_null_array(data_type, 1)));
        let (null, parser) = (converter.convert_columns(&nulls)?, converter.parser());
        let rows = packed.map(|bytes| bytes.map_or(null.row(0), |bytes| parser.parse(bytes)));
        Ok(converter.convert_rows(rows)?)
    }

    fn converter(&self) -> Result<RowConverter> {
        let field = |(data_type, options): &(DataType, _)| SortField::new_with_options(data_type.clone(), *options);
        Ok(RowConverter::new(self.columns.iter().map(field).collect())?)
    }

    fn value_type(&self) -> DataType {
        self.columns[self.columns.len() - 1].0.clone()
    }

    fn name(&self) -> String {
        Vec::from_iter(self.columns.iter().map(|(data_type, options)| format!("{data_type} {options}"))).join(", ")
    }
}

/// The type of a `histogram`.
pub fn counts_by(key: &DataType) -> DataType {
    let (key, count) = (Field::new("key", key.clone(), false), Field::new("value", DataType::Int64, true));
    baton_types::in_plan(Field::new_map("", "entries", key, count, false, true).data_type())
}
