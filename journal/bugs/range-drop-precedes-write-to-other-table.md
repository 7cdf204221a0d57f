# A range's drop had a lower timestamp than an earlier write to another table

Found by a review of the documents, and shown on real servers by an independent model tester (`drop_precedes_write_to_other_table`).

**Symptom.** The three servers of one table were cut off from the others, with clocks 20 s fast. After a write to it, a range of another
table was dropped. A scan of that table at the write's timestamp gave 10 of 20 rows, and no error.

**Cause.** `RangeSealer` made a drop provisional only for unobserved tablets of its own table. For others it relied on a margin of 11 s.

**Fix.** The drop is also provisional while two or more servers are unobserved, and include a majority of any tablet. A single server
cannot raise its own estimate of the time, so the margin holds for it. One dead server with unreplicated tablets therefore still affects no other table.

**Test.** `ReplicatedRangeDropTest.DropFollowsAnEarlierWriteToAnotherTableWithAWrongEstimate`.

**Cost.** While a tablet of any table lacks its majority in that way, scans with a timestamp fail over each range that is dropped meanwhile,
and the change streams of its table wait. That ends when the servers return, or `nyala cluster recover` gives them up.
