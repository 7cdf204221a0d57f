#include "master/recovery/id_skipper.h"

#include <algorithm>

#include "master/ddl/rolling_ranges.h"
#include "schema/schema.h"

namespace nyala::master {

bool IdSkipper::SkipIds() {
  if (is_first_leader_ || context_.catalog.feature_level() < kRelease06FeatureLevel) return true;
  if (!has_used_time_) {
    const std::optional<int64_t> time = FindClusterTime();
    if (!time && (skip_index_ != 0 || context_.view.HasUnknownServer())) return IsSkipApplied();
    proto::CatalogCommand command;
    command.mutable_skip_ids()->set_first_id(ChooseFirstId(time.value_or(0)));
    command.mutable_skip_ids()->set_first_schema_number(ChooseFirstSchemaNumber());
    skip_index_ = context_.ProposeCommand(std::move(command));
    has_used_time_ = time && skip_index_ != 0;
  }
  return IsSkipApplied();
}

// This master's clock alone may be fast. The versions would then exceed those of the next recovery,
// which clients would ignore.
std::optional<int64_t> IdSkipper::FindClusterTime() const {
  const ClusterView& view = context_.view;
  if (std::ranges::none_of(view.servers(),
                           [](const auto& entry) { return entry.second.IsLive(); })) {
    return std::nullopt;
  }
  const ClusterTime time =
      ComputeClusterTime(context_.catalog, view, context_.runtime.clock.GetWallTimeNanos());
  if (time.reached == 0 && view.HasUnknownServer()) return std::nullopt;
  return time.current;
}

// The time in microseconds, as after a recovery. It exceeds the IDs of the lost history too. If the
// time is unknown or behind the catalog, a random gap separates the histories instead. That is at
// most one second, so that the next recovery's time still exceeds the IDs.
uint64_t IdSkipper::ChooseFirstId(int64_t time) const {
  constexpr uint64_t kMaxGap = 1'000'000;
  const Catalog& catalog = context_.catalog;
  const uint64_t next_id =
      std::max(catalog.next_tablet_id().value(), catalog.next_table_id().value());
  if (std::cmp_greater(time, next_id)) return time;
  return next_id + 1 + context_.runtime.random.GenerateBelow(kMaxGap);
}

// These have only 32 bits, so the gap is random. It is a fraction of the numbers that remain below
// `kLimit`, at first about a million, so that no series of elections exhausts them.
uint32_t IdSkipper::ChooseFirstSchemaNumber() const {
  constexpr uint32_t kLimit = uint32_t{3} << 30;
  constexpr uint32_t kGapDivisor = 3000;
  uint32_t max_number = context_.catalog.GetFirstUnusedSchemaNumber();
  for (const auto& [table_id, table] : context_.catalog.tables()) {
    const proto::TableInfo& info =
        table.operation ? table.GetOldestOperation().target() : table.info;
    if (const auto schema = schema::Schema::Decode(info.schema()); schema.ok()) {
      max_number = std::max({max_number, (*schema)->version(), (*schema)->next_column_id()});
    }
  }
  const uint32_t max_gap = (kLimit - std::min(kLimit, max_number)) / kGapDivisor;
  return max_number + static_cast<uint32_t>(context_.runtime.random.GenerateBelow(max_gap + 1));
}

}  // namespace nyala::master
