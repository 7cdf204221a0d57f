// What masters and clients share of TableInfo.records_additions.
#pragma once

namespace nyala::schema {

// Before such a table gets ranges, one tablet of this many of its last ranges logs a record.
inline constexpr int kAdditionRecordRangeCount = 4;

}  // namespace nyala::schema
