#include "c_api/handles.h"

#include <algorithm>

namespace nyala::c_api {
namespace {

NyalaErrorCode ConvertStatusCode(absl::StatusCode code) {
  switch (code) {
    case absl::StatusCode::kInvalidArgument:
      return kNyalaInvalidArgument;
    case absl::StatusCode::kNotFound:
      return kNyalaNotFound;
    case absl::StatusCode::kAlreadyExists:
      return kNyalaAlreadyExists;
    case absl::StatusCode::kPermissionDenied:
    case absl::StatusCode::kUnauthenticated:
      return kNyalaPermissionDenied;
    case absl::StatusCode::kOutOfRange:
      return kNyalaSnapshotExpired;
    case absl::StatusCode::kUnavailable:
    case absl::StatusCode::kDeadlineExceeded:
      return kNyalaUnavailable;
    default:
      return kNyalaOtherError;
  }
}

}  // namespace

NyalaError* ExportStatus(const absl::Status& status) {
  if (status.ok()) return nullptr;
  return CreateHandle<NyalaError>(ConvertStatusCode(status.code()), std::string(status.message()));
}

std::vector<std::string> ImportNames(NyalaNames names) {
  const std::span<const char* const> pointers = ImportPointers(names);
  return {pointers.begin(), pointers.end()};
}

Duration ImportDuration(int64_t milliseconds) {
  return std::chrono::milliseconds(std::clamp<int64_t>(milliseconds, 0, Duration::max() / 1ms));
}

Duration ImportTimeout(int64_t milliseconds) {
  return milliseconds == 0 ? kDefaultTimeout : std::min(ImportDuration(milliseconds), kMaxTimeout);
}

extern "C" {

int32_t NyalaGetErrorCode(const NyalaError* error) { return error->code; }
const char* NyalaGetErrorMessage(const NyalaError* error) { return error->message.c_str(); }
void NyalaFreeError(NyalaError* error) { FreeHandle(error); }

}  // extern "C"
}  // namespace nyala::c_api
