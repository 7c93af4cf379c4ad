"""SQL test suites that other people wrote: TPC-H, TPC-DS and SQLite's sqllogictest. scripts/setup installs them."""

from harness import ROOT

INSTALLED = ROOT / ".venv/suites"
