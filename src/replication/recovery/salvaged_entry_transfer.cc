#include "replication/recovery/salvaged_entry_transfer.h"

#include <memory>
#include <utility>

#include "absl/strings/str_format.h"

namespace nyala::replication {
namespace {

constexpr uint64_t kResponseBytes = 64 * kMiB;
constexpr Duration kCallTimeout = 2min;  // The source reads whole logs.

struct Fetch {
  HostEnvironment& environment;
  absl::AnyInvocable<void(absl::StatusOr<EntryPoolMap>)> on_done;
  size_t open_source_count = 0;
  EntryPoolMap pools;
  absl::Status status;
};

proto::ReadSalvagedEntriesRequest MakeNextRequest(proto::ReadSalvagedEntriesRequest request,
                                                  const proto::SalvagedEntry& last_entry) {
  for (auto& tablet : *request.mutable_tablets()) {
    if (tablet.tablet_id() < last_entry.tablet_id()) tablet.set_first_index(UINT64_MAX);
    if (tablet.tablet_id() == last_entry.tablet_id())
      tablet.set_first_index(last_entry.index() + 1);
  }
  return request;
}

void CallSource(const std::shared_ptr<Fetch>& fetch, const proto::ServerAddress& source,
                const proto::ReadSalvagedEntriesRequest& request) {
  fetch->environment.rpc_client.Call<proto::ReadSalvagedEntriesResponse>(
      {source.address(), ClusterId(request.cluster_id()), ServerId(source.server_id()),
       kCallTimeout},
      proto::METHOD_READ_SALVAGED_ENTRIES, request, {},
      [fetch, source, request](const auto& reply) {
        if (reply.ok()) {
          const auto& entries = reply->message.entries();
          for (const proto::SalvagedEntry& entry : entries) {
            fetch->pools[TabletId(entry.tablet_id())].AddEntry(entry);
          }
          if (reply->message.has_more() && !entries.empty()) {
            return CallSource(fetch, source, MakeNextRequest(request, *entries.rbegin()));
          }
        } else if (!absl::IsUnimplemented(reply.status())) {  // Release 0.3.0 lacks the method.
          fetch->status.Update(absl::UnavailableError(
              absl::StrFormat("cannot read the entries on %s: %s; repeat the command",
                              source.address(), reply.status().message())));
        }
        if (--fetch->open_source_count > 0) return;
        if (!fetch->status.ok()) return fetch->on_done(fetch->status);
        fetch->on_done(std::move(fetch->pools));
      });
}

}  // namespace

void CollectRequestedEntries(const proto::ReadSalvagedEntriesRequest& request, SalvagedLog& log,
                             EntryPoolMap& pools) {
  for (const auto& tablet : request.tablets()) {
    const TabletId tablet_id(tablet.tablet_id());
    EntryPool& pool = log.pools[tablet_id];
    if (const auto replica = log.replay.replicas().extract(tablet_id)) {
      pool.AddEntries(replica.mapped());
    }
    for (const auto& [key, entry] : pool.entries()) {
      if (entry.index() >= tablet.first_index()) pools[tablet_id].AddEntry(entry);
    }
    log.pools.erase(tablet_id);
  }
}

proto::ReadSalvagedEntriesResponse EncodeSalvagedEntries(const EntryPoolMap& pools) {
  proto::ReadSalvagedEntriesResponse response;
  uint64_t byte_count = 0;
  for (const auto& [tablet_id, pool] : pools) {
    LogIndex previous_index = 0;
    for (const auto& [key, entry] : pool.entries()) {
      if (std::exchange(previous_index, entry.index()) != entry.index() &&
          byte_count >= kResponseBytes) {
        response.set_has_more(true);
        return response;
      }
      (*response.add_entries() = entry).set_tablet_id(tablet_id.value());
      byte_count += entry.ByteSizeLong();
    }
  }
  return response;
}

void FetchSalvagedEntries(HostEnvironment& environment,
                          const std::vector<proto::ServerAddress>& sources,
                          const proto::ReadSalvagedEntriesRequest& request,
                          absl::AnyInvocable<void(absl::StatusOr<EntryPoolMap>)> on_done) {
  if (sources.empty()) return on_done(EntryPoolMap());
  const auto fetch =
      std::make_shared<Fetch>(Fetch{environment, std::move(on_done), sources.size()});
  for (const proto::ServerAddress& source : sources) CallSource(fetch, source, request);
}

}  // namespace nyala::replication
