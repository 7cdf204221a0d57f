// Derives a standby table's DDL from the description of its source.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "nyala/types.h"
#include "proto/master.pb.h"

namespace nyala::standby {

using DroppedRange = TableDescription::DroppedRange;

// The history from which a promotion restores the last checkpoint is kept for at least this long.
inline constexpr Duration kMinStandbyRetention = 24h;

// Sets all fields except the request ID, and in `standby` the source cluster and the timestamps.
proto::CreateTableRequest MakeStandbyCreation(const TableDescription& source);

bool HasRange(std::span<const schema::KeyRange> sorted_ranges, const schema::KeyRange& range);
bool OverlapsAnyRange(const schema::KeyRange& range, std::span<const schema::KeyRange> ranges);

// The name of a standby while its source's new name belongs to another table. Its former name is
// so free for the standby of the source that has that name now.
std::string MakeInterimName(uint64_t table_id);

// False if the standby was given another name than its source's, which it then keeps.
bool FollowsSourceName(uint64_t table_id, const std::string& name,
                       const proto::StandbyState& state);

struct AlterationInput {
  const TableDescription& source;
  const TableDescription& standby;
  const proto::StandbyState& state;
  std::vector<schema::KeyRange> dropped_ranges;  // Their rows are dropped from the standby.
  std::vector<schema::KeyRange> kept_ranges;     // The standby's ranges within them do not change.
  bool is_name_free = true;                      // Otherwise a rename is to the interim name.
  bool changes_only_columns = false;
};

// Returns nothing if the standby needs no change. The request's state has no progress.
std::optional<proto::AlterTableRequest> PlanAlteration(const AlterationInput& input);

// The request that makes a standby writable, with the settings of its source.
proto::AlterTableRequest MakePromotion(const proto::StandbyState& state);

}  // namespace nyala::standby
