#include "master/purge/purge_service.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "absl/strings/str_cat.h"
#include "master/audit_log.h"
#include "master/ddl/ddl_validation.h"

namespace nyala::master {
namespace {

// A purge is abandoned after this long without a request.
constexpr Duration kPurgeLifetime = 15s;
// Each one polls every tablet server. Further requests wait in their clients.
constexpr size_t kMaxRunningPurgeCount = 8;

}  // namespace

void PurgeService::HandlePurgeTable(const proto::PurgeTableRequest& request,
                                    rpc::ServerCall& call) {
  proto::PurgeTableResponse response;
  const std::pair key(request.table_id(), request.request_id());
  if (!purges_.contains(key)) {
    const TableId table_id(request.table_id());
    const Table* table = context_.catalog.FindVisibleTable(table_id);
    if (table == nullptr) return call.RespondWithError(MakeTableNotFoundError(table_id));
    const size_t running_count = std::ranges::count_if(
        purges_, [](const auto& entry) { return !entry.second.driver->outcome(); });
    if (running_count >= kMaxRunningPurgeCount) {
      response.set_remaining_work("it waits for other purges");
      return call.Respond(response);
    }
    // The AuditLog would record every poll of two concurrent purges.
    LogAction(context_.runtime.logger, call,
              absl::StrCat("purge table ", QuoteName(table->info.name()),
                           request.forgets_deleted_keys() ? " and forget its deleted keys" : ""));
    purges_[key].driver = std::make_unique<PurgeDriver>(context_, request);
    context_.request_step();
  }
  Purge& purge = purges_[key];
  purge.expiry_time = context_.view.running_time() + kPurgeLifetime;
  const std::optional<absl::Status>& outcome = purge.driver->outcome();
  if (outcome && !outcome->ok()) return call.RespondWithError(*outcome);
  response.set_timestamp(purge.driver->timestamp());
  if (!outcome) response.set_remaining_work(purge.driver->DescribeRemainingWork());
  call.Respond(response);
}

void PurgeService::RunStep() {
  std::erase_if(purges_, [this](const auto& entry) {
    return entry.second.expiry_time < context_.view.running_time();
  });
  for (auto& [key, purge] : purges_) purge.driver->RunStep();
}

}  // namespace nyala::master
