#include "storage/scan/version_search.h"

#include <string>
#include <utility>
#include <vector>

#include "absl/functional/function_ref.h"
#include "base/check.h"
#include "base/units.h"
#include "storage/scan/version_collector.h"

namespace nyala::storage {
namespace {

using Kind = VersionReference::Kind;

constexpr uint64_t kPageBytes = 1 * kMiB;
// The search for the row that a key had before visits all versions of the memtables.
constexpr size_t kMaxCheckedKeyCount = 4;

// Visits the versions of `keys` in (`start`, `end`] in order, until `visit` returns false.
absl::Status VisitVersions(const TabletContents& contents, schema::KeyRange keys, Timestamp start,
                           Timestamp end, absl::FunctionRef<bool(const VersionReference&)> visit) {
  VersionPageRequest request{.position = {start, end},
                             .complete_timestamp = end,
                             .keys = std::move(keys),
                             .max_bytes = kPageBytes};
  while (request.position.timestamp < end) {
    VersionCollector collector(contents, request);
    if (absl::Status status = collector.CollectVersions(); !status.ok()) {
      if (absl::IsDataLoss(status))
        contents.resources->report_corruption(contents.store_id, status);
      return status;
    }
    for (const VersionReference& version : collector.versions()) {
      if (!visit(version)) return absl::OkStatus();
    }
    request.position = collector.GetNextPosition();
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<bool> HasVersionAt(const TabletContents& contents, Timestamp timestamp) {
  bool has_version = false;
  NYALA_RETURN_IF_ERROR(
      VisitVersions(contents, {}, timestamp - 1, timestamp, [&](const VersionReference&) {
        has_version = true;
        return false;
      }));
  return has_version;
}

absl::StatusOr<bool> HasPersistentVersionAt(const TabletContents& contents, Timestamp timestamp) {
  std::vector<std::string> keys;
  bool is_persistent = false;
  NYALA_RETURN_IF_ERROR(
      VisitVersions(contents, {}, timestamp - 1, timestamp, [&](const VersionReference& version) {
        is_persistent = version.kind == Kind::kRow;
        keys.emplace_back(version.key);
        return !is_persistent && keys.size() < kMaxCheckedKeyCount;
      }));
  for (const std::string& key : keys) {
    if (is_persistent) break;
    NYALA_RETURN_IF_ERROR(VisitVersions(contents, {key, key + '\0'}, /*start=*/0, timestamp - 1,
                                        [&](const VersionReference& version) {
                                          is_persistent = version.kind == Kind::kRow;
                                          return true;
                                        }));
  }
  return is_persistent;
}

}  // namespace nyala::storage
