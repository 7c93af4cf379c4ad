//! The relational operators that a stage is made of.
