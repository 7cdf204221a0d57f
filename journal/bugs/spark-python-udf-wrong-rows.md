# A Python UDF over a Spark scan got the rows of another batch

**Found by.** A model that tested the connectors and wrote none of the code.

**Symptom.** `spark_python_udf_wrong_rows`: in PySpark 4.3, `collect()` after a UDF failed, a filter on a UDF
returned other IDs, and an append stored 509,747 rows with the results of other rows.

**Cause.** If a batch's first column is an `ArrowColumnVector`, Spark's `ColumnarArrowEvalPythonEvaluatorFactory`
queues the columns while it reads ahead. The scanner refills one `VectorSchemaRoot`, so all queued columns showed
the newest page.

**Fix.** `ReusedColumnVector` wraps each column. For any other class than `ArrowColumnVector`, Spark copies the rows
that it queues, as it does for Parquet. Giving each batch its own vectors was rejected after reading that evaluator:
it never closes the queued columns, so a task would hold its whole tablet in native memory, or free it at a guessed
time.

**Tests.** `NyalaDataSourceTest.scanDoesNotPresentReusedBuffersAsArrowVectors`. The suite has no PySpark, so it
checks the property on which Spark decides; the script checks the UDFs.

**Cost.** Rows reach a Python UDF through a copy. Other reads have one more delegation per value.
