"""The client operations of a history. Each workload runs on its own thread."""
