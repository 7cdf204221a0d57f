// Describes a degraded server to the operator.
#pragma once

#include <string>

#include "proto/health.pb.h"

namespace nyala::rpc {

// Empty for a healthy server.
inline std::string DescribeDegradation(const proto::Degradation& degradation) {
  switch (degradation.reason()) {
    case proto::Degradation::SLOW_RESPONSES:
      return "it answers its peers much later than other servers do (packet loss, a slow link, or "
             "stalls of the process)";
    case proto::Degradation::UNREACHABLE_FOR_PEERS:
      return "several of its peers cannot reach it";
    case proto::Degradation::SLOW_DISK:
      return "its log syncs take much longer than those of its peers";
    case proto::Degradation::ADDRESS_UNREACHABLE:
      return "new connections to its advertised address fail: " + degradation.detail();
    case proto::Degradation::UNREACHABLE_FOR_CLIENTS:
      return "most of its clients reach it only through other servers";
    case proto::Degradation::HUNG_FLUSH:
      return "its disk has accepted no bytes of a flush for seconds";
    default:
      return "";
  }
}

}  // namespace nyala::rpc
