#include "simulation/cluster/name_reuse_workload.h"

#include <array>
#include <deque>
#include <utility>

namespace nyala::simulation {
namespace {

// The third is unused between rounds.
constexpr std::array<const char*, 3> kTableNames = {"names0", "names1", "names2"};

class NameReuseRound : public std::enable_shared_from_this<NameReuseRound> {
 public:
  NameReuseRound(ClientSession& writer, ClientSession& administrator,
                 client::StatusCallback on_done)
      : writer_(writer), administrator_(administrator), on_done_(std::move(on_done)) {
    if (exchanges_tables_) {
      for (const auto& [source, target] : {std::pair(0, 2), {1, 0}, {2, 1}}) {
        steps_.push_back({kTableNames[source], {.new_name = kTableNames[target]}});
      }
    } else if (context_.random().GenerateBool()) {
      steps_.push_back(
          {kTableNames[0],
           {.columns = {.rename_columns = {{"first", "second"}, {"second", "first"}}}}});
    } else {
      steps_.push_back(
          {kTableNames[0],
           {.columns = {.drop_columns = {"first"}, .add_columns = {MakeColumn("first")}}}});
    }
  }

  static Column MakeColumn(const char* name) { return {.name = name, .is_nullable = true}; }

  void Start() {
    writer_.core().OpenTable(kTableNames[0], kLongTimeout, Bind(&NameReuseRound::WriteFirstRow));
  }

 private:
  using HandleResult = absl::StatusOr<client::TableHandleRef>;

  struct Step {
    std::string table_name;
    TableAlteration alteration;
  };

  template <typename Argument>
  std::function<void(Argument)> Bind(void (NameReuseRound::*method)(Argument)) {
    return std::bind_front(method, shared_from_this());
  }

  void Fail(const std::string& message) { context_.ReportFailure("name reuse: " + message); }

  void WriteRow(void (NameReuseRound::*on_done)(const WriteResult&)) {
    RowBatch rows = RowBatchBuilder({"id", "first"}).AddRow({Value(key_), Value(key_)}).Finish();
    writer_.core().Write(client::PrepareWrite(*old_handle_, Operation::kUpsert, std::move(rows)),
                         writer_.GenerateTimeout(), Bind(on_done));
  }

  void WriteFirstRow(const HandleResult& handle) {
    if (!handle.ok()) return Fail(handle.status().ToString());
    old_handle_ = *handle;
    WriteRow(&NameReuseRound::OnFirstWrite);
  }

  void OnFirstWrite(const WriteResult& result) {
    if (!result.status.ok()) return on_done_(result.status);
    timestamp_ = result.timestamp;
    RunNextStep(absl::OkStatus());
  }

  void RunNextStep(const absl::Status& status) {
    if (!status.ok()) return Fail(status.ToString());
    if (!steps_.empty()) {
      administrator_.core().OpenTable(steps_.front().table_name, kLongTimeout,
                                      Bind(&NameReuseRound::AlterTable));
    } else if (exchanges_tables_) {
      WriteRow(&NameReuseRound::OnStaleWrite);
    } else {
      OpenScan(old_handle_);
    }
  }

  void AlterTable(const HandleResult& handle) {
    if (!handle.ok()) return Fail(handle.status().ToString());
    administrator_.core().AlterTable(**handle, steps_.front().alteration, kLongTimeout,
                                     Bind(&NameReuseRound::RunNextStep));
    steps_.pop_front();
  }

  void OnStaleWrite(const WriteResult& result) {
    if (result.status.ok()) return Fail("a write went to a table that has lost its handle's name");
    writer_.core().OpenTable(kTableNames[0], kLongTimeout, Bind(&NameReuseRound::OpenScan));
  }

  void OpenScan(const HandleResult& handle) {
    if (!handle.ok()) return Fail(handle.status().ToString());
    // Some scans pass microseconds instead of nanoseconds.
    ScanOptions options{.filters = {{"first", PredicateKind::kEqual, {key_}}},
                        .timestamp = timestamp_ / (context_.random().GenerateBool(10) ? 1000 : 1),
                        .timeout = writer_.GenerateTimeout()};
    writer_.core().OpenScan(**handle, std::move(options), Bind(&NameReuseRound::OnScanOpened));
  }

  void OnScanOpened(const absl::StatusOr<std::shared_ptr<client::ScanStream>>& stream) {
    if (!stream.ok()) return OnScanError(stream.status());
    stream_ = stream->get();
    writer_.AddObject(*stream);
    stream_->ReadBatch(Bind(&NameReuseRound::OnBatch));
  }

  void OnBatch(const absl::StatusOr<std::optional<ColumnBatch>>& batch) {
    writer_.RemoveObject(stream_);
    if (!batch.ok()) return OnScanError(batch.status());
    if (!batch->has_value() || (*batch)->row_count() != 1) return Fail("a scan lacks the row");
    on_done_(absl::OkStatus());
  }

  void OnScanError(const absl::Status& status) {
    if (absl::IsFailedPrecondition(status) || absl::IsOutOfRange(status)) {
      context_.CountEvent("refused_scans_of_reused_names");
    } else {
      writer_.CheckIsReadTimeout(status, "a scan of a reused name");
    }
    on_done_(status);
  }

  ClientSession& writer_;
  ClientSession& administrator_;
  client::StatusCallback on_done_;
  SimulationContext& context_ = writer_.context();
  const int64_t key_ = context_.GenerateToken();
  const bool exchanges_tables_ = context_.random().GenerateBool();
  std::deque<Step> steps_;
  client::TableHandleRef old_handle_;
  Timestamp timestamp_ = 0;
  client::ScanStream* stream_ = nullptr;  // Owned by `writer_`.
};

}  // namespace

std::vector<TableDefinition> DefineNameReuseTables(uint32_t replication_factor) {
  std::vector<TableDefinition> definitions;
  for (const char* name : {kTableNames[0], kTableNames[1]}) {
    definitions.push_back({.name = name,
                           .columns = {{.name = "id"},
                                       NameReuseRound::MakeColumn("first"),
                                       NameReuseRound::MakeColumn("second")},
                           .primary_key = {"id"},
                           .hash_columns = {"id"},
                           .hash_bucket_count = 2,
                           .replication_factor = replication_factor});
  }
  return definitions;
}

void RunNameReuseRound(ClientSession& writer, ClientSession& administrator,
                       client::StatusCallback on_done) {
  std::make_shared<NameReuseRound>(writer, administrator, std::move(on_done))->Start();
}

}  // namespace nyala::simulation
