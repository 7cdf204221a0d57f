// Constructors of proto::TabletError.
#pragma once

#include <string>

#include "absl/status/status.h"
#include "absl/strings/escaping.h"
#include "absl/strings/str_cat.h"
#include "base/ids.h"
#include "base/units.h"
#include "proto/common.pb.h"
#include "schema/types.h"

namespace nyala::tserver {

inline proto::TabletError MakeTabletError(proto::TabletError::Code code,
                                          absl::string_view message) {
  proto::TabletError error;
  error.set_code(code);
  // A path need not be UTF-8, without which Protobuf refuses the whole response.
  const bool is_utf8 = schema::IsValidUtf8({message.data(), message.size()});
  error.set_message(is_utf8 ? std::string(message) : absl::CHexEscape(message));
  return error;
}

inline proto::TabletError MakeReplicaNotFoundError(TabletId tablet_id) {
  return MakeTabletError(proto::TabletError::REPLICA_NOT_FOUND,
                         absl::StrCat("the server has no replica of tablet ", tablet_id.value()));
}

inline proto::TabletError MakeInvalidRequestError(const absl::Status& cause) {
  return MakeTabletError(proto::TabletError::INVALID_REQUEST, cause.message());
}

inline proto::TabletError MakeOverloadedError(absl::string_view reason, Duration retry_after) {
  proto::TabletError error = MakeTabletError(proto::TabletError::OVERLOADED, reason);
  error.set_retry_after_ms(static_cast<uint32_t>(retry_after / 1ms));
  return error;
}

// The read is worth retrying: a replica with damaged data gives up its leadership.
inline proto::TabletError MakeStorageError(const absl::Status& cause) {
  proto::TabletError error =
      MakeOverloadedError(absl::StrCat("the replica cannot be read: ", cause.message()), 50ms);
  error.set_is_data_loss(absl::IsDataLoss(cause));
  return error;
}

}  // namespace nyala::tserver
