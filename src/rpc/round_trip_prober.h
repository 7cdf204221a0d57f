// Tells a distant server from a silent one. See journal/bugs/distant-client-cannot-connect.md.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "absl/container/btree_map.h"
#include "rpc/frame_connection.h"
#include "runtime/runtime.h"

namespace nyala::rpc {

// Used on the loop only.
class RoundTripProber {
 public:
  explicit RoundTripProber(const Runtime& runtime) : runtime_(runtime) {}

  // Measures the round-trip time to `address` on a connection of its own, unless that is in
  // progress or recent.
  void StartProbe(const std::string& address);

  // The latency of any call is an upper bound of the round-trip time.
  void RecordLatency(const std::string& address, Duration latency);

  // Zero until a probe has succeeded. From then on, an address without a measurement is taken to be
  // as distant as the nearest server.
  Duration GetRoundTripTime(const std::string& address) const;

 private:
  struct Probe {
    explicit Probe(Executor& executor) : timer(executor) {}

    std::unique_ptr<FrameConnection> frames;
    Timer timer;
    std::optional<MonotonicTime> ping_time;  // Of the second ping.
  };

  void HandlePong(const std::string& address);

  const Runtime runtime_;
  absl::btree_map<std::string, std::unique_ptr<Probe>> probes_;
  absl::btree_map<std::string, Duration> round_trip_times_;
  Duration min_latency_ = Duration::max();  // Over all addresses.
};

}  // namespace nyala::rpc
