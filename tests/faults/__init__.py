"""Fault tests: `record` loads a cluster and writes a history, `fleet` breaks things, and `check` judges the history."""
