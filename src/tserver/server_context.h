// What the tablets and the services of one tablet server share.
#pragma once

#include <memory>
#include <utility>

#include "proto/tserver.pb.h"
#include "replication/host.h"
#include "runtime/runtime.h"
#include "storage/storage_engine.h"
#include "tserver/activity/activity_service.h"
#include "tserver/activity/load_meter.h"
#include "tserver/changes/table_watches.h"
#include "tserver/memory_budget.h"
#include "tserver/suspect_list.h"
#include "tserver/table_metadata.h"
#include "tserver/tablet_directory.h"
#include "tserver/tablet_server_options.h"
#include "tserver/write/evaluation_pacer.h"
#include "tserver/write/lookup_indexer.h"
#include "tserver/write/merge_budget.h"
#include "tserver/write/row_reader.h"
#include "tserver/write/writer_registry.h"

namespace nyala::tserver {

struct ServerContext {
  ServerContext(const Runtime& server_runtime, TabletServerOptions server_options)
      : runtime(server_runtime),
        options(std::move(server_options)),
        tablets(runtime, options.election_hold_timeout),
        load_meter(runtime.clock, tablets, options.load_window_duration),
        merge_budget(2 * GetWriteBudgetBytes(options)),
        stalled_write_budget(2 * GetWriteBudgetBytes(options)),
        evaluation_pacer(runtime.executor),
        row_reader(runtime, options.max_bulk_lookup_task_count),
        applied_write_counter(runtime.metrics.GetMetric("tablet_writes_applied_total")),
        applied_row_counter(runtime.metrics.GetMetric("rows_applied_total")) {}

  replication::HybridClock& GetHybridClock() const { return host->GetHybridClock(); }

  // Zero for a server that has moved: the client needs its address rather than an election.
  ServerId GetSuspectServerId(const proto::RequestHeader& header) const {
    const ServerId server_id(header.suspect_server_id());
    const bool has_moved = !header.suspect_address().empty() &&
                           header.suspect_address() != host->GetServerAddress(server_id);
    return has_moved ? ServerId() : server_id;
  }

  const Runtime runtime;
  const TabletServerOptions options;
  replication::Host* host = nullptr;
  std::unique_ptr<storage::StorageEngine> storage;
  std::unique_ptr<ActivityService> activity;
  TableRegistry tables;
  WriterRegistry writers;
  TabletDirectory tablets;
  TableWatches watches{runtime, tablets};
  LoadMeter load_meter;
  const MergeBudget merge_budget;
  const MergeBudget stalled_write_budget;  // Of the proposals that have outlived their calls.
  EvaluationPacer evaluation_pacer;
  LookupIndexer lookup_indexer{runtime, tablets};
  RowReader row_reader;
  SuspectList suspects;
  Metric& applied_write_counter;
  Metric& applied_row_counter;
  bool is_stopping = false;  // The server is being destroyed, so no call is answered.
};

}  // namespace nyala::tserver
