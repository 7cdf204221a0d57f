// What a master tells operators: the verdict, the pages, the metrics and proto/activity.proto.
#pragma once

#include "base/http_message.h"
#include "diagnosis/health_summary.h"
#include "master/leader.h"
#include "master/status/activity_surveyor.h"
#include "master/status/copy_progress.h"
#include "master/status/master_monitor.h"
#include "master/status/verdict_fetcher.h"

namespace nyala::master {

class StatusService {
 public:
  StatusService(MasterContext& context, const std::optional<Leader>& leader,
                rpc::RpcServer& rpc_server);

  void RunTick();

  // Returns false, without a call of `respond`, if the path is not that of a status page.
  bool ServePage(const HttpRequest& request, HttpResponder& respond);

  // Empty unless this master leads, so that a sum over the masters is right.
  MetricValues GetLeaderMetrics() const;

  ActivitySurveyor& surveyor() { return surveyor_; }

 private:
  void GetVerdict(VerdictFetcher::Callback on_done);

  MasterContext& context_;
  const std::optional<Leader>& leader_;
  MasterMonitor master_monitor_{context_};
  ActivitySurveyor surveyor_{context_};
  VerdictFetcher verdict_fetcher_{context_};
  CopyProgress copy_progress_;
  Duration next_progress_time_{};
};

}  // namespace nyala::master
