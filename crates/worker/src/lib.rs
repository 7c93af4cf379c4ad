//! One node: its share of each run, Loop End, saving and recovery.
