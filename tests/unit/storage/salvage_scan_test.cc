// Compares the rows that are salvaged from randomly damaged segments with a model.
#include "storage/scan/salvage_scan.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "unit/storage/test_server.h"

namespace nyala::storage {
namespace {

using RowMap = std::map<std::string, std::string>;

StorageOptions GenerateOptions(SeededRandom& random) {
  StorageOptions options;
  options.segment.block_row_count = random.GenerateLogUniform(1, 64);
  options.segment.string_page_bytes = random.GenerateLogUniform(16, 4 * kKiB);
  options.segment.max_chunked_cell_bytes = random.GenerateLogUniform(1, 1 * kKiB);
  options.segment.stripe_bytes = random.GenerateLogUniform(1 * kKiB, 1 * kMiB);
  options.segment.shared_chunk_bytes = random.GenerateLogUniform(1, 64 * kKiB);
  options.segment.max_index_key_bytes = random.GenerateLogUniform(2, 512);
  options.compaction_fan_in = random.GenerateInRange(2, 8);
  return options;
}

// A tablet with several segments of overwrites and deletes, and with writes after its snapshot.
class SalvageRun {
 public:
  explicit SalvageRun(uint64_t seed)
      : random_(seed),
        server_(GenerateOptions(random_), seed),
        tablet_(server_.AddTablet(GenerateSchema(random_))) {
    for (uint64_t count = random_.GenerateInRange(2, 7); count > 0; --count) {
      WriteRows();
      server_.CheckpointAll();
      if (random_.GenerateBool(30)) {
        tablet_.store->SetSchema(GenerateNextSchema(random_, GetSchema()));
      }
    }
    snapshot_ = tablet_.checkpoint.snapshot;
    logged_rows_ = WriteRows();
  }

  void DamageExtent() {
    if (snapshot_.extents.empty()) return;
    const Extent& extent = *random_.ChooseElement(snapshot_.extents);
    const std::string path = server_.extent_store().GetFilePath(extent);
    const uint64_t begin = random_.GenerateBelow(extent.location().size);
    const uint64_t end =
        std::min(extent.location().size, begin + random_.GenerateLogUniform(1, 1000));
    for (uint64_t offset = begin; offset < end; ++offset) {
      server_.node().disk().FlipBit(path, 8 * (extent.location().offset + offset));
    }
  }

  SalvageScanResult Salvage(StaleRows stale_rows, RowMap& rows) const {
    const auto add_row = [&](std::string_view key, std::string_view value) {
      EXPECT_TRUE(rows.empty() || rows.rbegin()->first < key);
      rows.emplace(key, value);
      return absl::OkStatus();
    };
    return SalvageRows(GetSchema(), snapshot_, logged_rows_, stale_rows, add_row).value();
  }

  RowMap ListLatestRows() const {
    RowMap rows;
    for (const auto& [key, versions] : versions_) {
      if (const ModelRow* row = tablet_.model.FindRow(key, UINT64_MAX)) {
        rows[key] = EncodeRowValue(*row, GetSchema());
      }
    }
    return rows;
  }

  bool WasWritten(const std::string& key, const std::string& value) const {
    return std::ranges::any_of(versions_.at(key), [&](const ModelRow& row) {
      return EncodeRowValue(row, GetSchema()) == value;
    });
  }

 private:
  const schema::Schema& GetSchema() const { return *tablet_.store->GetSchema(); }

  LoggedRowMap WriteRows() {
    const schema::Schema& schema = GetSchema();
    LoggedRowMap rows;
    for (uint64_t count = random_.GenerateLogUniform(10, 200); count > 0; --count) {
      ModelRow row;
      if (!versions_.empty() && random_.GenerateBool(60)) {
        row = random_.ChooseElement(versions_).second.back();
      }
      for (const uint32_t index : schema.key_column_indexes()) {
        row.emplace(schema.column(index).id, GenerateCellBytes(random_, schema.column(index).type));
      }
      for (const uint32_t index : schema.value_column_indexes()) {
        row[schema.column(index).id] = GenerateCell(random_, schema.column(index), count);
      }
      const bool is_delete = random_.GenerateBool(25);
      tablet_.WriteRow(server_.IssueTimestamp(), row, is_delete);
      const std::string key = tablet_.EncodeKey(row);
      rows[key] = is_delete ? std::nullopt : std::optional(EncodeRowValue(row, schema));
      versions_[key].push_back(row);
    }
    return rows;
  }

  SeededRandom random_;
  TestServer server_;
  TestTablet& tablet_;
  std::map<std::string, std::vector<ModelRow>> versions_;
  StoreSnapshot snapshot_;
  LoggedRowMap logged_rows_;
};

bool IsDamaged(const SalvageScanResult& result, std::string_view key) {
  return std::ranges::any_of(result.damaged_ranges,
                             [&](const ClosedKeyRange& range) { return range.Contains(key); });
}

TEST(SalvageScanTest, IntactSnapshotGivesEveryLatestRow) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    const SalvageRun run(seed);
    RowMap rows;
    ASSERT_TRUE(run.Salvage(StaleRows::kSkip, rows).damaged_ranges.empty()) << "seed " << seed;
    ASSERT_TRUE(rows == run.ListLatestRows()) << "seed " << seed;
  }
}

TEST(SalvageScanTest, EveryRowIsTheLatestAndEveryMissingOneIsReported) {
  int partial_run_count = 0;
  for (uint64_t seed = 0; seed < 400; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    SalvageRun run(seed);
    for (uint64_t count = 0; count <= seed % 4; ++count) run.DamageExtent();
    RowMap rows;
    const SalvageScanResult result = run.Salvage(StaleRows::kSkip, rows);
    const RowMap latest_rows = run.ListLatestRows();
    ASSERT_TRUE(std::ranges::includes(latest_rows, rows));
    for (const auto& [key, value] : latest_rows) {
      ASSERT_TRUE(rows.contains(key) || IsDamaged(result, key));
    }
    ASSERT_LE(latest_rows.size() - rows.size(),
              result.unreadable_row_count + result.stale_row_count);
    const std::vector<ClosedKeyRange>& ranges = result.damaged_ranges;
    for (size_t index = 1; index < ranges.size(); ++index) {
      ASSERT_TRUE(ranges[index - 1].EndsBefore(ranges[index].first_key));
    }
    if (result.stale_row_count > 0 && 2 * rows.size() > latest_rows.size()) ++partial_run_count;
  }
  EXPECT_GT(partial_run_count, 40);
}

TEST(SalvageScanTest, StaleRowsAreFormerVersionsInTheDamagedRanges) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    SalvageRun run(seed);
    for (int count = 0; count < 3; ++count) run.DamageExtent();
    RowMap current_rows;
    run.Salvage(StaleRows::kSkip, current_rows);
    RowMap rows;
    const SalvageScanResult result = run.Salvage(StaleRows::kInclude, rows);
    ASSERT_TRUE(std::ranges::includes(rows, current_rows));
    ASSERT_EQ(rows.size(), current_rows.size() + result.stale_row_count);
    for (const auto& [key, value] : rows) {
      ASSERT_TRUE(current_rows.contains(key) ||
                  (IsDamaged(result, key) && run.WasWritten(key, value)));
    }
    const auto is_missing = [&](const auto& row) { return !rows.contains(row.first); };
    ASSERT_LE(std::ranges::count_if(run.ListLatestRows(), is_missing), result.unreadable_row_count);
  }
}

}  // namespace
}  // namespace nyala::storage
