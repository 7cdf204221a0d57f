#include "storage/encoding/integer_encoding.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <cmath>

#include "storage/encoding/column_vector.h"
#include "unit/storage/random_data.h"

namespace nyala::storage {
namespace {

using schema::TypeKind;

std::string Encode(const std::vector<int64_t>& values, EncodingSet encodings = EncodingSet::kBasic,
                   TypeKind kind = TypeKind::kInt64) {
  PodBuffer<char> bytes;
  EncodeCellIntegers(values, kind, encodings, bytes);
  return std::string(AsStringView(bytes));
}

bool IsDecodedExactly(const std::vector<int64_t>& values, TypeKind kind = TypeKind::kInt64) {
  return std::ranges::all_of(kEncodingSets, [&](EncodingSet encodings) {
    const std::string bytes = Encode(values, encodings, kind);
    ByteReader reader(bytes);
    std::vector<int64_t> decoded(values.size());
    DecodeIntegers(reader, decoded);
    return reader.ok() && reader.empty() && decoded == values;
  });
}

template <typename GetValue>
std::vector<int64_t> MakeSequence(size_t count, GetValue get_value) {
  std::vector<int64_t> values(count);
  for (size_t index = 0; index < count; ++index)
    values[index] = static_cast<int64_t>(get_value(index));
  return values;
}

TEST(IntegerEncodingTest, ArbitraryRunsRoundTrip) {
  EXPECT_TRUE(
      rc::check([](int64_t first, const std::vector<std::tuple<int64_t, int8_t, uint8_t>>& runs) {
        std::vector<int64_t> values = {first};
        for (const auto& [start, step, length] : runs) {
          for (uint64_t index = 0; index < length; ++index) {
            values.push_back(static_cast<int64_t>(start + index * (step / 16)));
          }
        }
        RC_ASSERT(IsDecodedExactly(values));
      }));
}

TEST(IntegerEncodingTest, EveryBitWidthRoundTrips) {
  SeededRandom random(1);
  for (int shift = 0; shift < 64; ++shift) {
    for (const size_t count : {1, 2, 7, 8, 9, 63, 64, 65, 1000, 65'535}) {
      const uint64_t base = random.GenerateUint64();
      EXPECT_TRUE(IsDecodedExactly(
          MakeSequence(count, [&](size_t) { return base + (random.GenerateUint64() >> shift); })));
    }
  }
}

TEST(IntegerEncodingTest, ChoosesTheEncodingThatFitsTheData) {
  SeededRandom random(1);
  const auto expect_encoding = [](IntegerEncoding encoding, size_t max_bytes, auto get_value) {
    const std::vector<int64_t> values = MakeSequence(2000, get_value);
    EXPECT_EQ(Encode(values)[0], static_cast<char>(encoding));
    EXPECT_LE(Encode(values).size(), max_bytes);
    EXPECT_TRUE(IsDecodedExactly(values));
  };
  expect_encoding(IntegerEncoding::kBitPacked, 4, [](size_t) { return 1000; });
  expect_encoding(IntegerEncoding::kBitPacked, 1010,
                  [&](size_t) { return 5000 + random.GenerateBelow(16); });
  expect_encoding(IntegerEncoding::kDelta, 10, [](size_t index) { return index * 1000; });
  expect_encoding(IntegerEncoding::kRunLength, 200,
                  [](size_t index) { return SeededRandom(index / 100).GenerateUint64(); });
  expect_encoding(IntegerEncoding::kDictionary, 1200,
                  [&](size_t) { return SeededRandom(random.GenerateBelow(16)).GenerateUint64(); });
}

int64_t ConvertFloat(double number, TypeKind kind = TypeKind::kFloat64) {
  return kind == TypeKind::kFloat64
             ? FlipFloatBits(std::bit_cast<int64_t>(number))
             : FlipFloatBits(std::bit_cast<int32_t>(static_cast<float>(number)));
}

TEST(IntegerEncodingTest, PatchesFactorsAndDecimalsNeedFeatureLevel4) {
  SeededRandom random(1);
  const auto expect_encoding = [](IntegerEncoding encoding, TypeKind kind, auto get_value) {
    const std::vector<int64_t> values = MakeSequence(2000, get_value);
    const std::string bytes = Encode(values, EncodingSet::kFast, kind);
    EXPECT_EQ(bytes[0], static_cast<char>(encoding));
    EXPECT_LE(bytes.size(), 2100);
    EXPECT_GE(Encode(values, EncodingSet::kBasic, kind).size(), 2500);
    EXPECT_TRUE(IsDecodedExactly(values, kind));
  };
  const auto generate_decimal = [&] {
    return static_cast<double>(random.GenerateBelow(256)) / 100;
  };
  expect_encoding(IntegerEncoding::kPatched, TypeKind::kInt64, [&](size_t index) {
    return index % 500 == 0 ? 1 << 30 : random.GenerateBelow(128);
  });
  expect_encoding(IntegerEncoding::kScaled, TypeKind::kInt64,
                  [&](size_t) { return 7 + 1000 * random.GenerateBelow(256); });
  expect_encoding(IntegerEncoding::kDecimalFloat64, TypeKind::kFloat64,
                  [&](size_t) { return ConvertFloat(generate_decimal()); });
  expect_encoding(IntegerEncoding::kDecimalFloat32, TypeKind::kFloat32,
                  [&](size_t) { return ConvertFloat(generate_decimal(), TypeKind::kFloat32); });
  expect_encoding(IntegerEncoding::kPatched, TypeKind::kFloat64, [&](size_t index) {
    return ConvertFloat(index % 500 == 0 ? std::nan("") : generate_decimal());
  });
}

// A random walk with a common factor and outliers, at any position in the range of int64_t.
std::vector<int64_t> GenerateWalk(SeededRandom& random) {
  uint64_t value = random.GenerateUint64() >> random.GenerateBelow(64);
  const uint64_t factor = random.GenerateUint64() >> random.GenerateInRange(30, 63);
  const uint64_t step_count = random.GenerateLogUniform(1, 1 << 20);
  const uint64_t outlier_period = random.GenerateLogUniform(1, 5000);
  return MakeSequence(random.GenerateLogUniform(1, 3000), [&](size_t) {
    value += factor * (random.GenerateBelow(step_count) - step_count / 2);
    return random.GenerateBelow(outlier_period) == 0 ? random.GenerateUint64() : value;
  });
}

TEST(IntegerEncodingTest, WalksRoundTripAndTheirMutationsAreSafeToDecode) {
  SeededRandom random(1);
  for (int round = 0; round < 3000; ++round) {
    std::vector<int64_t> values = GenerateWalk(random);
    ASSERT_TRUE(IsDecodedExactly(values)) << "round " << round;
    std::string bytes = Encode(values, EncodingSet::kFast);
    ByteReader truncated_reader(
        std::string_view(bytes).substr(0, random.GenerateBelow(bytes.size())));
    DecodeIntegers(truncated_reader, values);
    ASSERT_FALSE(truncated_reader.ok()) << "round " << round;
    bytes[random.GenerateLogUniform(1, bytes.size()) - 1] =
        static_cast<char>(random.GenerateLogUniform(1, 255));
    ByteReader mutated_reader(bytes);
    DecodeIntegers(mutated_reader, values);
  }
}

TEST(IntegerEncodingTest, FloatsKeepTheirBits) {
  using Limits = std::numeric_limits<double>;
  const double special_numbers[] = {-0.0,
                                    0.1 + 0.2,
                                    1e30,
                                    -0x1p48,
                                    0x1p51,
                                    0x1.8p52,
                                    Limits::infinity(),
                                    -Limits::quiet_NaN(),
                                    Limits::signaling_NaN(),
                                    Limits::denorm_min()};
  SeededRandom random(1);
  for (int round = 0; round < 3000; ++round) {
    const TypeKind kind = random.GenerateBool() ? TypeKind::kFloat32 : TypeKind::kFloat64;
    const double divisor = std::pow(10, random.GenerateBelow(15));
    const uint64_t shift = random.GenerateBelow(64);
    const uint64_t special_period = random.GenerateLogUniform(1, 2000);
    const auto values = MakeSequence(random.GenerateLogUniform(1, 3000), [&](size_t) {
      const auto numerator =
          static_cast<double>(static_cast<int64_t>(random.GenerateUint64()) >> shift);
      const bool is_special = random.GenerateBelow(special_period) == 0;
      return ConvertFloat(is_special ? random.ChooseElement(special_numbers) : numerator / divisor,
                          kind);
    });
    ASSERT_TRUE(IsDecodedExactly(values, kind)) << "round " << round;
  }
}

}  // namespace
}  // namespace nyala::storage
