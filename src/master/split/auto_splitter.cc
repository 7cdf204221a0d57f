#include "master/split/auto_splitter.h"

#include <algorithm>
#include <utility>

namespace nyala::master {
namespace {

// Open requests for keys, and tablets that are being split.
constexpr size_t kMaxTabletCount = 64;
// In units of MasterOptions::split_delay. Finding the middle key reads indexes.
constexpr int kLargeTabletRetryFactor = 10;

}  // namespace

void AutoSplitter::RunStep() {
  const Duration now = context_.view.running_time();
  const bool is_repair_active = repair_planner_.IsRepairActive();
  if (is_repair_active) split_service_.CancelAutomaticSplits();
  if (now < next_round_time_ ||
      (context_.view.tablet_loads().empty() && context_.view.large_tablet_ids().empty() &&
       busy_tablets_.empty())) {
    return;
  }
  next_round_time_ = now + context_.view.GetHeartbeatInterval();
  const Duration delay = context_.options.split_delay;
  const SplitPolicy policy = MakePolicy();
  proto::SuggestSplitKeysRequest request;

  RequestTimes previous_times = std::exchange(busy_tablets_, {});
  for (const auto& [tablet_id, part_count] : policy.ListBusyTablets()) {
    Duration& time = busy_tablets_[tablet_id] =
        previous_times.try_emplace(tablet_id, now + delay).first->second;
    request.set_tablet_id(tablet_id.value());
    request.set_load_part_count(part_count);
    if (now >= time && !is_repair_active && TryRequestKeys(policy, request)) time = now + delay / 3;
  }

  previous_times = std::exchange(large_tablets_, {});
  request.set_min_data_bytes(context_.options.split_bytes);
  for (const TabletId tablet_id : policy.ListLargeTablets()) {
    Duration& time = large_tablets_[tablet_id] = previous_times[tablet_id];
    request.set_tablet_id(tablet_id.value());
    if (now >= time && !is_repair_active && TryRequestKeys(policy, request)) {
      time = now + kLargeTabletRetryFactor * delay;
    }
  }
}

bool AutoSplitter::TryRequestKeys(const SplitPolicy& policy,
                                  proto::SuggestSplitKeysRequest request) {
  const TabletId tablet_id(request.tablet_id());
  if (requested_ids_.size() + split_service_.CountAutomaticSplits() >= kMaxTabletCount ||
      requested_ids_.contains(tablet_id) || !policy.IsTabletReady(tablet_id)) {
    return false;
  }
  const uint64_t max_part_count = CountAllowedSplits(policy, tablet_id) + 1;
  if (max_part_count == 1) {
    context_.runtime.metrics.CountEvent("master_split_limit_refusals_total");
    return true;
  }
  if (request.load_part_count() > max_part_count) request.set_load_part_count(max_part_count);
  requested_ids_.insert(tablet_id);
  context_.CallTabletServer<proto::SuggestSplitKeysResponse>(
      context_.view.FindLiveLeader(tablet_id), proto::METHOD_SUGGEST_SPLIT_KEYS, request,
      guard_.Wrap([this, request](const auto& reply) {
        requested_ids_.erase(TabletId(request.tablet_id()));
        if (reply.ok()) HandleKeys(request, reply->message);
      }));
  return true;
}

void AutoSplitter::HandleKeys(const proto::SuggestSplitKeysRequest& request,
                              const proto::SuggestSplitKeysResponse& response) {
  const TabletId tablet_id(request.tablet_id());
  if (response.primary_keys().empty() || repair_planner_.IsRepairActive()) return;
  const SplitPolicy policy = MakePolicy();
  if (!policy.IsTabletReady(tablet_id)) return;
  proto::SplitTableRequest split;
  split.set_table_id(context_.catalog.tablets().Find(tablet_id)->table_id.value());
  const uint64_t max_key_count = CountAllowedSplits(policy, tablet_id);
  for (const std::string& key : response.primary_keys()) {
    if (std::cmp_less(split.primary_keys_size(), max_key_count)) split.add_primary_keys(key);
  }
  const size_t split_count = split_service_.StartAutomaticSplit(split);
  if (split_count == 0) return;
  const bool is_for_load = request.has_load_part_count();
  context_.runtime.metrics
      .GetMetric(is_for_load ? "master_load_splits_total" : "master_size_splits_total")
      .Add(static_cast<int64_t>(split_count));
  context_.runtime.logger.LogInfo(
      "Splitting tablet %d of table '%s' into %d parts, because of its %s", tablet_id.value(),
      context_.catalog.GetTable(TableId(split.table_id())).info.name(), split_count + 1,
      is_for_load ? "load" : "size");
}

uint64_t AutoSplitter::CountAllowedSplits(const SplitPolicy& policy, TabletId tablet_id) const {
  const uint64_t allowed_count = policy.CountAllowedSplits(tablet_id);
  const TableId table_id = context_.catalog.tablets().Find(tablet_id)->table_id;
  return allowed_count - std::min<uint64_t>(allowed_count, split_service_.CountKeys(table_id));
}

}  // namespace nyala::master
