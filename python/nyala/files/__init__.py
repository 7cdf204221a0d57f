"""Import and export of CSV, Parquet and JSON Lines files."""
