# A copy by a scan and a stream lost the rows of a replacing range

Found by reading the code, while the standby's first copy was designed. A model that wrote none of the code then met it on real processes: with two
of five machines killed, a mirror lost 4 rows.

**Cause.** A provisional drop takes effect at once, and gets its final timestamp when the masters reach all tablets again. A range that replaces
it takes writes in between. A scan in that interval returns those rows with a timestamp below the drop's. The stream from that timestamp then
delivers the drop, which deletes them from the copy, and does not repeat them.

| Option | Verdict |
|---|---|
| Refuse to open a stream while a drop is provisional | Insufficient: the stream opens after the scan, which can outlast the interval, and the catalog then had no trace of it. A stale description also passes. |
| Make every scan of the range wait | It removes the availability for which provisional drops exist. |
| Deliver the drop, and then all versions of the new range | It delivers versions below the start and the resolved timestamp. |
| Omit the drop | Wrong if the timestamp is from a fast clock, and the scan read the old range. |
| **Keep the drop's first timestamp, and refuse a start between the two** | Chosen. A repeated scan at such a timestamp fails too. |

**Fix.** The stream checks that whenever it adopts a description, and only if a range overlaps the dropped one. Rolling ranges never do, so
their streams still start during an outage.

**Test.** `ProvisionalDropTest.*`. Without the check, the first one's stream passes the drop, and never delivers the row.
