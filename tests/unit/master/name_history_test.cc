#include "master/catalog/name_history.h"

#include <gtest/gtest.h>

namespace nyala::master {
namespace {

TEST(NameHistoryTest, TimestampAheadOfTheClockExpiresNoSnapshot) {
  constexpr Timestamp kSecond = 1'000'000'000;
  constexpr Timestamp kRenameTimestamp = 1'800'000'000 * kSecond;
  proto::TableInfo info;
  info.set_history_retention_ms(12'000);
  info.add_former_column_names()->set_end_timestamp(kRenameTimestamp);

  // 11 s have passed, and a scan has moved the timestamps 10 s ahead.
  CompleteNameHistory(kRenameTimestamp + 21 * kSecond, kRelease06FeatureLevel, info);
  EXPECT_EQ(info.min_scan_timestamp(), 0);

  CompleteNameHistory(kRenameTimestamp + 73 * kSecond, kRelease06FeatureLevel, info);
  EXPECT_EQ(info.min_scan_timestamp(), kRenameTimestamp);
  EXPECT_EQ(info.former_column_names_size(), 0);
}

TEST(NameHistoryTest, AlterationKeepsTheScanLimitOfATableWithoutRecordedNames) {
  proto::TableInfo info;
  info.set_version(3);
  info.set_timestamp(100);
  info = MakeAlterationTarget(info);
  info.set_timestamp(200);
  EXPECT_EQ(MakeAlterationTarget(info).min_scan_timestamp(), 100);
}

}  // namespace
}  // namespace nyala::master
