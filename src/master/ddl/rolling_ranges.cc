#include "master/ddl/rolling_ranges.h"

#include <algorithm>
#include <vector>

#include "absl/strings/str_format.h"
#include "base/check.h"
#include "base/machine_values.h"

namespace nyala::master {
namespace {

constexpr int64_t kMicrosPerMilli = 1000;
constexpr uint64_t kMinIntervalMs = 1000;
constexpr uint64_t kDayMs = uint64_t{24} * 60 * 60 * 1000;
constexpr uint64_t kMaxIntervalMs = 3660 * kDayMs;
// Bounds are clamped to this, so that no sum or difference of times overflows.
constexpr int64_t kMaxTime = int64_t{1} << 61;

// The highest value that more than half of `times` have reached.
int64_t FindMajorityTime(std::vector<int64_t> times) {
  if (times.empty()) return 0;
  const auto middle = times.begin() + (std::ssize(times) - 1) / 2;
  std::ranges::nth_element(times, middle);
  return *middle;
}

}  // namespace

ClusterTime ComputeClusterTime(const Catalog& catalog, const ClusterView& view,
                               uint64_t master_wall_time_nanos) {
  const auto master_time = static_cast<int64_t>(master_wall_time_nanos / 1000);
  ServerValues<int64_t> live_server_times;
  ServerValues<int64_t> server_times;
  ServerValues<int64_t> empty_dead_times;
  for (const auto& [server_id, server] : view.servers()) {
    if (server.state == ServerState::kLost) continue;
    const std::string& machine_id = server.info.machine_id();
    if (!server.IsLive() && catalog.load().GetServerLoad(server_id).member_count == 0) {
      if (server.mode == proto::SERVER_MODE_DRAINING) continue;
      if (server.state == ServerState::kDead) {
        empty_dead_times.push_back({server.host, machine_id, 0});
        continue;
      }
    }
    const int64_t time =
        std::clamp<int64_t>(server.wall_time_ms, 0, kMaxTime / kMicrosPerMilli) * kMicrosPerMilli;
    server_times.push_back({server.host, machine_id, server.IsLive() ? time : 0});
    if (server.IsLive()) live_server_times.push_back({server.host, machine_id, time});
  }
  std::vector<int64_t> live_times = SelectValuePerMachine(live_server_times, view.spans_kernels());
  if (live_times.size() < 3) {
    // The master may share its clock with a tablet server, so it only breaks a tie.
    live_times.push_back(master_time);
    // So few clocks cannot outvote a wrong one.
    server_times.insert(server_times.end(), empty_dead_times.begin(), empty_dead_times.end());
  }
  // A machine's time is known if one of its servers is live.
  std::vector<int64_t> all_times =
      SelectValuePerMachine(server_times, view.spans_kernels(), std::greater());
  return {.current = FindMajorityTime(std::move(live_times)),
          .reached = std::min(master_time, FindMajorityTime(std::move(all_times)))};
}

absl::StatusOr<RollingRanges> RollingRanges::Create(const proto::TableInfo& info) {
  const auto refuse = [&](const std::string& problem) {
    return absl::InvalidArgumentError(
        absl::StrFormat("the rolling ranges of table '%s' %s", info.name(), problem));
  };
  RollingRanges result;
  NYALA_ASSIGN_OR_RETURN(result.schema_, schema::Schema::Decode(info.schema()));
  NYALA_ASSIGN_OR_RETURN(result.partition_schema_,
                         schema::PartitionSchema::Decode(*result.schema_, info.partition_schema()));
  const std::vector<uint32_t> indexes =
      result.partition_schema_.GetRangeColumnIndexes(*result.schema_);
  const auto has_kind = [&](schema::TypeKind kind) {
    return !indexes.empty() && result.schema_->column(indexes[0]).type.kind == kind;
  };
  const bool is_date = has_kind(schema::TypeKind::kDate);
  if (!is_date && !has_kind(schema::TypeKind::kTimestamp)) {
    return refuse("need a first range column of type timestamp or date");
  }
  const proto::RollingRanges& policy = info.rolling_ranges();
  if (policy.interval_ms() < kMinIntervalMs || policy.interval_ms() > kMaxIntervalMs ||
      (is_date && policy.interval_ms() % kDayMs != 0)) {
    return refuse(absl::StrFormat("have an interval of %d ms, but it must be %s to 10 years",
                                  policy.interval_ms(), is_date ? "whole days, up" : "1 second"));
  }
  const uint64_t range_count = policy.retention_ms() / policy.interval_ms() + policy.ahead_count();
  if (policy.ahead_count() == 0 || range_count >= kMaxRollingRangeCount) {
    return refuse(absl::StrFormat(
        "keep %d ranges ahead and %d in all, but need at least 1 ahead and fewer than %d in all",
        policy.ahead_count(), range_count, kMaxRollingRangeCount));
  }
  result.column_unit_ = is_date ? static_cast<int64_t>(kDayMs) * kMicrosPerMilli : 1;
  result.interval_ = static_cast<int64_t>(policy.interval_ms()) * kMicrosPerMilli;
  result.lead_ = result.interval_ * policy.ahead_count();
  result.retention_ = static_cast<int64_t>(policy.retention_ms()) * kMicrosPerMilli;
  return result;
}

absl::Status RollingRanges::DivideUnboundedRange(ClusterTime time, Ranges& ranges) const {
  if (ranges.empty() || !ranges.rbegin()->upper().empty()) return absl::OkStatus();
  std::string lower = ranges.rbegin()->lower();
  if (lower.empty()) lower = EncodeTime(AlignTime(time.current - retention_, 0));
  ranges.RemoveLast();
  const int64_t start_time = DecodeTime(lower);
  if ((GetLeadEnd(time) - start_time) / interval_ > kMaxRollingRangeCount) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "the rolling ranges would start more than %d intervals ago; use a later lower bound or a "
        "longer interval",
        kMaxRollingRangeCount));
  }
  AppendIntervals(std::move(lower), "", std::max(GetLeadEnd(time), start_time), ranges);
  return absl::OkStatus();
}

Ranges RollingRanges::ListMissingRanges(const proto::TableInfo& info, ClusterTime time) const {
  Ranges missing;
  const std::string current_bound = EncodeTime(time.current);
  // After a long outage, the ranges that would already have expired are left out.
  const int64_t max_age = retention_ != 0 ? retention_ : kMaxRollingRangeCount * interval_ - lead_;
  const auto fill_gap = [&](std::string lower, const std::string& upper) {
    if (!upper.empty() && upper <= current_bound) return;
    if (lower.empty()) {
      lower = EncodeTime(AlignTime(time.current, upper.empty() ? 0 : DecodeTime(upper)));
    } else if (const int64_t origin = DecodeTime(lower); origin < time.current - max_age) {
      lower = std::max(lower, EncodeTime(AlignTime(time.current - max_age, origin)));
    }
    AppendIntervals(std::move(lower), upper, GetLeadEnd(time), missing);
  };
  std::string gap_start;
  for (const proto::KeyRange& range : info.ranges()) {
    if (gap_start < range.lower()) fill_gap(gap_start, range.lower());
    if (range.upper().empty()) return missing;
    gap_start = range.upper();
  }
  fill_gap(gap_start, "");
  return missing;
}

std::optional<proto::KeyRange> RollingRanges::FindExpiredRanges(const proto::TableInfo& info,
                                                                ClusterTime time) const {
  if (retention_ == 0 || time.reached <= 0) return std::nullopt;
  const std::string expiry_bound = EncodeTime(time.reached - retention_);
  std::optional<proto::KeyRange> expired;
  for (const proto::KeyRange& range : info.ranges()) {
    if (range.upper().empty() || range.upper() > expiry_bound) break;
    expired.emplace().set_upper(range.upper());
  }
  return expired;
}

int64_t RollingRanges::AlignTime(int64_t time, int64_t origin) const {
  return time - ((time - origin) % interval_ + interval_) % interval_;
}

std::string RollingRanges::EncodeTime(int64_t time) const {
  const schema::Value value(time / column_unit_ - int64_t{time % column_unit_ < 0});
  return *partition_schema_.EncodeRangeBound(*schema_, {&value, 1});
}

int64_t RollingRanges::DecodeTime(const std::string& bound) const {
  const int64_t value =
      std::get<int64_t>(partition_schema_.DecodeRangeBound(*schema_, bound)->at(0));
  return std::clamp(value, -kMaxTime / column_unit_, kMaxTime / column_unit_) * column_unit_;
}

void RollingRanges::AppendIntervals(std::string lower, const std::string& limit, int64_t last_time,
                                    Ranges& ranges) const {
  for (int64_t time = DecodeTime(lower); time <= last_time && lower != limit; time += interval_) {
    proto::KeyRange& range = *ranges.Add();
    range.set_lower(lower);
    lower = EncodeTime(time + interval_);
    if (!limit.empty()) lower = std::min(lower, limit);
    range.set_upper(lower);
  }
}

}  // namespace nyala::master
