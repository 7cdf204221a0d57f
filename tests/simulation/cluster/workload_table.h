// A table of the row workloads: its definition, its history, and the form of its rows.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "nyala/types.h"
#include "simulation/checkers/table_history.h"
#include "simulation/runtime/seeded_random.h"

namespace nyala::simulation {

// The primary key is (id, label), where `id` is the model's key and `label` is derived from it.
// The other columns are those of row_model.h.
class WorkloadTable {
 public:
  // Each range holds this many keys.
  static constexpr size_t kRangeKeyCount = 16;

  // A row that a read returned.
  struct ReturnedRow {
    size_t key = 0;
    ColumnSet columns;
    RowCells cells;
  };

  WorkloadTable(std::string name, uint32_t replication_factor, SeededRandom& random);

  const TableDefinition& definition() const { return definition_; }
  const std::string& name() const { return definition_.name; }
  size_t range_count() const { return range_count_; }
  size_t key_count() const { return range_count_ * kRangeKeyCount; }
  bool has_alterations() const { return has_alterations_; }
  bool has_short_retention() const { return definition_.history_retention < 24h; }
  TableHistory& history() { return history_; }
  const TableHistory& history() const { return history_; }
  std::vector<Timestamp>& write_timestamps() { return write_timestamps_; }

  // A few keys are far more frequent than the rest.
  size_t GenerateKey(SeededRandom& random) const;

  static PrimaryKey MakePrimaryKey(size_t key);
  Value EncodeCell(ValueColumn column, std::optional<int64_t> cell) const;
  // `values` are those of `columns`, which include `id`. Fails if no write can have produced them.
  absl::StatusOr<ReturnedRow> DecodeRow(std::span<const Column> columns, const Row& values) const;

  static Column MakeExtraColumn(int64_t generation);
  // 0 if `columns` do not include `extra`.
  static int64_t GetExtraGeneration(std::span<const Column> columns);

 private:
  std::string MakePayload(int64_t number) const;

  TableDefinition definition_;
  size_t range_count_;
  size_t max_payload_bytes_;
  bool has_alterations_;
  TableHistory history_;
  std::vector<Timestamp> write_timestamps_;
};

}  // namespace nyala::simulation
