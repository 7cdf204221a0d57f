// Reads and changes the cluster's grants and revoked certificates.
#pragma once

#include <string>

#include "client/routing/master_client.h"
#include "nyala/access.h"
#include "proto/access.pb.h"

namespace nyala::client {

class AccessClient {
 public:
  AccessClient(CoreContext& context, MasterClient& masters)
      : context_(context), masters_(masters) {}

  void AddGrant(const Grant& grant, MonotonicTime deadline, StatusCallback on_done);
  void RevokeGrants(const Grant& filter, MonotonicTime deadline, StatusCallback on_done);
  void RevokeCertificate(const std::string& serial_number, MonotonicTime deadline,
                         StatusCallback on_done);
  void GetAccessPolicy(MonotonicTime deadline, ResultCallback<AccessPolicy> on_done);

 private:
  void SendChange(proto::ChangeAccessRequest request, MonotonicTime deadline,
                  StatusCallback on_done);

  CoreContext& context_;
  MasterClient& masters_;
  proto::AccessPolicy policy_;  // The last response, so that polling transfers only changes.
};

}  // namespace nyala::client
