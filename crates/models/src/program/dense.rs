//! A layer of a network, or a linear model. Each output adds its products in the order of the inputs, by fused
//! multiply-adds. Those are exact before they round, so a processor that lacks them gets the same bits, slowly.

#[cfg(target_arch = "x86_64")]
use std::arch::x86_64::*;

use serde::{Deserialize, Serialize};

use super::arithmetic::{Numbers, Precision, Real};

/// So many outputs are summed together, in registers. Those that are left over go one by one.
const TILE: usize = 6;

#[derive(Serialize, Deserialize)]
pub(super) struct Dense {
    /// For each tile, and in it for each input, those of its outputs.
    weights: Numbers,
    /// For each output: what is added to its sum, and the least that it can then be.
    pub biases: Vec<f64>,
    pub floors: Vec<f64>,
}

impl Dense {
    pub fn new(inputs: usize, outputs: usize, weight: impl Fn(usize, usize) -> f64, precision: Precision) -> Self {
        let weights = tiles(outputs).flat_map(|(first, width)| {
            (0..inputs).flat_map(move |input| (first..first + width).map(move |output| (input, output)))
        });
        let weights = Numbers::new(weights.map(|(input, output)| weight(input, output)), precision);
        Self { weights, biases: vec![-0.0; outputs], floors: vec![f64::NEG_INFINITY; outputs] }
    }

    /// The `rows` are whole strips.
    pub fn run<T: Real>(&self, inputs: &[&[T]], outputs: &mut [Vec<T>], rows: usize) {
        #[cfg(target_arch = "x86_64")]
        {
            use baton_columns::simd::Level;

            #[target_feature(enable = "avx512f")]
            fn with_avx512<T: Real>(dense: &Dense, inputs: &[&[T]], outputs: &mut [Vec<T>], rows: usize) {
                dense.by_strips::<T, T::Avx512, 4>(inputs, outputs, rows);
            }
            #[target_feature(enable = "avx2,fma")]
            fn with_avx2<T: Real>(dense: &Dense, inputs: &[&[T]], outputs: &mut [Vec<T>], rows: usize) {
                dense.by_strips::<T, T::Avx2, 2>(inputs, outputs, rows);
            }
            match Level::in_use() {
                // SAFETY: the processor has the features of the level.
                Level::Avx512 => return unsafe { with_avx512(self, inputs, outputs, rows) },
                // SAFETY: as above.
                Level::Avx2 => return unsafe { with_avx2(self, inputs, outputs, rows) },
                Level::Baseline => {}
            }
        }
        self.by_strips::<T, T, 4>(inputs, outputs, rows);
    }

    /// A strip has the rows of `DEPTH` registers.
    #[inline(always)]
    fn by_strips<T: Real, R: Register<T>, const DEPTH: usize>(
        &self,
        inputs: &[&[T]],
        outputs: &mut [Vec<T>],
        rows: usize,
    ) {
        // Side by side, a strip's inputs stay in the nearest cache for all tiles.
        let mut strip = vec![[R::splat(T::of(0.0)); DEPTH]; inputs.len()];
        for row in (0..rows).step_by(DEPTH * R::LANES) {
            for (registers, input) in strip.iter_mut().zip(inputs) {
                for (register, lanes) in registers.iter_mut().zip(input[row..].chunks_exact(R::LANES)) {
                    *register = R::load(lanes);
                }
            }
            for (first, width) in tiles(outputs.len()) {
                match width {
                    TILE => self.tile::<T, R, DEPTH, TILE>(&strip, first, outputs, row),
                    _ => self.tile::<T, R, DEPTH, 1>(&strip, first, outputs, row),
                }
            }
        }
    }

    #[inline(always)]
    fn tile<T: Real, R: Register<T>, const DEPTH: usize, const WIDTH: usize>(
        &self,
        strip: &[[R; DEPTH]],
        first: usize,
        outputs: &mut [Vec<T>],
        row: usize,
    ) {
        let mut sums = [[R::splat(T::of(0.0)); DEPTH]; WIDTH];
        let weights = T::among(&self.weights)[first * strip.len()..].as_chunks::<WIDTH>().0;
        for (registers, weights) in strip.iter().zip(weights) {
            for (sums, &weight) in sums.iter_mut().zip(weights) {
                for (sum, register) in sums.iter_mut().zip(registers) {
                    *sum = register.times_plus(R::splat(weight), *sum);
                }
            }
        }
        for (at, sums) in sums.iter().enumerate() {
            let (bias, floor) = (R::splat(T::of(self.biases[first + at])), R::splat(T::of(self.floors[first + at])));
            let output = &mut outputs[first + at][row..][..DEPTH * R::LANES];
            for (at, sum) in sums.iter().enumerate() {
                sum.plus_at_least(bias, floor).store(&mut output[at * R::LANES..]);
            }
        }
    }
}

/// The first output of each, and how many it has.
fn tiles(outputs: usize) -> impl Iterator<Item = (usize, usize)> {
    let whole = outputs - outputs % TILE;
    (0..whole).step_by(TILE).map(|first| (first, TILE)).chain((whole..outputs).map(|first| (first, 1)))
}

/// The registers that hold a type of float. It is also its own, of one lane.
pub(crate) trait Multiplied: Register<Self> {
    #[cfg(target_arch = "x86_64")]
    type Avx2: Register<Self>;
    #[cfg(target_arch = "x86_64")]
    type Avx512: Register<Self>;
}

/// Only [`Dense::run`] names a type that needs more than every processor has, and only once it has found that.
pub(crate) trait Register<T>: Copy {
    const LANES: usize = size_of::<Self>() / size_of::<T>();
    fn splat(value: T) -> Self;
    fn times_plus(self, factor: Self, sum: Self) -> Self;
    /// NaN stays.
    fn plus_at_least(self, bias: Self, floor: Self) -> Self;

    #[inline(always)]
    fn load(lanes: &[T]) -> Self {
        // SAFETY: a register is so many floats.
        unsafe { lanes[..Self::LANES].as_ptr().cast::<Self>().read_unaligned() }
    }

    #[inline(always)]
    fn store(self, lanes: &mut [T]) {
        // SAFETY: as above.
        unsafe { lanes[..Self::LANES].as_mut_ptr().cast::<Self>().write_unaligned(self) }
    }
}

macro_rules! registers {
    ($float:ty, $($level:ident = $register:ty: $splat:ident $fused:ident $add:ident $max:ident),*) => {
        impl Multiplied for $float {
            $(#[cfg(target_arch = "x86_64")] type $level = $register;)*
        }

        impl Register<Self> for $float {
            #[inline(always)]
            fn splat(value: Self) -> Self {
                value
            }
            #[inline(always)]
            fn times_plus(self, factor: Self, sum: Self) -> Self {
                self.mul_add(factor, sum)
            }
            #[inline(always)]
            fn plus_at_least(self, bias: Self, floor: Self) -> Self {
                if self + bias < floor { floor } else { self + bias }
            }
        }

        $(#[cfg(target_arch = "x86_64")]
        impl Register<$float> for $register {
            #[inline(always)]
            fn splat(value: $float) -> Self {
                // SAFETY: see the trait.
                unsafe { $splat(value) }
            }
            #[inline(always)]
            fn times_plus(self, factor: Self, sum: Self) -> Self {
                // SAFETY: see the trait.
                unsafe { $fused(self, factor, sum) }
            }
            #[inline(always)]
            fn plus_at_least(self, bias: Self, floor: Self) -> Self {
                // SAFETY: see the trait.
                unsafe { $max(floor, $add(self, bias)) }
            }
        })*
    };
}

registers!(f32,
    Avx2 = __m256: _mm256_set1_ps _mm256_fmadd_ps _mm256_add_ps _mm256_max_ps,
    Avx512 = __m512: _mm512_set1_ps _mm512_fmadd_ps _mm512_add_ps _mm512_max_ps);
registers!(f64,
    Avx2 = __m256d: _mm256_set1_pd _mm256_fmadd_pd _mm256_add_pd _mm256_max_pd,
    Avx512 = __m512d: _mm512_set1_pd _mm512_fmadd_pd _mm512_add_pd _mm512_max_pd);
