# Names that pass to another column or table

**Problem.** A scan at one timestamp gave 100 rows and later 0, after a column was replaced, two names
were swapped or the table was recreated: names were resolved in the current catalog. A timestamp in
microseconds gave an empty export, because a tablet's history floor stays 0 until it discards something.
After two tables exchanged names, an open handle wrote to the one that was about to be dropped.

## Scans

| Option (by reasoning) | Verdict |
|---|---|
| Resolve names in the schema of the timestamp | Compaction removes a dropped column and a drop removes a table, so most cases need the error anyway. |
| Refuse every scan older than the last alteration | One added column would end a day of history. |
| Compare column IDs in the Python `Scan` | Does not cover a scan by name from another process. |
| **Record when each name stopped meaning a column or table** | Chosen. The scan planner checks it, so every interface has the rule. |

The recorded time is the *end* of the alteration, not its publication. Between the two, a tablet still
serves the old schema, and a scan may be up to 10 s in the future. The end is stamped above every
tablet's alteration entry, and so above all those scans. Until then the time is pending, and a scan with a
timestamp that uses the name waits.

The retention is checked in the planner and not for each page, because a long scan would otherwise
expire while it runs. It has a margin of a minute, since a query makes several scans at one timestamp.

Dropped tables are known only from the last 10,000 request records. Once those are full, every rename
counts as a reuse: that refuses more scans than necessary, but needs no list of all names ever used.

## Writes

Failing every handle at any rename is simpler, but breaks programs that rely on a handle following its
table. A check at the master for each write would end writes while the masters are down. Instead, an
operation that takes a former name first raises the schema version of that name's table. Its tablets then
refuse every cached description, and the refreshed one lists the name as reassigned. The write path gains
one test of an empty vector.

A client had one handle per table. It now has one per open call, because the handle that renames a table
and the one that writes to it may be in the same client.

## A recovered catalog forgot when tables were created

A 40 s history found what three longer ones had missed: a table was recreated just before `nyala master recover`, and
a scan at a timestamp of its predecessor then returned no rows. A table that was never altered has its creation time
only in the timestamp of version 1, and the recovery replaced both. It now copies that time to `min_scan_timestamp`, as
an alteration does. `test_recovered_catalog_refuses_a_scan_before_the_creation` fails without the change.
