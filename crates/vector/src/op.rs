//! The operations, and what each gives for single words. That is their definition.

/// Adding this rounds a small float to an integer, and leaves that in the low bits.
pub(crate) const ROUNDER: f64 = (3u64 << 51) as f64;

/// An operation on the words `a`, `b` and `c`. Those of floats are IEEE 754's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[allow(missing_docs)]
pub enum Op {
    Add,
    Subtract,
    Multiply,
    Divide,
    /// `a * b + c`, rounded once.
    MultiplyAdd,
    /// `a * b - c`, likewise.
    MultiplySubtract,
    Root,
    /// `b`, unless `a` is less.
    Min,
    /// `b`, unless `a` is greater.
    Max,
    Floor,
    Ceiling,
    Truncate,
    /// A half goes to the even neighbour.
    Nearest,
    And,
    Or,
    Xor,
    /// `!a & b`.
    AndNot,
    /// The difference of two integers, which wraps.
    SubtractInts,
    /// The highest bit, as an integer.
    SignBit,
    /// The float that equals an integer. For one of 2^51 or more, back ends may differ.
    FromInt,
    /// This and the next two give a mask, which is false of a NaN.
    Equal,
    Less,
    AtMost,
    /// This and the next are true of a NaN.
    NotEqual,
    NotAtMost,
    /// `b` where the mask `a` is true, and `c` elsewhere.
    Select,
}

/// Calls the macro `$then` with the names of all operations.
macro_rules! with_all_ops {
    ($then:ident) => {
        $then!(
            Add Subtract Multiply Divide MultiplyAdd MultiplySubtract
            Root Min Max Floor Ceiling Truncate Nearest And Or Xor AndNot
            SubtractInts SignBit FromInt Equal Less AtMost NotEqual NotAtMost Select
        )
    };
}
pub(crate) use with_all_ops;

impl Op {
    /// How many operands it has.
    pub fn arity(self) -> usize {
        use Op::*;
        match self {
            Root | Floor | Ceiling | Truncate | Nearest | SignBit | FromInt => 1,
            MultiplyAdd | MultiplySubtract | Select => 3,
            _ => 2,
        }
    }

    pub(crate) fn commutes(self) -> bool {
        use Op::*;
        matches!(self, Add | Multiply | And | Or | Xor | Equal | NotEqual)
    }

    /// Its result. The operands that it does not have are ignored.
    #[inline(always)]
    pub fn apply(self, a: u64, b: u64, c: u64) -> u64 {
        let (x, y) = (f64::from_bits(a), f64::from_bits(b));
        let mask = |is_true: bool| u64::from(is_true).wrapping_neg();
        match self {
            Self::Add => (x + y).to_bits(),
            Self::Subtract => (x - y).to_bits(),
            Self::Multiply => (x * y).to_bits(),
            Self::Divide => (x / y).to_bits(),
            Self::MultiplyAdd => x.mul_add(y, f64::from_bits(c)).to_bits(),
            Self::MultiplySubtract => x.mul_add(y, -f64::from_bits(c)).to_bits(),
            Self::Root => x.sqrt().to_bits(),
            Self::Min => std::hint::select_unpredictable(x < y, a, b),
            Self::Max => std::hint::select_unpredictable(x > y, a, b),
            Self::Floor => x.floor().to_bits(),
            Self::Ceiling => x.ceil().to_bits(),
            Self::Truncate => x.trunc().to_bits(),
            Self::Nearest => x.round_ties_even().to_bits(),
            Self::And => a & b,
            Self::Or => a | b,
            Self::Xor => a ^ b,
            Self::AndNot => !a & b,
            Self::SubtractInts => a.wrapping_sub(b),
            Self::SignBit => a >> 63,
            Self::FromInt => (f64::from_bits(a.wrapping_add(ROUNDER.to_bits())) - ROUNDER).to_bits(),
            Self::Equal => mask(x == y),
            Self::Less => mask(x < y),
            Self::AtMost => mask(x <= y),
            Self::NotEqual => mask(x != y),
            Self::NotAtMost => !mask(x <= y),
            Self::Select => a & b | !a & c,
        }
    }
}
