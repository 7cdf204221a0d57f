// Logs each DDL and admin action with its caller. See docs/monitoring.md.
#pragma once

#include <string>

#include "base/callback_guard.h"
#include "master/catalog/catalog.h"
#include "proto/activity.pb.h"
#include "rpc/rpc_server.h"

namespace nyala::master {

// A name may hold any character, and must not end the line or the quotation.
std::string QuoteName(const std::string& name);

// Logs `action` before it has any effect, and once more if `call` is then refused.
void LogAction(Logger& logger, rpc::ServerCall& call, const std::string& action);

class AuditLog {
 public:
  AuditLog(Logger& logger, const Catalog& catalog) : logger_(logger), catalog_(catalog) {}

  // Ignores a request that changes nothing, and a caller's direct repetition of one that was not
  // refused, since clients poll and retry.
  template <typename Request>
  void RecordRequest(const Request& request, rpc::ServerCall& call) {
    if constexpr (requires { DescribeAction(request); })
      RecordAction(DescribeAction(request), call);
  }

 private:
  static std::string DescribeAction(const proto::CreateTableRequest& request);
  std::string DescribeAction(const proto::AlterTableRequest& request) const;
  static std::string DescribeAction(const proto::DropTableRequest& request);
  std::string DescribeAction(const proto::SplitTableRequest& request) const;
  static std::string DescribeAction(const proto::SetServerModeRequest& request);
  static std::string DescribeAction(const proto::ChangeMastersRequest& request);
  static std::string DescribeAction(const proto::RecoverTabletsRequest& request);
  static std::string DescribeAction(const proto::CancelScanRequest& request);
  static std::string DescribeAction(const proto::FinalizeUpgradeRequest& request);
  static std::string DescribeAction(const proto::ChangeAccessRequest& request);

  std::string DescribeTable(uint64_t table_id) const;
  void RecordAction(const std::string& action, rpc::ServerCall& call);

  Logger& logger_;
  const Catalog& catalog_;
  std::string last_line_;
  CallbackGuard guard_;
};

}  // namespace nyala::master
