// Concurrent DDL on a few table names, and writes through handles that have become stale.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "simulation/checkers/catalog_model.h"
#include "simulation/cluster/client_session.h"

namespace nyala::simulation {

class CatalogWorkload {
 public:
  // The tables that one session has created or opened.
  using HandleList = std::vector<client::TableHandleRef>;

  explicit CatalogWorkload(uint32_t replication_factor) : replication_factor_(replication_factor) {}

  void RunRandomOperation(ClientSession& session, HandleList& handles,
                          client::StatusCallback on_done);
  void ListTables(ClientSession& session, client::StatusCallback on_done);
  static bool OwnsTable(const std::string& name);
  void DropTable(ClientSession& session, const std::string& name, client::StatusCallback on_done);

  // Checks that DDL is linearizable, and that each operation happened entirely or not at all.
  absl::Status Check() const;

 private:
  using OperationSlot = std::optional<CatalogOperation>;

  void CreateTable(ClientSession& session, HandleList& handles, client::StatusCallback on_done);
  void OpenTable(ClientSession& session, HandleList& handles, client::StatusCallback on_done);
  void AlterTable(ClientSession& session, const client::TableHandle& handle,
                  client::StatusCallback on_done);
  void WriteRow(ClientSession& session, const client::TableHandle& handle,
                client::StatusCallback on_done);

  OperationSlot& BeginOperation(ClientSession& session, CatalogOperation operation);
  static void EndOperation(ClientSession& session, OperationSlot& slot, const absl::Status& status);

  uint32_t replication_factor_;
  std::deque<OperationSlot> operations_;
};

}  // namespace nyala::simulation
