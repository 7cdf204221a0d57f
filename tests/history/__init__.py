"""Records what clients send and receive under faults, and checks it against docs/guarantees.md."""
