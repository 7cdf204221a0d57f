#include "master/status/verdict_fetcher.h"

#include <utility>

namespace nyala::master {
namespace {

constexpr Duration kReuseDuration = 1s;
// With a survey after it, this stays below the timeout of a page's refresh.
constexpr Duration kCallTimeout = 1s;

}  // namespace

void VerdictFetcher::FetchVerdict(const proto::ServerAddress& leader, Callback on_done) {
  if (context_.runtime.clock.GetMonotonicTime() < expiry_time_) return on_done(verdict_);
  waiters_.push_back(std::move(on_done));
  if (waiters_.size() > 1) return;
  context_.rpc_client.Call<proto::GetClusterStatusResponse>(
      {leader.address(), context_.host.GetClusterId(), ServerId(leader.server_id()), kCallTimeout},
      proto::METHOD_GET_CLUSTER_STATUS, proto::GetClusterStatusRequest(), {},
      [this](const auto& reply) {
        verdict_.reset();
        if (reply.ok() && !reply->message.has_error()) {
          verdict_ = diagnosis::AssessCluster(reply->message);
        }
        expiry_time_ = context_.runtime.clock.GetMonotonicTime() + kReuseDuration;
        for (Callback& waiter : std::exchange(waiters_, {})) waiter(verdict_);
      });
}

}  // namespace nyala::master
