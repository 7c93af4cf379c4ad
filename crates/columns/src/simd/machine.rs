//! An interpreter of arithmetic on floats, whose accumulator is a **strip** of rows that stays in the processor's registers.
//!
//! A kernel for each step would load and store every value at every step. Here an instruction takes at most its operand
//! from memory, and choosing the next instruction overlaps with the eight vector instructions of this one.

use super::{
    divide::Divisor,
    floats::{Floats, with_floats},
    prefetch,
    register::{EQUAL, LESS, NOT_AT_MOST, Register},
    vectorised,
};

/// The accumulator has so many rows, or a whole fraction of that.
pub(crate) const STRIP_ROWS: usize = 64;
/// Stored values are asked for so many rows before they are needed.
const ROWS_AHEAD: usize = 256;

/// Replaces each value by a function of it, for which there is no instruction.
pub(crate) type Kernel = dyn Fn(&mut [f64]) + Send + Sync;

/// What becomes of the accumulator `x`, given the operands `a` and `b`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Op {
    /// `a`.
    Load,
    /// `a`, which has integers.
    LoadInts,
    /// Writes `x` to `a`.
    Store,
    /// Asks the memory for later rows of `a`.
    Prefetch,
    Add,
    Subtract,
    /// `a - x`.
    SubtractFrom,
    Multiply,
    /// What rounding takes from `x * a`.
    ProductError,
    /// `b` is the number of its [`Divisor`].
    Divide,
    /// The same, where `x` has been cast from integers.
    DivideInts,
    /// `a / x`.
    DivideInto,
    /// `x + a * b`, rounded twice.
    AddProduct,
    SubtractProduct,
    /// As in Arrow's total order, NaN is the greatest, and -0 is less than 0.
    Least,
    Greatest,
    /// `x` where the bit of `b` is set, and `a` elsewhere.
    Keep,
    /// The other way round.
    Replace,
    Square,
    Negate,
    Abs,
    Root,
    Sign,
    Exp,
    Ln,
    /// The value at position `x` of the table `a`.
    LookUp,
    /// The same, where that has [`super::SMALL_TABLE_ROWS`].
    LookUpSmall,
    /// The kernel with the number `b`.
    Call,
    /// Writes the bits of `x > a` to `b`. NaN is the greatest, and equals itself.
    Greater,
    Less,
    Equal,
}

/// With the positions of its operands' cursors.
#[derive(Clone, Copy)]
pub(crate) struct Instruction(pub Op, pub u32, pub u32);

/// Where an operand's rows are.
#[derive(Clone, Copy)]
pub(crate) struct Cursor {
    /// Where row zero would be.
    origin: *mut u8,
    /// For a row. With none, it is one value for all rows, a table, or a strip that is used again and again.
    bits: u32,
    is_constant: bool,
}

impl Cursor {
    /// Rows of so many `bits`, of which this `row` is `at` that place.
    pub fn rows(at: *const u8, row: usize, bits: usize) -> Self {
        Self { origin: at.cast_mut().wrapping_sub(row / 8 * bits), bits: bits as u32, is_constant: false }
    }

    pub fn fixed(at: *const f64) -> Self {
        Self::rows(at.cast(), 0, 0)
    }

    pub fn constant(at: &f64) -> Self {
        Self { is_constant: true, ..Self::fixed(at) }
    }

    #[inline(always)]
    fn at(&self, row: usize) -> *mut u8 {
        self.origin.wrapping_add(row / 8 * self.bits as usize)
    }
}

/// A program with all that it reads and writes.
pub(crate) struct Machine<'a> {
    pub code: &'a [Instruction],
    pub cursors: &'a [Cursor],
    pub kernels: &'a [&'a Kernel],
    pub divisors: &'a mut [Divisor],
}

impl Machine<'_> {
    /// Runs the code for these rows, which are whole strips.
    ///
    /// # Safety
    ///
    /// Each operand is in its list. For all these rows, a cursor points to what its instructions read or write.
    pub unsafe fn run(self, rows: std::ops::Range<usize>) {
        vectorised(
            #[inline(always)]
            // SAFETY: the caller's promise.
            move |simd| unsafe { with_floats!(simd, run(self, rows)) },
        )
    }
}

#[inline(always)]
#[expect(unsafe_op_in_unsafe_fn, reason = "each use of a cursor rests on the promise to `Machine::run`")]
unsafe fn run<R: Register, const N: usize>(machine: Machine, rows: std::ops::Range<usize>) {
    let Machine { code, cursors, kernels, divisors } = machine;
    let strip_rows = Floats::<R, N>::ROWS;
    // A call may change any register, so the accumulator waits here.
    let mut parked = Floats::<R, N>::from(0.0);
    let (parked, mut x, mut row) = ((&raw mut parked).cast::<u8>(), Floats::<R, N>::from(0.0), rows.start);
    while row < rows.end {
        for &Instruction(op, a, b) in code {
            let a = cursors.get_unchecked(a as usize);
            // Compiles a short step twice, so that rows in memory need no registers.
            macro_rules! with {
                ($name:ident = $cursor:expr, $step:expr) => {
                    if $cursor.is_constant {
                        let $name = Floats::<R, N>::from($cursor.origin.cast::<f64>().read());
                        $step
                    } else {
                        let $name = Floats::<R, N>::load($cursor.at(row));
                        let result = $step;
                        // Keeps the compiler from merging the two again.
                        std::arch::asm!("", options(nomem, nostack, preserves_flags));
                        result
                    }
                };
            }
            macro_rules! b {
                () => {
                    cursors.get_unchecked(b as usize)
                };
                (read bits) => {{
                    let mut bytes = [0; 8];
                    b!().at(row).copy_to_nonoverlapping(bytes.as_mut_ptr(), strip_rows / 8);
                    u64::from_le_bytes(bytes)
                }};
                (write $bits:expr) => {
                    b!().at(row).copy_from_nonoverlapping(u64::to_le_bytes($bits).as_ptr(), strip_rows / 8)
                };
            }
            match op {
                Op::Load => x = with!(a = a, a),
                Op::LoadInts => {
                    let (at, ahead) = (a.at(row), a.at(row + ROWS_AHEAD));
                    x = match a.bits {
                        8 => (prefetch(ahead, strip_rows), Floats::from_ints::<1>(at)).1,
                        16 => (prefetch(ahead, 2 * strip_rows), Floats::from_ints::<2>(at)).1,
                        32 => (prefetch(ahead, 4 * strip_rows), Floats::from_ints::<4>(at)).1,
                        _ => (prefetch(ahead, 8 * strip_rows), Floats::from_ints::<8>(at)).1,
                    }
                }
                Op::Store => x.store(a.at(row)),
                Op::Prefetch => prefetch(a.at(row + ROWS_AHEAD), 8 * strip_rows),
                Op::Add => x = with!(a = a, x + a),
                Op::Subtract => x = with!(a = a, x - a),
                Op::SubtractFrom => x = with!(a = a, a - x),
                Op::Multiply => x = with!(a = a, x * a),
                Op::ProductError => x = with!(a = a, x.mul_add(a, -(x * a))),
                Op::Divide | Op::DivideInts if a.is_constant => {
                    x = divisors.get_unchecked_mut(b as usize).divide(
                        x,
                        a.origin.cast::<f64>().read(),
                        op == Op::DivideInts,
                    )
                }
                Op::Divide | Op::DivideInts => x = x / Floats::load(a.at(row)),
                Op::DivideInto => x = with!(a = a, a / x),
                Op::AddProduct => x = with!(a = a, with!(b = b!(), x + a * b)),
                Op::SubtractProduct => x = with!(a = a, with!(b = b!(), x - a * b)),
                Op::Least | Op::Greatest if a.is_constant && a.origin.cast::<f64>().read().abs() > 0.0 => {
                    let bound = Floats::from(a.origin.cast::<f64>().read());
                    x = if op == Op::Least { x.min(bound) } else { bound.max(x) }
                }
                Op::Least => x = with!(a = a, x.choose::<EQUAL>(a, x | a, a.choose::<EQUAL>(a, x.min(a), x))),
                Op::Greatest => x = with!(a = a, x.choose::<EQUAL>(a, x & a, x.choose::<EQUAL>(x, x.max(a), x))),
                // With 16 registers, these would make the compiler keep the accumulator in memory for all steps.
                Op::Exp | Op::Ln if R::LANES == 4 => {
                    x.store(parked);
                    apply_apart(op, parked);
                    x = Floats::load(parked);
                }
                Op::Keep => x = with!(a = a, Floats::blend(b!(read bits), x, a)),
                Op::Replace => x = with!(a = a, Floats::blend(b!(read bits), a, x)),
                Op::Square => x = x * x,
                Op::Negate => x = -x,
                Op::Abs => x = x.abs(),
                Op::Root => x = x.sqrt(),
                Op::Sign => x = Floats::from(0.0).choose::<LESS>(x, 1.0, x.choose::<LESS>(0.0, -1.0, x + 0.0)),
                Op::Exp => x = x.exp(),
                Op::Ln => x = x.ln(),
                Op::LookUp => x = x.look_up::<false>(a.origin.cast()),
                Op::LookUpSmall => x = x.look_up::<true>(a.origin.cast()),
                Op::Call => {
                    x.store(parked);
                    kernels[b as usize](std::slice::from_raw_parts_mut(parked.cast(), strip_rows));
                    x = Floats::load(parked);
                }
                Op::Greater => b!(write with!(a = a, x.test::<NOT_AT_MOST>(a) & a.test::<EQUAL>(a))),
                Op::Less => b!(write with!(a = a, a.test::<NOT_AT_MOST>(x) & x.test::<EQUAL>(x))),
                Op::Equal => b!(write with!(a = a, x.test::<EQUAL>(a) | !(x.test::<EQUAL>(x) | a.test::<EQUAL>(a)))),
            }
        }
        row += strip_rows;
    }
}

/// [`Op::Exp`] or [`Op::Ln`], four registers at a time.
///
/// # Safety
///
/// `x` is an accumulator.
#[inline(never)]
unsafe fn apply_apart(op: Op, x: *mut u8) {
    #[inline(always)]
    unsafe fn apply<R: Register, const N: usize>(op: Op, x: *mut u8) {
        for part in 0..N / 4 {
            // SAFETY: the caller's promise.
            unsafe {
                let offset = part * size_of::<Floats<R, 4>>();
                let own = Floats::<R, 4>::load(x.add(offset));
                match op {
                    Op::Exp => own.exp(),
                    _ => own.ln(),
                }
                .store(x.add(offset))
            }
        }
    }
    vectorised(
        #[inline(always)]
        // SAFETY: the caller's promise.
        move |simd| unsafe { with_floats!(simd, apply(op, x)) },
    )
}
