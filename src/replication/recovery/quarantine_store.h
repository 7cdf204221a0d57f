// The quarantined directories of a server's data directory.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "replication/host_environment.h"
#include "replication/log/log_salvage.h"
#include "replication/quarantine.h"
#include "replication/recovery/damage_cleaner.h"

namespace nyala::replication {

struct ImportedReplica {
  RecoveredReplica recovered;
  std::vector<storage::ExtentRef> extents;  // In the server's current extent store.
  bool is_corrupt = false;
};

struct ImportedDirectory {
  RecoveredServer server;
  std::map<TabletId, ImportedReplica> replicas;
};

class QuarantineStore final : public Quarantine {
 public:
  QuarantineStore(HostEnvironment& environment, storage::ExtentStore& extent_store,
                  DamageCleaner& damage_cleaner, const std::vector<std::string>& directory_names);

  // Starts to read the directories, and serves InspectQuarantine and ReadSalvagedEntries.
  void Start();

  // The directory of a replica that InspectQuarantine has listed.
  std::optional<std::string> FindDirectory(const proto::QuarantinedReplica& replica) const;

  // Reads the replicas, and copies their extents. The directory stays as it is. The copies of a
  // corrupt replica keep the original checksums, and have zeros for unreadable blocks.
  void ImportReplicas(const std::string& directory_name, std::vector<TabletId> tablet_ids,
                      absl::AnyInvocable<void(absl::StatusOr<ImportedDirectory>)> on_done);
  bool is_importing() const { return import_count_ > 0; }

  const std::vector<proto::QuarantinedDirectory>& GetDirectories() const override {
    return directories_;
  }
  bool IsLoaded() const override { return unloaded_count_ == 0; }
  void ReadReplica(const std::string& directory_name, TabletId tablet_id,
                   absl::AnyInvocable<void(absl::StatusOr<ReplicaContents>)> on_done) override;
  void ReadReplicas(const std::string& directory_name,
                    bool (*keeps_command)(const CommittedCommand&),
                    absl::AnyInvocable<void(absl::StatusOr<std::map<TabletId, ReplicaContents>>)>
                        on_done) override;
  void RemoveDirectory(const std::string& directory_name) override;

 private:
  // kUnreadable covers missing files. Each inspection verifies such a replica again.
  enum class Integrity { kUnknown, kVerifying, kIntact, kUnreadable, kCorrupt };

  struct StoredReplica {
    bool IsVerified() const {
      return integrity != Integrity::kUnknown && integrity != Integrity::kVerifying;
    }

    proto::QuarantinedReplica summary;
    ClusterId cluster_id;  // Zero if unknown.
    std::vector<storage::ExtentLocation> extents;
    Integrity integrity = Integrity::kUnknown;
    std::optional<MonotonicTime> first_read_error_time;
  };

  struct LogState {
    std::optional<MonotonicTime> first_read_error_time;
    size_t unreadable_block_count = SIZE_MAX;  // In the read that `replicas_` reflects.
    bool is_loaded = false;
  };

  struct Inspection {
    proto::InspectQuarantineRequest request;
    rpc::ServerCallPtr call;
  };

  std::string GetPath(const std::string& directory_name) const;
  void LoadDirectory(const std::string& directory_name);
  void OnDirectoryRead(const std::string& directory_name, absl::StatusOr<SalvagedLog> log);
  // Sets `first_time` if it is empty, and returns whether the errors have lasted long enough to
  // count as damage.
  bool RecordReadError(std::optional<MonotonicTime>& first_time) const;
  void AddReplicas(proto::QuarantinedDirectory& directory, LogReplay& replay);
  void ReadSalvagedEntries(proto::ReadSalvagedEntriesRequest request, rpc::ServerCallPtr call);
  void StartInspection(proto::InspectQuarantineRequest request, rpc::ServerCallPtr call);
  void VerifyReplicas(const std::string& directory_name, std::vector<StoredReplica> replicas);
  // Returns false if a replica is still being verified.
  bool AnswerInspection(const Inspection& inspection);

  HostEnvironment& environment_;
  storage::ExtentStore& extent_store_;
  DamageCleaner& damage_cleaner_;
  std::vector<proto::QuarantinedDirectory> directories_;
  std::map<TabletId, std::map<std::string, StoredReplica>> replicas_;  // Then by directory name.
  std::vector<Inspection> inspections_;
  std::map<std::string, LogState> log_states_;  // By directory name.
  std::optional<MonotonicTime> first_damaged_log_error_time_;
  size_t unloaded_count_;
  size_t import_count_ = 0;
};

}  // namespace nyala::replication
