"""What the storage benchmarks share: a cluster, checked tables, load and reports."""
