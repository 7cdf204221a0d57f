// A storage engine on a simulated node, with the part of the replication layer that it needs.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "simulation/runtime/simulated_world.h"
#include "storage/scan/compiled_scan.h"
#include "storage/storage_engine.h"
#include "unit/storage/tablet_model.h"

namespace nyala::storage {

// Records each snapshot, as the log would, the moment that the store delivers it.
class TestTablet final : public TabletStoreListener {
 public:
  struct Checkpoint {
    schema::SchemaRef schema;
    Timestamp last_timestamp = 0;
    StoreSnapshot snapshot;
  };

  void RequestCheckpoint() override;
  void ReportCorruption(const absl::Status& /*cause*/) override { ++corruption_count; }

  // Updates the store and the model. `row` has the key cells even for a delete.
  void WriteRow(Timestamp timestamp, const ModelRow& row, bool is_delete = false);
  std::string EncodeKey(const ModelRow& row) const;

  // Reads the latest row from memory, or else from the segments.
  absl::StatusOr<std::optional<std::string>> LookUpRow(const std::string& key) const;

  TabletStoreOptions options;
  std::unique_ptr<TabletStore> store;
  TabletModel model;
  schema::KeyRange keys;  // Unbounded, unless a split has created the tablet.
  Timestamp last_timestamp = 0;
  Checkpoint checkpoint;
  bool is_snapshot_running = false;
  bool is_snapshot_requested = false;
  int corruption_count = 0;
};

class TestServer {
 public:
  static constexpr const char* kDirectory = "/extents";

  explicit TestServer(const StorageOptions& options, uint64_t seed = 1);
  ~TestServer() { node_.Crash(simulation::CrashKind::kKill); }

  TestTablet& AddTablet(schema::SchemaRef schema, Duration history_retention = 24h);

  // Each discards the writes since the last checkpoint, in the model too.
  void ReopenTablet(TestTablet& tablet);
  void Restart(simulation::CrashKind kind);

  // Returns once every tablet's writes are durable.
  void CheckpointAll();

  // Rises with the simulated time.
  Timestamp IssueTimestamp();

  // The sizes of the extent files, by path.
  std::map<std::string, uint64_t> ListFiles();
  uint64_t GetDiskBytes();
  int64_t GetMetric(std::string_view name) { return node_.metrics().GetMetric(name).value(); }

  simulation::SimulatedWorld& world() { return world_; }
  simulation::SimulatedNode& node() { return node_; }
  ExtentStore& extent_store() { return *extent_store_; }
  StorageEngine& engine() { return *engine_; }
  const std::vector<std::unique_ptr<TestTablet>>& tablets() const { return tablets_; }

 private:
  void OpenEngine();

  const StorageOptions options_;
  simulation::SimulatedWorld world_;
  simulation::SimulatedNode& node_;
  Timestamp last_timestamp_ = 0;
  std::unique_ptr<ExtentStore> extent_store_;
  std::unique_ptr<StorageEngine> engine_;
  std::vector<std::unique_ptr<TestTablet>> tablets_;
};

struct ResultPage {
  std::vector<ResultRow> rows;
  std::optional<std::string> resume_key;
};

absl::StatusOr<std::vector<ResultRow>> TakeRows(schema::ColumnBatchBuilder& builder,
                                                std::span<const schema::TypeKind> types);
absl::StatusOr<ResultPage> ReadPage(const TabletView& view, const ScanPageRequest& request);

// Returns a scan of every column.
schema::ScanSpec ProjectAllColumns(const schema::Schema& schema);

}  // namespace nyala::storage
