#include "daemon/offline_commands.h"

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <filesystem>
#include <iostream>
#include <memory>
#include <vector>

#include "absl/strings/escaping.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_format.h"
#include "base/check.h"
#include "daemon/offline_documents.h"
#include "daemon/process_resources.h"
#include "replication/quarantine.h"
#include "runtime/posix/posix_file_system.h"
#include "schema/column_batch.h"
#include "schema/row.h"
#include "tserver/offline/offline_tablet.h"

namespace nyala::daemon {
namespace {

using Json = nlohmann::json;
using tserver::OfflineDirectory;

constexpr size_t kBatchBytes = 4 * kMiB;

absl::Status WriteBytes(std::string_view bytes) {
  if (std::fwrite(bytes.data(), 1, bytes.size(), stdout) == bytes.size() &&
      std::fflush(stdout) == 0) {
    return absl::OkStatus();
  }
  return absl::ErrnoToStatus(errno, "cannot write to standard output");
}

absl::Status WriteLine(const Json& document) {
  return WriteBytes(document.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n");
}

// Writes the live or the deleted rows as column batches.
class RowBatchWriter {
 public:
  RowBatchWriter(const schema::Schema& schema, bool is_deleted)
      : schema_(schema), is_deleted_(is_deleted), decoder_(schema), batch_(ListTypes(schema)) {}

  absl::Status AddRow(std::string_view key, std::string_view value) {
    if (!decoder_.Decode(key)) return absl::DataLossError("a stored key is malformed");
    const schema::RowView row(schema_, value);
    for (size_t index = 0; index < schema_.column_count(); ++index) {
      const schema::ColumnSlot& slot = schema_.slot(index);
      batch_.column(index).AppendCell(
          slot.is_key ? schema::Cell::FromBytes(decoder_.GetCellBytes(slot.position))
                      : row.GetCell(index));
    }
    batch_.AddRows(1);
    byte_count_ += key.size() + value.size();
    return byte_count_ < kBatchBytes ? absl::OkStatus() : FlushBatch();
  }

  absl::Status FlushBatch() {
    if (batch_.row_count() == 0) return absl::OkStatus();
    byte_count_ = 0;
    const schema::EncodedColumnBatch encoded = batch_.Finish();
    NYALA_RETURN_IF_ERROR(
        WriteLine({{"batch_bytes", encoded.byte_count}, {"is_deleted", is_deleted_}}));
    for (const SharedBuffer& piece : encoded.pieces)
      NYALA_RETURN_IF_ERROR(WriteBytes(piece.view()));
    return absl::OkStatus();
  }

 private:
  static std::vector<schema::TypeKind> ListTypes(const schema::Schema& schema) {
    std::vector<schema::TypeKind> types;
    for (const schema::Column& column : schema.columns()) types.push_back(column.type.kind);
    return types;
  }

  const schema::Schema& schema_;
  const bool is_deleted_;
  schema::KeyDecoder decoder_;
  schema::ColumnBatchBuilder batch_;
  size_t byte_count_ = 0;
};

// A running server changes only `current`, so any other directory needs no lock, and gives null.
absl::StatusOr<std::unique_ptr<DirectoryLock>> LockIfCurrent(const std::string& path) {
  std::error_code error;
  const std::filesystem::path canonical_path = std::filesystem::canonical(path, error);
  if (error) return absl::ErrnoToStatus(error.value(), "cannot resolve " + path);
  if (canonical_path.filename() != "current") return nullptr;
  auto lock = DirectoryLock::Acquire(canonical_path.parent_path(), Duration::zero(),
                                     DirectoryLock::Mode::kShared);
  if (!absl::IsFailedPrecondition(lock.status())) return lock;
  return absl::FailedPreconditionError(path + " is in use; stop its server to read it");
}

absl::StatusOr<Json> InspectReplica(OfflineDirectory& directory, TabletId tablet_id) {
  NYALA_ASSIGN_OR_RETURN(const auto replica, directory.ReadReplica(tablet_id));
  NYALA_ASSIGN_OR_RETURN(const auto tablet,
                         RestoreOfflineTablet(replica, storage::StaleRows::kSkip));
  return DescribeReplica(tablet, replica.log_end);
}

absl::Status AddReplicas(FileSystem& file_system, const std::string& path, Json& listing) {
  NYALA_ASSIGN_OR_RETURN(const auto lock, LockIfCurrent(path));
  NYALA_ASSIGN_OR_RETURN(OfflineDirectory directory, OfflineDirectory::Open(file_system, path));
  for (const TabletId tablet_id : directory.ListTabletIds()) {
    absl::StatusOr<Json> replica = InspectReplica(directory, tablet_id);
    if (replica.ok()) {
      replica->update({{"directory", path}, {"tablet_id", tablet_id.value()}});
      listing["replicas"].push_back(*std::move(replica));
    } else {
      listing["problems"].push_back(absl::StrCat("cannot read tablet ", tablet_id.value(), " in ",
                                                 path, ": ", replica.status().message()));
    }
  }
  if (!directory.MayLackTablets()) return absl::OkStatus();
  return absl::DataLossError(
      absl::StrCat("the end of the log in ", path, " is damaged, and may have had more replicas"));
}

absl::Status ListReplicas(FileSystem& file_system, const std::string& root) {
  NYALA_ASSIGN_OR_RETURN(const auto names, file_system.ListDirectory(root));
  std::vector<std::string> paths = {root};
  for (const std::string& name : names) paths.push_back(absl::StrCat(root, "/", name));
  std::erase_if(paths, [&](const std::string& path) {
    return !OfflineDirectory::MayHaveReplicas(file_system, path);
  });
  if (paths.empty()) return absl::NotFoundError(root + " is not the data directory of a server");
  Json listing = {{"replicas", Json::array()}, {"problems", Json::array()}};
  for (const std::string& path : paths) {
    if (const absl::Status status = AddReplicas(file_system, path, listing); !status.ok()) {
      listing["problems"].push_back(std::string(status.message()));
    }
  }
  return WriteLine(listing);
}

std::vector<storage::ClosedKeyRange> ReadKeyRanges() {
  std::vector<storage::ClosedKeyRange> ranges;
  for (std::string first_key, last_key;
       std::getline(std::cin, first_key, '-') && std::getline(std::cin, last_key);) {
    ranges.push_back({absl::HexStringToBytes(first_key), absl::HexStringToBytes(last_key)});
  }
  return ranges;
}

// A replica does not store the factor, which is odd. A forced recovery leaves one voter, and the
// repair may not have added the others, so a rebuilt tablet gets at least the default.
size_t InferReplicationFactor(const tserver::OfflineReplica& replica) {
  constexpr size_t kMinRebuiltReplicationFactor = 3;
  const bool is_rebuilt = replication::HasRecoveryGap(0, replica.log_end.last_entry_id.index);
  return std::max(replica.voter_count | 1, is_rebuilt ? kMinRebuiltReplicationFactor : 1);
}

absl::Status ExportReplica(FileSystem& file_system, const OfflineCommand& command) {
  const std::vector<storage::ClosedKeyRange> ranges = ReadKeyRanges();
  const std::string& path = command.directory;
  if (!OfflineDirectory::MayHaveReplicas(file_system, path)) {
    return absl::NotFoundError(path +
                               " has no log; pass a directory that `nyala replica list` "
                               "prints, such as DATA_DIR/current");
  }
  NYALA_ASSIGN_OR_RETURN(const auto lock, LockIfCurrent(path));
  NYALA_ASSIGN_OR_RETURN(OfflineDirectory directory, OfflineDirectory::Open(file_system, path));
  NYALA_ASSIGN_OR_RETURN(const auto replica, directory.ReadReplica(command.tablet_id.value()));
  const auto stale_rows =
      command.includes_stale_rows ? storage::StaleRows::kInclude : storage::StaleRows::kSkip;
  NYALA_ASSIGN_OR_RETURN(const auto tablet, RestoreOfflineTablet(replica, stale_rows));
  if (tablet.lifecycle == tserver::TabletLifecycle::kReleased) {
    const auto [left_id, right_id] = tserver::ListChildIds(tablet.split->message);
    return absl::FailedPreconditionError(
        absl::StrCat("the tablet was split and has no rows; export tablets ", left_id.value(),
                     " and ", right_id.value(), " instead"));
  }
  Json description = DescribeReplica(tablet, replica.log_end);
  description["cluster_id"] = absl::StrFormat("%016x", directory.GetClusterId().value());
  NYALA_RETURN_IF_ERROR(WriteLine(description));
  Json definition = DescribeTable(*tablet.table);
  definition["replication_factor"] = InferReplicationFactor(replica);
  NYALA_RETURN_IF_ERROR(WriteLine(definition));

  const schema::Schema& schema = *tablet.table->schema();
  RowBatchWriter live_rows(schema, /*is_deleted=*/false);
  RowBatchWriter deleted_rows(schema, /*is_deleted=*/true);
  auto range = ranges.begin();
  const auto write_row = [&](std::string_view key, std::string_view value) {
    while (range != ranges.end() && range->EndsBefore(key)) ++range;
    if (range == ranges.end() || !range->Contains(key)) return absl::OkStatus();
    return (schema::IsDeletedValue(schema, value) ? deleted_rows : live_rows).AddRow(key, value);
  };
  NYALA_ASSIGN_OR_RETURN(
      const storage::SalvageScanResult result,
      storage::SalvageRows(schema, tablet.snapshot, tablet.logged_rows, stale_rows, write_row));
  NYALA_RETURN_IF_ERROR(live_rows.FlushBatch());
  NYALA_RETURN_IF_ERROR(deleted_rows.FlushBatch());
  Json report = DescribeDamage(schema, result);
  report["write_count_after_gap"] = tablet.write_count_after_gap;
  return WriteLine(report);
}

}  // namespace

absl::Status RunOfflineCommand(const OfflineCommand& command) {
  const auto file_system = posix::CreatePosixFileSystem();
  return command.tablet_id ? ExportReplica(*file_system, command)
                           : ListReplicas(*file_system, command.directory);
}

}  // namespace nyala::daemon
