// The handles of the C interface, and the conversions that all of its functions share.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/check.h"
#include "nyala/c_api.h"
#include "nyala/client.h"

struct NyalaError {
  NyalaErrorCode code = kNyalaOtherError;
  std::string message;
};

struct NyalaClient {
  nyala::Client client;
};

struct NyalaTable {
  nyala::Table table;
};

namespace nyala::c_api {

template <typename Handle, typename... Fields>
Handle* CreateHandle(Fields... fields) {
  return std::make_unique<Handle>(Handle{std::move(fields)...}).release();
}

template <typename Handle>
void FreeHandle(Handle* handle) {
  std::default_delete<Handle>()(handle);
}

NyalaError* ExportStatus(const absl::Status& status);

template <typename Result, typename Handle>
NyalaError* ExportResult(absl::StatusOr<Result> result, Handle** output) {
  if (!result.ok()) return ExportStatus(result.status());
  *output = CreateHandle<Handle>(*std::move(result));
  return nullptr;
}

// `pointers` is null, or ends with null.
template <typename Element>
std::span<const Element* const> ImportPointers(const Element* const* pointers) {
  size_t count = 0;
  while (pointers != nullptr && pointers[count] != nullptr) ++count;
  return {pointers, count};
}

inline std::string ImportText(const char* text) { return text != nullptr ? text : ""; }
std::vector<std::string> ImportNames(NyalaNames names);
Duration ImportDuration(int64_t milliseconds);
Duration ImportTimeout(int64_t milliseconds);

}  // namespace nyala::c_api
