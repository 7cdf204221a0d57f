# Scan requests and lookups with many tablets

## Scan requests
On 300 real servers, one scan of 19,000 tablets took 7,000 to 9,000 requests instead of about two per server. Each tablet reserved at least 8 KiB of the scan's 64 MiB, so only 8,192 started at once. Each response then freed room for a few more, which belonged to different servers.

The tablets of a request share its byte limit, so the reservation is now at least 256 bytes, and a full buffer resumes only when a quarter of it is free. In the simulator, a scan of 600 tablets on 5 servers with a 256 KiB buffer went from 574 requests to 10. The first change accounts for that case; the second was not measured by itself, and neither was measured on real machines.

## Lookups
Every lookup went to the leader master. A cold miss now goes to a master that each client picks at random, and to the leader only if absence, a failing tablet or a new table version is in question. Only the spread over the masters was checked, not its effect on latency.

A page of locations is contiguous in (bucket, range) order. A writer that touches only the newest range of every bucket therefore still fetches the whole table: 49 pages for 200,000 tablets. A lookup restricted to one range would fetch a tenth of that in the `freight` workload. It is not built.
