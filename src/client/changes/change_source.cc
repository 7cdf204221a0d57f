#include "client/changes/change_source.h"

#include "absl/strings/cord.h"
#include "absl/strings/str_cat.h"

namespace nyala::client {
namespace {

constexpr char kLostHistoryPayload[] = "nyala/lost_history";

}  // namespace

absl::Status MakeLostHistoryError(const std::string& evidence) {
  absl::Status status = absl::FailedPreconditionError(
      absl::StrCat("the cluster has lost history, by a restore of its disks: ", evidence,
                   "; scan the table, and stream from the scan's timestamp"));
  status.SetPayload(kLostHistoryPayload, absl::Cord(evidence));
  return status;
}

std::optional<std::string> GetLostHistoryEvidence(const absl::Status& status) {
  const auto payload = status.GetPayload(kLostHistoryPayload);
  return payload ? std::optional(std::string(*payload)) : std::nullopt;
}

}  // namespace nyala::client
