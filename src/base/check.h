// Invariant checks, which stay on in release builds, and status propagation.
#pragma once

#include <string_view>
#include <utility>

#include "absl/status/status.h"
#include "absl/status/statusor.h"
#include "absl/strings/str_cat.h"

namespace nyala {

[[noreturn]] void AbortOnFailedCheck(const char* file, int line, const char* condition,
                                     std::string_view message);

}  // namespace nyala

// Aborts if `condition` is false. The other arguments are passed to absl::StrCat. Only for broken
// invariants: bad input from a client, a peer or a disk gets a Status.
#define NYALA_CHECK(condition, ...)                                                             \
  do {                                                                                          \
    if (__builtin_expect(!(condition), 0)) {                                                    \
      ::nyala::AbortOnFailedCheck(__FILE__, __LINE__, #condition, ::absl::StrCat(__VA_ARGS__)); \
    }                                                                                           \
  } while (false)

#define NYALA_RETURN_IF_ERROR(expression)                               \
  do {                                                                  \
    if (::absl::Status nyala_error = (expression); !nyala_error.ok()) { \
      return nyala_error;                                               \
    }                                                                   \
  } while (false)

#define NYALA_CONCAT_TOKENS(left, right) left##right
#define NYALA_CONCAT(left, right) NYALA_CONCAT_TOKENS(left, right)

// NOLINTBEGIN(bugprone-macro-parentheses): `target` may be a declaration.
#define NYALA_ASSIGN_OR_RETURN(target, expression)                    \
  auto NYALA_CONCAT(nyala_result_, __LINE__) = (expression);          \
  if (!NYALA_CONCAT(nyala_result_, __LINE__).ok()) {                  \
    return std::move(NYALA_CONCAT(nyala_result_, __LINE__)).status(); \
  }                                                                   \
  target = *std::move(NYALA_CONCAT(nyala_result_, __LINE__))
// NOLINTEND(bugprone-macro-parentheses)
