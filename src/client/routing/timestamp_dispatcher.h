// GetTimestamp calls.
#pragma once

#include "client/routing/tablet_dispatcher.h"

namespace nyala::client {

struct TimestampCall : TabletCall {
  using TabletCall::TabletCall;

  // `server_clock` covers every write to the tablet that was acknowledged before the call was
  // dispatched.
  virtual void OnConfirmed(Timestamp server_clock) = 0;

  bool needs_fence = false;  // Makes the observed timestamp recent.
};

class TimestampDispatcher : public TabletDispatcher {
 public:
  TimestampDispatcher(CoreContext& context, ServerDirectory& servers);

 private:
  void SendRequest(const RequestRef& request) override;
};

}  // namespace nyala::client
