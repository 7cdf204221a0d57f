#include "tserver/offline/offline_directory.h"

#include <algorithm>
#include <map>
#include <memory>
#include <utility>

#include "absl/strings/str_cat.h"
#include "base/check.h"
#include "replication/entry_coding.h"
#include "replication/log/damaged_logs.h"
#include "replication/proto_conversion.h"
#include "runtime/read_retry.h"

namespace nyala::tserver {
namespace {

using replication::CommittedCommand;
using replication::EntryId;

// Opens its file at the first read. Used on one thread.
class ReadOnlyExtent final : public storage::Extent {
 public:
  ReadOnlyExtent(FileSystem& file_system, std::string path, storage::ExtentLocation location)
      : file_system_(file_system), path_(std::move(path)), location_(location) {}

  const storage::ExtentLocation& location() const override { return location_; }

  absl::Status Read(uint64_t offset, std::span<char> target, CacheMode /*mode*/) const override {
    absl::Status status = ReadFile(location_.offset + offset, target);
    const bool is_missing = absl::IsNotFound(status) || absl::IsOutOfRange(status);
    return is_missing ? absl::DataLossError(status.message()) : status;
  }

 private:
  absl::Status ReadFile(uint64_t offset, std::span<char> target) const {
    if (!file_) {
      NYALA_ASSIGN_OR_RETURN(file_, file_system_.OpenFile(path_, OpenMode::kReadOnly));
    }
    absl::Status status = ReadWithRetries(*file_, offset, target);
    if (!absl::IsDataLoss(status)) return status;
    // The page cache fails a whole folio, of many blocks, if the device fails one of them.
    file_->SetCacheMode(CacheMode::kBypass);
    status = file_->Read(offset, target);
    file_->SetCacheMode(CacheMode::kSequential);
    return status;
  }

  FileSystem& file_system_;
  const std::string path_;
  const storage::ExtentLocation location_;
  mutable std::unique_ptr<File> file_;
};

// Takes the highest term at each index after `last_id`, unless an earlier index has a higher one.
absl::StatusOr<std::vector<CommittedCommand>> ListCommandsAfterGap(
    const replication::EntryPool& pool, EntryId last_id) {
  std::map<LogIndex, raft::Entry> entries;
  uint64_t min_term = last_id.term;
  for (const auto& [key, entry] : pool.entries()) {
    if (entry.index() <= last_id.index || entry.term() < min_term) continue;
    min_term = entry.term();
    entries.erase(entry.index());
    if (entry.has_kind()) entries[entry.index()] = replication::DecodeSalvagedEntry(entry);
  }
  std::vector<CommittedCommand> commands;
  for (const auto& [index, entry] : entries) {
    NYALA_ASSIGN_OR_RETURN(const auto decoded, replication::DecodeCommands(index, {&entry, 1}));
    commands.insert(commands.end(), decoded.begin(), decoded.end());
  }
  return commands;
}

size_t CountVoters(const replication::RecoveredReplica& replica) {
  proto::Configuration configuration = replica.checkpoint->configuration();
  for (const raft::Entry& entry : replica.entries) {
    if (entry.type != raft::EntryType::kConfiguration) continue;
    ByteReader reader(entry.payload.view());
    configuration = replication::ToProto(raft::DecodeConfiguration(reader));
  }
  return std::ranges::count_if(configuration.members(), [](const proto::Member& member) {
    return member.role() == proto::Member::VOTER || member.role() == proto::Member::INCOMING;
  });
}

}  // namespace

OfflineDirectory::OfflineDirectory(FileSystem& file_system, std::string path)
    : file_system_(file_system), path_(std::move(path)) {}

bool OfflineDirectory::MayHaveReplicas(FileSystem& file_system, const std::string& path) {
  const auto names = file_system.ListDirectory(path);
  return names.ok() && std::ranges::any_of(*names, [](const std::string& name) {
           return name == replication::kLogName ||
                  name.starts_with(replication::kDamagedLogPrefix) || name == "manifest";
         });
}

absl::StatusOr<OfflineDirectory> OfflineDirectory::Open(FileSystem& file_system,
                                                        const std::string& path) {
  OfflineDirectory directory(file_system, path);
  const auto manifest = file_system.OpenFile(path + "/manifest", OpenMode::kReadOnly);
  if (!absl::IsNotFound(manifest.status())) {
    NYALA_RETURN_IF_ERROR(manifest.status());
    NYALA_RETURN_IF_ERROR(directory.ReadManifest(**manifest));
    return directory;
  }
  NYALA_ASSIGN_OR_RETURN(directory.log_, replication::SalvageAllLogs(file_system, path));
  const auto& identity = directory.log_.replay.server().identity;
  if (identity && identity->is_master()) {
    return absl::FailedPreconditionError(path + " belongs to a master, which stores no rows");
  }
  return directory;
}

absl::Status OfflineDirectory::ReadManifest(File& file) {
  NYALA_ASSIGN_OR_RETURN(const uint64_t size, file.GetSize());
  std::string bytes(size, '\0');
  NYALA_RETURN_IF_ERROR(ReadWithRetries(file, 0, bytes));
  proto::BeginCopyResponse manifest;
  if (!manifest.ParseFromString(bytes)) return absl::DataLossError(path_ + "/manifest is damaged");
  for (const proto::Checkpoint& checkpoint : manifest.checkpoints()) {
    log_.replay.replicas()[TabletId(checkpoint.tablet_id())].checkpoint = checkpoint;
  }
  for (const std::string& state_bytes : manifest.common_states()) {
    const auto state = std::make_shared<const replication::CommonState>(state_bytes);
    log_.replay.server().common_states[state->id] = state;
  }
  has_manifest_ = log_.is_damage_known = true;
  return absl::OkStatus();
}

ClusterId OfflineDirectory::GetClusterId() {
  const auto& identity = log_.replay.server().identity;
  return ClusterId(identity ? identity->cluster_id() : 0);
}

std::set<TabletId> OfflineDirectory::ListTabletIds() {
  std::set<TabletId> tablet_ids;
  for (const auto& [id, replica] : log_.replay.replicas()) tablet_ids.insert(id);
  for (const auto& [id, state] : log_.replay.server().damaged_replicas) tablet_ids.insert(id);
  return tablet_ids;
}

absl::StatusOr<OfflineReplica> OfflineDirectory::ReadReplica(TabletId tablet_id) {
  const auto found = log_.replay.replicas().find(tablet_id);
  if (found == log_.replay.replicas().end()) {
    if (!log_.replay.server().damaged_replicas.contains(tablet_id)) {
      return absl::NotFoundError(
          absl::StrCat(path_, " has no replica of tablet ", tablet_id.value()));
    }
    return absl::DataLossError(absl::StrCat("the log in ", path_,
                                            " has no readable checkpoint of tablet ",
                                            tablet_id.value(), ", so its rows cannot be located"));
  }
  const replication::RecoveredReplica& recovered = found->second;
  OfflineReplica replica{.snapshot = MakeSnapshot(*recovered.checkpoint),
                         .log_end = DescribeLogEnd(tablet_id)};
  NYALA_ASSIGN_OR_RETURN(replica.commands,
                         replication::DecodeCommands(recovered.first_index, recovered.entries));
  replica.log_end.unconfirmed_command_count = std::ranges::count_if(
      replica.commands,
      [&](const CommittedCommand& command) { return command.index > recovered.GetCommitIndex(); });
  replica.voter_count = CountVoters(recovered);
  if (replica.log_end.missing_entry_count > 0) {
    NYALA_ASSIGN_OR_RETURN(
        replica.commands_after_gap,
        ListCommandsAfterGap(log_.pools[tablet_id], replica.log_end.last_entry_id));
  }
  return replica;
}

replication::Snapshot OfflineDirectory::MakeSnapshot(const proto::Checkpoint& checkpoint) {
  replication::Snapshot snapshot{
      checkpoint.state(), {}, log_.replay.server().common_states[checkpoint.common_state_id()]};
  uint64_t concatenated_bytes = 0;
  for (const proto::Checkpoint::Extent& extent : checkpoint.extents()) {
    storage::ExtentLocation location = replication::FromProto(extent);
    std::string path = path_ + "/extents";
    if (has_manifest_) {
      location.offset = std::exchange(concatenated_bytes, concatenated_bytes + location.size);
    } else {
      path = storage::GetExtentFilePath(path, location.file_id);
    }
    snapshot.extents.push_back(std::make_shared<ReadOnlyExtent>(file_system_, path, location));
  }
  return snapshot;
}

OfflineLogEnd OfflineDirectory::DescribeLogEnd(TabletId tablet_id) {
  const replication::RecoveredReplica& recovered = log_.replay.replicas().at(tablet_id);
  const EntryId last_id = recovered.FindLastEntryId().value();
  OfflineLogEnd end{last_id, recovered.entries.empty() ? recovered.checkpoint->index_timestamp()
                                                       : recovered.entries.back().timestamp};
  EntryId known_id = last_id;
  const replication::VotingStateMap& damaged = log_.replay.server().damaged_replicas;
  const auto state = damaged.find(tablet_id);
  if (state != damaged.end()) known_id = {state->second.last_term(), state->second.last_index()};
  if (known_id > last_id) {
    end.missing_entry_count = std::max(known_id.index, last_id.index + 1) - last_id.index;
  }
  // A later record has verified each replica of the current log that `damaged` does not list. One
  // that only a replaced log has is in `pools`.
  const bool is_verified = state == damaged.end() && !log_.pools.contains(tablet_id);
  end.is_end_known = !MayLackLogEnd() && (log_.is_damage_known || is_verified);
  return end;
}

}  // namespace nyala::tserver
