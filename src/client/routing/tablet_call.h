// One operation on one tablet, which a TabletDispatcher retries until it has an answer.
#pragma once

#include <algorithm>
#include <array>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/routing/cached_table.h"
#include "client/routing/tablet.h"
#include "proto/common.pb.h"

namespace nyala::client {

// Why a call has ended without a result.
struct CallFailure {
  proto::TabletError::Code code = proto::TabletError::UNSPECIFIED;
  absl::Status status;
};

struct TabletRequest;

struct TabletCall {
  struct Attempt {
    TabletRequest* request = nullptr;  // Null unless the attempt is in flight.
    size_t call_index = 0;
  };

  TabletCall(CachedTable& table, TabletRef tablet) : table(table), tablet(std::move(tablet)) {}
  virtual ~TabletCall() = default;

  // An abandoned call is not sent again, and gets no result.
  virtual bool IsAbandoned() const = 0;
  virtual void OnFailure(const CallFailure& failure) = 0;

  bool is_in_flight() const {
    return std::ranges::any_of(attempts,
                               [](const Attempt& attempt) { return attempt.request != nullptr; });
  }
  const TabletRequest* FindAttempt(const Server* server) const;
  bool HasAttemptAt(const Server* server) const { return FindAttempt(server) != nullptr; }

  bool IsFollowerAttempt(const Server* server) const {
    return server == follower && last_server == nullptr;
  }

  uint64_t ComputeBoundsChecksum() const {
    if (tablet->bounds_checksum == 0) {
      tablet->bounds_checksum = schema::ComputeBoundsChecksum(
          table.description()->id.value(), tablet->bounds.partition, tablet->bounds.primary_keys);
    }
    return tablet->bounds_checksum;
  }

  // Such as `tablet 7 of table 't': 10.0.0.1:7100: connection refused`.
  std::string DescribeDelay() const;
  // For a read that has timed out with `is_data_lost`. Until then, an intact replica may take over.
  absl::Status MakeDataLossError() const {
    return absl::DataLossError("no intact replica answered in time: " + DescribeDelay());
  }

  CachedTable& table;
  const TabletRef tablet;
  uint64_t byte_count = 0;                // Its share of the size limits of a request.
  uint64_t group_id = 0;                  // Only calls of one group share a request.
  bool handles_future_timestamp = false;  // TIMESTAMP_IN_FUTURE goes to OnFailure().
  // Gets the first attempt, unless it is avoided. After any error from it, the leader decides.
  Server* follower = nullptr;
  // Set for a write. If it may have executed, only its own tablet can tell, so it is sent there
  // even after a split. After this time, it no longer waits for unreachable replicas of a split
  // tablet.
  std::optional<MonotonicTime> outcome_deadline;

  // The dispatcher maintains the rest.
  std::array<Attempt, 3> attempts;       // Each is at another server. The first answer counts.
  bool may_have_executed = false;        // An attempt that is no longer in flight may take effect.
  uint32_t unrefused_attempt_count = 0;  // Of all attempts, those not known to have had no effect.
  uint8_t timeout_count = 0;
  uint8_t denial_count = 0;
  Server* last_server = nullptr;  // Of the last attempt that failed.
  const Server* last_redirecting_server = nullptr;
  bool avoids_last_server = false;
  bool was_retried_at_once = false;
  // The last attempt found the leader's stored rows damaged, long after the first that did.
  bool is_data_lost = false;
  std::optional<MonotonicTime> first_damage_time;
  std::vector<const Server*> servers_without_replica;  // Of the tablet, since its split.
  RetryState retry;
  std::string last_error;
};

using TabletCallRef = std::shared_ptr<TabletCall>;

}  // namespace nyala::client
