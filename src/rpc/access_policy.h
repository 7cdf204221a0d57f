// Decides what the grants permit, and which certificates are revoked (docs/access.md). Has no I/O.
#pragma once

#include <string>
#include <string_view>

#include "absl/container/flat_hash_map.h"
#include "absl/status/status.h"
#include "absl/status/statusor.h"
#include "base/ids.h"
#include "proto/access.pb.h"
#include "runtime/network.h"

namespace nyala::rpc {

// Returns "read", "write" or "manage".
const char* GetPrivilegeName(proto::Privilege privilege);

// Accepts either letter case, colons and leading zeros. Gives the form of PeerIdentity.
absl::StatusOr<std::string> NormalizeSerialNumber(std::string_view text);

// Checks the fields of `request`, whatever the policy holds.
absl::Status ValidateAccessChange(const proto::ChangeAccessRequest& request);

// For a call that `user_name` may not make. `subject` is such as "table 'orders'".
absl::Status MakeMissingPrivilegeError(std::string_view user_name, proto::Privilege privilege,
                                       std::string_view subject);

class AccessPolicy {
 public:
  static constexpr int kMaxGrantCount = 10'000;
  static constexpr int kMaxRevokedCertificateCount = 10'000;

  AccessPolicy() = default;
  explicit AccessPolicy(proto::AccessPolicy message);

  const proto::AccessPolicy& message() const { return message_; }
  Timestamp version() const { return message_.version(); }

  // `request` has passed ValidateAccessChange(). A failure changes nothing.
  absl::Status ApplyChange(const proto::ChangeAccessRequest& request, Timestamp timestamp);
  void OnTableNamed(Timestamp timestamp);

  // Refuses a revoked certificate, unless it is a node's.
  absl::Status CheckCertificate(const PeerIdentity& identity) const;

  bool HasPrivilege(const std::string& user_name, proto::Privilege privilege,
                    std::string_view table_name) const;
  // The same by message().tables(), which lacks the tables that no grant covers.
  bool HasPrivilege(const std::string& user_name, proto::Privilege privilege,
                    TableId table_id) const;
  // Whether some grant covers `table_name`, but message().tables() lacks that name for the table.
  bool ContradictsName(TableId table_id, std::string_view table_name) const;
  absl::Status CheckPrivilege(const std::string& user_name, proto::Privilege privilege,
                              std::string_view table_name) const;

 private:
  absl::Status AddGrant(const proto::Grant& grant);
  absl::Status RemoveGrants(const proto::Grant& filter);
  absl::Status RevokeCertificate(const std::string& serial_number);

  proto::AccessPolicy message_;
  absl::flat_hash_map<TableId, int> table_indexes_;  // Into message_.tables().
};

}  // namespace nyala::rpc
