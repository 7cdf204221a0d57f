# Python changed values on their way to a column

Found by a model that tested the Python client and wrote none of the code, with `pandas_object_column`, `integer_stored_as_time` and `numpy_datetime_units`. The tests are in `tests/python/test_write_integrity.py`.

**Symptom.** In a pandas `object` column, 15:30 became midnight and `True` became 1.0. The integer 46388 was stored as a
day of 2097. NumPy times in days or minutes were refused.

**Causes.** pyarrow coerces an object column to the type of its first value. The codecs accepted integers because times
outside Python's years were passed to them as integers.

**Fix.** A frame with an object column of mixed classes, or of datetimes, is written as dicts; `get_many` uses the same
conversion. Distant times have their own type, `DistantTime`. A column without a zone tests the zone, not the offset.

**A failed step.** The importer also passed bare integers for extreme dates, which its tests caught.

**Tests.** `test_object_column_is_stored_like_dicts`, `test_numbers_and_times_are_not_interchangeable`,
`test_numpy_times_in_coarse_units_are_accepted`. **Cost.** Such frames are written at the speed of dicts.

**Review.** A model that tested the fix and wrote none of the code found five more changed values: a period beside an object
column, a Polars stream of objects, NumPy times in an object column, two object columns with one name, and a NumPy day
count that overflowed. The last two came from the fix (`test_unusual_frame_is_refused`).
