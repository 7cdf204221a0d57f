// Atomic writes, with and without conditions, and the reads and splits of their table.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "simulation/checkers/group_model.h"
#include "simulation/cluster/client_session.h"

namespace nyala::simulation {

// The primary key is (group, item), and `group` is the atomic key column.
class GroupWorkload {
 public:
  GroupWorkload(uint32_t replication_factor, SeededRandom& random);

  const TableDefinition& definition() const { return definition_; }

  // Usually atomic, and otherwise an ordinary write of one row.
  void RunRandomWrite(ClientSession& session, client::StatusCallback on_done);
  void RunRandomGet(ClientSession& session, client::StatusCallback on_done);
  // Without a timestamp, or with `may_be_historical` perhaps at that of a write.
  void RunScan(ClientSession& session, bool may_be_historical, client::StatusCallback on_done);
  // At the key of any item, so the masters must move the bound to the start of its group.
  void RunRandomSplit(ClientSession& session, client::StatusCallback on_done);

  absl::Status Check() const;

 private:
  static constexpr size_t kGroupCount = 6;

  struct PendingWrite;
  struct PendingScan;

  GroupOperation::Step GenerateStep(SimulationContext& context, size_t group);
  void SendWrite(std::shared_ptr<PendingWrite> write,
                 std::shared_ptr<client::WriteOperation> operation);
  void RecordWriteResult(PendingWrite& write, const WriteResult& result);
  void ReadNextBatch(const std::shared_ptr<PendingScan>& scan);
  void RecordScan(const PendingScan& scan);

  TableDefinition definition_;
  std::array<GroupHistory, kGroupCount> histories_;
  // The tags that were last acknowledged or read, which conditions mostly expect.
  std::array<std::array<std::optional<int64_t>, kGroupItemCount>, kGroupCount> recent_tags_;
  std::vector<Timestamp> write_timestamps_;
};

}  // namespace nyala::simulation
