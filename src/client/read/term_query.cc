#include "client/read/term_query.h"

#include <algorithm>
#include <utility>

namespace nyala::client {
namespace {

// Matters only if neither follower answers. The leader then confirms a second attempt.
constexpr Duration kTimeout = 100ms;

}  // namespace

void TermQuery::AskFollowers(CoreContext& context, const Tablet& tablet, const Server& leader) {
  proto::GetRequest message;
  message.set_confirmation(proto::GetRequest::TERM_ONLY);
  message.add_reads()->set_tablet_id(tablet.id.value());
  for (const Server* voter : tablet.voters) {
    if (voter == &leader) continue;
    ++pending_count_;
    context.rpc_client().Call<proto::GetResponse>(
        {voter->address, context.cluster_id(), voter->id, kTimeout}, proto::METHOD_GET, message, {},
        [self = shared_from_this(),
         server_id = voter->id](const absl::StatusOr<rpc::Reply<proto::GetResponse>>& reply) {
          if (reply.ok() && reply->message.results_size() == 1)
            self->answers_.push_back({server_id, reply->message.results(0).term()});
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
}

void TermQuery::CheckAnswers() {
  const bool is_confirmed =
      std::ranges::find_first_of(answers_, confirming_answers_) != answers_.end();
  if (on_done_ && (is_confirmed || pending_count_ == 0))
    std::exchange(on_done_, nullptr)(is_confirmed);
}

}  // namespace nyala::client
