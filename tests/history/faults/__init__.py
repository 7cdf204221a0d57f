"""A cluster on this machine, and the faults that are injected into it."""
