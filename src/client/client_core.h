// The client's logic, single-threaded on a Runtime. include/nyala wraps it with a thread and
// futures, and documents the operations; the simulator drives it directly.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "absl/functional/any_invocable.h"
#include "absl/status/statusor.h"
#include "base/task_attempt.h"
#include "client/changes/change_source.h"
#include "client/core_context.h"
#include "client/core_options.h"
#include "client/scan_stream.h"
#include "client/table_handle.h"
#include "nyala/access.h"
#include "nyala/row_batch.h"
#include "nyala/types.h"
#include "runtime/runtime.h"

namespace nyala::client {

class MasterClient;

// Encodes `rows` for the table's cached schema. May be called on any thread.
std::shared_ptr<WriteOperation> PrepareWrite(const TableHandle& table, Operation operation,
                                             RowBatch rows);
std::shared_ptr<WriteOperation> PrepareWrite(const TableHandle& table, RowOperation operation);
std::shared_ptr<WriteOperation> PrepareAtomicWrite(const TableHandle& table,
                                                   std::vector<RowOperation> operations);

// Used on the loop only. A callback runs exactly once, in a task of its own, and may start other
// operations. The destructor drops the callbacks of operations in progress. A TableHandle argument
// must come from this core.
class ClientCore {
 public:
  ClientCore(const Runtime& runtime, CoreOptions options);
  ClientCore(const ClientCore&) = delete;
  ClientCore& operator=(const ClientCore&) = delete;
  ~ClientCore();

  void CreateTable(const TableDefinition& definition, Duration timeout,
                   ResultCallback<TableHandleRef> on_done);
  void OpenTable(const std::string& name, Duration timeout, ResultCallback<TableHandleRef> on_done);
  void OpenTable(TableId table_id, Duration timeout, ResultCallback<TableHandleRef> on_done);
  void AlterTable(const TableHandle& table, const TableAlteration& alteration, Duration timeout,
                  StatusCallback on_done);
  void SplitTablets(const TableHandle& table, const std::vector<PrimaryKey>& keys, Duration timeout,
                    StatusCallback on_done);
  void PurgeTable(const TableHandle& table, const PurgeOptions& options, StatusCallback on_done);
  void DropTable(const std::string& name, Duration timeout, StatusCallback on_done);
  void ListTableNames(Duration timeout, ResultCallback<std::vector<std::string>> on_done);
  void ListTables(Duration timeout, ResultCallback<std::vector<TableDescriptionRef>> on_done);
  void RefreshTable(const TableHandle& table, Duration timeout,
                    ResultCallback<TableDescriptionRef> on_done);
  void ListTablets(const TableHandle& table, Duration timeout,
                   ResultCallback<std::vector<TabletLocation>> on_done);

  void SetTaskAttempt(const TaskAttempt& attempt);
  void RecordTaskAttempt(const TableHandle& table, bool in_all_ranges, Duration timeout,
                         StatusCallback on_done);

  // Starts an operation from PrepareWrite(). Given WriteResult::operation, waits for it again.
  void Write(std::shared_ptr<WriteOperation> operation, Duration timeout, WriteCallback on_done);

  void GetRows(const TableHandle& table, const std::vector<PrimaryKey>& keys, Duration timeout,
               ResultCallback<GetResult> on_done);

  void OpenScan(const TableHandle& table, ScanOptions options,
                ResultCallback<std::shared_ptr<ScanStream>> on_done);
  void CreateScanTokens(const TableHandle& table, ScanOptions options,
                        ResultCallback<ScanTokens> on_done);
  void OpenScanToken(const std::string& token, Duration timeout,
                     ResultCallback<std::shared_ptr<ScanStream>> on_done);

  void OpenChangeStream(const TableHandle& table, ChangeStreamOptions options,
                        ResultCallback<std::shared_ptr<ChangeSource>> on_done);

  void InitializeCluster(Duration timeout, ResultCallback<uint64_t> on_done);
  void GetClusterStatus(Duration timeout, ResultCallback<ClusterStatus> on_done);
  void SetServerMode(const std::string& address, ServerMode mode, Duration timeout,
                     ResultCallback<ServerModeProgress> on_done);
  void ChangeMasters(MasterChange change, const std::string& address, Duration timeout,
                     ResultCallback<bool> on_done);
  void RecoverMasters(std::vector<std::string> lost_servers, bool is_dry_run, Duration timeout,
                      ResultCallback<MasterRecoveryResult> on_done);
  void RecoverTablets(const std::vector<std::string>& lost_addresses, bool is_dry_run,
                      Duration timeout, ResultCallback<std::vector<TabletRecoveryResult>> on_done,
                      bool accepts_loss = false);
  void GetActivity(Duration timeout, ResultCallback<ClusterActivity> on_done);
  void CancelScan(uint64_t scan_id, Duration timeout, StatusCallback on_done);
  void FinalizeUpgrade(Duration timeout, ResultCallback<uint32_t> on_done);
  void AddGrant(const Grant& grant, Duration timeout, StatusCallback on_done);
  void RevokeGrants(const Grant& filter, Duration timeout, StatusCallback on_done);
  void RevokeCertificate(const std::string& serial_number, Duration timeout,
                         StatusCallback on_done);
  void GetAccessPolicy(Duration timeout, ResultCallback<AccessPolicy> on_done);
  void CheckCluster(const ClusterCheckOptions& options,
                    absl::AnyInvocable<void(ClusterHealth)> on_done);

  // For the requests of src/standby, which have no public interface.
  MasterClient& GetMasterClient();

 private:
  struct Components;

  std::unique_ptr<Components> components_;
};

}  // namespace nyala::client
