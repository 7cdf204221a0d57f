// The compact form of a tablet's configuration, in memory and in the catalog's formats.
#pragma once

#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/inlined_vector.h"
#include "base/coding.h"
#include "base/ids.h"
#include "proto/common.pb.h"

namespace nyala::master {

inline constexpr uint32_t kMaxReplicationFactor = 7;

using ServerIds = absl::InlinedVector<ServerId, kMaxReplicationFactor + 1>;

inline size_t GetMajority(size_t voter_count) { return voter_count / 2 + 1; }

struct Member {
  ServerId server_id;
  uint64_t added_index : 62 = 0;
  uint64_t role : 2 = proto::Member::VOTER;

  bool IsVoter() const { return role != proto::Member::LEARNER; }

  friend bool operator==(const Member&, const Member&) = default;
};

// See proto::Configuration.
struct Configuration {
  static Configuration FromProto(const proto::Configuration& message);
  proto::Configuration ToProto() const;

  const Member* FindMember(ServerId server_id) const;
  bool HasPendingChange() const;

  // The servers that hold the tablet once the pending change, if there is one, has succeeded.
  ServerIds ListFinalServers() const;

  friend bool operator==(const Configuration&, const Configuration&) = default;

  uint64_t index : 63 = 0;
  uint64_t is_repair : 1 = 0;
  ServerId replaced_server_id;
  absl::InlinedVector<Member, 3> members;
};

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
