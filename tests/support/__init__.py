"""Data and checks that several Python test files share."""
