# Ctrl-C did not interrupt a writer that threads share

Found by a model that tested the clients and wrote none of the code, with `ctrl_c_shared_writer`.

**Cause.** The binding waited interruptibly for capacity, which reserves nothing. All waiting threads passed together, and
all but one then blocked in `Writer::WriteAsync`, which checks no signals.

**Fix.** `Writer::TryWriteAsync` waits and reserves in one step, with a timeout, and the binding repeats it. The rows are
encoded once. A mutex in the binding was rejected: it would serialize the encoding, and the capacity can also shrink
without another writer.

**Test.** `PublicApiTest.PreparedWriteGivesUpWhenAnotherHasTakenTheCapacity` covers the reservation. The race in the
binding depends on timing, and was checked with the script.
