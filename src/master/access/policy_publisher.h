// Sends each version of the access policy to the live tablet servers at once. A change that has
// returned then also applies if all masters fail before the next heartbeat.
#pragma once

#include <cstddef>
#include <optional>

#include "base/callback_guard.h"
#include "master/master_context.h"

namespace nyala::master {

// Adds the tables that some grant covers.
proto::AccessPolicy BuildTabletServerPolicy(const Catalog& catalog);

class PolicyPublisher {
 public:
  explicit PolicyPublisher(MasterContext& context) : context_(context) {}

  void RunStep();

  // Whether every live server has stored at least `version`, or has had its time for that. A server
  // that has missed it gets it with a heartbeat. A step follows when the result changes.
  bool IsPublished(Timestamp version) const { return version <= published_version_; }

 private:
  struct Round {
    Timestamp version = 0;
    MonotonicTime deadline;
    size_t pending_call_count = 0;
  };

  void StartRound();

  MasterContext& context_;
  Timestamp published_version_ = 0;
  std::optional<Round> round_;
  CallbackGuard guard_;
};

}  // namespace nyala::master
