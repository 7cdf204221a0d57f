#include <gtest/gtest.h>

#include <cmath>
#include <set>

#include "absl/strings/str_cat.h"
#include "storage/encoding/page_encoding.h"
#include "storage/scan/column_filter.h"
#include "storage/segment/key_filter.h"
#include "unit/storage/random_data.h"

namespace nyala::storage {
namespace {

struct EncodedColumn {
  std::vector<CellBytes> cells;
  ValueRange range;
  PodBuffer<char> bytes;
  std::vector<EncodedPage> pages;
};

EncodedColumn EncodeRandomColumn(SeededRandom& random, const schema::Column& column) {
  EncodedColumn encoded;
  ColumnVector vector(IsStoredAsInteger(column.type));
  for (size_t count = random.GenerateLogUniform(1, 1024); count > 0; --count) {
    const CellBytes& cell = encoded.cells.emplace_back(GenerateCell(random, column, count));
    if (vector.is_integer) {
      *vector.ExtendIntegers(1) = cell ? ConvertCellToInteger(column.type.kind, *cell) : 0;
    } else {
      vector.AppendString(cell.value_or(""));
    }
    if (!cell) vector.MarkNull(vector.row_count - 1);
  }
  encoded.range = ValueRange::Compute(vector, column.type.kind);
  EncodeColumnPages(vector, column.type.kind, random.ChooseElement(kEncodingSets),
                    random.GenerateLogUniform(64, 64 * kKiB), encoded.bytes, encoded.pages);
  return encoded;
}

schema::Column GenerateColumn(SeededRandom& random) {
  return {"column", GenerateType(random, false), random.GenerateBool(), std::nullopt,
          static_cast<schema::ColumnId>(random.GenerateInRange(1, 15))};
}

TEST(ColumnFilterTest, AgreesWithTheSchemaOnDecodedPagesAndValueRanges) {
  SeededRandom random(1);
  for (int round = 0; round < 3000; ++round) {
    const schema::Column column = GenerateColumn(random);
    const EncodedColumn encoded = EncodeRandomColumn(random, column);
    ColumnVector vector(IsStoredAsInteger(column.type));
    ByteReader reader(AsStringView(encoded.bytes));
    for (const EncodedPage& page : encoded.pages) {
      ASSERT_TRUE(AppendDecodedPage(reader.ReadBytes(page.size), page.row_count, vector));
    }
    if (random.GenerateBool()) vector.NarrowCodesOrFractions();
    for (int count = 0; count < 10; ++count) {
      const schema::Predicate predicate = GeneratePredicate(random, column);
      const ColumnFilter filter(column, predicate);
      std::vector<uint8_t> mask(encoded.cells.size(), 1);
      filter.FilterRows(vector, mask);
      const RangeMatch range_match = filter.MatchRange(encoded.range);
      for (size_t row = 0; row < mask.size(); ++row) {
        const CellBytes& cell = encoded.cells[row];
        const bool expected =
            schema::MatchesCell(predicate, column.type.kind,
                                cell ? schema::Cell::FromBytes(*cell) : schema::Cell::MakeNull());
        ASSERT_EQ(mask[row], expected) << "round " << round << ", row " << row;
        ASSERT_NE(range_match, expected ? RangeMatch::kNoRows : RangeMatch::kAllRows)
            << "round " << round;
      }
    }
  }
}

std::string EncodeDouble(double number) {
  std::string bytes;
  AppendFixed(bytes, number);
  return bytes;
}

ColumnVector NarrowDoubles(const std::vector<double>& numbers) {
  ColumnVector vector(true);
  for (const double number : numbers) {
    *vector.ExtendIntegers(1) =
        ConvertCellToInteger(schema::TypeKind::kFloat64, EncodeDouble(number));
  }
  vector.NarrowCodesOrFractions();
  return vector;
}

TEST(ColumnVectorTest, OnlyExactDecimalFractionsAreNarrowed) {
  std::vector<double> numbers(100, 12.5);
  numbers[50] = -0.07;
  EXPECT_EQ(NarrowDoubles(numbers).divisor, 100);
  EXPECT_EQ(NarrowDoubles(numbers).code_width, 2);
  using Limits = std::numeric_limits<double>;
  for (const double other : {-0.0, 0.1 + 0.2, 1e-7, 21'474'836.48, 1e300, Limits::infinity(),
                             Limits::quiet_NaN(), Limits::denorm_min()}) {
    numbers.back() = other;
    EXPECT_EQ(NarrowDoubles(numbers).divisor, 0) << other;
  }
}

TEST(ColumnVectorTest, FractionsAreFilteredAndGatheredLikeTheirDoubles) {
  SeededRandom random(1);
  const schema::Column column{"column", {schema::TypeKind::kFloat64}, false, std::nullopt, 1};
  constexpr double kDivisors[] = {1, 10, 100, 1000, 1'000'000};
  for (int round = 0; round < 1000; ++round) {
    const double divisor = random.ChooseElement(kDivisors);
    const uint64_t shift = random.GenerateBelow(32);
    std::vector<double> numbers = {0, (std::numeric_limits<int32_t>::min() >> shift) / divisor};
    while (numbers.size() < 100) {
      numbers.push_back((static_cast<int32_t>(random.GenerateUint64()) >> shift) / divisor);
    }
    const ColumnVector vector = NarrowDoubles(numbers);
    ASSERT_LE(vector.code_width, 4) << "round " << round;

    schema::Predicate predicate = GeneratePredicate(random, column);
    if (!predicate.operands.empty() && random.GenerateBool(80)) {
      const double operand = numbers[random.GenerateBelow(numbers.size())];
      const double neighbors[] = {operand, std::nextafter(operand, 1e300),
                                  std::nextafter(operand, -1e300)};
      predicate.operands = {EncodeDouble(random.ChooseElement(neighbors))};
    }
    std::vector<uint8_t> mask(numbers.size(), 1);
    ColumnFilter(column, predicate).FilterRows(vector, mask);
    std::string expected_values;
    for (size_t row = 0; row < numbers.size(); ++row) {
      const std::string cell = EncodeDouble(numbers[row]);
      ASSERT_EQ(vector.GetInteger(row), ConvertCellToInteger(column.type.kind, cell));
      ASSERT_EQ(mask[row],
                schema::MatchesCell(predicate, column.type.kind, schema::Cell::FromBytes(cell)))
          << "round " << round << ", row " << row;
      if (mask[row] != 0) expected_values += cell;
    }
    PodBuffer<uint32_t> rows;
    ListSelectedRows(mask, 0, rows);
    schema::ColumnBuilder output(column.type.kind);
    GatherRows(vector, {.rows = rows, .is_consecutive = rows.size() == mask.size()}, output);
    ASSERT_EQ(output.values().view(), expected_values) << "round " << round;
  }
}

// Under AddressSanitizer this finds reads out of bounds; tests/fuzz goes further.
TEST(PageEncodingTest, MutatedPagesAreRejectedOrSafeToRead) {
  SeededRandom random(1);
  for (int round = 0; round < 2000; ++round) {
    const schema::Column column = GenerateColumn(random);
    const EncodedColumn encoded = EncodeRandomColumn(random, column);
    const EncodedPage& page = encoded.pages[0];
    std::string bytes(encoded.bytes.data(), page.size);
    ColumnVector truncated(IsStoredAsInteger(column.type));
    EXPECT_FALSE(AppendDecodedPage(bytes.substr(0, random.GenerateBelow(bytes.size())),
                                   page.row_count, truncated));
    bytes[random.GenerateLogUniform(1, bytes.size()) - 1] =
        static_cast<char>(random.GenerateUint64());
    ColumnVector vector(IsStoredAsInteger(column.type));
    if (!AppendDecodedPage(bytes, page.row_count, vector)) continue;
    ASSERT_EQ(vector.row_count, page.row_count);
    for (size_t row = 0; row < vector.row_count && !vector.is_integer; ++row) {
      ASSERT_LE(vector.GetString(row).end(), vector.bytes.end());
    }
  }
}

// Returns the size of the key page of `keys`, after checking that it decodes to them.
size_t MeasureKeyPage(const std::set<std::string>& keys, EncodingSet encodings) {
  ColumnVector column(false);
  for (const std::string& key : keys) column.AppendString(key);
  PodBuffer<char> bytes;
  std::vector<EncodedPage> pages;
  EncodeKeyPage(column, encodings, bytes, pages);
  ColumnVector decoded(false);
  EXPECT_TRUE(AppendDecodedPage(AsStringView(bytes), column.row_count, decoded));
  EXPECT_TRUE(std::ranges::equal(decoded.offsets, column.offsets));
  EXPECT_EQ(AsStringView(decoded.bytes), AsStringView(column.bytes));
  return bytes.size();
}

TEST(PageEncodingTest, KeysThatEndWithATimestampTakeItsEntropy) {
  SeededRandom random(1);
  std::set<std::string> keys;
  for (size_t prefix_size = 0; prefix_size < 50; prefix_size += 5) {
    for (uint64_t index = 0; index < 200; ++index) {
      std::string key(prefix_size, 'k');
      const uint64_t milliseconds = 1'800'000'000'000 + 10'000 * index + random.GenerateBelow(32);
      AppendFixed(key, __builtin_bswap64(1000 * milliseconds));
      keys.insert(key);
    }
  }
  EXPECT_GT(MeasureKeyPage(keys, EncodingSet::kBasic), 2 * keys.size());
  EXPECT_LT(MeasureKeyPage(keys, EncodingSet::kFast), keys.size());
}

TEST(PageEncodingTest, ZstandardHalvesHexadecimalKeys) {
  SeededRandom random(1);
  std::set<std::string> keys;
  while (keys.size() < 2000) keys.insert(absl::StrCat(absl::Hex(random.GenerateUint64())));
  EXPECT_GT(MeasureKeyPage(keys, EncodingSet::kFast), 13 * keys.size());
  EXPECT_LT(MeasureKeyPage(keys, EncodingSet::kCompact), 8 * keys.size());
}

TEST(KeyFilterTest, HasNoFalseNegativesAndFewFalsePositives) {
  std::vector<uint64_t> hashes(2000);
  for (size_t key = 0; key < hashes.size(); ++key) hashes[key] = HashKey(std::to_string(key));
  const KeyFilter filter(KeyFilter(hashes).GetBytes(), "");
  for (const uint64_t hash : hashes) ASSERT_TRUE(filter.MayContain(hash));
  int false_positive_count = 0;
  for (int key = 1; key <= 100'000; ++key)
    false_positive_count += filter.MayContain(HashKey(std::to_string(-key)));
  EXPECT_LT(false_positive_count, 1500);
}

}  // namespace
}  // namespace nyala::storage
