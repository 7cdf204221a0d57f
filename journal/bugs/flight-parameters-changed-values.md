# Parameters of `nyala serve` got wrong types and values

Found by models that tested access and the clients and wrote none of the code, with
`jdbc_parameter_takes_other_columns_type`, `valid_parameters_refused` and `flight_parameter_loses_nanoseconds`.

**Symptom.** JDBC sent 2 for 2.9 when the parameter was compared with `avg(weight) AS weight`. A small decimal, `day + ?`
and a quantile were refused. A timestamp lost its nanoseconds.

**Cause.** The type came from any table's column of that name, also for arithmetic. Decimals were printed with an
exponent, and every timestamp was cast to microseconds. The result's schema came from binding nulls.

**Fix.** DuckDB's binder gives the compared column's type: the comparison is replaced with a call that has no overload,
and the error names the argument's type. If it does not, the type is `VARCHAR`, which a driver does not convert silently.
An operand of arithmetic is `VARCHAR`, as documented. Decimals are printed in full, and a time with nanoseconds gets a type
that has them. If nulls do not bind, numeric arguments are described with 1. Unsigned results, which JDBC read as
negative, get wider signed types.

**Failed attempt.** The values first went to the worker process as pickled scalars, which pass through Python's `time`
and lose nanoseconds. They go as arrays.

**Tests.** `test_parameter_has_type_of_column_in_its_scope`, `test_parameter_keeps_its_value` and
`test_unsigned_values_have_signed_types` in `tests/python/test_flight_sql.py`.

**Cost.** Preparing a statement binds it once more for each column that is compared with a parameter.

**Review.** A model that tested this fix and wrote none of the code found `jdbc_programs_lose_parameter_types`: `setLong`
no longer worked for `coalesce(?, value)` or `CAST(? AS UBIGINT)`. Removing arithmetic had removed all operators, and the
signed types of results were also applied to parameters. Both have their types of 0.3.0 again, and the manual now names
`coalesce`; see `test_parameter_has_type_of_column_in_its_scope`. A parameter compared with `sum(id) AS id` stays a
`DECIMAL(38, 0)`: taking the type of the table's `id` was the cause of the wrong values. The changelog has the upgrade step.
