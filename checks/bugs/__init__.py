"""One script for each bug that was found on real processes. CONTRIBUTING.md says how to write and run them."""
