//! Functions of floats that take many steps, over a slice.

use super::{
    floats::{Floats, with_floats},
    power::power,
    register::Register,
    vectorised,
};

/// Replaces each of the first floats by a function of it, and of the second's if it has two arguments.
pub type SliceKernel = fn(&mut [f64], &[f64]);

/// That of the SQL function with this name, whose bits it has. `power` does not fail for a negative power of zero.
pub fn slice_kernel(name: &str) -> Option<SliceKernel> {
    macro_rules! of {
        ($method:ident) => {{
            #[inline(always)]
            fn apply<R: Register, const N: usize>(values: &mut [f64]) {
                #[inline(always)]
                fn whole<R: Register, const N: usize>(values: &mut [f64]) -> &mut [f64] {
                    let mut strips = values.chunks_exact_mut(Floats::<R, N>::ROWS);
                    for strip in &mut strips {
                        // SAFETY: it has a float for each row.
                        unsafe {
                            Floats::<R, N>::load(strip.as_ptr().cast()).$method().store(strip.as_mut_ptr().cast())
                        }
                    }
                    strips.into_remainder()
                }
                // The compiler vectorises single lanes by itself.
                let rest = if R::LANES > 1 { whole::<R, REGISTERS>(values) } else { values };
                whole::<f64, 1>(rest);
            }
            |values, _| {
                vectorised(
                    #[inline(always)]
                    |simd| with_floats!(simd, apply(values)),
                )
            }
        }};
    }
    Some(match name {
        "exp" => of!(exp),
        "ln" => of!(ln),
        "log2" => of!(log2),
        "log" | "log10" => of!(log10),
        "tanh" => of!(tanh),
        "power" => |values, exponents| {
            vectorised(
                #[inline(always)]
                |simd| with_floats!(simd, powers(values, exponents)),
            )
        },
        _ => return None,
    })
}

/// The steps of so many keep the processor busy, and those of more would not fit in its registers.
const REGISTERS: usize = 4;

#[inline(always)]
fn powers<R: Register, const N: usize>(values: &mut [f64], exponents: &[f64]) {
    let rows = Floats::<R, REGISTERS>::ROWS;
    for (values, exponents) in values.chunks_mut(rows).zip(exponents.chunks(rows)) {
        let (mut bases, mut unsure) = ([0.0; 8 * REGISTERS], u64::MAX >> (64 - values.len()));
        bases[..values.len()].copy_from_slice(values);
        // Single lanes may lack a fused multiply-add.
        if R::LANES > 1 && values.len() == rows && exponents.len() == rows {
            // SAFETY: both have a float for each row.
            unsafe {
                let x = Floats::<R, REGISTERS>::load(values.as_ptr().cast());
                let (results, sure) = x.power(Floats::load(exponents.as_ptr().cast()));
                results.store(values.as_mut_ptr().cast());
                unsure &= !sure;
            }
        }
        while unsure != 0 {
            let row = unsure.trailing_zeros() as usize;
            (values[row], unsure) = (power(bases[row], exponents[row]), unsure & (unsure - 1));
        }
    }
}
