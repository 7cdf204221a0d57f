#include "nyala_store.h"

#include <algorithm>
#include <map>
#include <mutex>
#include <thread>
#include <utility>
#include <vector>

#include "base/check.h"
#include "nyala/client.h"

namespace nyala::bench {
namespace {

constexpr Duration kSetupTimeout = 20min;

Duration ToDuration(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

DataType ToDataType(ColumnType type) {
  constexpr std::array kKinds = {TypeKind::kInt32,     TypeKind::kInt64,  TypeKind::kFloat64,
                                 TypeKind::kTimestamp, TypeKind::kString, TypeKind::kBinary};
  return {.kind = kKinds[static_cast<size_t>(type)]};
}

PrimaryKey GetPrimaryKey(const TableModel& model, const BatchView& keys, size_t row_index) {
  if (model.spec().kind == TableKind::kShipments) {
    return {std::string(keys.columns[0].GetBytes(row_index))};
  }
  return {keys.columns[0].GetValue<int64_t>(row_index),
          keys.columns[1].GetValue<int64_t>(row_index)};
}

absl::StatusOr<RowBuffer> ToRowBuffer(const TableModel& model, const std::optional<Row>& row) {
  RowBuffer buffer(model.columns().size());
  if (!row) return buffer;
  buffer.row_count = 1;
  for (size_t index = 0; index < buffer.columns.size(); ++index) {
    NYALA_ASSIGN_OR_RETURN(
        const std::string bytes,
        schema::EncodeCell(ToDataType(model.columns()[index].type), row->at(index)));
    buffer.columns[index].AppendBytes(bytes);
  }
  return buffer;
}

Range MakeBoundedRange(uint32_t range_index) {
  return {.lower = {TableModel::GetRangeStart(range_index)},
          .upper = {TableModel::GetRangeStart(range_index + 1)}};
}

class NyalaTableClient : public TableClient {
 public:
  NyalaTableClient(const TableModel& model, const Table& table, ClientRole role, Duration timeout)
      : model_(model), table_(table), writer_(table), role_(role), timeout_(timeout) {}

  void Write(WriteKind kind, RowBuffer rows, WriteCallback callback) override {
    static constexpr std::array kOperations = {Operation::kUpsert, Operation::kUpdate,
                                               Operation::kDelete};
    const auto owner = std::make_shared<RowBuffer>(std::move(rows));
    std::vector<ColumnBuffers> columns;
    for (size_t index = 0; index < owner->columns.size(); ++index) {
      const ColumnSpec& spec = model_.columns()[index];
      const ColumnBuffer& buffer = owner->columns[index];
      columns.push_back({spec.name, ToDataType(spec.type), buffer.data.data(),
                         GetValueSize(spec.type) == 0 ? buffer.offsets.data() : nullptr});
    }
    const Operation operation = kOperations[static_cast<size_t>(kind)];
    RowBatch batch = RowBatch::WrapColumns(owner->row_count, columns, owner);
    // One thread runs all small clients, so the back pressure of one Writer would delay them all.
    Future<WriteResult> future = role_ == ClientRole::kSmallClient
                                     ? table_.WriteAsync(operation, std::move(batch), timeout_)
                                     : writer_.WriteAsync(operation, std::move(batch), timeout_);
    future.OnReady([callback = std::move(callback)](const WriteResult& result) {
      if (result.status.ok()) return callback(result.timestamp);
      callback(result.status);
    });
  }

  void Get(RowBuffer key, GetCallback callback) override {
    table_.GetManyAsync({GetPrimaryKey(model_, key.GetView(), 0)}, timeout_)
        .OnReady([this, callback = std::move(callback)](const absl::StatusOr<GetResult>& result) {
          if (!result.ok()) return callback(result.status());
          const absl::StatusOr<RowBuffer> row = ToRowBuffer(model_, result->rows.at(0));
          if (!row.ok()) return callback(row.status());
          callback(row->GetView());
        });
  }

  absl::StatusOr<uint64_t> Scan(
      const ScanRequest& request,
      const std::function<void(const BatchView&)>& consume_batch) override {
    ScanOptions options{.timestamp = request.timestamp, .timeout = timeout_};
    if (request.replicas == "follower") options.replicas = ScanReplicas::kFollower;
    if (request.replicas == "any") options.replicas = ScanReplicas::kAny;
    options.columns.emplace();
    for (size_t index = 0; index < request.column_count; ++index) {
      options.columns->push_back(model_.columns()[index].name);
    }
    if (request.min_event_time) {
      options.filters.push_back(
          {"event_time", PredicateKind::kGreaterOrEqual, {*request.min_event_time}});
    }
    if (request.max_value) {
      options.filters.push_back({"value", PredicateKind::kLess, {*request.max_value}});
    }
    NYALA_ASSIGN_OR_RETURN(const Scanner scanner, table_.OpenScan(std::move(options)));
    while (true) {
      NYALA_ASSIGN_OR_RETURN(const std::optional<ColumnBatch> batch, scanner.ReadBatch());
      if (!batch) return scanner.GetTimestamp();
      BatchView view{.row_count = batch->row_count()};
      for (const schema::ColumnData& column : batch->columns()) {
        view.columns.push_back(
            {column.values.data(), reinterpret_cast<const int32_t*>(column.offsets.data())});
      }
      consume_batch(view);
    }
  }

  absl::Status DropRange(uint32_t range_index) override {
    TableAlteration alteration{.drop_ranges = {MakeBoundedRange(range_index)}};
    if (model_.is_rolling()) {
      alteration.add_ranges = {MakeBoundedRange(range_index + model_.spec().time_ranges)};
    } else if (range_index == 0) {
      alteration.drop_ranges[0].lower = {};
    }
    return table_.Alter(std::move(alteration), timeout_);
  }

  absl::StatusOr<std::vector<RowLocation>> LocateRows(RowBuffer keys) override {
    if (tablets_.empty()) {
      NYALA_ASSIGN_OR_RETURN(tablets_, table_.ListTablets(kSetupTimeout));
    }
    const TableDescriptionRef table = table_.GetDescription();
    const BatchView view = keys.GetView();
    std::vector<RowLocation> locations;
    std::string partition_key;
    for (size_t row_index = 0; row_index < view.row_count; ++row_index) {
      NYALA_ASSIGN_OR_RETURN(
          const std::string key,
          schema::EncodeKey(*table->schema, GetPrimaryKey(model_, view, row_index)));
      table->partition_schema.ComputePartitionKey(*table->schema, key, partition_key);
      const auto next = std::ranges::partition_point(tablets_, [&](const TabletLocation& tablet) {
        if (tablet.key_start.empty() || !tablet.partition.Contains(partition_key)) {
          return tablet.partition.lower <= partition_key;
        }
        return schema::EncodeKey(*table->schema, tablet.key_start).value_or("") <= key;
      });
      if (next == tablets_.begin()) {
        return absl::NotFoundError(absl::StrCat("no tablet of ", table->name, " covers a key"));
      }
      const TabletLocation& tablet = *std::prev(next);
      locations.push_back(
          {absl::StrCat(tablet.tablet_id), tablet.leader_address, tablet.voter_addresses});
    }
    return locations;
  }

  void ForgetLocations() override { tablets_ = std::vector<TabletLocation>(); }

 private:
  const TableModel& model_;
  Table table_;
  Writer writer_;
  ClientRole role_;
  Duration timeout_;
  std::vector<TabletLocation> tablets_;
};

class NyalaStore : public Store {
 public:
  NyalaStore(const Workload& workload, std::string masters, std::string certificate_directory)
      : masters_(std::move(masters)),
        certificate_directory_(std::move(certificate_directory)),
        timeout_(ToDuration(workload.request_timeout)),
        loops_per_role_(std::max(std::thread::hardware_concurrency() / 8, 1U)) {}

  absl::Status CreateTable(const TableModel& model) override {
    const TableSpec& spec = model.spec();
    TableDefinition definition{.name = spec.name,
                               .history_retention = ToDuration(spec.history_retention),
                               .auto_split = spec.auto_split};
    for (const ColumnSpec& column : model.columns()) {
      definition.columns.push_back({column.name, ToDataType(column.type), /*is_nullable=*/false});
      if (definition.primary_key.size() < model.key_column_count()) {
        definition.primary_key.push_back(column.name);
      }
    }
    if (spec.hash_buckets > 1) {
      definition.hash_columns = {definition.primary_key[0]};
      definition.hash_bucket_count = spec.hash_buckets;
    }
    if (spec.kind == TableKind::kEvents) definition.range_columns = {"event_time"};
    if (spec.key_ranges > 1) definition.range_columns = {"shipment_id"};
    if (spec.version_column) definition.version_column = "version";
    if (model.is_rolling()) {
      for (uint32_t index = 0; index < spec.time_ranges; ++index) {
        definition.ranges.push_back(MakeBoundedRange(index));
      }
    } else {
      for (const int64_t split : model.GetRangeSplits()) definition.range_splits.push_back({split});
      for (const std::string& split : model.GetKeySplits()) {
        definition.range_splits.push_back({split});
      }
    }
    NYALA_ASSIGN_OR_RETURN(
        const Client client,
        Client::Connect({.masters = masters_, .certificate_directory = certificate_directory_}));
    return client.CreateTable(std::move(definition), kSetupTimeout).status();
  }

  absl::StatusOr<std::unique_ptr<TableClient>> OpenTable(const TableModel& model,
                                                         ClientRole role) override {
    NYALA_ASSIGN_OR_RETURN(const Client client, ConnectClient(role));
    NYALA_ASSIGN_OR_RETURN(const Table table, client.OpenTable(model.spec().name, kSetupTimeout));
    return std::make_unique<NyalaTableClient>(model, table, role, timeout_);
  }

  std::map<std::string, int64_t> GetClientCounters(ClientRole role) override {
    const std::scoped_lock lock(mutex_);
    std::map<std::string, int64_t> counters = {{"request_count", 0}, {"master_lookup_count", 0}};
    for (const Client& client : groups_[role].clients) {
      std::map<std::string, int64_t> metrics = client.GetMetrics();
      counters["request_count"] += metrics["tserver_requests_total"];
      counters["master_lookup_count"] += metrics["location_lookups_total"];
    }
    return counters;
  }

 private:
  // Roles do not share threads, so a scan or a large batch never delays a point read here.
  struct ClientGroup {
    std::vector<std::shared_ptr<ClientLoop>> loops;
    std::vector<Client> clients;
  };

  absl::StatusOr<Client> ConnectClient(ClientRole role) {
    const std::scoped_lock lock(mutex_);
    ClientGroup& group = groups_[role];
    if (group.loops.size() < loops_per_role_) {
      NYALA_ASSIGN_OR_RETURN(auto loop, StartTlsClientLoop(certificate_directory_));
      group.loops.push_back(std::move(loop));
    }
    NYALA_ASSIGN_OR_RETURN(
        Client client,
        Client::Connect(
            {.masters = masters_, .loop = group.loops[group.clients.size() % group.loops.size()]}));
    // It has no counters in the result, and closes its connections with its table.
    if (role == ClientRole::kOccasionalReader) return client;
    return group.clients.emplace_back(std::move(client));
  }

  std::string masters_;
  std::string certificate_directory_;
  Duration timeout_;
  size_t loops_per_role_;
  std::mutex mutex_;
  std::map<ClientRole, ClientGroup> groups_;
};

}  // namespace

std::unique_ptr<Store> MakeNyalaStore(const Workload& workload, std::string masters,
                                      std::string certificate_directory) {
  return std::make_unique<NyalaStore>(workload, std::move(masters),
                                      std::move(certificate_directory));
}

}  // namespace nyala::bench
