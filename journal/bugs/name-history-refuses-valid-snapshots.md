# The history of names refused valid snapshots

**Found** by independent model testers.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| A table is renamed while another is being dropped | The dropped table's last version has no `min_scan_timestamp`, and so looked like one of a release that recorded no names | Only visible tables count | `CatalogTest.DropOfAnotherTableHidesNoHistoryOfARenamedTable` |
| Over 2,000 columns are renamed or dropped within the retention | The excess entries raised the table's `min_scan_timestamp` | From feature level 5, the list keeps the one entry that each current column needs, and `column_name_horizon` stands for the forgotten ones | `ManyRenamesTest` |

**Cost.** A column that takes a name after such an overflow cannot be read before the horizon, since the name may be a forgotten one. The other columns can.
