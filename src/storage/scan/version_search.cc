#include "storage/scan/version_search.h"

#include <algorithm>
#include <functional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "absl/functional/function_ref.h"
#include "base/check.h"
#include "base/units.h"
#include "storage/scan/row_sink.h"
#include "storage/scan/scanner.h"
#include "storage/scan/version_collector.h"

namespace nyala::storage {
namespace {

using Kind = VersionReference::Kind;

constexpr uint64_t kPageBytes = 1 * kMiB;

absl::Status ReportIfDataLoss(const TabletContents& contents, absl::Status status) {
  if (absl::IsDataLoss(status)) contents.resources->report_corruption(contents.store_id, status);
  return status;
}

// Visits the versions of `keys` in (`start`, `end`] in order, until `visit` returns false.
absl::Status VisitVersions(const TabletContents& contents, schema::KeyRange keys, Timestamp start,
                           Timestamp end, absl::FunctionRef<bool(const VersionReference&)> visit) {
  VersionPageRequest request{.position = {start, end},
                             .complete_timestamp = end,
                             .keys = std::move(keys),
                             .max_bytes = kPageBytes};
  while (request.position.timestamp < end) {
    VersionCollector collector(contents, request);
    NYALA_RETURN_IF_ERROR(ReportIfDataLoss(contents, collector.CollectVersions()));
    for (const VersionReference& version : collector.versions()) {
      if (!visit(version)) return absl::OkStatus();
    }
    request.position = collector.GetNextPosition();
  }
  return absl::OkStatus();
}

// Whether one of `keys`, which ascend, has a row at `timestamp`. Each page starts at one of them,
// so the number of pages exceeds neither that of `keys` nor that of the blocks.
absl::StatusOr<bool> HasRowOfAnyKey(const TabletContents& contents,
                                    std::span<const std::string> keys, Timestamp timestamp) {
  while (!keys.empty()) {
    VectorSink sink({}, /*needs_keys=*/true);
    ScanContext context{.timestamp = timestamp, .start_key = keys.front(), .sink = sink};
    const auto resume_key = ScanKeyRange(contents, context, keys.back() + '\0', /*max_bytes=*/1);
    NYALA_RETURN_IF_ERROR(ReportIfDataLoss(contents, resume_key.status()));
    for (size_t row = 0; row < sink.row_count(); ++row) {
      if (std::ranges::binary_search(keys, sink.columns()[0].GetEntry(row), std::less()))
        return true;
    }
    if (!resume_key->has_value()) break;
    keys = {std::ranges::lower_bound(keys, **resume_key), keys.end()};
  }
  return false;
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

absl::StatusOr<bool> HasPersistentVersionAt(const TabletContents& contents,
                                            const schema::KeyRange& keys, Timestamp timestamp) {
  const bool keeps_tombstones = contents.schema->version_column_index().has_value();
  std::vector<std::string> deleted_keys;
  bool is_persistent = false;
  NYALA_RETURN_IF_ERROR(
      VisitVersions(contents, keys, timestamp - 1, timestamp, [&](const VersionReference& version) {
        is_persistent =
            version.kind == Kind::kRow || (version.kind == Kind::kTombstone && keeps_tombstones);
        deleted_keys.emplace_back(version.key);
        return !is_persistent;
      }));
  if (is_persistent) return true;
  return HasRowOfAnyKey(contents, deleted_keys, timestamp - 1);
}

}  // namespace nyala::storage
