# A Polars column of UUIDs was stored as addresses

Found by a model that tested the Python client and wrote none of the code, with `polars_object_column`. The tests are in `tests/python/test_write_integrity.py`.

**Symptom.** Each key was the 8-byte address of a Python object. A pandas period was stored as its ordinal.

**Cause.** The Arrow import took any storage type for the values.

**A wrong guess.** The report blamed an ignored extension name. Refusing extension types fixed periods and `bool8`, but
the Polars test still failed: Polars exports `Object` as plain `fixed_size_binary(8)`, without a mark.

**Fix.** Python refuses a Polars frame with an `Object` column. The import refuses fixed-width extension types other
than UUID. A frame that the caller has converted to Arrow itself cannot be recognized.

**Test.** `test_type_whose_storage_is_a_code_is_refused`. **Cost.** None.
