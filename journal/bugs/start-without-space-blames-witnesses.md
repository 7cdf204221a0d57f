# A start without space for its log blamed its witnesses

**Found** in the README's known issues.

**Symptom.** A server whose reserve had run out answered `/readyz` with "waiting for more of its witnesses", listed all of them
although they were running, and suggested `--lost-witnesses`. That flag lowers a quorum, and does not help here.

**Cause.** A server calls its witnesses only after the first sync of its boot. `DescribeInactivity()` counted a witness that
was never called as silent.

**Fix.** Until that sync, `/readyz`, the log and a master's status page name the full disk, or else the pending sync, as on a disk
that hangs. The verdict had the same mistake if a peer was down as well: it reported `missing_witnesses` for the blocked server.

**Cost.** None. No quorum has changed.

**Tests.** `DiskSpaceTest.StartWithoutSpaceNamesTheFullDiskInsteadOfTheWitnesses` and
`StartOnAHangingDiskNamesTheLogInsteadOfTheWitnesses`. The first version of the latter had no peer down, and its check of the
verdict passed without the fix. A real server on a full tmpfs gave the new message in four starts, and served once there was space.
`nyala cluster check` lists that server as `unreachable`, with the disk `full`.
