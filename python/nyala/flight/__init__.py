"""Arrow Flight SQL over `Client.sql`, for JDBC and ADBC drivers. See docs/flight-sql.md."""
