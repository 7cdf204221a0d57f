#include "client/admin/cluster_initializer.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "proto/master.pb.h"
#include "proto/replication.pb.h"

namespace nyala::client {
namespace {

// Asks one master at a time. A transient failure starts again from the first step.
class ClusterInitializer : public std::enable_shared_from_this<ClusterInitializer> {
 public:
  ClusterInitializer(CoreContext& context, MasterClient& masters, MonotonicTime deadline,
                     ResultCallback<uint64_t> on_done)
      : context_(context), masters_(masters), deadline_(deadline), on_done_(std::move(on_done)) {}

  void IdentifyNextMaster() {
    const std::vector<std::string>& addresses = context_.options().master_addresses;
    if (members_.size() == addresses.size()) return StartInitialization();
    const std::string& address = addresses[members_.size()];
    CallMaster<proto::GetServerStatusResponse>(
        {.address = address}, proto::METHOD_GET_SERVER_STATUS, proto::GetServerStatusRequest(),
        [this, address](const proto::GetServerStatusResponse& status) {
          if (!status.is_master()) {
            return on_done_(absl::InvalidArgumentError(
                absl::StrCat(address, " is a tablet server, not a master")));
          }
          if (status.cluster_id() == 0 && status.has_quarantined_data()) {
            return on_done_(absl::FailedPreconditionError(absl::StrCat(
                "master ", address,
                " holds the quarantined catalog of a cluster; run 'nyala master "
                "recover', or move the discarded-* directories away to start an empty cluster")));
          }
          members_.push_back({address, ServerId(status.server_id()), status.cluster_id()});
          IdentifyNextMaster();
        });
  }

 private:
  struct Member {
    std::string address;
    ServerId server_id;
    uint64_t cluster_id = 0;
  };

  template <typename Response, typename OnResponse>
  void CallMaster(rpc::CallOptions options, proto::Method method,
                  const google::protobuf::MessageLite& request, OnResponse on_response) {
    options.timeout = std::clamp<Duration>(deadline_ - context_.scheduler().GetTime(), 1ms,
                                           context_.options().attempt_timeout);
    context_.rpc_client().Call<Response>(
        options, method, request, {},
        [self = shared_from_this(), address = options.address,
         on_response](const absl::StatusOr<rpc::Reply<Response>>& reply) {
          reply.ok() ? on_response(reply->message) : self->HandleFailure(address, reply.status());
        });
  }

  void HandleFailure(const std::string& address, const absl::Status& status) {
    const std::string message = "master " + AddAddress(address, status.message());
    if (!IsTransient(status)) return on_done_(absl::Status(status.code(), message));
    if (context_.scheduler().GetTime() >= deadline_) {
      return on_done_(absl::UnavailableError(
          absl::StrCat("initializing a cluster needs every master to run; ", message)));
    }
    members_.clear();
    context_.scheduler().RecordFailure(retry_);
    context_.scheduler().ScheduleRetry(retry_,
                                       [self = shared_from_this()] { self->IdentifyNextMaster(); });
  }

  void StartInitialization() {
    request_.Clear();
    for (const Member& member : members_) {
      proto::ServerAddress& master = *request_.add_masters();
      master.set_server_id(member.server_id.value());
      master.set_address(member.address);
    }
    // A master that belongs to a cluster refuses to found another, before any empty one has joined.
    std::ranges::stable_sort(members_, std::greater(), &Member::cluster_id);
    InitializeMaster(0);
  }

  void InitializeMaster(size_t index) {
    if (index == members_.size()) return WaitForLeader();
    CallMaster<proto::InitializeClusterResponse>(
        {.address = members_[index].address, .server_id = members_[index].server_id},
        proto::METHOD_INITIALIZE_CLUSTER, request_,
        [this, index](const auto& /*response*/) { InitializeMaster(index + 1); });
  }

  void WaitForLeader() {
    masters_.Call<proto::GetClusterStatusResponse>(
        proto::METHOD_GET_CLUSTER_STATUS, proto::GetClusterStatusRequest(), deadline_,
        [self = shared_from_this()](const auto& status) {
          status.ok() ? self->on_done_(status->cluster_id()) : self->on_done_(status.status());
        });
  }

  CoreContext& context_;
  MasterClient& masters_;
  const MonotonicTime deadline_;
  ResultCallback<uint64_t> on_done_;
  std::vector<Member> members_;
  proto::InitializeClusterRequest request_;
  RetryState retry_;
};

}  // namespace

void InitializeCluster(CoreContext& context, MasterClient& masters, MonotonicTime deadline,
                       ResultCallback<uint64_t> on_done) {
  std::make_shared<ClusterInitializer>(context, masters, deadline, std::move(on_done))
      ->IdentifyNextMaster();
}

}  // namespace nyala::client
