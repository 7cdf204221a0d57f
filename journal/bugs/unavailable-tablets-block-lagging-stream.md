# Tablets without a majority stopped a change stream that was behind

**Found by.** An independent model tester, with `unavailable_tablets_block_lagging_stream`.

**Symptom.** After two of four servers died, a stream that was catching up gave no row of the 40 healthy tablets.

**Cause.** Each call reserves up to a page of the stream's buffer, and is repeated until its tablet has a leader. Sixteen such calls held the whole buffer.

**Fix.** Each round replaces a large call that has had a failed attempt, or has no healthy leader, by the smallest one. Its size grows again with its first page.

**Wrong guesses.** Shrinking the call in place corrupts the dispatcher's count of bytes in flight. Testing only the leader's health left 4 of the 40 rows missing.
A limit on a call's age would never let a page finish on a slow link.

**Test.** `ChangeStreamTest.UnavailableTabletsLeaveTheBufferToTheOthers`.
