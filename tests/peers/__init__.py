"""Evaluates expressions over one table in Baton, PostgreSQL and DuckDB."""
