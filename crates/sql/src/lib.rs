//! Reads a workflow's YAML and SQL, and points at the line of each mistake.
