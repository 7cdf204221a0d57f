#include "master/audit_log.h"

#include <utility>
#include <vector>

#include "absl/strings/escaping.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "schema/schema_alteration.h"

namespace nyala::master {
namespace {

std::string DescribeDdl(const char* verb, const std::string& table_name, uint64_t request_id) {
  return absl::StrFormat("%s table %s (request %016x)", verb, table_name, request_id);
}

void ListColumnChanges(const std::string& encoded_alteration, std::vector<std::string>& changes) {
  const auto alteration = schema::SchemaAlteration::Decode(encoded_alteration);
  if (!alteration.ok()) return;
  for (const std::string& name : alteration->drop_columns) {
    changes.push_back("drop column " + QuoteName(name));
  }
  for (const auto& [old_name, new_name] : alteration->rename_columns) {
    changes.push_back(
        absl::StrCat("rename column ", QuoteName(old_name), " to ", QuoteName(new_name)));
  }
  for (const schema::Column& column : alteration->add_columns) {
    changes.push_back("add column " + QuoteName(column.name));
  }
}

std::string FormatLine(const rpc::ServerCall& call, const std::string& action) {
  return absl::StrFormat("Audit: client %08x at %s: %s", call.caller_id(), call.DescribeCaller(),
                         action);
}

bool IsRefusal(const absl::Status& status) {
  return !status.ok() && !absl::IsUnavailable(status) && !absl::IsDeadlineExceeded(status);
}

void LogOnRefusal(Logger& logger, rpc::ServerCall& call, std::string line) {
  call.AddCompletionCallback([&logger, line = std::move(line)](const rpc::CallOutcome& outcome) {
    if (!IsRefusal(outcome.status)) return;
    logger.LogInfo("%s: refused: %s", line, absl::Utf8SafeCEscape(outcome.status.message()));
  });
}

}  // namespace

std::string QuoteName(const std::string& name) {
  return absl::StrCat("'", absl::Utf8SafeCEscape(name.substr(0, schema::kMaxNameBytes)), "'");
}

void LogAction(Logger& logger, rpc::ServerCall& call, const std::string& action) {
  std::string line = FormatLine(call, action);
  logger.LogInfo("%s", line);
  LogOnRefusal(logger, call, std::move(line));
}

void AuditLog::RecordAction(const std::string& action, rpc::ServerCall& call) {
  std::string line = FormatLine(call, action);
  if (std::exchange(last_line_, line) != line) logger_.LogInfo("%s", line);
  LogOnRefusal(logger_, call, std::move(line));
  // The repetition of a refused request may be accepted.
  call.AddCompletionCallback(guard_.Wrap([this](const rpc::CallOutcome& outcome) {
    if (IsRefusal(outcome.status)) last_line_.clear();
  }));
}

std::string AuditLog::DescribeTable(uint64_t table_id) const {
  const proto::TableInfo* table = catalog_.FindLastTableInfo(TableId(table_id));
  return table != nullptr ? QuoteName(table->name()) : absl::StrCat(table_id);
}

std::string AuditLog::DescribeAction(const proto::CreateTableRequest& request) {
  return DescribeDdl("create", QuoteName(request.name()), request.request_id());
}

std::string AuditLog::DescribeAction(const proto::AlterTableRequest& request) const {
  std::vector<std::string> changes;
  if (!request.new_name().empty()) changes.push_back("rename to " + QuoteName(request.new_name()));
  ListColumnChanges(request.schema_alteration(), changes);
  const auto add_change = [&](const char* prefix, uint64_t number, const char* suffix) {
    if (number != 0) changes.push_back(absl::StrCat(prefix, number, suffix));
  };
  add_change("drop ", request.drop_ranges_size(), " ranges");
  add_change("add ", request.add_ranges_size(), " ranges");
  add_change("give new ranges ", request.bucket_count(), " buckets");
  add_change("keep history for ", request.history_retention_ms(), " ms");
  add_change("roll ranges of ", request.rolling_ranges().interval_ms(), " ms");
  add_change("keep ", request.rolling_ranges().ahead_count(), " ranges ahead");
  add_change("drop ranges after ", request.rolling_ranges().retention_ms(), " ms");
  if (request.has_standby_change()) {
    changes.emplace_back(request.standby_change().has_state() ? "replicate" : "end replication");
  }
  if (request.has_is_read_only()) {
    changes.emplace_back(request.is_read_only() ? "make read-only" : "make writable");
  }
  if (request.stops_rolling()) changes.emplace_back("stop rolling ranges");
  if (request.has_auto_split()) {
    changes.emplace_back(request.auto_split() ? "split automatically" : "stop automatic splits");
  }
  const std::string name = DescribeTable(request.table_id());
  return absl::StrCat(DescribeDdl("alter", name, request.request_id()), ": ",
                      absl::StrJoin(changes, ", "));
}

std::string AuditLog::DescribeAction(const proto::DropTableRequest& request) {
  return DescribeDdl("drop", QuoteName(request.name()), request.request_id());
}

std::string AuditLog::DescribeAction(const proto::SplitTableRequest& request) const {
  return absl::StrFormat("split table %s at %d keys", DescribeTable(request.table_id()),
                         request.primary_keys_size());
}

std::string AuditLog::DescribeAction(const proto::SetServerModeRequest& request) {
  return absl::StrCat("set tablet server ", QuoteName(request.address()), " to ",
                      proto::ServerMode_Name(request.mode()));
}

std::string AuditLog::DescribeAction(const proto::ChangeMastersRequest& request) {
  return request.has_add_address() ? "add master " + QuoteName(request.add_address())
                                   : "remove master " + QuoteName(request.remove_address());
}

std::string AuditLog::DescribeAction(const proto::RecoverTabletsRequest& request) {
  std::string action = request.is_dry_run() ? "plan to recover" : "recover";
  action += " the tablets of";
  for (const std::string& address : request.lost_addresses()) action += " " + QuoteName(address);
  return action;
}

std::string AuditLog::DescribeAction(const proto::CancelScanRequest& request) {
  return absl::StrFormat("cancel scan %016x", request.scan_id());
}

std::string AuditLog::DescribeAction(const proto::FinalizeUpgradeRequest& /*request*/) {
  return "finalize the upgrade";
}

std::string AuditLog::DescribeAction(const proto::ChangeAccessRequest& request) {
  const proto::Grant& grant = request.has_grant() ? request.grant() : request.revoke();
  const std::string privilege = absl::StrCat(
      rpc::GetPrivilegeName(grant.privilege()), " on ",
      grant.table_pattern().empty() ? "any pattern" : QuoteName(grant.table_pattern()));
  std::string action = "revoke certificate " + QuoteName(request.revoke_serial_number());
  if (request.has_grant())
    action = absl::StrCat("grant ", privilege, " to ", QuoteName(grant.user_name()));
  if (request.has_revoke())
    action = absl::StrCat("revoke ", privilege, " from ", QuoteName(grant.user_name()));
  return absl::StrFormat("%s (request %016x)", action, request.request_id());
}

}  // namespace nyala::master
