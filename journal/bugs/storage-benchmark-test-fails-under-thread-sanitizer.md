# The test of `large_tablet.py` failed once under ThreadSanitizer

**Found by** CI. The test discarded the script's output, so only its exit status of 1 is known.

**The cause is not proven.** 42 further runs with instrumented servers passed. Reading gave two ways to fail:

- Each script confines itself to its first six cores, so the eight concurrent tests of a 32-core machine all shared those. With eight copies there, a probe's write took up to 30 s, which is the timeout of the script's last scan.
- The script asked the master once for the tablet's leader, which is empty during an election, and looked for the process of that address.

**Changes.** Each test gets six random cores. The script waits up to 30 s for a leader. A failure shows the output.
