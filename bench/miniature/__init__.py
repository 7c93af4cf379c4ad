"""The parts of bench/giants.py."""
