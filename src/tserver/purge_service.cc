#include "tserver/purge_service.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "absl/strings/str_cat.h"
#include "base/release.h"
#include "tserver/tablet.h"

namespace nyala::tserver {
namespace {

using Request = proto::PurgeServerRequest;

// A purge is forgotten after this long without a request.
constexpr Duration kPurgeLifetime = 1min;

// Returns null if the tablet can start its purge.
const char* FindPrecondition(const Tablet& tablet, Timestamp timestamp) {
  if (tablet.lifecycle() == TabletLifecycle::kSplit) return "waits for the end of its split";
  if (tablet.lifecycle() != TabletLifecycle::kServing) return "is discarding its rows";
  if (tablet.replica().HasFailedRead()) return "is corrupt, and waits for a copy";
  if (tablet.replica().GetAppliedTimestamp() >= timestamp) return nullptr;
  return tablet.replica().GetLeaderId() ? "is catching up with its leader" : "has no leader";
}

}  // namespace

PurgeService::PurgeService(ServerContext& context, rpc::RpcServer& rpc_server) : context_(context) {
  rpc_server.RegisterMethod<Request>(proto::METHOD_PURGE_SERVER,
                                     [this](const Request& request, rpc::ServerCallPtr call) {
                                       HandlePurgeServer(request, std::move(call));
                                     });
}

void PurgeService::OnReplicaChanged(TabletId tablet_id) {
  RemoveExpiredPurges();
  const Tablet* tablet = purges_.empty() ? nullptr : context_.tablets.FindTablet(tablet_id);
  if (tablet == nullptr) return;
  for (auto& [purge_id, purge] : purges_) {
    if (tablet->table().table_id() != purge.table_id || tablet->IsPurged(purge.bounds)) continue;
    purge.generation = context_.runtime.random.GenerateUint64();
    purge.erasure.reset();
  }
}

void PurgeService::RemoveExpiredPurges() {
  std::erase_if(purges_, [this](const auto& entry) {
    return entry.second.expiry_time < context_.runtime.clock.GetMonotonicTime();
  });
}

void PurgeService::HandlePurgeServer(const Request& request, rpc::ServerCallPtr call) {
  replication::Host& host = *context_.host;
  proto::PurgeServerResponse response;
  if (!host.IsActive()) {
    return call->RespondWithError(absl::UnavailableError(host.DescribeInactivity()));
  }
  if (host.GetFeatureLevel() < kRelease06FeatureLevel) {
    response.set_remaining_work(absl::StrCat("waiting for feature level ", kRelease06FeatureLevel));
  } else if (request.stage() != Request::CLOCK) {
    AdvancePurge(request, response);
  }
  response.set_server_timestamp(context_.GetHybridClock().GetTimestamp());
  // A snapshot that a store has delivered reaches the log at the end of the loop's iteration.
  context_.runtime.executor.RunAfterIo(
      [&host, response = std::move(response), call = std::move(call)]() mutable {
        host.RunAfterSync(
            [response = std::move(response), call = std::move(call)] { call->Respond(response); });
      });
}

PurgeService::Purge& PurgeService::GetPurge(const Request& request) {
  RemoveExpiredPurges();
  const auto [entry, is_new] = purges_.try_emplace(request.purge_id());
  Purge& purge = entry->second;
  if (is_new) {
    purge.table_id = TableId(request.table_id());
    purge.schema = schema::Schema::Decode(request.schema()).value_or(nullptr);
    purge.bounds = {request.timestamp(), request.forgets_deleted_keys() ? request.timestamp() : 0};
    purge.generation = context_.runtime.random.GenerateUint64();
  }
  if (is_new || purge.round < request.round()) {
    purge.round = request.round();
    purge.download_count = context_.host->GetDataEraser().CountStartedDownloads();
    purge.erasure.reset();
  }
  purge.expiry_time = context_.runtime.clock.GetMonotonicTime() + kPurgeLifetime;
  return purge;
}

void PurgeService::AdvancePurge(const Request& request, proto::PurgeServerResponse& response) {
  context_.GetHybridClock().ObserveTimestamp(request.timestamp());
  Purge& purge = GetPurge(request);
  replication::DataEraser& eraser = context_.host->GetDataEraser();
  response.set_remaining_work(PurgeReplicas(purge));
  response.set_generation(purge.generation);
  if (!response.remaining_work().empty()) {
    response.set_has_unpurged_replica(true);
  } else if (request.stage() == Request::REPLICAS) {
    if (eraser.HasRunningDownloadBefore(purge.download_count)) {
      response.set_remaining_work("finishing the copies of replicas that are in progress");
    }
  } else if (request.round() != purge.round) {
    response.set_remaining_work("serving a later round");
  } else {
    if (!purge.erasure) purge.erasure = eraser.StartErasure();
    replication::ErasureProgress progress = purge.erasure->Advance();
    response.set_remaining_work(std::move(progress.remaining_work));
    for (std::string& path : progress.skipped_paths) response.add_unpurged_paths(std::move(path));
  }
}

std::string PurgeService::PurgeReplicas(const Purge& purge) {
  std::vector<Tablet*> tablets;
  uint64_t rewritten_bytes = 0;
  context_.tablets.VisitTablets([&](Tablet& tablet) {
    if (tablet.table().table_id() == purge.table_id) {
      if (purge.schema) tablet.UpdateReleasedSchema(*purge.schema);
      if (!tablet.IsPurged(purge.bounds)) tablets.push_back(&tablet);
    }
    if (tablet.store().IsPurging() && FindPrecondition(tablet, 0) == nullptr) {
      rewritten_bytes += tablet.MeasureDataBytes();
    }
  });
  if (tablets.empty()) return "";
  std::ranges::sort(tablets, {}, &Tablet::id);  // The simulator needs a deterministic order.
  std::string remaining_work = absl::StrCat("rewriting ", tablets.size(), " replicas");
  bool has_named_tablet = false;
  for (Tablet* tablet : tablets) {
    if (const char* precondition = FindPrecondition(*tablet, purge.bounds.timestamp)) {
      if (!std::exchange(has_named_tablet, true)) {
        absl::StrAppend(&remaining_work, ", of which tablet ", tablet->id().value(), " ",
                        precondition);
      }
      tablet->PrepareForPurge(purge.bounds.timestamp);
    } else if (!tablet->store().IsPurging() &&
               rewritten_bytes < context_.options.storage.packed_file_bytes) {
      // The limit is one compaction job, which leaves the others to the other tablets.
      rewritten_bytes += tablet->MeasureDataBytes();
      tablet->store().StartPurge(purge.bounds);
      context_.runtime.metrics.CountEvent("purge_rewritten_replicas_total");
    }
  }
  return remaining_work;
}

}  // namespace nyala::tserver
