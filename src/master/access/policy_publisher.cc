#include "master/access/policy_publisher.h"

#include <string>

#include "absl/container/flat_hash_set.h"

namespace nyala::master {
namespace {

// Bounds the delay of DDL by a server that has just fallen silent.
constexpr Duration kRoundTimeout = 1s;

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
  for (const auto& [table_id, table] : catalog.tables()) {
    if (!HasMatchingPattern(patterns, table.info.name())) continue;
    proto::AccessPolicy::Table& entry = *policy.add_tables();
    entry.set_table_id(table_id.value());
    entry.set_name(table.info.name());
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
