# A lack of descriptors ended a server, or counted as a full disk

**Found by** a model that reviewed the code for aborts and outside assumptions, by reading. A run of real servers under load, whose
soft limit of descriptors was lowered to zero for 6 to 8 s, then showed two of the effects and a third one.

| Place | Effect | Fix | Test |
|---|---|---|---|
| `MakeError` | Abseil gives `ResourceExhausted` for `EMFILE`, `ENFILE` and `ENOMEM` too. The server counted 60 to 136 full-disk errors, and tried to give up its reserve. | Only `ENOSPC` and `EDQUOT` have that code. The others are `Unavailable`. | `LackOfDescriptorsIsNoFullDiskAndAllowsARemoval` |
| Removal of an extent file | `std::filesystem::remove_all` opens even a plain file. Each server kept such files until its next start. Only the run showed this. | `unlink` comes first, and a shortage is retried. | The same |
| `FileLog::MaintainFiles` | Any error in recycling or removing a file ended the process. | The step is repeated every 100 ms. It first removes what the failure has left, and removes a file whose recycling failed. | `LackOfDescriptorsAtAnyStepOnlyDelaysTheLog`, for each of 60 operations |
| `CatchUpSender::StartRound` | Any read error but damage ended a leader. | A shortage is retried. Any other error counts as damage, so the follower gets a copy. | `LeaderWithoutDescriptorsReadsItsLogLater` |
| `HasUnconfirmedEnd` | A failed `open` counted as a confirmed end. | Only a missing file does. | None |
| `TlsSession::SendPlaintext` | With `SSL_MODE_RELEASE_BUFFERS` each write allocates. A failure dropped bytes from the middle of the stream. | The session closes. | `FailedWriteClosesTheSession` |
| `Group::FollowLeader` | A second leader in a term, after excluded rollbacks, aborted the process. The restart followed that leader with a log that may differ. | That replica is corrupt, and gets a copy. | `SecondLeaderInATermCostsOnlyOneReplicaACopy` |
| `MakeTabletError` | A path that is not UTF-8 made the whole response unparsable. | It is escaped. | `ErrorWithAPathThatIsNotUtf8CanBeParsed` |

A failed sync of the log still ends the process, whatever its error: the kernel may have dropped the pages.

**Rejected on paper.** Retrying within the file system would cover every caller, but blocks workers that hold descriptors themselves.

**Cost.** None on the ordinary path.

**Open.** `Tablet::FailEntry` still ends the process. The entry counts as applied by then, and some of its rows may be in the memtable, so the replica could
neither be read nor checkpointed, and would pin the log. No trigger is known.

**Left as it is.** `query::JoinPieces` decodes a batch that the same function's caller has just encoded, from pages that passed their checksums. No input
or disk fault reaches its check.
