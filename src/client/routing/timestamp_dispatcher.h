// GetTimestamp calls.
#pragma once

#include "client/routing/tablet_dispatcher.h"
#include "proto/tserver_read.pb.h"

namespace nyala::client {

struct TimestampCall : TabletCall {
  using TabletCall::TabletCall;

  // The client's observed timestamp is recent by then.
  virtual void OnConfirmed(const proto::GetTimestampResponse::TabletResult& result) = 0;

  bool is_for_followers = false;  // As in GetTimestampRequest.
  bool reports_uptime = false;    // Likewise.
  Timestamp min_fence = 0;        // The server's clock advances to it, unless it is far ahead.
};

class TimestampDispatcher : public TabletDispatcher {
 public:
  TimestampDispatcher(CoreContext& context, ServerDirectory& servers);

 private:
  void SendRequest(const RequestRef& request) override;
};

}  // namespace nyala::client
