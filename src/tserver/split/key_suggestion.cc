#include "tserver/split/key_suggestion.h"

#include <optional>
#include <string>
#include <utility>

#include "base/check.h"
#include "runtime/scheduler.h"
#include "storage/store_split.h"
#include "tserver/tablet.h"
#include "tserver/tablet_errors.h"

namespace nyala::tserver {
namespace {

using OptionalKey = absl::StatusOr<std::optional<std::string>>;

void SuggestLoadKeys(Tablet& tablet, uint32_t part_count, rpc::ServerCall& call) {
  proto::SuggestSplitKeysResponse response;
  if (const auto& sampler = tablet.load().sampler) {
    for (std::string& key : sampler->FindSplitKeys(part_count)) {
      // The keys of gets are sampled before their validation.
      if (tablet.ValidateKey(key).ok()) response.add_primary_keys(std::move(key));
    }
  }
  call.Respond(response);
}

// The size that the master knows may be a new child's guess, which is half of its parent's.
void SuggestMiddleKey(Tablet& tablet, uint64_t min_data_bytes, rpc::ServerCallPtr call) {
  ComputeOnWorker(
      tablet.context().runtime.scheduler, SchedulingGroup::kScan,
      [contents = tablet.store().CaptureContents(),
       bounds = tablet.GetKeyRange()]() -> OptionalKey {
        NYALA_RETURN_IF_ERROR(storage::MeasureClips(*contents));
        return storage::FindMiddleKey(*contents, bounds);
      },
      [&tablets = tablet.context().tablets, tablet_id = tablet.id(), min_data_bytes,
       call = std::move(call)](const OptionalKey& key) {
        proto::SuggestSplitKeysResponse response;
        Tablet* current = tablets.FindTablet(tablet_id);
        if (!key.ok()) {
          *response.mutable_error() = MakeStorageError(key.status());
        } else if (key->has_value() && current != nullptr &&
                   current->MeasureDataBytes() >= min_data_bytes) {
          response.add_primary_keys(**key);
        }
        call->Respond(response);
      });
}

}  // namespace

void SuggestSplitKeys(ServerContext& context, const proto::SuggestSplitKeysRequest& request,
                      rpc::ServerCallPtr call) {
  const TabletId tablet_id(request.tablet_id());
  Tablet* tablet = context.tablets.FindReadyLeader(tablet_id);
  if (auto error = tablet == nullptr ? context.tablets.MakeRoutingError(tablet_id)
                                     : tablet->CheckAccess(tablet->schema().version())) {
    proto::SuggestSplitKeysResponse response;
    *response.mutable_error() = *std::move(error);
    return call->Respond(response);
  }
  if (request.has_load_part_count())
    return SuggestLoadKeys(*tablet, request.load_part_count(), *call);
  SuggestMiddleKey(*tablet, request.min_data_bytes(), std::move(call));
}

}  // namespace nyala::tserver
