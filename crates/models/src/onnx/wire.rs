//! Protocol Buffers, read in place. A decoder into structs would let two bytes of a file take hundreds of memory.

use crate::{Result, builder::damaged};

/// No list is longer.
pub(super) const MOST_ELEMENTS: usize = 1 << 22;

#[derive(Clone, Copy, Default)]
pub(super) struct Message<'a>(pub &'a [u8]);

enum Field<'a> {
    Integer(u64),
    /// With a length, or of 32 or 64 bits.
    Bytes(&'a [u8]),
}

impl<'a> Message<'a> {
    /// Gives `visit` each field with this number, until it says that it has enough.
    fn each(self, number: u64, mut visit: impl FnMut(Field<'a>) -> Option<bool>) -> Result<()> {
        let mut rest = self.0;
        let mut read = || {
            while !rest.is_empty() {
                let key = varint(&mut rest)?;
                let field = match key & 7 {
                    0 => Field::Integer(varint(&mut rest)?),
                    1 => Field::Bytes(rest.split_off(..8)?),
                    2 => Field::Bytes(varint(&mut rest).and_then(|length| rest.split_off(..length as usize))?),
                    5 => Field::Bytes(rest.split_off(..4)?),
                    _ => return None,
                };
                if key >> 3 == number && visit(field)? {
                    break;
                }
            }
            Some(())
        };
        read().ok_or_else(|| damaged("it is not laid out as ONNX is"))
    }

    fn list<T>(self, number: u64, mut add: impl FnMut(&mut Vec<T>, Field<'a>) -> Option<()>) -> Result<Vec<T>> {
        let mut list = Vec::new();
        self.each(number, |field| add(&mut list, field).map(|()| list.len() > MOST_ELEMENTS))?;
        let too_long = || format!("is too large: it has a list of over {MOST_ELEMENTS} elements");
        (list.len() <= MOST_ELEMENTS).then_some(list).ok_or_else(too_long)
    }

    /// Texts and bytes are read so too.
    pub fn messages(self, number: u64) -> Result<Vec<Self>> {
        self.list(number, |list, field| field.bytes().map(|bytes| list.push(Self(bytes))))
    }

    pub fn message(self, number: u64) -> Result<Option<Self>> {
        let mut first = None;
        self.each(number, |field| field.bytes().map(|bytes| first.replace(Self(bytes)).is_none()))?;
        Ok(first)
    }

    pub fn texts(self, number: u64) -> Result<Vec<&'a str>> {
        self.messages(number)?.into_iter().map(Self::as_text).collect()
    }

    /// It is empty if there is none.
    pub fn text(self, number: u64) -> Result<&'a str> {
        self.message(number)?.unwrap_or_default().as_text()
    }

    fn as_text(self) -> Result<&'a str> {
        std::str::from_utf8(self.0).map_err(|_| damaged("a text is not UTF-8"))
    }

    pub fn integers(self, number: u64) -> Result<Vec<i64>> {
        self.list(number, |list, field| {
            match field {
                Field::Integer(value) => list.push(value.cast_signed()),
                Field::Bytes(mut packed) => {
                    while !packed.is_empty() && list.len() <= MOST_ELEMENTS {
                        list.push(varint(&mut packed)?.cast_signed());
                    }
                }
            }
            Some(())
        })
    }

    /// It is 0 if there is none.
    pub fn integer(self, number: u64) -> Result<i64> {
        Ok(self.integers(number)?.pop().unwrap_or(0))
    }

    /// Numbers of `N` bytes each.
    pub fn fixed<const N: usize>(self, number: u64, read: impl Fn([u8; N]) -> f64) -> Result<Vec<f64>> {
        self.list(number, |list, field| {
            let (whole, rest) = field.bytes()?.as_chunks::<N>();
            list.extend(whole.iter().take(MOST_ELEMENTS + 1).map(|bytes| read(*bytes)));
            rest.is_empty().then_some(())
        })
    }

    pub fn floats(self, number: u64) -> Result<Vec<f64>> {
        self.fixed(number, |bytes| f32::from_le_bytes(bytes).into())
    }
}

impl<'a> Field<'a> {
    fn bytes(self) -> Option<&'a [u8]> {
        if let Self::Bytes(bytes) = self { Some(bytes) } else { None }
    }
}

fn varint(rest: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for shift in (0..64).step_by(7) {
        let byte = *rest.split_off_first()?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}
