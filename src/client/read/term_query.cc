#include "client/read/term_query.h"

#include <algorithm>
#include <utility>

namespace nyala::client {
namespace {

// A follower that is silent for this long is not asked again until it has answered another call.
constexpr Duration kTimeout = 100ms;

}  // namespace

void TermQuery::AskFollowers(const Tablet& tablet, const Server& leader) {
  proto::GetRequest message;
  message.mutable_header()->set_supports_splits(true);
  message.set_confirmation(proto::GetRequest::TERM_ONLY);
  message.add_reads()->set_tablet_id(tablet.id.value());
  for (Server* voter : tablet.voters) {
    if (voter == &leader) continue;
    ++pending_count_;
    context_.rpc_client().Call<proto::GetResponse>(
        {voter->address, context_.cluster_id(), voter->id, kTimeout}, proto::METHOD_GET, message,
        {},
        [self = shared_from_this(), voter,
         server_id = voter->id](const absl::StatusOr<rpc::Reply<proto::GetResponse>>& reply) {
          if (reply.ok() && reply->message.results_size() == 1)
            self->answers_.push_back({server_id, reply->message.results(0).term()});
          if (!reply.ok()) voter->last_response_time = MonotonicTime::min();
          if (!reply.ok() || reply->is_last) --self->pending_count_;
          self->CheckAnswers();
        });
  }
}

void TermQuery::ConfirmResult(const proto::GetResponse::TabletResult& result,
                              absl::AnyInvocable<void(bool)> on_done) {
  for (const uint64_t server_id : result.follower_ids())
    confirming_answers_.push_back({ServerId(server_id), result.term()});
  on_done_ = std::move(on_done);
  CheckAnswers();
  if (!on_done_) return;
  timer_.Start(context_.scheduler().GetTime() + context_.options().min_hedge_delay, [this] {
    if (on_done_) std::exchange(on_done_, nullptr)(false);
  });
}

void TermQuery::CheckAnswers() {
  const bool is_confirmed =
      !confirming_answers_.empty() && std::ranges::is_permutation(answers_, confirming_answers_);
  if (on_done_ && (is_confirmed || pending_count_ == 0))
    std::exchange(on_done_, nullptr)(is_confirmed);
}

}  // namespace nyala::client
