# A NumPy time in units of 10 s was stored as another time

Found by a model that tested the clients and wrote none of the code.

**Symptom.** `datetime64[10s]` values of 2027 were stored in 1975. A NumPy `float32` NaN in a dict became null.

**Cause.** `pa.scalar()` ignores a unit's multiplier, and was told to read every NaN as pandas does.

**Fix.** NumPy converts the value to a plain unit first. Only pandas' own objects, and `NaT`, stand for null.

**Tests.** `test_numpy_time_keeps_the_multiplier_of_its_unit`, `test_numpy_nan_is_not_null`. **Cost.** None.
