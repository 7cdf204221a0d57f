// Confirms a leader's read by asking its followers for their terms, in the same round trip.
#pragma once

#include <memory>

#include "absl/container/inlined_vector.h"
#include "absl/functional/any_invocable.h"
#include "client/core_context.h"
#include "client/routing/tablet.h"
#include "proto/tserver_read.pb.h"

namespace nyala::client {

// If all three voters are in the leader's term after the read began, no later leader had been
// elected by then. Two are too few: one may be a superseded boot, whose disk also runs elsewhere.
// See journal/decisions/point-reads.md.
class TermQuery : public std::enable_shared_from_this<TermQuery> {
 public:
  explicit TermQuery(CoreContext& context)
      : context_(context), timer_(context.runtime().executor) {}

  void AskFollowers(const Tablet& tablet, const Server& leader);

  // Calls `on_done` once both followers have confirmed `result`, or one is overdue.
  void ConfirmResult(const proto::GetResponse::TabletResult& result,
                     absl::AnyInvocable<void(bool is_confirmed)> on_done);

 private:
  struct Answer {
    ServerId server_id;
    uint64_t term = 0;

    friend bool operator==(const Answer&, const Answer&) = default;
  };

  void CheckAnswers();

  CoreContext& context_;
  Timer timer_;
  size_t pending_count_ = 0;
  absl::InlinedVector<Answer, 2> answers_;
  absl::InlinedVector<Answer, 2> confirming_answers_;
  absl::AnyInvocable<void(bool)> on_done_;
};

}  // namespace nyala::client
