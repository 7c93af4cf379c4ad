//! Machine code for AVX-512 and AVX2. Each phase is a function that calls nothing.
//!
//! The code is written to memory that cannot be executed, which is then made executable and can no longer be written.

mod assembler;
mod emitter;
mod registers;

use memmap2::{Mmap, MmapMut};

use self::emitter::Emitter;
use crate::{Backend, program::Phase, run::Address};

/// Takes the places, the uniform values, the number of rows, and the tiles, after which there is room for what does not fit
/// in the registers.
type Function = unsafe extern "sysv64" fn(*const Address, *const Repeated, usize, *mut u8);

/// Uniform values. With AVX2 all four are the same, as its operands cannot be broadcast from memory.
#[derive(Clone, Copy)]
#[repr(C, align(32))]
pub(crate) struct Repeated([u64; 4]);

pub(crate) struct Compiled {
    pub backend: Backend,
    pub spill_bytes: usize,
    code: Mmap,
    /// Where each phase begins.
    entries: Vec<usize>,
}

impl Compiled {
    /// `None` if the processor lacks the instructions, or the host forbids executable memory.
    pub fn new(phases: &[Phase], backend: Backend, is_tile: &[bool]) -> Option<Self> {
        macro_rules! has {
            ($($feature:tt),*) => { $(is_x86_feature_detected!($feature))&&* };
        }
        let is_possible = match backend {
            Backend::Interpreter => false,
            Backend::Avx2 => has!("avx2", "fma"),
            Backend::Avx512 => has!("avx512f", "avx512dq"),
        };
        (is_possible && !phases.is_empty()).then_some(())?;
        let (mut bytes, mut entries, mut spill_bytes) = (Vec::new(), Vec::new(), 0);
        let mut is_asked_for = is_tile.to_vec();
        for phase in phases {
            let (own, spilled) = Emitter::function(&phase.code, backend == Backend::Avx512, is_tile, &mut is_asked_for);
            bytes.resize(bytes.len().next_multiple_of(64), 0xcc);
            entries.push(bytes.len());
            bytes.extend(own);
            spill_bytes = spilled.max(spill_bytes);
        }
        let mut code = MmapMut::map_anon(bytes.len()).ok()?;
        code.copy_from_slice(&bytes);
        Some(Self { backend, spill_bytes, code: code.make_exec().ok()?, entries })
    }

    pub fn repeat(&self, uniforms: &[u64], repeated: &mut Vec<Repeated>) {
        let own = uniforms.chunks(if self.backend == Backend::Avx512 { 4 } else { 1 });
        repeated.clear();
        repeated.extend(own.map(|words| Repeated(std::array::from_fn(|at| words[at.min(words.len() - 1)]))));
    }

    /// # Safety
    ///
    /// `rows` are one or more whole strips, each of the `places` has that many of what the phase reads or writes there,
    /// `uniforms` are [repeated](Self::repeat), and `tiles` has one for each place and then [`Self::spill_bytes`].
    #[inline]
    pub unsafe fn run(&self, phase: usize, places: &[Address], uniforms: &[Repeated], rows: usize, tiles: *mut u8) {
        // SAFETY: a function of that type begins there, and the processor has its instructions.
        unsafe {
            let function = std::mem::transmute::<*const u8, Function>(self.code[self.entries[phase]..].as_ptr());
            function(places.as_ptr(), uniforms.as_ptr(), rows, tiles)
        }
    }
}
