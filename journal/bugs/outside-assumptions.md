# What the code assumes about systems and libraries

Each assumption was compared with its source: Linux man-pages 6.03, excerpts of the kernel source and
its mailing lists, the OpenSSL 3.0 manual, the Boost 1.81 headers, and the docstrings of Polars 2.2.
Where behavior could be run, it was. A second review opened the Arrow C data and stream specifications and
`compute/expression.cc` (apache/arrow at 515410b2a1), the Arrow scan and filter pushdown of duckdb-python
(at 6239d16), and Polars' `io/plugins.py`. Both commits are older than the installed pyarrow 27 and
DuckDB 2.0.1, so each suspicion was also run against those.

## Wrong, and fixed

| Assumption | What is true | Effect before the fix |
|---|---|---|
| A file system without direct I/O refuses `F_SETFL` | overlayfs accepts the flag and refuses each transfer (`ovl_change_flags`). So does a device whose blocks exceed 4 KiB. | Every flush failed, and writes stopped when the memtables were full. |
| A bad sector reads as `EIO` | A direct read passes on the block layer's code (`iomap_dio_bio_end_io`, `blk_errors`): `ENODATA`, `EILSEQ` or `EREMOTEIO`. | A compaction would not have reported the damage. Not reproduced: no failing device was at hand. |
| Any failed read in the scrub is damage | `EMFILE` and the `EINVAL` above are not, and can affect all replicas at once. | Intact replicas were marked corrupt. |
| A synced file is durable after `rename` | The directory needs its own sync (fsync(2)). The servers did that, and three Python functions did not. | A power loss could undo a finished export or certificate. |
| OpenSSL changes its keys in time | It does not, and one AES-GCM key may protect 2^24.5 full records, about 390 GB (RFC 8446, section 5.5; OpenSSL issue 32219). | A peer connection at 100 MB/s passed that after an hour. |
| Polars does not depend on a source's row order | It reads a source once per branch of a query, and matches rows by position. | A horizontal concat of two columns of one frame paired 7.3 M of 8 M rows wrongly. |
| An Arrow timestamp is an instant | Without a zone it is a wall-clock reading. | It was stored as UTC in a Europe/Berlin column, although the same value in a dict was rejected. |
| A filter names columns | It may give an index, which refers to the dataset's schema. `Serialize` refuses such a reference, so the client evaluated it, on the projected columns. | `scan(["b"], pc.field(0) < 2)` filtered on `b` instead of the first column. |
| DuckDB tells column names apart | It ignores their case, also in quotes, and renames the later one. The code knew that only of tables. | `SELECT "A"` returned the column `a`. |
| pyarrow reaches a `Dataset` subclass only through its methods | `Scanner.from_dataset`, `Table.join` and Acero unwrap its C++ pointer, which was null. | A segmentation fault. An empty in-memory dataset behind it would give wrong answers, so it now has a file that cannot exist. |
| Python's `backslashreplace` is harmless in JSON | `\xfc` is not a JSON escape. | `--json` was invalid in an ASCII locale. |

### Direct I/O

Three tablet servers with 128 MiB each took 80 MB of rows, were restarted, and were checked by row count
and replica checksum. The block devices were loop devices, on Linux 7.3.

| File system | Before | After |
|---|---|---|
| tmpfs, ramfs, overlayfs over ext4 | passed | passed |
| ext4, XFS and Btrfs on 4 KiB sectors; ext4 with 1 KiB blocks on 512-byte sectors | passed | passed |
| overlayfs over ramfs | writes stopped after 20 MB | passed |
| XFS on 16 KiB sectors | writes stopped after 20 MB | passed |

A transfer that gets `EINVAL` now clears the flag and is repeated. Asking `statx` for `STATX_DIOALIGN`
was rejected, because it needs Linux 6.1 and not every file system answers.

open(2) advises against mixing direct and buffered I/O on one file, above all on overlapping ranges.
An extent file does mix them. Its writes are appends by one thread that meet at multiples of 4 KiB,
and it is read only after its sync, when it no longer changes. Pages larger than 4 KiB were not tried.

### The row order for Polars

Seconds to read two columns of 8 M rows, in three alternating runs on a machine at a load of 37:

| Order | 24 tablets | 2,000 tablets |
|---|---|---|
| None, as before | 0.041, 0.037, 0.029 | 0.18, 0.25, 0.20 |
| Tablet after tablet (chosen) | 0.064, 0.062, 0.057 | 0.42, 0.58, 0.46 |
| Merged by primary key | 1.04, 1.00, 0.98 | 3.9, 5.0, 4.3 |

Polars scans thus take about twice as long. Tablets that exceed the 64 MiB buffer are read one at a
time; that was not timed. SQL promises no order, so DuckDB keeps the unordered scan.

## Right

| Assumption | Source |
|---|---|
| `fdatasync` covers the size. Creations, renames and removals need a directory sync. | fsync(2) |
| `rename` is atomic. The log never renames onto an existing name. | rename(2) |
| `F_SETFL` can change `O_DIRECT`, and `POSIX_FADV_RANDOM` affects only its own handle. | fcntl(2), posix_fadvise(2) |
| `async_wait` completes for bytes that arrived earlier, although epoll is edge-triggered. | `epoll_reactor::start_op` arms the descriptor again for each wait. |
| An `accept` error does not end the listener. | accept(2) |
| TCP may take 13 to 30 minutes to report a dead peer, so pings and timeouts decide. | tcp(7), `tcp_retries2` |
| `SSL_pending` sees all buffered plain text, since read-ahead is off. The error queue is empty before each call whose result is examined. | SSL_pending(3), SSL_get_error(3) |
| Polars applies `n_rows` before the predicate. A source must apply the predicate and the projection itself. | `register_io_source` |
| `null_count` may be -1. A validity buffer is null only without nulls, and any other buffer only if it is empty. A struct's offset adds to its children's. A view array has at least three buffers. | C data interface |
| A consumer may move an array or one of its children, and releases only the base structure. A released array ends a stream, whose error text may be null. | C data and stream interfaces |
| A serialized expression lists `call`, `field_ref`, `literal`, `options` and `end` in prefix order. The only other key is `nested_field_ref`. | `Serialize` in `expression.cc` |
| DuckDB calls `scanner(columns=, filter=).to_reader()` on the dataset's own class, and does not apply a pushed filter again. The dataset therefore evaluates all of it. | `arrow_array_stream.cpp` |
| DuckDB sends `x > c` on floats as `x > c OR is_nan(x)`. No server predicate means that, so the client evaluates it. The manual now says so. | `EmitCompare` in `filter_pushdown_visitor.cpp` |

Filters were compared with a local copy over 14 columns, with literals of other types, zones and units,
NaN, nulls, joins and top-N: 1,119 through pyarrow, 3,323 through DuckDB and 3,269 through Polars. One
differed, a slice, and that led to the row order above.

## Still assumed

- A power loss while a sector is rewritten leaves its old or its new contents. The log appends into
  the sector that holds the end of the previous batch. A device that garbles it loses that batch, and
  only the rejoin check then notices.
- The serialized forms of pyarrow and Polars expressions are not public interfaces. An unknown node is
  evaluated in the client, and `test_pushdown.py` fails if common filters stop reaching the servers.
- Arrow recommends aligned buffers but does not require them. The import reads string offsets as aligned
  integers, which the specification allows a consumer to do, and which x86-64 and ARM64 tolerate.
- An Arrow extension type is imported as its storage type.
- Asio resolves host names on one thread, so a slow resolver delays all new connections by name.
