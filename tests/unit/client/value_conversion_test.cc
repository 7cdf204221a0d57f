#include "client/rows/value_conversion.h"

#include <cmath>
#include <limits>

#include "base/check.h"
#include "unit/client/test_rows.h"

namespace nyala::client {
namespace {

using schema::Int128;

const DataType kInt8{TypeKind::kInt8};
const DataType kInt64{TypeKind::kInt64};
const DataType kFloat32{TypeKind::kFloat32};
const DataType kFloat64{TypeKind::kFloat64};
const DataType kDate{TypeKind::kDate};
const DataType kTimestamp{TypeKind::kTimestamp};
const DataType kCents{TypeKind::kDecimal128, 38, 2};
const DataType kMills{TypeKind::kDecimal128, 38, 3};

absl::StatusOr<Value> Convert(const DataType& source, const Value& value, const DataType& target) {
  const std::string cell = schema::EncodeCell(source, value).value();
  CellStorage storage;
  NYALA_ASSIGN_OR_RETURN(const std::string_view bytes,
                         ConvertValue(SourceValue::FromCell(source, cell), target, storage));
  return schema::DecodeCell(target.kind, schema::Cell::FromBytes(bytes));
}

auto IsRefused(const char* value) { return HasError(absl::StatusCode::kInvalidArgument, value); }

TEST(ValueConversionTest, KeepsValuesThatFit) {
  EXPECT_EQ(Convert(kInt64, int64_t{-128}, kInt8).value(), Value(int64_t{-128}));
  EXPECT_EQ(Convert(kFloat64, 3.0, kInt8).value(), Value(int64_t{3}));
  EXPECT_EQ(Convert(kFloat64, 0.5, kFloat32).value(), Value(0.5));
  EXPECT_TRUE(std::isnan(std::get<double>(Convert(kFloat64, std::nan(""), kFloat32).value())));
  EXPECT_EQ(Convert(kInt64, int64_t{1} << 60, kFloat64).value(), Value(0x1p60));
  EXPECT_TRUE(Convert(kInt64, int64_t{-7}, kCents).value() == Value(Int128{-700}));
  EXPECT_TRUE(Convert(kMills, Int128{1230}, kCents).value() == Value(Int128{123}));
  EXPECT_EQ(Convert(kDate, int64_t{-1}, kTimestamp).value(), Value(int64_t{-86'400'000'000}));
}

TEST(ValueConversionTest, RefusesValuesThatWouldChange) {
  EXPECT_THAT(Convert(kInt64, int64_t{128}, kInt8), IsRefused("128"));
  EXPECT_THAT(Convert(kFloat64, 2.5, kInt64), IsRefused("2.5"));
  EXPECT_THAT(Convert(kFloat64, 0x1p63, kInt64), IsRefused("int64"));
  EXPECT_THAT(Convert(kFloat64, std::nan(""), kInt64), IsRefused("nan"));
  EXPECT_THAT(Convert(kFloat64, std::numeric_limits<double>::infinity(), kInt64), IsRefused("inf"));
  EXPECT_THAT(Convert(kFloat64, 0.1, kFloat32), IsRefused("float32"));
  EXPECT_THAT(Convert(kFloat64, 1e300, kFloat32), IsRefused("float32"));
  EXPECT_THAT(Convert(kInt64, (int64_t{1} << 53) + 1, kFloat64), IsRefused("9007199254740993"));
  EXPECT_THAT(Convert(kMills, Int128{-5}, kCents), IsRefused("-0.005"));
  EXPECT_THAT(Convert(kCents, Int128{1} << 126, kMills), IsRefused("decimal128"));
  EXPECT_THAT(Convert(kTimestamp, int64_t{1}, kDate), IsRefused("date"));
  EXPECT_THAT(Convert(kInt64, int64_t{1}, kTimestamp), IsRefused("timestamp"));
}

}  // namespace
}  // namespace nyala::client
