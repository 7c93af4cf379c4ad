//! The four widths in which integers are stored, and a way to compile a kernel for each.

/// The bytes of one slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Width {
    I8 = 1,
    I16 = 2,
    I32 = 4,
    I64 = 8,
}

/// `with_width!(width, |T| body)` compiles `body` once for each width, with `T` as its type.
macro_rules! with_width {
    ($width:expr, |$int:ident| $body:expr) => {
        match $width {
            $crate::simd::Width::I8 => {
                type $int = i8;
                $body
            }
            $crate::simd::Width::I16 => {
                type $int = i16;
                $body
            }
            $crate::simd::Width::I32 => {
                type $int = i32;
                $body
            }
            $crate::simd::Width::I64 => {
                type $int = i64;
                $body
            }
        }
    };
}
pub(crate) use with_width;
