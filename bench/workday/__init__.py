"""The parts of `bench/day`. journal/the-days-benchmark.md says why it measures as it does."""
