#include "master/status/activity_surveyor.h"

#include <algorithm>
#include <utility>

#include "absl/strings/str_format.h"
#include "diagnosis/activity.h"

namespace nyala::master {
namespace {

constexpr size_t kMaxConcurrentCallCount = 32;
constexpr int kMaxRunningSurveyCount = 16;
constexpr uint32_t kListedEntryCount = 20;
constexpr Duration kMinReuseDuration = 500ms;
constexpr Duration kReuseDurationPerServer = 5ms;
constexpr Duration kRemovalDelay = 30s;

// Sends one request to many servers, a few at a time.
template <typename Request, typename Response>
struct Broadcast : std::enable_shared_from_this<Broadcast<Request, Response>> {
  Broadcast(const MasterContext& context, proto::Method method, Request request,
            std::vector<ServerId> server_ids)
      : context(context),
        method(method),
        request(std::move(request)),
        server_ids(std::move(server_ids)) {}

  void SendRequests() {
    for (; sent_count < server_ids.size() && running_count < kMaxConcurrentCallCount;
         ++running_count) {
      const ServerId server_id = server_ids[sent_count++];
      context.CallTabletServer<Response>(server_id, method, request,
                                         [self = this->shared_from_this(), server_id](auto reply) {
                                           --self->running_count;
                                           if (reply.ok()) {
                                             self->answered_ids.push_back(server_id);
                                             self->responses.push_back(std::move(reply->message));
                                           }
                                           self->SendRequests();
                                         });
    }
    if (running_count == 0) on_done(*this);
  }

  const MasterContext& context;
  const proto::Method method;
  const Request request;
  const std::vector<ServerId> server_ids;
  absl::AnyInvocable<void(const Broadcast&)> on_done;
  size_t sent_count = 0;
  size_t running_count = 0;
  std::vector<ServerId> answered_ids;
  std::vector<Response> responses;  // Of `answered_ids`.
};

void AddNames(const MasterContext& context, proto::GetActivityResponse& activity) {
  const auto get_table_name = [&](uint64_t table_id) {
    const proto::TableInfo* table = context.catalog.FindLastTableInfo(TableId(table_id));
    return table != nullptr ? table->name() : "";
  };
  for (proto::ScanActivity& scan : *activity.mutable_scans()) {
    scan.set_table_name(get_table_name(scan.table_id()));
  }
  for (auto* usages : {activity.mutable_tables(), activity.mutable_tablets()}) {
    for (proto::Usage& usage : *usages) usage.set_name(get_table_name(usage.table_id()));
  }
  for (proto::Usage& usage : *activity.mutable_servers()) {
    usage.set_name(context.GetServerName(ServerId(usage.id())));
  }
}

}  // namespace

void ActivitySurveyor::GetSurvey(const SurveyScope& scope, Duration timeout, Callback on_done) {
  const MonotonicTime now = context_.runtime.clock.GetMonotonicTime();
  Entry& entry = entries_[scope];
  const auto is_running = [](const auto& other) { return other.second.is_running; };
  if (!entry.is_running &&
      ((entry.survey && now < entry.refresh_time) ||
       std::ranges::count_if(entries_, is_running) >= kMaxRunningSurveyCount)) {
    return NotifyWaiter(scope, on_done);
  }
  const auto waiter = entry.waiters.emplace_back(std::make_shared<Callback>(std::move(on_done)));
  context_.runtime.executor.ScheduleTimer(now + timeout,
                                          [this, scope, waiter] { NotifyWaiter(scope, *waiter); });
  if (!std::exchange(entry.is_running, true)) StartSurvey(scope);
}

void ActivitySurveyor::NotifyWaiter(const SurveyScope& scope, Callback& waiter) const {
  if (!waiter) return;
  const std::optional<Survey>& survey = entries_.at(scope).survey;
  std::exchange(waiter, nullptr)(survey ? &*survey : nullptr);
}

std::vector<ServerId> ActivitySurveyor::ListLiveServers(const SurveyScope& scope) const {
  const Tablet* tablet =
      scope.tablet_id ? context_.catalog.tablets().Find(scope.tablet_id) : nullptr;
  const ReplicaLoad::TableLoad& table_load = context_.catalog.load().GetTableLoad(scope.table_id);
  const auto is_in_scope = [&](ServerId server_id) {
    if (scope.server_id) return server_id == scope.server_id;
    if (tablet != nullptr) return tablet->configuration.FindMember(server_id) != nullptr;
    return !scope.table_id || table_load.contains(server_id);
  };
  std::vector<ServerId> server_ids;
  for (const auto& [server_id, server] : context_.view.servers()) {
    if (server.IsLive() && is_in_scope(server_id)) server_ids.push_back(server_id);
  }
  return server_ids;
}

size_t ActivitySurveyor::CountUnreportedTablets(
    const SurveyScope& scope, const std::vector<proto::GetActivityResponse>& responses) const {
  const auto& tables = context_.catalog.tables();
  const auto table = tables.find(scope.table_id);
  if (scope.server_id || scope.tablet_id || (scope.table_id && table == tables.end())) return 0;
  size_t tablet_count =
      scope.table_id ? table->second.tablet_ids.size() : context_.catalog.tablets().size();
  for (const proto::GetActivityResponse& response : responses) {
    if (!response.has_counted_tablet_count()) return 0;
    tablet_count -= std::min<size_t>(tablet_count, response.counted_tablet_count());
  }
  return tablet_count;
}

void ActivitySurveyor::StartSurvey(const SurveyScope& scope) {
  using ActivityBroadcast = Broadcast<proto::GetActivityRequest, proto::GetActivityResponse>;
  proto::GetActivityRequest request;
  request.set_table_id(scope.table_id.value());
  request.set_tablet_id(scope.tablet_id.value());
  request.set_max_entry_count(kListedEntryCount);
  const auto broadcast = std::make_shared<ActivityBroadcast>(
      context_, proto::METHOD_GET_ACTIVITY, std::move(request), ListLiveServers(scope));
  const Clock& clock = context_.runtime.clock;
  broadcast->on_done = [this, scope, &clock,
                        start_time = clock.GetMonotonicTime()](const ActivityBroadcast& result) {
    Entry& entry = entries_.at(scope);
    Survey& survey = entry.survey.emplace(
        Survey{start_time, diagnosis::MergeActivity(result.responses, kListedEntryCount)});
    survey.total.set_unanswered_server_count(result.server_ids.size() - result.responses.size());
    survey.uncounted_tablet_count = CountUnreportedTablets(scope, result.responses);
    AddNames(context_, survey.total);
    for (size_t index = 0; scope.tablet_id && index < result.responses.size(); ++index) {
      survey.replicas[result.answered_ids[index]] = result.responses[index];
    }
    entry.is_running = false;
    entry.refresh_time =
        clock.GetMonotonicTime() +
        std::max(kMinReuseDuration, std::ssize(result.server_ids) * kReuseDurationPerServer);
    for (const auto& waiter : std::exchange(entry.waiters, {})) NotifyWaiter(scope, *waiter);
  };
  broadcast->SendRequests();
}

void ActivitySurveyor::HandleGetActivity(rpc::ServerCallPtr call) {
  const Duration timeout = context_.options.rpc_timeout;
  GetSurvey({}, timeout, [call = std::move(call)](const Survey* survey) {
    if (survey != nullptr) return call->Respond(survey->total);
    call->RespondWithError(absl::UnavailableError("the tablet servers have not answered yet"));
  });
}

// Every server learns of the cancellation, since any replica may get the scan's next request.
void ActivitySurveyor::HandleCancelScan(const proto::CancelScanRequest& request,
                                        rpc::ServerCallPtr call) const {
  using CancelBroadcast = Broadcast<proto::CancelScanRequest, proto::CancelScanResponse>;
  const auto broadcast = std::make_shared<CancelBroadcast>(context_, proto::METHOD_CANCEL_SCAN,
                                                           request, ListLiveServers({}));
  broadcast->on_done = [call = std::move(call)](const CancelBroadcast& result) {
    // The client repeats the call, which then finds a relay, or a server that is no longer live.
    if (result.responses.size() < result.server_ids.size()) {
      return call->RespondWithError(absl::UnavailableError(
          absl::StrFormat("%d live tablet servers have not learned of the cancellation",
                          result.server_ids.size() - result.responses.size())));
    }
    const auto known = std::ranges::find_if(result.responses, &proto::CancelScanResponse::is_known);
    if (known != result.responses.end()) return call->Respond(*known);
    call->RespondWithError(absl::NotFoundError(absl::StrFormat(
        "no tablet server knows scan %016x; `nyala cluster activity` lists the running scans",
        result.request.scan_id())));
  };
  broadcast->SendRequests();
}

void ActivitySurveyor::RemoveOldSurveys() {
  const MonotonicTime now = context_.runtime.clock.GetMonotonicTime();
  std::erase_if(entries_, [&](const auto& entry) {
    return !entry.second.is_running && entry.second.refresh_time + kRemovalDelay < now;
  });
}

}  // namespace nyala::master
