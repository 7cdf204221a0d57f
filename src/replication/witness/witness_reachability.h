// Notices that a partition has cut this server off from a quorum of its witnesses. Its tablets then
// commit only with all replicas, unless other servers lead them. See
// journal/decisions/multiple-failures.md.
#pragma once

#include <optional>
#include <utility>

#include "absl/functional/any_invocable.h"
#include "base/units.h"
#include "replication/host_environment.h"
#include "replication/liveness/liveness.h"
#include "replication/witness/position_publisher.h"

namespace nyala::replication {

class WitnessReachability {
 public:
  using ChangeCallback = absl::AnyInvocable<void(bool is_cut_off)>;

  WitnessReachability(HostEnvironment& environment, Liveness& liveness,
                      const PositionPublisher& publisher, ChangeCallback on_change)
      : environment_(environment),
        liveness_(liveness),
        publisher_(publisher),
        on_change_(std::move(on_change)) {}

  // Needs no timer, since a server that hears no peer can hand over nothing.
  void OnFrameReceived();

 private:
  void Evaluate();

  HostEnvironment& environment_;
  Liveness& liveness_;
  const PositionPublisher& publisher_;
  ChangeCallback on_change_;
  MonotonicTime next_evaluation_time_;
  std::optional<MonotonicTime> quorum_loss_time_;
  bool is_cut_off_ = false;
};

}  // namespace nyala::replication
