//! Makes the claims tables from a seed.
