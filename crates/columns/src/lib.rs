//! Batches of columns, and the expressions evaluated over them.
