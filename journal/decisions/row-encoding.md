# One row encoding from the client to the memtable

**Problem.** A row is copied into a request, a log entry, two peer frames and three memtables. Each
re-encoding would be paid on an event loop.

**Options,** chosen by reasoning and not measured against each other:

1. *Columnar batches on the wire.* Cheap for a client that holds Arrow data, but at 4,000 tablets a batch
   has 1 to 5 rows per tablet, and all three replicas would transpose it for the memtable.
2. *Tagged cells with varints.* Smallest, but a scan of a memtable would parse every earlier column.
3. *Fixed slots, then string end offsets, with the key encoded apart.* Any column is one or two loads away.
   It costs 4 bytes per string, and a partial row carries zeros for the fixed columns that it leaves out.

**Choice: 3.** A batch of full upserts is validated once by the leader and then only copied.

**Every string in a key is terminated,** also the last, at 2 bytes per key. The hash and the range key are
then computed from slices of the encoded key, and no key is empty, so an empty bound can mean unbounded.

**Where the time goes.** In `dense/freight` at 100,000 rows/s, validation was 1.0% of the loop's samples,
all of a leader's write handling 6.5% (of which the Raft proposal was 1.7%), and `sendmsg` 22%. For point
reads, looking up and encoding the row was 3%, and system calls about two thirds. A scan of 4,000 small
tablets cost about 69 us of server CPU per tablet on a busy machine, 43% of it on the loops, mostly in the
allocator and in two confirmation rounds per tablet. None of this is in the encoding, so it was not tuned.
Merging the timestamp round into the fence is the next step for such scans; it was not built.
