//! Runs a phase one instruction at a time, over a strip of rows. The compiler vectorises each instruction's loop.

use crate::{
    Format, Op,
    op::with_all_ops,
    program::{Action, Instruction, Operand, readers},
    run::{Address, STRIP_ROWS, Strip},
};

/// A phase whose values have been given strips.
pub(crate) struct Interpreted {
    /// Each with the strip of its result, which is none of those of its operands, and those.
    code: Vec<(Action, usize, [usize; 3])>,
    /// The uniform values that are read, each with its strip.
    uniforms: Vec<(usize, usize)>,
    pub strips: usize,
}

impl Interpreted {
    pub fn new(code: &[Instruction]) -> Self {
        let (readers, mut free) = (readers(code), Vec::new());
        // The operands that an instruction does not have are the first strip.
        let mut new = Self { code: Vec::new(), uniforms: Vec::new(), strips: 1 };
        let mut uniform_strips = hashbrown::HashMap::new();
        for (position, Instruction { action, operands }) in code.iter().enumerate() {
            let mut strips = [0; 3];
            for (strip, operand) in strips.iter_mut().zip(operands) {
                *strip = match *operand {
                    Operand::Result(earlier) => new.code[earlier].1,
                    Operand::Uniform(at) => *uniform_strips.entry(at).or_insert_with(|| new.add_strip()),
                };
            }
            let own = free.pop().unwrap_or_else(|| new.add_strip());
            new.code.push((*action, own, strips));
            for (at, operand) in operands.iter().enumerate() {
                if matches!(*operand, Operand::Result(earlier) if readers[earlier].last() == Some(&position))
                    && !operands[..at].contains(operand)
                {
                    free.push(strips[at]);
                }
            }
            free.extend(readers[position].is_empty().then_some(own));
        }
        new.uniforms.extend(uniform_strips);
        new
    }

    fn add_strip(&mut self) -> usize {
        self.strips += 1;
        self.strips - 1
    }

    /// # Safety
    ///
    /// `rows` are whole strips, and each of the `places` has that many of what the phase reads or writes there.
    pub unsafe fn run(&self, places: &[Address], uniforms: &[u64], rows: usize, strips: &mut [Strip]) {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma") {
            #[target_feature(enable = "avx2,fma")]
            unsafe fn wide(own: &Interpreted, places: &[Address], uniforms: &[u64], rows: usize, strips: &mut [Strip]) {
                // SAFETY: the caller's promise.
                unsafe { own.run_inline(places, uniforms, rows, strips) }
            }
            // SAFETY: the processor has those features, and the rest is the caller's promise.
            return unsafe { wide(self, places, uniforms, rows, strips) };
        }
        // SAFETY: the caller's promise.
        unsafe { self.run_inline(places, uniforms, rows, strips) }
    }

    #[inline(always)]
    #[expect(unsafe_op_in_unsafe_fn, reason = "each use of a place rests on the promise to `run`")]
    unsafe fn run_inline(&self, places: &[Address], uniforms: &[u64], rows: usize, strips: &mut [Strip]) {
        self.uniforms.iter().for_each(|&(at, strip)| strips[strip].0.fill(uniforms[at]));
        let strips = strips[..self.strips].as_mut_ptr();
        for first in (0..rows).step_by(STRIP_ROWS) {
            for &(action, own, operands) in &self.code {
                let (own, [a, b, c]) = (&mut (*strips.add(own)).0, operands.map(|strip| &(*strips.add(strip)).0));
                match action {
                    Action::Load(place, format) | Action::Convert(place, format) => {
                        let at = places[place].at.add(first / 8 * format as usize);
                        match format {
                            Format::Bits => {
                                let bits = u64::from_le(at.cast::<u64>().read_unaligned());
                                (0..STRIP_ROWS).for_each(|row| own[row] = (bits >> row & 1).wrapping_neg());
                            }
                            Format::I8 => widen::<i8>(own, at),
                            Format::I16 => widen::<i16>(own, at),
                            Format::I32 => widen::<i32>(own, at),
                            Format::Words => widen::<i64>(own, at),
                        }
                        if matches!(action, Action::Convert(..)) {
                            own.iter_mut().for_each(|word| *word = Op::FromInt.apply(*word, 0, 0));
                        }
                    }
                    Action::Gather(place, _) => {
                        let Address { at, last } = places[place];
                        (0..STRIP_ROWS)
                            .for_each(|row| own[row] = at.cast::<u64>().add(a[row].min(last) as usize).read());
                    }
                    Action::Apply(op) => apply(op, own, a, b, c),
                    Action::Store(place) => places[place].at.add(8 * first).cast::<Words>().write(*a),
                    Action::StoreBits(place) => {
                        let bits = (0..STRIP_ROWS).fold(0, |bits, row| bits | a[row] & 1 << row);
                        places[place].at.add(first / 8).cast::<u64>().write(bits.to_le());
                    }
                }
            }
        }
    }
}

type Words = [u64; STRIP_ROWS];

#[inline(always)]
fn apply(op: Op, own: &mut Words, a: &Words, b: &Words, c: &Words) {
    macro_rules! loops {
        ($($op:ident)*) => {
            match op {
                $(Op::$op => for row in 0..STRIP_ROWS {
                    own[row] = Op::$op.apply(a[row], b[row], c[row]);
                })*
            }
        };
    }
    with_all_ops!(loops)
}

/// # Safety
///
/// There is a strip of `T` at that address.
#[inline(always)]
unsafe fn widen<T: Into<i64>>(own: &mut Words, at: *const u8) {
    for (row, word) in own.iter_mut().enumerate() {
        // SAFETY: the caller's promise.
        *word = unsafe { at.cast::<T>().add(row).read_unaligned() }.into() as u64;
    }
}
