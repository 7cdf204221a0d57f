# Flight SQL and write callbacks

BI tools need JDBC, and `client.sql` was reachable only from Python. The decisions below rest on tests
with the ADBC driver 1.13.0 and the JDBC drivers 18.3.0 and 19.0.0. Throughput was not measured.

## No state in the server

A table of prepared statements needs expiry, a bound and sticky load balancing. Instead a handle
contains its SQL, and `DoPut` returns a new handle with the bound values, which both drivers accept.
The cost is that a prepared query is bound three times: on preparation, `GetFlightInfo` and `DoGet`.

## Parameters

The pushdown treats only constants as constant, so values replace their parameters in the syntax tree.
`duckdb_prepared_statements()` reported every parameter type as `UNKNOWN`, so the server infers types
from casts and from the other operand.

Wrong guess: that a timestamp parameter should have its column's type. JDBC 18.3.0 wrote milliseconds
into the microsecond vector, and 2020-01-01 arrived as 1970-01-19, with no error. The parameter schema
now declares milliseconds, with which both versions send the right date.

## TLS

pyarrow's mutual TLS gives a handler the peer's identity but not its organizational unit, so it would
admit a certificate without a role, which `nyalad` refuses. Python's `ssl` therefore terminates TLS 1.3,
checks the role, and forwards to a Unix socket in a private directory, at the cost of extra copies.

## Other findings

- `GeneratorStream` sent no dictionary for an `ENUM` column, and the ADBC driver failed. Such columns
  are sent as strings.
- Tools qualify tables with the schema that the metadata lists, and `main.t` lost the pushdown of
  aggregates. The rewrite now accepts that form.
- `EXPLAIN ANALYZE CREATE MACRO ...` has the statement type `EXPLAIN`. All users share one DuckDB
  database, so anything but a `SELECT` gets a new one.
- JDBC 18.3.0 threw on `Connection.close()` because of 8 to 144 leaked bytes in its allocator. With
  the same calls 19.0.0 did not, so the manual requires that version.

## Write callbacks

The binding can wait for one write only. Waiting in order lets one blocked write delay all later
callbacks, and a thread per future does not scale to thousands of pending writes. One thread per writer
waits 2 ms for the oldest write and then polls the others. Each poll releases the GIL, so a pass slows
down with many blocked writes beside a CPU-bound thread. A completion queue in the binding would avoid
that.
