#include "storage/memtable/memtable.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <thread>

#include "schema/key_encoding.h"
#include "unit/storage/random_data.h"

namespace nyala::storage {
namespace {

std::string GenerateKey(SeededRandom& random) {
  const schema::DataType type{schema::TypeKind::kBinary};
  SeededRandom key_random(random.GenerateLogUniform(1, 1'000'000));
  std::string key;
  schema::AppendKeyPart(type.kind, GenerateCellBytes(key_random, type), key);
  return key;
}

void ExpectSorted(const Memtable::SortedIndex& index) {
  for (size_t position = 0; position < index.versions.size(); ++position) {
    const SortedVersion& row = index.versions[position];
    const SortedVersion* next = position + 1 < index.versions.size() ? &row + 1 : nullptr;
    ASSERT_EQ(std::string_view(row.version->value, row.version->value_size),
              std::to_string(row.begin));
    if (next != nullptr && next->version->key() == row.version->key()) {
      ASSERT_LT(row.begin, next->begin);
      ASSERT_EQ(row.end, next->begin);
    } else {
      ASSERT_EQ(row.end, kNeverSuperseded);
      ASSERT_TRUE(next == nullptr || row.version->key() < next->version->key());
    }
  }
}

// Most useful under ThreadSanitizer.
TEST(MemtableTest, ReadersSortPrefixesWhileTheWriterAppends) {
  constexpr uint32_t kVersionCount = 50'000;
  Memtable memtable(schema::Schema::Create({{"key", {schema::TypeKind::kBinary}}}, {"key"}).value(),
                    512);
  std::atomic<uint32_t> published_count = 0;
  std::vector<std::jthread> readers(3);
  for (std::jthread& reader : readers) {
    reader = std::jthread([&] {
      for (uint32_t count = 0; count < kVersionCount && !testing::Test::HasFailure();) {
        published_count.wait(count);
        count = published_count;
        const auto index = memtable.GetSortedVersions(count);
        EXPECT_GE(index->versions.size(), count);
        ExpectSorted(*index);
      }
    });
  }
  SeededRandom random(1);
  for (uint32_t count = 1; count <= kVersionCount; ++count) {
    const std::string key = GenerateKey(random);
    memtable.Append(count, key, std::to_string(count));
    if (random.GenerateBool(5)) {
      EXPECT_EQ(memtable.FindLatest(key)->timestamp, count);
    }
    if (count % 500 == 0) {
      published_count = count;
      published_count.notify_all();
    }
  }
}

}  // namespace
}  // namespace nyala::storage
