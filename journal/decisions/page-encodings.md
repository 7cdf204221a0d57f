# Page encodings for fewer bytes per row

## Problem

Segments took 3.2 to 3.7 times the bytes of ClickHouse with Zstandard and ALP: 25 against 6.9 per sensor row, and
104 against 32 per shipment. The first guess was that LZ4 had to give way to Zstandard. A count of bytes and
thread CPU time around each column's encoder showed otherwise for numbers: no codec sees them at all, and bit
packing is as wide as a block's worst value.

## Measurements

Five million upserts into two tablets, on three servers. Sensors are 5,000 random walks with the key (sensor, time).
Shipments have a hexadecimal key, city names and an address. Bytes are per row written by flushes and merges.

| Sensor column | Before | After | What gained it |
|---|---|---|---|
| Encoded key | 4.16 | 0.94 | Its last eight bytes are an integer sequence |
| Time, in microseconds but with a precision of milliseconds | 3.90 | 0.91 | A common factor; patches for the step back at each new sensor |
| Three rounded doubles | 7.18 | 1.59 | Decimal numerators, then deltas and patches |
| A counter; a noisy integer | 2.95; 0.73 | 0.67; 0.52 | Patches |
| All pages | 19.9 | 5.5 | |
| Whole segments | 24.1 | 10.7 | The rest is the fingerprint (4) and the key filter |

| Shipments | Before | Integer encodings | Also Zstandard and prefix coding of sorted columns |
|---|---|---|---|
| Encoded key; key column | 12.6; 17.7 | 12.5; 17.7 | 6.7; 5.9 |
| Address | 17.7 | 17.7 | 7.5 |
| All pages | 77.3 | 72.6 | 44.8 |
| Encoding, ns per row | 338 | 378 | 499 |
| Decoding of all columns, ns per row | 43 | 46 | 103 |

For sensors, encoding took 181 ns per row before and 176 after, and decoding 36 and 34. Zstandard changed nothing
there. These are single runs on a busy machine, where equal code varied by a fifth.

## Decision

- The integer encodings are used everywhere from feature level 4. Each is one more node in the existing tree of
  sequences, so floats that no power of ten represents are ordinary patches.
- A numerator is divided by its power of ten, where ALP multiplies by two factors. The division is correctly
  rounded, so every parsed decimal has one exponent that fits, and no pair has to be searched.
- History uses Zstandard for short strings, since no lookup reads it. Live segments kept LZ4 [at first](segment-layout.md): a cold update decodes
  a page of every column, and the main job is mostly updates.
- Strings of over 64 bytes on average keep LZ4 everywhere, because scans forward such pages without decoding them.

## Not built

- Entropy coding of residuals. The sensors' values carry about 23 bits, by the generator's distributions, and now
  take 32. Closing that gap would save about one byte of 10.7.
- FSST, which would give short strings random access. Debian has no package of it.
