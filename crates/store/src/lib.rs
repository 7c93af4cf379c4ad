//! Checksummed files, kept on several machines.
