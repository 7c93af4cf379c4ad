//! Tests of the crate through its public interface. They are inside it only to reach every level of SIMD.

mod bounds;
mod build;
mod fetching;
mod floats;
mod kernels;
mod layers;
mod letters;
mod random;
mod rules;
mod semantics;
mod storage;
mod times;

/// The seeds of a random test. `BATON_TEST_PERCENT` asks for more of them, or for fewer, as `scripts/memcheck` does.
fn seeds(usual: u64) -> std::ops::Range<u64> {
    let percent = std::env::var("BATON_TEST_PERCENT").map_or(100, |percent| percent.parse().unwrap());
    0..(usual * percent).div_ceil(100)
}
