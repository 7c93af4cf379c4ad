//! Reads a batch. The checksum turns damage away, and each length is still checked before it is used.

use std::{panic::catch_unwind, sync::Arc};

use arrow::{
    array::{
        Array, ArrayRef, BinaryArray, Decimal128Array, ListArray, StringArray, StringViewArray,
        types::{Decimal128Type, validate_decimal_precision_and_scale},
    },
    buffer::{BooleanBuffer, Buffer, NullBuffer, OffsetBuffer},
    datatypes::{DataType, Field},
    ipc::reader::StreamReader,
};
use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

use super::{ASCENDING, DecodeError, LONG_STEP, MAX_DEPTH, PACKED, SIMPLE_TYPES, SPILL_ALIGNMENT, form, packing};
use crate::{
    Batch, Column, Dictionary, Int, Ints, Values,
    column::{Width, int_scalar, with_width},
    simd,
};

/// For each length of a short text, the bits of its view that are not padding.
const VIEW_MASKS: [u128; 13] = {
    let (mut masks, mut length) = ([0; 13], 0);
    while length <= 12 {
        masks[length] = u128::MAX >> (8 * (12 - length));
        length += 1;
    }
    masks
};

type Result<T> = std::result::Result<T, DecodeError>;

impl Batch {
    /// The batch that [`Batch::encode`] or [`Batch::encode_packed`] wrote. It keeps no hold on `bytes`.
    pub fn decode(bytes: Bytes) -> Result<Self> {
        Self::read(&bytes, None)
    }

    /// The batch that [`Batch::encode_to_spill`] wrote. Its columns lie in `bytes`. Beyond the checksum, their bounds
    /// are taken on trust, so this is not for what a peer has sent.
    pub fn decode_spilled(bytes: Vec<u8>) -> Result<Self> {
        let is_aligned = bytes.as_ptr().cast::<u64>().is_aligned();
        let spilled = if is_aligned { Buffer::from_vec(bytes) } else { Buffer::from_slice_ref(bytes) };
        Self::read(&spilled, Some(&spilled))
    }

    fn read(bytes: &[u8], spilled: Option<&Buffer>) -> Result<Self> {
        let (body, checksum) = bytes.split_last_chunk().ok_or(DecodeError("it is cut short"))?;
        if xxh3_64(body) != u64::from_le_bytes(*checksum) {
            return Err(DecodeError("its checksum is wrong"));
        }
        let mut reader = Reader(body, spilled);
        let rows = reader.rows()?;
        let columns = (0..reader.count()?).map(|_| reader.column(rows, 0)).collect::<Result<_>>()?;
        if !reader.0.is_empty() {
            return Err(DecodeError("it has bytes left over"));
        }
        Ok(Self::new(columns, rows))
    }
}

/// What is left to read; and all of the bytes, if they were spilled.
struct Reader<'a>(&'a [u8], Option<&'a Buffer>);

impl<'a> Reader<'a> {
    fn column(&mut self, rows: usize, depth: usize) -> Result<Column> {
        let array: ArrayRef = match self.byte()? {
            form::CONSTANT if depth == 0 => return Ok(self.column(1, 1)?.repeat(0, rows)),
            form::LIST if depth < MAX_DEPTH => self.lists(rows, depth)?,
            form::DECIMAL => self.decimals(rows)?,
            form::SMALL_DECIMAL => return self.small_decimals(rows),
            form::IPC => self.ipc(rows)?,
            simple => {
                let data_type = SIMPLE_TYPES.get(simple as usize).ok_or(DecodeError("a column has no known type"))?;
                return self.simple(data_type, rows);
            }
        };
        Ok(Column::from_arrow(&array))
    }

    fn simple(&mut self, data_type: &DataType, rows: usize) -> Result<Column> {
        let nulls = self.nulls(rows)?;
        let values = match data_type {
            DataType::Boolean => Values::Bool(self.bits(rows)?),
            DataType::Float64 if let Some(spilled) = self.1 => Values::Float(self.slots(spilled, rows * 8)?.into()),
            DataType::Float64 => Values::Float(simd::map(self.chunks(rows)?, f64::from_le_bytes).into()),
            DataType::Utf8 => self.texts_or_codes(rows)?,
            DataType::Binary => {
                let (offsets, bytes) = self.strings(rows)?;
                Values::Arrow(Arc::new(BinaryArray::new(offsets, bytes, nulls.clone())))
            }
            _ => {
                let ints = self.ints(rows)?;
                // What an overflow leaves under a NULL may lie outside the type.
                let fits = |bound| int_scalar(data_type, bound).is_some();
                if nulls.is_none() && !(fits(ints.min()) && fits(ints.max())) {
                    return Err(DecodeError("an integer is too large for its type"));
                }
                Values::Int(ints)
            }
        };
        Ok(Column::new(data_type.clone(), values, nulls))
    }

    fn ints(&mut self, rows: usize) -> Result<Ints> {
        if let Some(spilled) = self.1 {
            let (min, max) = self.bounds()?;
            let width = Width::holding(min, max);
            let slots = self.slots(spilled, rows * width as usize)?;
            return Ok(with_width!(width, |T| Ints::bounded::<T>(slots, min, max)));
        }
        let (width, (min, max)) = (self.byte()?, self.bounds()?);
        Ok(with_width!(Width::holding(min, max), |T| {
            let slot = |distance: u64| T::wrap(min.wrapping_add(distance as i64));
            Ints::new(match width {
                0 => vec![slot(0); rows],
                1 => simd::map(self.bytes(rows)?, |byte| slot(byte.into())),
                2 => simd::map(self.chunks(rows)?, |bytes| slot(u16::from_le_bytes(bytes).into())),
                4 => simd::map(self.chunks(rows)?, |bytes| slot(u32::from_le_bytes(bytes).into())),
                8 => simd::map(self.chunks(rows)?, |bytes| slot(u64::from_le_bytes(bytes))),
                ASCENDING => self.steps(rows, slot)?,
                PACKED => self.packed(rows)?.unpack(rows, min)?,
                _ => return Err(DecodeError("integers have no known width")),
            })
        }))
    }

    fn packed(&mut self, rows: usize) -> Result<packing::Packed<&'a [u8]>> {
        let (width, are_steps) = (self.byte()?, self.byte()? != 0);
        if width > 32 || rows == 0 {
            return Err(DecodeError("integers are packed in no known way"));
        }
        let least_step = if are_steps { Some(self.count()? as u64) } else { None };
        let (low, high_bytes) = (self.bytes(packing::low_bytes(rows, width))?, self.count()?);
        Ok(packing::Packed { least_step, width, low, high: self.bytes(high_bytes)? })
    }

    fn steps<T: Int>(&mut self, rows: usize, slot: impl Fn(u64) -> T) -> Result<Vec<T>> {
        let length = self.count()?;
        let (steps, mut slots, mut count, mut distance) = (self.bytes(length)?, vec![slot(0); length], 0, 0);
        for &step in steps {
            distance += u64::from(step);
            slots[count] = slot(distance);
            count += usize::from(step != LONG_STEP);
        }
        slots.truncate(count);
        if count == rows { Ok(slots) } else { Err(DecodeError("steps lead to too few or too many integers")) }
    }

    fn bounds(&mut self) -> Result<(i64, i64)> {
        let mut bound = || self.count().map(|zigzag| (zigzag >> 1) as i64 ^ -(zigzag as i64 & 1));
        Ok((bound()?, bound()?))
    }

    fn slots(&mut self, spilled: &Buffer, bytes: usize) -> Result<Buffer> {
        let done = self.0.as_ptr().addr() - spilled.as_ptr().addr();
        let start = done.next_multiple_of(SPILL_ALIGNMENT);
        self.bytes(start - done + bytes)?;
        Ok(spilled.slice_with_length(start, bytes))
    }

    fn texts_or_codes(&mut self, rows: usize) -> Result<Values> {
        let entries = self.rows()?;
        if entries == 0 {
            return Ok(Values::Text(self.text(rows)?));
        }
        let (texts, codes) = (self.text(entries)?, self.ints(rows)?);
        if codes.min() < 0 || codes.max() >= entries as i64 {
            return Err(DecodeError("a code is not in its dictionary"));
        }
        Ok(Values::Dictionary(codes, Dictionary::new(texts)))
    }

    fn text(&mut self, rows: usize) -> Result<StringViewArray> {
        let (offsets, bytes) = self.strings(rows)?;
        let is_short = offsets.lengths().fold(0, usize::max) <= 12;
        if is_short && bytes.is_ascii() {
            let padded = [&bytes[..], &[0; 16]].concat();
            let view = |ends: &[i32]| {
                let word = u128::from_le_bytes(*padded[ends[0] as usize..].first_chunk().expect("it is padded"));
                let length = (ends[1] - ends[0]) as usize;
                (word << 32 | length as u128) & VIEW_MASKS[length]
            };
            // SAFETY: each view is a length of at most 12, so many ASCII bytes, and zeros.
            return Ok(unsafe {
                StringViewArray::new_unchecked(offsets.windows(2).map(view).collect(), [].into(), None)
            });
        }
        let text = StringArray::try_new(offsets, bytes, None).map_err(|_| DecodeError("a text is not UTF-8"))?;
        let text = StringViewArray::from(&text);
        Ok(if is_short { text.gc() } else { text })
    }

    fn strings(&mut self, rows: usize) -> Result<(OffsetBuffer<i32>, Buffer)> {
        let offsets = self.offsets(rows)?;
        let bytes = self.bytes(offsets[rows] as usize)?;
        baton_sandbox::ensure_memory(bytes.len());
        Ok((offsets, Buffer::from(bytes)))
    }

    fn offsets(&mut self, rows: usize) -> Result<OffsetBuffer<i32>> {
        let lengths = self.ints(rows)?;
        let is_sound = lengths.min() >= 0 && lengths.max() <= i32::MAX.into();
        let lengths = lengths.to_buffer::<i32>();
        if !is_sound || lengths.iter().map(|&length| i64::from(length)).sum::<i64>() > i32::MAX.into() {
            return Err(DecodeError("a length is out of range"));
        }
        Ok(OffsetBuffer::from_lengths(lengths.iter().map(|&length| length as usize)))
    }

    fn lists(&mut self, rows: usize, depth: usize) -> Result<ArrayRef> {
        let (nulls, offsets) = (self.nulls(rows)?, self.offsets(rows)?);
        let items = self.column(offsets[rows] as usize, depth + 1)?;
        // Work that has been stopped for lack of memory ends here, and does not take the bytes for damaged.
        let items = items.to_arrow().inspect_err(|_| baton_sandbox::ensure_memory(0));
        let items = items.map_err(|_| DecodeError("a list is too long"))?;
        let item = Arc::new(Field::new_list_field(items.data_type().clone(), true));
        Ok(Arc::new(ListArray::new(item, offsets, items, nulls)))
    }

    fn decimals(&mut self, rows: usize) -> Result<ArrayRef> {
        let (precision, scale, nulls) = (self.byte()?, self.byte()? as i8, self.nulls(rows)?);
        let (low, high) = (self.ints(rows)?.to_buffer::<i64>(), self.ints(rows)?.to_buffer::<i64>());
        let values = low.iter().zip(&high).map(|(&low, &high)| i128::from(high) << 64 | i128::from(low as u64));
        let decimals = Decimal128Array::new(values.collect(), nulls).with_precision_and_scale(precision, scale);
        Ok(Arc::new(decimals.map_err(|_| DecodeError("a decimal has no valid type"))?))
    }

    fn small_decimals(&mut self, rows: usize) -> Result<Column> {
        let (precision, scale, nulls) = (self.byte()?, self.byte()? as i8, self.nulls(rows)?);
        validate_decimal_precision_and_scale::<Decimal128Type>(precision, scale)
            .map_err(|_| DecodeError("a decimal has no valid type"))?;
        Ok(Column::from_ints(DataType::Decimal128(precision, scale), self.ints(rows)?, nulls))
    }

    fn ipc(&mut self, rows: usize) -> Result<ArrayRef> {
        let length = self.count()?;
        let stream = self.bytes(length)?;
        let read = || StreamReader::try_new(stream, None).ok()?.next()?.ok()?.columns().first().cloned();
        let array = catch_unwind(read).ok().flatten().filter(|array| array.len() == rows);
        array.ok_or(DecodeError("a column is not valid Arrow"))
    }

    fn nulls(&mut self, rows: usize) -> Result<Option<NullBuffer>> {
        Ok(if self.byte()? == 0 { None } else { Some(NullBuffer::new(self.bits(rows)?)) })
    }

    fn bits(&mut self, rows: usize) -> Result<BooleanBuffer> {
        Ok(BooleanBuffer::new(self.bytes(rows.div_ceil(8))?.into(), 0, rows))
    }

    fn rows(&mut self) -> Result<usize> {
        Some(self.count()?).filter(|&rows| rows <= i32::MAX as usize).ok_or(DecodeError("it has too many rows"))
    }

    fn count(&mut self) -> Result<usize> {
        let mut count = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.byte()?;
            count |= usize::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(count);
            }
        }
        Err(DecodeError("a count does not end"))
    }

    fn chunks<const N: usize>(&mut self, count: usize) -> Result<&'a [[u8; N]]> {
        Ok(self.bytes(count * N)?.as_chunks().0)
    }

    fn byte(&mut self) -> Result<u8> {
        Ok(self.bytes(1)?[0])
    }

    fn bytes(&mut self, count: usize) -> Result<&'a [u8]> {
        self.0.split_off(..count).ok_or(DecodeError("it is cut short"))
    }
}
