#include "simulation/cluster/split_workload.h"

#include <utility>
#include <vector>

#include "absl/strings/match.h"
#include "absl/strings/str_join.h"

namespace nyala::simulation {
namespace {

void SplitAtRandomKeys(ClientSession& session, const WorkloadTable& table,
                       const client::TableHandle& handle, client::StatusCallback on_done) {
  SeededRandom& random = session.context().random();
  std::vector<size_t> keys(random.GenerateLogUniform(1, 4));
  std::vector<PrimaryKey> primary_keys;
  for (size_t& key : keys) {
    key = table.GenerateKey(random);
    primary_keys.push_back(WorkloadTable::MakePrimaryKey(key));
  }
  session.logger().LogInfo("splitting %s at %s", table.name(), absl::StrJoin(keys, ", "));
  SplitTablets(session, handle, primary_keys, table.has_alterations(), std::move(on_done));
}

}  // namespace

void SplitTablets(ClientSession& session, const client::TableHandle& handle,
                  const std::vector<PrimaryKey>& keys, bool may_lack_range,
                  client::StatusCallback on_done) {
  session.core().SplitTablets(
      handle, keys, session.GenerateTimeout(),
      [&session, name = handle.GetDescription()->name, may_lack_range,
       on_done = std::move(on_done)](const absl::Status& status) mutable {
        session.logger().LogInfo("split %s: %s", name, status.ToString());
        const bool lacks_range = may_lack_range && absl::IsInvalidArgument(status);
        const bool is_master_full =
            absl::IsFailedPrecondition(status) && absl::StrContains(status.message(), " is full");
        if (status.ok()) {
          session.context().CountEvent("splits");
        } else if (!lacks_range && !is_master_full) {
          session.CheckIsTimeout(status, "SplitTablets");
        }
        on_done(status);
      });
}

void RunRandomSplit(ClientSession& session, const WorkloadTable& table,
                    client::StatusCallback on_done) {
  session.GetTable(table.name(), [&session, &table, on_done = std::move(on_done)](
                                     absl::StatusOr<client::TableHandleRef> handle) mutable {
    if (!handle.ok()) return on_done(handle.status());
    SplitAtRandomKeys(session, table, **handle, std::move(on_done));
  });
}

}  // namespace nyala::simulation
