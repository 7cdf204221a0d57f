// The masters' rules for standby tables and other read-only tables. See docs/standby.md.
#pragma once

#include "absl/status/status.h"
#include "master/master_context.h"
#include "proto/master.pb.h"
#include "rpc/rpc_server.h"

namespace nyala::master {

// Both fail if the table is read-only for the request.
absl::Status CheckAlterable(const proto::TableInfo& info, const proto::AlterTableRequest& request);
absl::Status CheckDroppable(const proto::TableInfo& info);

// Apply the request's standby state and read-only flag to `target`.
absl::Status PlanStandbyState(const proto::CreateTableRequest& request, proto::TableInfo& target);
absl::Status PlanStandbyState(const Catalog& catalog, const proto::AlterTableRequest& request,
                              proto::TableInfo& target);

void HandleReportStandbyProgress(const MasterContext& context,
                                 proto::ReportStandbyProgressRequest request,
                                 rpc::ServerCall& call);

// On the source of a standby.
void HandleAdvanceStandbyCounter(const MasterContext& context,
                                 const proto::AdvanceStandbyCounterRequest& request,
                                 rpc::ServerCallPtr call);

uint64_t ComputeStandbyLagMs(const proto::StandbyState& state, int64_t wall_time_nanos);

void DescribeStandbyTables(const MasterContext& context, proto::GetClusterStatusResponse& response);

}  // namespace nyala::master
