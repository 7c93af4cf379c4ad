//! Tests of the crate through its public interface. They are inside it only to reach every level of SIMD.

mod build;
mod kernels;
mod letters;
mod random;
mod rules;
mod semantics;
mod storage;
