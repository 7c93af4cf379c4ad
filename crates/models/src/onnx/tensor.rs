//! A tensor while a file is compiled: it has a formula for each element of one row. So whatever only moves elements
//! costs nothing when the program runs, and whatever would mix rows cannot be written.

use super::wire::{MOST_ELEMENTS, Message};
use crate::{
    Result,
    builder::damaged,
    program::{
        arithmetic::Precision,
        formulas::{Formulas, Value},
    },
};

pub(super) const MIXES_ROWS: &str = "mixes the values of different rows";
const MOST_AXES: usize = 8;

/// The type of elements. Each can hold those before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Kind {
    Boolean,
    Integer,
    Float,
    Double,
    Text,
}

impl Kind {
    /// From `TensorProto.DataType`.
    pub fn numbered(number: i64) -> Result<Self> {
        Ok(match number {
            1 => Self::Float,
            6 | 7 => Self::Integer,
            8 => Self::Text,
            9 => Self::Boolean,
            11 => Self::Double,
            _ => return Err(format!("has a type ({number}) other than float, double, int32, int64, bool and string")),
        })
    }

    pub fn precision(self) -> Precision {
        if let Self::Integer | Self::Double = self { Precision::Double } else { Precision::Single }
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Axis {
    Rows,
    /// So many elements of each row in turn.
    Flattened(usize),
    Of(usize),
}

impl Axis {
    /// Within one row.
    pub fn length(self) -> usize {
        if let Self::Of(length) | Self::Flattened(length) = self { length } else { 1 }
    }

    pub fn has_rows(&self) -> bool {
        !matches!(self, Self::Of(_))
    }
}

pub(super) fn size(axes: &[Axis]) -> usize {
    axes.iter().map(|axis| axis.length()).fold(1, usize::saturating_mul)
}

#[derive(Clone)]
pub(super) struct Tensor {
    pub kind: Kind,
    pub axes: Vec<Axis>,
    /// The last axis varies fastest.
    pub values: Vec<Value>,
}

impl Tensor {
    /// With the value for each position.
    pub fn new(kind: Kind, axes: Vec<Axis>, value: impl FnMut(usize) -> Result<Value>) -> Result<Self> {
        if size(&axes) > MOST_ELEMENTS || axes.len() > MOST_AXES {
            return Err(format!("is too large: it has a tensor of over {MOST_ELEMENTS} elements or {MOST_AXES} axes"));
        } else if size(&axes) == 0 {
            return Err("has an empty tensor".into());
        } else if axes.iter().filter(|axis| axis.has_rows()).count() > 1 {
            return Err(MIXES_ROWS.into());
        }
        Ok(Self { kind, values: (0..size(&axes)).map(value).collect::<Result<_>>()?, axes })
    }

    pub fn of(kind: Kind, axes: Vec<Axis>, values: &[Value]) -> Result<Self> {
        if size(&axes) != values.len() {
            return Err(damaged("a tensor's shape does not fit its elements"));
        }
        Self::new(kind, axes, |at| Ok(values[at]))
    }

    pub fn list(kind: Kind, numbers: &[f64]) -> Result<Self> {
        Self::new(kind, vec![Axis::Of(numbers.len())], |at| Ok(Value::Constant(numbers[at])))
    }

    /// From a `TensorProto`.
    pub fn read(tensor: Message, formulas: &mut Formulas) -> Result<Self> {
        if tensor.integer(14)? != 0 {
            return Err("keeps its weights in another file; save it without external data".into());
        }
        let (data_type, is_raw) = (tensor.integer(2)?, tensor.message(9)?.is_some());
        let kind = Kind::numbered(data_type)?;
        let integers = |number| tensor.integers(number).map(|all| all.into_iter().map(|it| it as f64).collect());
        let numbers = match (kind, is_raw) {
            (Kind::Float, _) => tensor.floats(if is_raw { 9 } else { 4 })?,
            (Kind::Double, _) => tensor.fixed(if is_raw { 9 } else { 10 }, f64::from_le_bytes)?,
            (Kind::Text, _) => tensor.texts(6)?.into_iter().map(|text| formulas.code(text)).collect(),
            (Kind::Boolean, true) => tensor.fixed(9, |[byte]| (byte != 0).into())?,
            (Kind::Integer, true) if data_type == 6 => tensor.fixed(9, |bytes| i32::from_le_bytes(bytes).into())?,
            (Kind::Integer, true) => tensor.fixed(9, |bytes| i64::from_le_bytes(bytes) as f64)?,
            (_, false) => integers(if data_type == 7 { 7 } else { 5 })?,
        };
        formulas.spend(numbers.len())?;
        let axes = Vec::from_iter(tensor.integers(1)?.into_iter().map(|length| Axis::Of(length as usize)));
        Self::of(kind, axes, &Vec::from_iter(numbers.into_iter().map(Value::Constant)))
    }

    pub fn constants(&self) -> Result<Vec<f64>> {
        let constant = |value: &Value| if let Value::Constant(value) = value { Some(*value) } else { None };
        self.values.iter().map(constant).collect::<Option<_>>().ok_or("takes from the rows what must be fixed".into())
    }

    /// A negative one counts from the end. It is not that of the rows.
    pub fn axis(&self, given: i64) -> Result<usize> {
        let axis = position(given, self.axes.len())?;
        if self.axes[axis].has_rows() { Err(MIXES_ROWS.into()) } else { Ok(axis) }
    }

    /// The length of the last axis.
    pub fn width(&self) -> Result<usize> {
        Ok(self.axes[self.axis(-1)?].length())
    }

    /// Replaces each line of elements along an axis by `change` of it, which fills the axes `new`.
    pub fn along(
        &self,
        axis: usize,
        new: &[Axis],
        mut change: impl FnMut(&[Value]) -> Result<Vec<Value>>,
    ) -> Result<Self> {
        let (length, inner, made) = (self.axes[axis].length(), size(&self.axes[axis + 1..]), size(new));
        let axes = [&self.axes[..axis], new, &self.axes[axis + 1..]].concat();
        let mut result = Self::new(self.kind, axes, |_| Ok(Value::Constant(0.0)))?;
        for (old, new) in self.values.chunks(length * inner).zip(result.values.chunks_mut(made * inner)) {
            for first in 0..inner {
                let line = change(&Vec::from_iter(old[first..].iter().step_by(inner).copied()))?;
                new[first..].iter_mut().step_by(inner).zip(line).for_each(|(place, value)| *place = value);
            }
        }
        Ok(result)
    }

    /// Combines the elements that broadcasting puts together.
    pub fn zip(all: &[&Self], kind: Kind, mut combine: impl FnMut(&[Value]) -> Result<Value>) -> Result<Self> {
        let mut axes = vec![Axis::Of(1); all.iter().map(|it| it.axes.len()).max().unwrap_or(0)];
        for tensor in all {
            for (joint, &own) in axes.iter_mut().rev().zip(tensor.axes.iter().rev()) {
                match (*joint, own) {
                    (_, Axis::Of(1)) => {}
                    (Axis::Of(1), _) => *joint = own,
                    _ if *joint == own => {}
                    _ => return Err(damaged("the shapes of its operands differ")),
                }
            }
        }
        if size(&axes).saturating_mul(all.len()) > MOST_ELEMENTS {
            return Err(format!("is too large: it combines over {MOST_ELEMENTS} elements"));
        }
        Self::new(kind, axes.clone(), |at| {
            let element = |tensor: &&Self| {
                let (mut rest, mut own_at, mut stride) = (at, 0, 1);
                for (joint, own) in axes.iter().rev().zip(tensor.axes.iter().rev()) {
                    own_at += rest % joint.length() % own.length() * stride;
                    (rest, stride) = (rest / joint.length(), stride * own.length());
                }
                tensor.values[own_at]
            };
            combine(&Vec::from_iter(all.iter().map(element)))
        })
    }

    /// The same elements in the same order.
    pub fn reshaped(&self, axes: Vec<Axis>) -> Result<Self> {
        let before_rows = |axes: &[Axis]| axes.iter().position(Axis::has_rows).map(|at| size(&axes[..at]));
        if before_rows(&axes) != before_rows(&self.axes) || size(&axes) != self.values.len() {
            return Err(MIXES_ROWS.into());
        }
        Self::of(self.kind, axes, &self.values)
    }
}

/// A negative one counts from the end.
pub(super) fn position(given: i64, count: usize) -> Result<usize> {
    let position = if given < 0 { given + count as i64 } else { given };
    usize::try_from(position)
        .ok()
        .filter(|it| *it < count)
        .ok_or_else(|| damaged("an axis or an index is out of range"))
}
