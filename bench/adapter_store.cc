#include "adapter_store.h"

#include <array>
#include <condition_variable>
#include <cstdio>
#include <deque>
#include <mutex>
#include <thread>
#include <utility>

#include <nlohmann/json.hpp>

#include "base/check.h"

namespace nyala::bench {

NLOHMANN_JSON_SERIALIZE_ENUM(ColumnType, {{ColumnType::kInt32, "int32"},
                                          {ColumnType::kInt64, "int64"},
                                          {ColumnType::kFloat64, "float64"},
                                          {ColumnType::kTimestamp, "timestamp"},
                                          {ColumnType::kString, "string"},
                                          {ColumnType::kBinary, "binary"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ColumnSpec, name, type)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RowLocation, tablet_id, leader_address, replica_addresses)

namespace {

using nlohmann::json;

constexpr int kProtocolVersion = 1;
constexpr size_t kMaxQueuedFrameCount = 16;
constexpr std::array kWriteMethods = {"upsert", "update", "delete"};

struct Frame {
  absl::Status GetStatus() const {
    if (!header.contains("error")) return absl::OkStatus();
    return absl::UnavailableError(header.at("error").get<std::string>());
  }

  bool IsPartial() const { return header.value("is_partial", false); }

  json header;
  std::string body;
};

size_t AlignSize(size_t size) { return (size + 3) / 4 * 4; }

Frame EncodeRows(const TableModel& model, json header, const RowBuffer& rows) {
  Frame frame{std::move(header)};
  frame.header["row_count"] = rows.row_count;
  frame.header["column_count"] = rows.columns.size();
  for (size_t index = 0; index < rows.columns.size(); ++index) {
    const ColumnBuffer& column = rows.columns[index];
    if (GetValueSize(model.columns()[index].type) == 0) {
      frame.body.append(reinterpret_cast<const char*>(column.offsets.data()),
                        column.offsets.size() * sizeof(int32_t));
    }
    frame.body.append(column.data);
    frame.body.resize(AlignSize(frame.body.size()));
  }
  return frame;
}

BatchView DecodeRows(const TableModel& model, const Frame& frame) {
  BatchView view{.row_count = frame.header.at("row_count")};
  size_t position = 0;
  const auto take_bytes = [&](size_t size) {
    NYALA_CHECK(position + size <= frame.body.size(), "the adapter sent a truncated batch");
    return frame.body.data() + std::exchange(position, AlignSize(position + size));
  };
  for (size_t index = 0; index < frame.header.at("column_count"); ++index) {
    ColumnView& column = view.columns.emplace_back();
    size_t data_size = view.row_count * GetValueSize(model.columns().at(index).type);
    if (GetValueSize(model.columns()[index].type) == 0) {
      column.offsets =
          reinterpret_cast<const int32_t*>(take_bytes((view.row_count + 1) * sizeof(int32_t)));
      data_size = column.offsets[view.row_count];
    }
    column.data = take_bytes(data_size);
  }
  return view;
}

// Matches responses to requests. If the adapter exits, every request fails.
class AdapterChannel {
 public:
  using Handler = std::function<void(Frame)>;

  AdapterChannel(int request_descriptor, int response_descriptor)
      : requests_(fdopen(request_descriptor, "w")), responses_(fdopen(response_descriptor, "r")) {
    NYALA_CHECK(requests_ != nullptr && responses_ != nullptr, "an adapter descriptor is not open");
    reader_ = std::jthread([this] { ReadResponses(); });
  }

  // The adapter exits at the end of its input, which ends the reader.
  ~AdapterChannel() { std::fclose(requests_); }

  void Send(Frame request, Handler handler) {
    {
      std::unique_lock lock(handler_mutex_);
      if (is_closed_) {
        lock.unlock();
        return handler(MakeClosedFrame());
      }
      request.header["id"] = ++last_id_;
      handlers_.emplace(last_id_, std::move(handler));
    }
    const std::string header = request.header.dump();
    const std::array sizes = {static_cast<uint32_t>(header.size()),
                              static_cast<uint32_t>(request.body.size())};
    const std::scoped_lock lock(request_mutex_);
    std::fwrite(sizes.data(), sizeof(sizes), 1, requests_);
    std::fwrite(header.data(), 1, header.size(), requests_);
    std::fwrite(request.body.data(), 1, request.body.size(), requests_);
    std::fflush(requests_);
  }

  // Passes partial responses to `consume_partial` on the calling thread, and returns the last.
  absl::StatusOr<json> Call(Frame request, const Handler& consume_partial = nullptr) {
    std::mutex mutex;
    std::condition_variable changed;
    std::deque<Frame> queue;
    Send(std::move(request), [&](Frame response) {
      std::unique_lock lock(mutex);
      changed.wait(lock, [&] { return queue.size() < kMaxQueuedFrameCount; });
      queue.push_back(std::move(response));
      changed.notify_all();
    });
    while (true) {
      std::unique_lock lock(mutex);
      changed.wait(lock, [&] { return !queue.empty(); });
      Frame response = std::move(queue.front());
      queue.pop_front();
      changed.notify_all();
      lock.unlock();
      NYALA_RETURN_IF_ERROR(response.GetStatus());
      if (!response.IsPartial()) return std::move(response.header);
      consume_partial(std::move(response));
    }
  }

 private:
  static Frame MakeClosedFrame() { return {{{"error", "the adapter process exited"}}}; }

  bool ReadBytes(size_t size, std::string& bytes) {
    bytes.resize(size);
    return std::fread(bytes.data(), 1, size, responses_) == size;
  }

  void ReadResponses() {
    std::array<uint32_t, 2> sizes;
    std::string header;
    Frame response;
    while (std::fread(sizes.data(), sizeof(sizes), 1, responses_) == 1 &&
           ReadBytes(sizes[0], header) && ReadBytes(sizes[1], response.body)) {
      response.header = json::parse(header);
      const uint64_t id = response.header.at("id");
      std::unique_lock lock(handler_mutex_);
      const Handler handler =
          response.IsPartial() ? handlers_.at(id) : std::move(handlers_.extract(id).mapped());
      lock.unlock();
      handler(std::exchange(response, {}));
    }
    std::unique_lock lock(handler_mutex_);
    is_closed_ = true;
    const auto handlers = std::exchange(handlers_, {});
    lock.unlock();
    for (const auto& [id, handler] : handlers) handler(MakeClosedFrame());
  }

  std::FILE* requests_;
  std::FILE* responses_;
  std::mutex request_mutex_;
  std::mutex handler_mutex_;
  std::map<uint64_t, Handler> handlers_;
  uint64_t last_id_ = 0;
  bool is_closed_ = false;
  std::jthread reader_;
};

class AdapterTableClient : public TableClient {
 public:
  AdapterTableClient(AdapterChannel& channel, const TableModel& model, uint64_t client_id)
      : channel_(channel), model_(model), client_id_(client_id) {}

  void Write(WriteKind kind, RowBuffer rows, WriteCallback callback) override {
    channel_.Send(EncodeRows(model_, MakeHeader(kWriteMethods[static_cast<size_t>(kind)]), rows),
                  [callback = std::move(callback)](const Frame& response) {
                    if (absl::Status status = response.GetStatus(); !status.ok())
                      return callback(status);
                    callback(response.header.at("timestamp").get<uint64_t>());
                  });
  }

  void Get(RowBuffer key, GetCallback callback) override {
    channel_.Send(EncodeRows(model_, MakeHeader("get"), key),
                  [this, callback = std::move(callback)](const Frame& response) {
                    if (absl::Status status = response.GetStatus(); !status.ok())
                      return callback(status);
                    callback(DecodeRows(model_, response));
                  });
  }

  absl::StatusOr<uint64_t> Scan(
      const ScanRequest& request,
      const std::function<void(const BatchView&)>& consume_batch) override {
    json header = MakeHeader("scan");
    header["column_count"] = request.column_count;
    if (request.min_event_time) header["min_event_time"] = *request.min_event_time;
    if (request.max_value) header["max_value"] = *request.max_value;
    if (request.timestamp) header["timestamp"] = *request.timestamp;
    NYALA_ASSIGN_OR_RETURN(const json response, channel_.Call({header}, [&](const Frame& batch) {
      consume_batch(DecodeRows(model_, batch));
    }));
    return response.at("timestamp").get<uint64_t>();
  }

  absl::Status DropRange(uint32_t range_index) override {
    const std::vector<int64_t> splits = model_.GetRangeSplits();
    json header = MakeHeader("drop_range");
    header["upper"] = splits[range_index];
    if (range_index > 0) header["lower"] = splits[range_index - 1];
    return channel_.Call({header}).status();
  }

  absl::StatusOr<std::vector<RowLocation>> LocateRows(RowBuffer keys) override {
    NYALA_ASSIGN_OR_RETURN(const json response,
                           channel_.Call(EncodeRows(model_, MakeHeader("locate"), keys)));
    return response.at("locations").get<std::vector<RowLocation>>();
  }

 private:
  json MakeHeader(std::string_view method) const {
    return {{"method", method}, {"client_id", client_id_}};
  }

  AdapterChannel& channel_;
  const TableModel& model_;
  uint64_t client_id_;
};

class AdapterStore : public Store {
 public:
  AdapterStore(const Workload& workload, int request_descriptor, int response_descriptor)
      : request_timeout_(workload.request_timeout),
        channel_(request_descriptor, response_descriptor) {}

  absl::Status CreateTable(const TableModel& model) override {
    if (model.is_rolling() || model.spec().key_ranges > 1 || model.spec().version_column) {
      return absl::UnimplementedError(absl::StrCat(
          "table ", model.spec().name,
          ": an adapter supports neither range_duration, key_ranges nor version_column"));
    }
    return channel_
        .Call({{{"method", "create_table"},
                {"protocol_version", kProtocolVersion},
                {"table", model.spec().name},
                {"columns", model.columns()},
                {"key_column_count", model.key_column_count()},
                {"hash_buckets", model.spec().hash_buckets},
                {"range_splits", model.GetRangeSplits()},
                {"history_retention", model.spec().history_retention}}})
        .status();
  }

  absl::StatusOr<std::unique_ptr<TableClient>> OpenTable(const TableModel& model,
                                                         ClientRole role) override {
    NYALA_ASSIGN_OR_RETURN(const json response,
                           channel_.Call({{{"method", "open_table"},
                                           {"protocol_version", kProtocolVersion},
                                           {"table", model.spec().name},
                                           {"is_ordered", role != ClientRole::kAppendWriter},
                                           {"request_timeout", request_timeout_}}}));
    return std::make_unique<AdapterTableClient>(channel_, model, response.at("client_id"));
  }

  std::map<std::string, int64_t> GetClientCounters(ClientRole /*role*/) override { return {}; }

 private:
  double request_timeout_;
  AdapterChannel channel_;
};

}  // namespace

std::unique_ptr<Store> MakeAdapterStore(const Workload& workload, int request_descriptor,
                                        int response_descriptor) {
  return std::make_unique<AdapterStore>(workload, request_descriptor, response_descriptor);
}

}  // namespace nyala::bench
