// The small clients of one process, which make checked point reads and single-row writes. Idle and
// new clients only read.
#pragma once

#include <cstdint>
#include <future>
#include <memory>
#include <vector>

#include "generator/key_distribution.h"
#include "generator/random.h"
#include "generator/run_context.h"

namespace nyala::bench {

class SmallClients : public TrafficSource {
 public:
  // Call after the table's writers have added their ledgers. Reads go to the keys of the owners in
  // this process, since only their acknowledgements are known here.
  static absl::StatusOr<std::unique_ptr<SmallClients>> Connect(RunContext& context);

  explicit SmallClients(RunContext& context);

  void Run() override;

 private:
  struct Client {
    uint32_t owner;
    std::unique_ptr<TableClient> table_client;
  };

  struct KeySource {
    uint32_t owner;
    KeyDistribution keys;
    double cumulative_weight;
  };

  RowId DrawReadKey();
  void SendRead(TableClient& client, RowId id, RequestKind kind, double start_time,
                PendingCounter& pending);
  void SendRequest(double start_time);
  void StartNewClient(double start_time);
  void SendWrite(Client& client, double start_time);

  RunContext& context_;
  TableState& table_;
  Random random_;
  std::vector<KeySource> key_sources_;
  PendingCounter pending_;
  std::vector<Client> clients_;
  std::vector<std::unique_ptr<TableClient>> idle_clients_;
  std::vector<std::future<void>> new_client_threads_;
};

}  // namespace nyala::bench
