// Decides which time ranges a table with a proto::RollingRanges policy gains and loses.
#pragma once

#include <cstdint>
#include <optional>

#include "absl/status/statusor.h"
#include "master/view/cluster_view.h"
#include "schema/partition_schema.h"

namespace nyala::master {

using Ranges = google::protobuf::RepeatedPtrField<proto::KeyRange>;

// Of a policy's retention and lead together, and of the ranges that one operation adds.
inline constexpr int kMaxRollingRangeCount = 10'000;

// In microseconds since the Unix epoch. Hybrid timestamps can be ahead of every clock,
// so these come from the wall clocks in heartbeats. See journal/decisions/rolling-ranges.md.
// The tablet servers of one machine count once.
struct ClusterTime {
  int64_t current = 0;  // The median of the live tablet servers, and with under three this master.
  int64_t reached = 0;  // By this master and by a majority of the tablet servers in use.
};

ClusterTime ComputeClusterTime(const Catalog& catalog, const ClusterView& view,
                               uint64_t master_wall_time_nanos);

class RollingRanges {
 public:
  // Fails if the policy of `info` is invalid, or does not fit its columns.
  static absl::StatusOr<RollingRanges> Create(const proto::TableInfo& info);

  // For a new table: divides the last of the sorted `ranges` if it has no upper bound.
  absl::Status DivideUnboundedRange(ClusterTime time, Ranges& ranges) const;

  // The ranges that `info` lacks between the current time and the end of the lead.
  Ranges ListMissingRanges(const proto::TableInfo& info, ClusterTime time) const;

  // One interval that covers exactly the expired ranges of `info`, if it has any.
  std::optional<proto::KeyRange> FindExpiredRanges(const proto::TableInfo& info,
                                                   ClusterTime time) const;

  std::string EncodeTime(int64_t time) const;  // As a range key.

 private:
  int64_t GetLeadEnd(ClusterTime time) const { return time.current + lead_; }
  // The last time up to `time` that is a whole number of intervals from `origin`.
  int64_t AlignTime(int64_t time, int64_t origin) const;
  // The first column of a range bound that is not empty.
  int64_t DecodeTime(const std::string& bound) const;
  // Appends whole intervals from `lower` on, until they reach `limit` or contain `last_time`.
  void AppendIntervals(std::string lower, const std::string& limit, int64_t last_time,
                       Ranges& ranges) const;

  schema::SchemaRef schema_;
  schema::PartitionSchema partition_schema_;
  // All in microseconds.
  int64_t column_unit_ = 1;
  int64_t interval_ = 0;
  int64_t lead_ = 0;
  int64_t retention_ = 0;
};

}  // namespace nyala::master
