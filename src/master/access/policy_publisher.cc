#include "master/access/policy_publisher.h"

#include <string>

#include "absl/container/flat_hash_set.h"

namespace nyala::master {
namespace {

// Bounds the delay of DDL by a server that has just fallen silent.
constexpr Duration kRoundTimeout = 1s;
// A running server deletes the replicas of a dropped table within seconds.
constexpr int kMaxDroppedTableCount = 256;

// Looks up each prefix, so the time does not grow with the number of patterns.
bool HasMatchingPattern(const absl::flat_hash_set<std::string>& patterns, std::string table_name) {
  if (patterns.contains(table_name)) return true;
  for (table_name += '*'; !patterns.contains(table_name);
       table_name.erase(table_name.size() - 2, 1)) {
    if (table_name.size() == 1) return false;
  }
  return true;
}

}  // namespace

proto::AccessPolicy BuildTabletServerPolicy(const Catalog& catalog) {
  proto::AccessPolicy policy = catalog.access_policy().message();
  absl::flat_hash_set<std::string> patterns;
  for (const proto::Grant& grant : policy.grants()) patterns.insert(grant.table_pattern());
  const auto add_table = [&](const proto::TableInfo& info, auto& entries) {
    if (!HasMatchingPattern(patterns, info.name())) return;
    proto::AccessPolicy::Table& entry = *entries.Add();
    entry.set_table_id(info.table_id());
    entry.set_name(info.name());
  };
  for (const auto& [table_id, table] : catalog.tables()) {
    add_table(table.info, *policy.mutable_tables());
  }
  const auto& request_ids = catalog.finished_request_ids();
  for (auto id = request_ids.rbegin();
       id != request_ids.rend() && policy.dropped_tables_size() < kMaxDroppedTableCount; ++id) {
    const proto::RequestRecord& record = *catalog.FindFinishedRequest(*id);
    if (record.has_dropped_table()) {
      add_table(record.dropped_table(), *policy.mutable_dropped_tables());
    }
  }
  return policy;
}

void PolicyPublisher::RunStep() {
  if (round_ && (round_->pending_call_count == 0 ||
                 context_.runtime.clock.GetMonotonicTime() >= round_->deadline)) {
    published_version_ = round_->version;
    round_.reset();
  }
  if (!round_ && !IsPublished(context_.catalog.access_policy().version())) StartRound();
}

void PolicyPublisher::StartRound() {
  proto::StoreAccessPolicyRequest request;
  *request.mutable_policy() = BuildTabletServerPolicy(context_.catalog);
  const Timestamp version = request.policy().version();
  round_ = Round{version, context_.runtime.clock.GetMonotonicTime() + kRoundTimeout};
  for (const auto& [server_id, server] : context_.view.servers()) {
    if (!server.IsLive() && server.state != ServerState::kUnknown) continue;
    ++round_->pending_call_count;
    context_.CallTabletServer<proto::StoreAccessPolicyResponse>(
        server_id, proto::METHOD_STORE_ACCESS_POLICY, request,
        guard_.Wrap([this, version](const auto& /*reply*/) {
          if (round_ && round_->version == version && --round_->pending_call_count == 0) {
            context_.request_step();
          }
        }));
  }
}

}  // namespace nyala::master
