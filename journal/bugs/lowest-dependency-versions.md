# The lowest allowed dependency versions were never tested

A model that wrote none of the code found that no backup could be created with pydantic 2.5. Installing every lower bound of
`pyproject.toml` found two more.

| Dependency | Failure | New bound |
|---|---|---|
| pydantic 2.5 | Ignores `val_json_bytes`, so scan tokens stayed Base64 | 2.9 |
| DuckDB 2.0.0 | Cannot compare `TIMESTAMPTZ` with a parameter in nanoseconds | 2.0.1 |
| matplotlib 3.6 | Allows NumPy 2, but does not load with it | 3.8.4 |

A Base64 validator of our own would have kept pydantic 2.5, but nothing needs that version.

`make test-minimum-versions` puts the lower bounds before the virtual environment on `PYTHONPATH`. With all of `tests/python`,
pytest took 194 s on three workers. The target runs the files that use each dependency: 69 s on four.
