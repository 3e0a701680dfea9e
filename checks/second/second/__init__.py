"""A second implementation of reduction, written from docs/formats.md and docs/reduction.md alone."""
