# Gets fail with a live majority once too few witnesses answer

Reproduction: `get_needs_witnesses`. **Found by** a model that tested consensus and wrote none of the code.

**How it showed.** With three tablet servers, the masters and then one tablet server were killed. Gets timed out,
although the documents said that a get needs only a majority.

**No fix exists.** That promise contradicts "a restored disk gives no stale answer, whatever partitions come with it".
Take voters A, B and C, and let A and B reach only each other.

1. In one execution, C and the other witnesses are dead. By the first promise, A and B answer a get.
2. In another, those are only partitioned. A copy of B's disk starts on their side. They cannot tell that from a restart of B
   after the death of A, which must succeed. So it is confirmed, elects a leader with C, and a write is acknowledged.

A and B receive the same messages in both, so in the second they answer with the old value. Only a lease, and so a clock,
could separate the two. The right answer was kept, and the documents now say that gets wait whenever writes do. The
reproduction's control, which kills a follower, now fails too.

The same pair of executions, with a write in place of the get and a later rollback in place of the copy, shows that a
server cannot replace its witnesses without a quorum of them. That covers three of five lost witnesses, a partition of two
against two, and a restart on three machines with one down.
