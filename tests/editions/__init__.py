"""What earlier releases gave for thousands of expressions, and what this one gives."""
