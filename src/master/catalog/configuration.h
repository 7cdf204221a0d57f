// A tablet's configuration as the masters use it, and its form in the catalog's formats.
#pragma once

#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/inlined_vector.h"
#include "base/coding.h"
#include "base/ids.h"
#include "raft/configuration.h"
#include "replication/proto_conversion.h"

namespace nyala::master {

inline constexpr uint32_t kMaxReplicationFactor = 7;

using ServerIds = absl::InlinedVector<ServerId, kMaxReplicationFactor + 1>;

inline size_t GetMajority(size_t voter_count) { return voter_count / 2 + 1; }

using raft::Configuration;
using raft::Member;
using raft::Role;
using replication::ToProto;

// The servers that hold the tablet once the pending change, if there is one, has succeeded.
ServerIds ListFinalServers(const Configuration& configuration);

// Writes a sequence of configurations, with each server ID spelled out only once.
class ConfigurationEncoder {
 public:
  void AppendConfiguration(std::string& output, const Configuration& configuration);

 private:
  void AppendServerId(std::string& output, ServerId server_id);

  absl::flat_hash_map<ServerId, uint32_t> server_indexes_;
};

class ConfigurationDecoder {
 public:
  // Marks `reader` as failed if the input is malformed.
  Configuration ReadConfiguration(ByteReader& reader);

 private:
  ServerId ReadServerId(ByteReader& reader);

  std::vector<ServerId> server_ids_;
};

// For messages.
std::string FormatServerId(ServerId server_id);

}  // namespace nyala::master
