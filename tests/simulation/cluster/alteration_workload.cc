#include "simulation/cluster/alteration_workload.h"

#include <utility>

#include "absl/strings/str_join.h"

namespace nyala::simulation {

void AlterationWorkload::RunRandomAlteration(ClientSession& session,
                                             client::StatusCallback on_done) {
  session.GetTable(table_.name(), [this, &session, on_done = std::move(on_done)](
                                      absl::StatusOr<client::TableHandleRef> handle) mutable {
    if (!handle.ok()) return on_done(handle.status());
    Alter(session, **handle, std::move(on_done));
  });
}

void AlterationWorkload::Alter(ClientSession& session, const client::TableHandle& handle,
                               client::StatusCallback on_done) {
  SimulationContext& context = session.context();
  SeededRandom& random = context.random();
  TableAlteration alteration;
  int64_t extra_generation = extra_generation_;
  std::vector<bool> has_range = has_range_;

  const bool changes_range = random.GenerateBool();
  if (changes_range) {
    size_t index = random.GenerateBelow(has_range.size());
    if (has_range[index]) index = random.GenerateBelow(has_range.size());  // Favors additions.
    const auto start_key = static_cast<int64_t>(index * WorkloadTable::kRangeKeyCount);
    Range range{{start_key}, {start_key + int64_t{WorkloadTable::kRangeKeyCount}}};
    if (handle.GetDescription()->partition_schema.bucket_count() > 1) {
      range.hash_bucket_count = random.GenerateInRange(1, 4);
    }
    (has_range[index] ? alteration.drop_ranges : alteration.add_ranges).push_back(range);
    has_range[index] = !has_range[index];
  }
  if (!changes_range || random.GenerateBool()) {
    if (extra_generation != 0) alteration.columns.drop_columns = {kValueColumnNames[kExtraColumn]};
    extra_generation = extra_generation == 0 || random.GenerateBool() ? context.GenerateToken() : 0;
    if (extra_generation != 0) {
      alteration.columns.add_columns = {WorkloadTable::MakeExtraColumn(extra_generation)};
    }
  }

  std::vector<bool> has_range_by_key;
  for (const bool exists : has_range) {
    has_range_by_key.insert(has_range_by_key.end(), WorkloadTable::kRangeKeyCount, exists);
  }
  session.logger().LogInfo("altering %s to generation %d and ranges %s", table_.name(),
                           extra_generation, absl::StrJoin(has_range, ""));
  table_.history().BeginAlteration(context.now(), extra_generation, std::move(has_range_by_key));
  session.core().AlterTable(
      handle, alteration, kLongTimeout,
      [this, &session, &context, extra_generation, has_range = std::move(has_range),
       on_done = std::move(on_done)](const absl::Status& status) mutable {
        session.logger().LogInfo("altered %s: %s", table_.name(), status.ToString());
        table_.history().EndAlteration(context.now(), status.ok());
        if (status.ok()) {
          context.CountEvent("alterations");
          extra_generation_ = extra_generation;
          has_range_ = has_range;
        } else if (!absl::IsFailedPrecondition(status)) {  // Too few live tablet servers.
          context.ReportFailure("AlterTable failed unexpectedly: " + status.ToString());
        }
        on_done(status);
      });
}

}  // namespace nyala::simulation
