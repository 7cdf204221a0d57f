#include "base/coding.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "base/checksum.h"

namespace nyala {
namespace {

RC_GTEST_PROP(CodingTest, RoundTripsAndDetectsTruncation,
              (uint64_t number, uint32_t fixed, const std::string& bytes)) {
  std::string encoded;
  AppendVarint(encoded, number);
  AppendFixed(encoded, fixed);
  AppendLengthPrefixed(encoded, bytes);

  for (size_t size = 0; size <= encoded.size(); ++size) {
    ByteReader reader(std::string_view(encoded).substr(0, size));
    const uint64_t decoded_number = reader.ReadVarint();
    const auto decoded_fixed = reader.ReadFixed<uint32_t>();
    const std::string_view decoded_bytes = reader.ReadLengthPrefixed();
    RC_ASSERT(reader.ok() == (size == encoded.size()));
    if (!reader.ok()) continue;
    RC_ASSERT(decoded_number == number);
    RC_ASSERT(decoded_fixed == fixed);
    RC_ASSERT(std::string(decoded_bytes) == bytes);
  }
}

TEST(CodingTest, RejectsCountLargerThanInput) {
  std::string encoded;
  AppendVarint(encoded, 3, 1, 2);
  ByteReader reader(encoded);
  EXPECT_EQ(reader.ReadCount(), 0);
  EXPECT_FALSE(reader.ok());
}

RC_GTEST_PROP(ChecksumTest, BuilderEqualsChecksumOfConcatenation,
              (const std::vector<std::string>& pieces, uint64_t seed)) {
  ChecksumBuilder builder(seed);
  std::string concatenation;
  for (const std::string& piece : pieces) {
    builder.Append(piece);
    concatenation += piece;
  }
  RC_ASSERT(builder.GetChecksum() == ComputeChecksum(concatenation, seed));
}

}  // namespace
}  // namespace nyala
