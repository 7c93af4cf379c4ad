//! Calls and ordered links between nodes.
