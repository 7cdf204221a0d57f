#include "master/split/split_driver.h"

#include <algorithm>
#include <utility>

#include "absl/strings/str_format.h"

namespace nyala::master {
namespace {

// The splits that one leader's server runs at a time. Each flushes a memtable and holds elections.
constexpr size_t kMaxOpenSplitsPerServer = 64;
constexpr int kLivenessTimeoutsUntilOverdue = 5;

}  // namespace

void SplitDriver::RunStep() {
  const SplitRecords& reserved = context_.catalog.reserved_splits();
  std::erase_if(progress_, [&](const auto& entry) { return !reserved.contains(entry.first); });
  const Duration now = context_.view.running_time();
  std::map<ServerId, proto::SplitTabletsRequest> requests;
  std::map<TableId, proto::CatalogCommand> publications;
  size_t publication_budget = publication_index_ <= context_.applied_index
                                  ? context_.options.GetTabletsPerCatalogCommand()
                                  : 0;
  for (const auto& [parent_id, record] : reserved) {
    Progress& progress = progress_.try_emplace(parent_id, Progress{now}).first->second;
    if (progress.committed_split) {
      if (publication_budget == 0 || !IsPublicationDue(progress)) continue;
      --publication_budget;
      auto& split = *publications[record.table_id].mutable_publish_splits()->add_splits();
      split.set_parent_tablet_id(parent_id.value());
      *split.mutable_split() = *progress.committed_split;
      continue;
    }
    const ServerId leader_id = context_.view.FindLiveLeader(parent_id);
    if (!leader_id || now < progress.next_call_time ||
        open_split_counts_[leader_id] == kMaxOpenSplitsPerServer) {
      continue;
    }
    ++open_split_counts_[leader_id];
    progress.next_call_time = Duration::max();
    proto::SplitTabletsRequest::Tablet& tablet = *requests[leader_id].add_tablets();
    tablet.set_tablet_id(parent_id.value());
    *tablet.mutable_split() = record.split;
  }
  for (const auto& [server_id, request] : requests) SendSplits(server_id, request);
  for (auto& [table_id, command] : publications) {
    command.mutable_publish_splits()->set_table_id(table_id.value());
    const int split_count = command.publish_splits().splits_size();
    context_.runtime.metrics.GetMetric("master_published_splits_total").Add(split_count);
    context_.runtime.logger.LogInfo("Publishing the splits of %d tablets of table '%s'",
                                    split_count, context_.catalog.GetTable(table_id).info.name());
    publication_index_ = context_.ProposeCommand(std::move(command));
  }
}

// Children without leaders would count as unavailable. They are published after a while all the
// same, because only then are they repaired or recovered.
bool SplitDriver::IsPublicationDue(const Progress& progress) const {
  const ClusterView& view = context_.view;
  return view.running_time() >= progress.commit_time + context_.options.command_retry_interval ||
         std::ranges::all_of(GetChildIds(*progress.committed_split), [&](TabletId child_id) {
           return static_cast<bool>(view.FindLiveLeader(child_id));
         });
}

void SplitDriver::SendSplits(ServerId server_id, const proto::SplitTabletsRequest& request) {
  absl::btree_set<TabletId> parent_ids;
  for (const auto& tablet : request.tablets()) parent_ids.emplace(tablet.tablet_id());
  context_.CallTabletServer<proto::SplitTabletsResponse>(
      server_id, proto::METHOD_SPLIT_TABLETS, request,
      guard_.Wrap([this, server_id, open_ids = std::move(parent_ids)](const auto& reply) mutable {
        for (int index = 0; reply.ok() && index < reply->message.results_size(); ++index) {
          const auto& result = reply->message.results(index);
          if (open_ids.erase(TabletId(result.tablet_id())) != 0) HandleResult(server_id, result);
        }
        if (reply.ok() && !reply->is_last) return;
        proto::SplitTabletsResponse::TabletResult failure;
        failure.mutable_error()->set_message(std::string(reply.status().message()));
        for (const TabletId parent_id : open_ids) {
          failure.set_tablet_id(parent_id.value());
          HandleResult(server_id, failure);
        }
      }));
}

void SplitDriver::HandleResult(ServerId server_id,
                               const proto::SplitTabletsResponse::TabletResult& result) {
  if (--open_split_counts_[server_id] == 0) open_split_counts_.erase(server_id);
  context_.request_step();
  const auto entry = progress_.find(TabletId(result.tablet_id()));
  if (entry == progress_.end()) return;
  Progress& progress = entry->second;
  if (result.has_error() || result.split().voter_ids().empty()) {
    context_.runtime.metrics.CountEvent("master_split_retries_total");
    progress.last_error = result.error().message();
    progress.next_call_time = context_.view.running_time() + context_.options.tick_interval;
    return;
  }
  progress.committed_split = result.split();
  progress.commit_time = context_.view.running_time();
}

std::vector<std::string> SplitDriver::DescribeDelayedSplits() const {
  const Duration timeout = kLivenessTimeoutsUntilOverdue * context_.options.liveness_timeout;
  std::vector<std::string> lines;
  absl::btree_set<TableId> table_ids;
  for (const auto& [parent_id, progress] : progress_) {
    const Tablet* parent = context_.catalog.tablets().Find(parent_id);
    if (parent == nullptr || parent->configuration.HasPendingChange() ||
        context_.view.running_time() < progress.start_time + timeout) {
      continue;
    }
    const std::string cause =
        context_.view.FindLiveLeader(parent_id) ? progress.last_error : "it has no leader";
    if (cause.empty() || progress.committed_split || !table_ids.insert(parent->table_id).second) {
      continue;
    }
    lines.push_back(absl::StrFormat(
        "the split of tablet %d of table '%s' has not finished: %s", parent_id.value(),
        context_.catalog.GetTable(parent->table_id).info.name(), cause));
  }
  return lines;
}

}  // namespace nyala::master
