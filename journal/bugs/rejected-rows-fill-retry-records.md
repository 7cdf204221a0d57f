# Row errors filled the retry records, the memory and the checkpoints

**Found** by models that tested consensus and durability and wrote none of the code. One upsert of 300,000 rows without a
required column blocked all new clients for 30 s. With 3 million rows, each server reached 460 MiB under a limit of 256.
Thirteen such clients made a checkpoint of 300 MB, which no copy could send.

**Cause.** Every rejected row had its own message of about 100 bytes: in the log entry, in the retry record of each
replica, in checkpoints, and twice more in the response.

**Fix.** `rpc::RowErrorEncoder` stores each distinct error once, and its later rows as runs, from feature level 3. The
client gets the same bytes and expands them itself. Overflow messages differ in every row, so they lose their operands
after 4 KiB. The 3 million rows now peak at 32 MiB.

**Rejected.** Compressing only the record would have left the log entry, the checkpoint and the response as they were.

**Tests.** `ExactlyOnceTest.RejectedRowsDoNotFillTheBudgetOfRetryRecords`, `RowErrorsTest`.

**Cost.** A new format, and two Protobuf fields. A client of 0.3.0 still gets one message per row.
