//! Reads a run's inputs: Parquet and CSV files, and streams of them.
