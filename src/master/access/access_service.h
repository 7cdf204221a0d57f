// Changes and describes the access policy.
#pragma once

#include <list>
#include <optional>
#include <string>

#include "master/access/policy_publisher.h"
#include "master/master_context.h"
#include "proto/access.pb.h"
#include "rpc/rpc_server.h"

namespace nyala::master {

// On the leader.
class AccessService {
 public:
  AccessService(MasterContext& context, const PolicyPublisher& publisher)
      : context_(context), publisher_(publisher) {}

  // Responds once the change is applied and published.
  void HandleChangeAccess(const proto::ChangeAccessRequest& request, rpc::ServerCallPtr call);

  void RunStep();
  void RedirectCalls();

 private:
  struct WaitingCall {
    uint64_t request_id = 0;
    rpc::ServerCallPtr call;
    std::optional<Timestamp> policy_version;  // The first one that has the change.
  };

  bool TryRespond(WaitingCall& waiting) const;

  MasterContext& context_;
  const PolicyPublisher& publisher_;
  std::list<WaitingCall> waiting_calls_;
};

// With a `user_name`, has only that user's grants.
proto::GetAccessPolicyResponse DescribeAccessPolicy(const Catalog& catalog,
                                                    const proto::GetAccessPolicyRequest& request,
                                                    const std::optional<std::string>& user_name);

}  // namespace nyala::master
