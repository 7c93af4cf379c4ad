//! Writes a batch.

use arrow::{
    array::{Array, ArrayRef, AsArray, RecordBatch, StringViewArray},
    buffer::BooleanBuffer,
    datatypes::{DataType, Decimal128Type, Field, ToByteSlice},
    ipc::writer::StreamWriter,
};
use baton_sandbox::{ensure_memory, ensure_memory_to_append};
use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

use super::{ASCENDING, LONG_STEP, MAX_DEPTH, PACKED, SIMPLE_TYPES, SPILL_ALIGNMENT, form, packing};
use crate::{
    Batch, Column, Int, Ints, Values,
    column::{Width, to_stored_arrow, with_width},
    simd, with_ints,
};

const _: () = assert!(cfg!(target_endian = "little"), "buffers are written as they lie in memory");

impl Batch {
    /// The batch as bytes that describe themselves. Equal rows that are stored differently may give different bytes.
    pub fn encode(&self) -> Bytes {
        self.encode_as(Layout::WholeBytes)
    }

    /// Likewise, for a caller that knows its [`Batch::bytes`]. A buffer that has to grow is copied several times.
    pub fn encode_sized(&self, bytes: usize) -> Bytes {
        self.write(bytes + bytes / 16, Layout::WholeBytes).into()
    }

    /// Likewise, with integers in as few bits as they need. That takes a few nanoseconds longer for each.
    pub fn encode_packed(&self) -> Bytes {
        self.encode_as(Layout::Packed)
    }

    fn encode_as(&self, layout: Layout) -> Bytes {
        let mut bytes = self.write(self.rows() * self.columns().len() * 2, layout);
        bytes.shrink_to_fit();
        bytes.into()
    }

    /// Likewise, but for this program alone to read back with [`Batch::decode_spilled`], which copies no numbers.
    pub fn encode_to_spill(&self) -> Vec<u8> {
        self.write(self.bytes() + 2 * SPILL_ALIGNMENT * self.columns().len(), Layout::Spill)
    }

    fn write(&self, likely_bytes: usize, layout: Layout) -> Vec<u8> {
        // A constant is written once, and the rest of its room is never touched.
        let written = self.columns().iter().filter(|column| column.as_constant().is_none());
        if likely_bytes >= CHECKED_BYTES {
            ensure_memory(likely_bytes.min(written.map(Column::bytes).sum()));
        }
        let mut out = Writer(Vec::with_capacity(64 + likely_bytes), layout);
        out.count(self.rows());
        out.count(self.columns().len());
        self.columns().iter().for_each(|column| out.column(column, 0));
        let checksum = xxh3_64(&out.0);
        out.0.extend(checksum.to_le_bytes());
        out.0
    }
}

/// Less is not worth a check of memory.
const CHECKED_BYTES: usize = 1 << 20;

/// Fewer integers than this would not make up for the longer header of the packed form.
const LEAST_PACKED: usize = 16;

/// A dictionary with a longer text is written without those that no row has. Written whole it could dwarf a slice of
/// its rows, and so could the copies of one text if it were not written at all.
const LONG_TEXT_BYTES: usize = 1024;

/// How numbers are written.
#[derive(Clone, Copy, PartialEq)]
enum Layout {
    WholeBytes,
    Packed,
    Spill,
}

/// The bytes so far.
struct Writer(Vec<u8>, Layout);

impl Writer {
    fn column(&mut self, column: &Column, depth: usize) {
        if column.as_constant().is_some() && column.rows() > 1 && depth == 0 {
            self.0.push(form::CONSTANT);
            return self.column(&column.slice(0, 1), 1);
        }
        let simple = SIMPLE_TYPES.iter().position(|simple| simple == column.data_type());
        match (simple, column.values(), column.data_type()) {
            (Some(simple), Values::Arrow(array), DataType::Binary) => {
                self.head(&[simple as u8], column);
                self.strings(array.as_binary::<i32>().iter().map(Option::unwrap_or_default));
            }
            (_, Values::Arrow(array), DataType::List(item))
                if depth < MAX_DEPTH && **item == Field::new_list_field(item.data_type().clone(), true) =>
            {
                self.head(&[form::LIST], column);
                self.lists(array, depth);
            }
            (_, Values::Arrow(array), &DataType::Decimal128(precision, scale)) => {
                self.head(&[form::DECIMAL, precision, scale as u8], column);
                let values = array.as_primitive::<Decimal128Type>().values();
                self.ints(&Ints::new(simd::map(values, |value| value as i64)));
                self.ints(&Ints::new(simd::map(values, |value| (value >> 64) as i64)));
            }
            (_, Values::Int(units), &DataType::Decimal128(precision, scale)) => {
                self.head(&[form::SMALL_DECIMAL, precision, scale as u8], column);
                self.ints(units);
            }
            (None, ..) | (_, Values::Arrow(_), _) => self.ipc(to_stored_arrow(column)),
            (Some(simple), values, _) => {
                self.head(&[simple as u8], column);
                self.simple(values, column.rows());
            }
        }
    }

    fn head(&mut self, form: &[u8], column: &Column) {
        self.0.extend(form);
        self.0.push(column.nulls().is_some().into());
        if let Some(nulls) = column.nulls() {
            self.bits(nulls.inner());
        }
    }

    fn simple(&mut self, values: &Values, rows: usize) {
        match values {
            Values::Int(ints) => self.ints(ints),
            Values::Float(floats) => self.slots(floats.inner()),
            Values::Bool(bools) => self.bits(bools),
            Values::Dictionary(codes, dictionary) if rows > 0 && dictionary.longest() > LONG_TEXT_BYTES => {
                let (codes, texts) = dictionary.used_by(codes);
                self.coded(&codes, &texts);
            }
            Values::Dictionary(codes, dictionary) if dictionary.values().len() < rows => {
                self.coded(codes, dictionary.values());
            }
            Values::Dictionary(codes, dictionary) => {
                self.count(0);
                self.text(&crate::column::gather::text(dictionary.values(), codes));
            }
            Values::Text(text) => {
                self.count(0);
                self.text(text);
            }
            Values::Arrow(_) => unreachable!("an array has a form of its own"),
        }
    }

    fn coded(&mut self, codes: &Ints, texts: &StringViewArray) {
        self.count(texts.len());
        self.text(texts);
        self.ints(codes);
    }

    fn ints(&mut self, ints: &Ints) {
        if self.1 == Layout::Spill {
            let narrow = ints.narrowed();
            self.bounds(narrow.min(), narrow.max());
            return self.slots(narrow.buffer());
        }
        let (min, max) = ints.exact_bounds();
        if self.1 == Layout::Packed
            && ints.len() >= LEAST_PACKED
            && min < max
            && let Some(packed) = with_ints!(ints, |slots| packing::pack(slots, min, max))
        {
            self.0.push(PACKED);
            self.bounds(min, max);
            return self.packed(&packed);
        }
        let width = match max.abs_diff(min) {
            0 => None,
            1..0x100 => Some(Width::I8),
            0x100..0x1_0000 => Some(Width::I16),
            0x1_0000..0x1_0000_0000 => Some(Width::I32),
            _ => Some(Width::I64),
        };
        let most_steps = max.abs_diff(min) / u64::from(LONG_STEP) + ints.len() as u64;
        if width > Some(Width::I16) && most_steps < 2 * ints.len() as u64 && with_ints!(ints, |slots| slots.is_sorted())
        {
            self.0.push(ASCENDING);
            self.bounds(min, max);
            return with_ints!(ints, |slots| self.steps(slots, most_steps as usize));
        }
        self.0.push(width.map_or(0, |width| width as u8));
        self.bounds(min, max);
        let Some(width) = width else { return };
        with_width!(width, |T| with_ints!(ints, |slots| {
            let distances = simd::map(slots, |slot| T::wrap(slot.wide().wrapping_sub(min)));
            self.0.extend_from_slice(distances.to_byte_slice());
        }))
    }

    fn packed(&mut self, packing::Packed { least_step, width, low, high }: &packing::Packed<Vec<u8>>) {
        self.0.extend([*width, least_step.is_some().into()]);
        least_step.iter().for_each(|&step| self.count(step as usize));
        self.0.extend_from_slice(low);
        self.count(high.len());
        self.0.extend_from_slice(high);
    }

    fn steps(&mut self, slots: &[impl Int], most_steps: usize) {
        let (mut steps, mut count, mut previous) = (vec![LONG_STEP; most_steps], 0, slots[0].wide());
        for slot in slots {
            let step = (slot.wide() - std::mem::replace(&mut previous, slot.wide())) as usize;
            count += step / usize::from(LONG_STEP) + 1;
            steps[count - 1] = (step % usize::from(LONG_STEP)) as u8;
        }
        self.count(count);
        self.0.extend_from_slice(&steps[..count]);
    }

    fn bounds(&mut self, min: i64, max: i64) {
        for bound in [min, max] {
            self.count((bound << 1 ^ bound >> 63) as usize);
        }
    }

    fn slots(&mut self, slots: &[u8]) {
        if self.1 == Layout::Spill {
            self.0.resize(self.0.len().next_multiple_of(SPILL_ALIGNMENT), 0);
        }
        self.0.extend_from_slice(slots);
    }

    fn bits(&mut self, bits: &BooleanBuffer) {
        self.0.extend_from_slice(&bits.sliced()[..bits.len().div_ceil(8)]);
        if let (Some(last), spare @ 1..) = (self.0.last_mut(), bits.len().wrapping_neg() % 8) {
            *last &= 0xff >> spare;
        }
    }

    fn text(&mut self, text: &StringViewArray) {
        self.ints(&Ints::new(simd::map(text.views(), |view| i64::from(view as u32))));
        if !text.data_buffers().is_empty() {
            self.reserve(text.lengths().map(|length| length as usize).sum());
            return text.bytes_iter().for_each(|text| self.0.extend_from_slice(text));
        }
        // Each is all in its view. That is written whole, and the next one overwrites the excess.
        let mut end = self.0.len();
        self.0.resize(end + text.views().iter().map(|&view| view as u32 as usize).sum::<usize>() + 16, 0);
        let out = self.0.as_mut_slice();
        for &view in text.views() {
            out[end..end + 16].copy_from_slice(&(view >> 32).to_le_bytes());
            end += view as u32 as usize;
        }
        self.0.truncate(end);
    }

    fn strings<'a>(&mut self, strings: impl Iterator<Item = &'a [u8]>) {
        let strings: Vec<&[u8]> = strings.collect();
        self.ints(&Ints::new(simd::map(&strings, |string| string.len() as i64)));
        self.reserve(strings.iter().map(|string| string.len()).sum());
        strings.iter().for_each(|string| self.0.extend_from_slice(string));
    }

    fn reserve(&mut self, bytes: usize) {
        ensure_memory_to_append(self.0.len(), self.0.capacity(), bytes);
        // With room for the checksum, which would otherwise move all of it once more.
        self.0.reserve(bytes + size_of::<u64>());
    }

    fn lists(&mut self, array: &ArrayRef, depth: usize) {
        let lists = array.as_list::<i32>();
        let offsets = lists.offsets();
        self.ints(&Ints::new(offsets.windows(2).map(|ends| ends[1] - ends[0]).collect::<Vec<_>>()));
        let items = lists.values().slice(offsets[0] as usize, (offsets[lists.len()] - offsets[0]) as usize);
        self.column(&Column::from_arrow(&items), depth + 1);
    }

    fn ipc(&mut self, array: ArrayRef) {
        let stream = RecordBatch::try_from_iter_with_nullable([("", array, true)]).and_then(|batch| {
            let mut writer = StreamWriter::try_new(Vec::new(), &batch.schema())?;
            writer.write(&batch)?;
            writer.into_inner()
        });
        let stream = stream.expect("Arrow can write any array to memory");
        self.0.push(form::IPC);
        self.count(stream.len());
        self.0.extend(stream);
    }

    fn count(&mut self, mut count: usize) {
        while count >= 0x80 {
            self.0.push(count as u8 | 0x80);
            count >>= 7;
        }
        self.0.push(count as u8);
    }
}
