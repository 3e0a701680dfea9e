"""Records what clients see of a real cluster under faults, and checks it against docs/promises.md."""
