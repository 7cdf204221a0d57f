// Confirms a leader's read by asking its followers for their terms, in the same round trip.
#pragma once

#include <memory>

#include "absl/container/inlined_vector.h"
#include "absl/functional/any_invocable.h"
#include "client/core_context.h"
#include "client/routing/tablet.h"
#include "proto/tserver.pb.h"

namespace nyala::client {

// If two of three voters are in the leader's term after the read began, no later leader had been
// elected by then. See journal/point-reads.md.
class TermQuery : public std::enable_shared_from_this<TermQuery> {
 public:
  void AskFollowers(CoreContext& context, const Tablet& tablet, const Server& leader);

  // Calls `on_done` once a follower has confirmed `result`, or none can.
  void ConfirmResult(const proto::GetResponse::TabletResult& result,
                     absl::AnyInvocable<void(bool is_confirmed)> on_done);

 private:
  struct Answer {
    ServerId server_id;
    uint64_t term = 0;

    friend bool operator==(const Answer&, const Answer&) = default;
  };

  void CheckAnswers();

  size_t pending_count_ = 0;
  absl::InlinedVector<Answer, 2> answers_;
  absl::InlinedVector<Answer, 2> confirming_answers_;
  absl::AnyInvocable<void(bool)> on_done_;
};

}  // namespace nyala::client
