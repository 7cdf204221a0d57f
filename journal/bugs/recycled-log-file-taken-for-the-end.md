# A recycled log file was taken for the log's end

Found by the simulator, with seed 131 and the fault `passing_read_errors`, after an unrelated change had shifted its trace.

**Symptom.** While 97% of all reads failed, a server rebuilt its log, started with 2 of its 7 replicas, and was then
found to be rolled back. With one more lost machine, three servers never started. No byte had changed on any disk.

**Cause.** A recycled file keeps its old batches, and only its header's new salt invalidates them. With the header
unreadable, the salvage compares their offsets with those of the earlier files. All of those were unreadable too, so the
old batches, complete with a summary and a sync marker, passed for the whole log.

**Fix.** Each batch names the oldest file that it needs. If a file's header is unreadable and its batches name one that
no longer exists, the log's end counts as unreadable, so the server exits and changes nothing.

**A first attempt** required a readable header in some used file. It also passed the seed, but would have stopped a
server whose only log file has one bad block.

**Test.** `WalSectorDamageTest.RecycledFileWithAnUnreadableHeaderIsNotTakenForTheEnd`. **Cost.** None.
