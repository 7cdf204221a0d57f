#include "rpc/row_errors.h"

#include <gtest/gtest.h>

#include <random>

#include "absl/strings/str_cat.h"
#include "proto/tserver_write.pb.h"

namespace nyala::rpc {
namespace {

using proto::RowError;
using Result = proto::WriteResponse::TabletResult;

TEST(RowErrorsTest, RunsDecodeToTheSameErrorsAsSingleRows) {
  constexpr uint32_t kRowCount = 300;
  for (uint32_t seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    RowErrorEncoder runs(/*encodes_runs=*/true);
    RowErrorEncoder single_rows(/*encodes_runs=*/false);
    int error_count = 0;
    uint32_t kind = 0;
    for (uint32_t row_index = 0; row_index < kRowCount; ++row_index) {
      if (random() % (1 + seed % 5) == 0) kind = random() % (5 + seed);
      if (kind == 0) continue;
      const auto code = kind <= 4 ? static_cast<RowError::Code>(kind) : RowError::INVALID_VALUE;
      const std::string message = code == RowError::INVALID_VALUE ? absl::StrCat(kind) : "";
      runs.AddError(row_index, code, message);
      single_rows.AddError(row_index, code, message);
      ++error_count;
    }
    Result actual;
    Result expected;
    ASSERT_TRUE(DecodeRowErrors(runs.Finish(), kRowCount, actual));
    ASSERT_TRUE(DecodeRowErrors(single_rows.Finish(), kRowCount, expected));
    ASSERT_EQ(actual.row_errors_size(), error_count);
    ASSERT_EQ(actual.SerializeAsString(), expected.SerializeAsString()) << seed;
  }
}

TEST(RowErrorsTest, RefusesRowsOutsideTheWriteAndMalformedRuns) {
  RowErrorEncoder encoder(/*encodes_runs=*/true);
  for (uint32_t row_index = 2; row_index < 10; ++row_index) {
    encoder.AddError(row_index, RowError::KEY_EXISTS);
  }
  const std::string bytes = encoder.Finish();
  EXPECT_EQ(bytes, std::string("\x02\x01\x00\x09\x07", 5));
  Result result;
  EXPECT_TRUE(DecodeRowErrors(bytes, 10, result));
  EXPECT_FALSE(DecodeRowErrors(bytes, 9, result));
  EXPECT_FALSE(DecodeRowErrors(bytes.substr(2), 10, result));
  EXPECT_FALSE(DecodeRowErrors(bytes.substr(0, 4), 10, result));
}

}  // namespace
}  // namespace nyala::rpc
