// The calls that the parts of this directory make to either cluster. Each callback runs in a task
// of the core.
#pragma once

#include <memory>
#include <string>
#include <type_traits>
#include <utility>
#include <vector>

#include "absl/functional/any_invocable.h"
#include "client/client_core.h"
#include "proto/master.pb.h"
#include "standby/standby_options.h"

namespace nyala::standby {

using client::ClientCore;
using client::ResultCallback;
using client::StatusCallback;
using client::TableHandleRef;

// A core, and the one table that it has opened.
struct TableClient {
  TableClient(const Runtime& runtime, client::CoreOptions options)
      : runtime(runtime), core(runtime, std::move(options)) {}

  const Runtime& runtime;
  ClientCore core;
  TableHandleRef table;
};

void FetchClusterStatus(TableClient& client, Duration timeout,
                        ResultCallback<proto::GetClusterStatusResponse> on_done);

// The addresses that the source has reported last, and those that the operator has given.
std::vector<std::string> ListSourceMasters(const proto::StandbyState& state);

// Fails if the source has lost history since the last call with `progress`, which gets the
// response. Otherwise a later call fails if the source loses what it has answered so far.
void AdvanceSourceCounter(TableClient& source, const proto::StandbyState& state,
                          proto::StandbyProgress& progress, Duration timeout,
                          StatusCallback on_done);

// Fails unless the masters are those of the cluster in `state`.
void OpenSourceTable(TableClient& source, const proto::StandbyState& state, Duration timeout,
                     StatusCallback on_done);

// Completes `request` with its IDs. Gives the table's latest version, which may be a later one.
void SendAlteration(TableClient& client, TableId table_id, proto::AlterTableRequest request,
                    Duration timeout, ResultCallback<proto::TableInfo> on_done);

// The snapshot has every write that was applied before this call, and none that begins after it.
void FetchSnapshotTimestamp(TableClient& client, Duration timeout,
                            ResultCallback<Timestamp> on_done);

// The failure of an operation that consists of callbacks. After the first one, none of them runs.
class FailureHandler {
 public:
  // `on_failure` runs inside Fail().
  explicit FailureHandler(StatusCallback on_failure) : on_failure_(std::move(on_failure)) {}

  bool has_failed() const { return !on_failure_; }

  void Fail(absl::Status status) {
    if (on_failure_) std::exchange(on_failure_, nullptr)(std::move(status));
  }

  // Returns a callback that passes a result's value, if it has one, to `on_success`.
  template <typename OnSuccess>
  auto Then(OnSuccess on_success) {
    return [this, on_success = std::move(on_success)](auto result) mutable {
      if (!has_failed()) this->PassResult(std::move(result), on_success);
    };
  }

 private:
  template <typename Result, typename OnSuccess>
  void PassResult(Result result, OnSuccess& on_success) {
    if constexpr (std::is_same_v<Result, absl::Status>) {
      result.ok() ? on_success() : Fail(std::move(result));
    } else {
      result.ok() ? on_success(*std::move(result)) : Fail(result.status());
    }
  }

  StatusCallback on_failure_;
};

}  // namespace nyala::standby
