"""Runs workload files: starts a cluster and load generators, injects faults, checks and reports."""
