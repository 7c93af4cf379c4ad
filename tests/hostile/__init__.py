"""Hostile workflows, files and requests, each run beside an innocent workflow. tests/README.md describes a case."""
