# Exporting a damaged replica offline

**Problem.** No command read the files of a quarantined or kept replica. If all survivors of a tablet had damage in one common key range, a join
failed as a whole, and rows that some disk still had were lost. Recoveries had to choose perfectly, since what they did not choose was unreachable.

## Options

| Question | Option | Result |
|---|---|---|
| How to read | Start a server on a copy, and scan it | Rejected on paper. A start rewrites the log and removes files, and a scan fails at the first damaged chunk, which covers a whole stripe. |
| | Scan with the storage engine, and bisect the key range after each error | Rejected on paper. A scan also reads the fingerprints and marks of newer segments, so it fails for rows that are readable. |
| | A merge of one cursor per live segment (`SalvageRows`) | Built. It reads only keys, tombstone flags and cells, each verified by its own page checksum. It is row by row, since its speed does not matter. |
| What to skip | The damaged block's key range in all segments | It would also drop newer rows, and rows of older segments that the block provably lacks. |
| | The key itself if the block's keys are readable; otherwise the block's range, in older segments only | Built. A damaged index hides all older segments, so `--include-stale` exports them on request. |
| Entries above the recorded commit index | Leave them out | Rejected: the last acknowledged write of every idle tablet is such an entry. They are included and counted, as in a forced recovery. |
| Entries after a destroyed one | Apply them | Only with `--include-stale`: the result is a state that never existed. |
| Several damaged replicas | Merge them in one process | Rejected: it needs all directories on one machine. `--within` passes only the report, and refuses an older replica unless asked. |
| Parquet | Link Arrow into `nyalad`, or the storage engine into the Python module | Rejected for their size. `nyalad` writes column batches to a pipe, and the existing Python code writes the file. |

**Wrong guesses.** `--within` first compared terms and indexes only. A directory from a real forced recovery of 0.4.0 showed that the rebuilt
replica always looks newer than the kept one, so it also compares the timestamps of the last writes.
 I counted an unreadable row only if no newer segment might hide its key. The model test found 13 missing rows with a reported bound
of 11: the newer block covered the key without holding it.

**Tests.** `SalvageScanTest` compares 550 random tablets with a model: no exported row is outdated, and each missing one is in a listed range.
`tests/cluster/test_offline_export.py` covers all types, alterations in the log, tombstones, two replicas whose damage overlaps, and a lost entry.
