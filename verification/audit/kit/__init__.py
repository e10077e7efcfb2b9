"""The independent check: scenarios write records, and rules judge them. See ../README.md."""
