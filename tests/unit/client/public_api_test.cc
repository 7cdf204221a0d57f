// The threaded API, against one master and one tablet server in this process, on loopback.
#include <unistd.h>

#include <array>
#include <atomic>
#include <filesystem>
#include <thread>

#include "absl/strings/str_cat.h"
#include "master/master.h"
#include "nyala/client.h"
#include "runtime/posix/posix_runtime.h"
#include "tserver/tablet_server.h"
#include "unit/client/test_rows.h"

namespace nyala::client {
namespace {

using absl::StatusCode;

template <typename Server>
class ServerThread {
 public:
  template <typename Options>
  explicit ServerThread(Options options)
      : server_(Server::Start(runtime_->GetRuntime(), std::move(options)).value()),
        address_(server_->GetAddress()),
        thread_([this] { runtime_->Run(); }) {}
  ServerThread(const ServerThread&) = delete;
  ServerThread& operator=(const ServerThread&) = delete;
  ~ServerThread() { runtime_->Stop(); }

  const std::string& address() const { return address_; }

 private:
  std::unique_ptr<posix::PosixRuntime> runtime_ = posix::PosixRuntime::Create({}).value();
  std::unique_ptr<Server> server_;
  std::string address_;
  std::jthread thread_;
};

class PublicApiTest : public testing::Test {
 protected:
  void SetUp() override {
    master.emplace(master::MasterOptions{
        .host = {.data_directory = directory / "master", .log_file_bytes = kMiB},
        .listen_address = "127.0.0.1:0"});
    tserver.emplace(tserver::TabletServerOptions{
        .host = {.data_directory = directory / "tserver", .log_file_bytes = kMiB},
        .listen_address = "127.0.0.1:0",
        .master_addresses = {master->address()}});
    client = Client::Connect(master->address()).value();
    ASSERT_THAT(client->InitializeCluster(), IsOk());
    while (client->GetClusterStatus().value().tservers.empty() ||
           !client->GetClusterStatus().value().tservers[0].is_live) {
      std::this_thread::sleep_for(10ms);
    }
    TableDefinition definition = DefineHashTable(4);
    definition.replication_factor = 1;
    table = client->CreateTable(definition).value();
  }

  void TearDown() override {
    tserver.reset();
    master.reset();
    std::filesystem::remove_all(directory);
  }

  const std::filesystem::path directory =
      absl::StrCat(testing::TempDir(), "nyala_client_test_", getpid());
  std::optional<ServerThread<master::Master>> master;
  std::optional<ServerThread<tserver::TabletServer>> tserver;
  std::optional<Client> client;
  std::optional<Table> table;
};

TEST(ConnectTest, RefusesMalformedMasterAddresses) {
  for (const char* masters : {"", " , ", "host", "host:port", ":1", "host:0", "a:1,host:70000"}) {
    EXPECT_THAT(Client::Connect(masters), HasError(StatusCode::kInvalidArgument, "HOST:PORT"));
  }
}

TEST_F(PublicApiTest, WritesConditionallyAndAtomically) {
  TableDefinition definition = DefineHashTable(2);
  definition.name = "claims";
  definition.replication_factor = 1;
  definition.atomic_key_columns = {"id"};
  const Table claims = client->CreateTable(definition).value();
  const RowOperation claim{Operation::kUpsert, MakeRows({{1, 5}}),
                           RowBatchBuilder({"amount"}).AddRow({Value()}).Finish()};
  const RowOperation increment{Operation::kIncrement, MakeRows({{1, 1}})};
  EXPECT_THAT(claims.WriteAtomically({claim, increment}), IsOk());
  EXPECT_EQ(claims.Write(claim).row_errors.at(0).code, RowError::Code::kConditionFailed);
  Writer writer(claims);
  EXPECT_EQ(writer.WriteAtomicallyAsync({increment, claim}).Get().row_errors.size(), 2);
  EXPECT_THAT(writer.WriteAsync(increment).Get(), IsOk());
  EXPECT_TRUE(claims.GetRow({int64_t{1}}).value() == (Row{int64_t{1}, int64_t{7}}));

  const RowOperation deletion{Operation::kDelete, MakeRows({{1, 0}})};
  Writer restricted_writer(claims, {.deletable_columns = {"id"}});
  EXPECT_THAT(restricted_writer.WriteAtomicallyAsync({increment, deletion}).Get(),
              HasError(StatusCode::kFailedPrecondition, "would erase column 'amount'"));
}

TEST_F(PublicApiTest, ThreadsShareOneTable) {
  ASSERT_THAT(table->Write(Operation::kInsert, MakeRows(MakePairs(0, 10))), IsOk());
  std::vector<std::jthread> threads;
  threads.reserve(8);
  for (int index = 0; index < 8; ++index) {
    threads.emplace_back([&] {
      for (int round = 0; round < 25; ++round) {
        EXPECT_THAT(table->Write(Operation::kIncrement, MakeRows(MakePairs(0, 10, 1))), IsOk());
      }
    });
  }
  threads.clear();
  EXPECT_TRUE(table->GetRow({int64_t{3}}).value() == (Row{int64_t{3}, int64_t{200}}));
  EXPECT_FALSE(table->GetRow({int64_t{10}}).value().has_value());
  // A new cluster is rebalancing while its servers choose their witnesses. A checksum that differs
  // or is missing gives a worse state, and so ends the loop.
  ClusterHealth health = client->CheckCluster({.verify_checksums = true});
  for (int count = 0; health.state == HealthState::kRebalancing && count < 1000; ++count) {
    std::this_thread::sleep_for(10ms);
    health = client->CheckCluster({.verify_checksums = true});
  }
  EXPECT_TRUE(health.is_healthy) << testing::PrintToString(health.problems);
}

TEST_F(PublicApiTest, WriterKeepsOrderAndFlushReportsTheFirstError) {
  Writer writer(*table, {.max_pending_bytes = 8 * kKiB});
  std::atomic<int> result_count = 0;
  for (int64_t round = 1; round <= 300; ++round) {
    writer.WriteAsync(Operation::kUpsert, MakeRows(MakePairs(0, 5, round)))
        .OnReady([&](const WriteResult& /*result*/) { ++result_count; });
  }
  EXPECT_THAT(writer.Flush(), IsOk());
  EXPECT_EQ(result_count, 300);
  EXPECT_TRUE(table->GetRow({int64_t{4}}).value() == (Row{int64_t{4}, int64_t{300}}));
  writer.WriteAsync(Operation::kInsert, MakeRows({{1, 0}}));
  EXPECT_THAT(writer.Flush(), HasError(StatusCode::kInvalidArgument, "already exists"));
  EXPECT_THAT(writer.Flush(), IsOk());
}

TEST_F(PublicApiTest, CloseEndsWritesThatHoldTheWritersCapacity) {
  tserver.reset();
  Writer writer(*table, {.max_pending_bytes = 1});
  Future<WriteResult> write = writer.WriteAsync(Operation::kUpsert, MakeRows({{1, 1}}));
  Future<absl::StatusOr<Scanner>> scan = table->OpenScanAsync();
  EXPECT_FALSE(writer.WaitForCapacity(20ms));
  EXPECT_FALSE(write.WaitFor(1ms));
  client->Close();
  EXPECT_EQ(write.Get().outcome, WriteOutcome::kUnknown);
  EXPECT_THAT(scan.Get(), HasError(StatusCode::kCancelled, "closed"));
  EXPECT_THAT(writer.Flush(), HasError(StatusCode::kCancelled, "closed"));
  EXPECT_EQ(table->Write(Operation::kUpsert, MakeRows({{1, 1}})).outcome,
            WriteOutcome::kNotApplied);
  EXPECT_THAT(table->GetRow({int64_t{1}}), HasError(StatusCode::kCancelled, "closed"));
}

TEST_F(PublicApiTest, PreparedWriteGivesUpWhenAnotherHasTakenTheCapacity) {
  tserver.reset();
  Writer writer(*table, {.max_pending_bytes = 1});
  const auto first_write = writer.PrepareWrite(Operation::kUpsert, MakeRows({{1, 1}}));
  const auto second_write = writer.PrepareWrite(Operation::kUpsert, MakeRows({{2, 2}}));
  EXPECT_TRUE(writer.TryWriteAsync(first_write, 60s, 0s));
  EXPECT_FALSE(writer.TryWriteAsync(second_write, 60s, 20ms));
  client->Close();
  std::optional<Future<WriteResult>> result = writer.TryWriteAsync(second_write, 60s, 60s);
  ASSERT_TRUE(result);
  EXPECT_EQ(result.value().Get().outcome, WriteOutcome::kNotApplied);
}

TEST_F(PublicApiTest, ScanRefusesValuesInTheUnitsOfAReplacedColumn) {
  const auto replace_column = [&](uint8_t scale) {
    const Column column{.name = "amount", .type = {TypeKind::kDecimal128, 12, scale}};
    return Client::Connect(master->address())
        ->OpenTable("events")
        ->Alter({.columns = {.drop_columns = {"amount"}, .add_columns = {column}}});
  };
  const std::vector<Value> values = {schema::Int128{5000}};
  ScanOptions with_filter{.filters = {{"amount", PredicateKind::kGreater, values}}};
  ScanOptions with_condition;
  with_condition.query.condition =
      query::MakePredicate(query::MakeColumn("amount"), PredicateKind::kGreater, values);
  ASSERT_THAT(replace_column(2), IsOk());
  ASSERT_THAT(table->RefreshAsync().Get(), IsOk());

  const auto is_refused = HasError(StatusCode::kInvalidArgument, "its former type");
  ASSERT_THAT(replace_column(4), IsOk());
  EXPECT_THAT(table->OpenScan(with_filter), is_refused);
  ASSERT_THAT(replace_column(6), IsOk());
  EXPECT_THAT(table->CreateScanTokens(with_condition), is_refused);
  ASSERT_THAT(replace_column(6), IsOk());
  EXPECT_THAT(table->OpenScan(with_filter), IsOk());
  ASSERT_THAT(replace_column(8), IsOk());
  EXPECT_THAT(table->OpenScan({.filters = {{"amount", PredicateKind::kIsNull}}}), IsOk());
}

TEST_F(PublicApiTest, AsyncWritesBeyondTheMemoryLimitAreRefused) {
  const Client other = Client::Connect(ClientOptions{.masters = master->address(),
                                                     .max_async_write_bytes = 4 * kKiB})
                           .value();
  const Table other_table = other.OpenTable("events").value();
  const RowBatch rows = MakeRows(MakePairs(0, 1000));
  for (int round = 0; round < 3; ++round) {
    EXPECT_THAT(other_table.WriteAsync(Operation::kUpsert, rows).Get(), IsOk());
  }
  tserver.reset();
  Future<WriteResult> pending = other_table.WriteAsync(Operation::kUpsert, rows);
  const WriteResult refused = other_table.WriteAsync(Operation::kUpsert, rows).Get();
  EXPECT_EQ(refused.outcome, WriteOutcome::kNotApplied);
  EXPECT_THAT(refused, HasError(StatusCode::kResourceExhausted, "max_async_write_bytes is 4096"));
  other.Close();
  EXPECT_EQ(pending.Get().outcome, WriteOutcome::kUnknown);
}

TEST_F(PublicApiTest, CloseEndsPendingBatchReads) {
  ScanOptions options{.defers_read_ahead = true};
  const Scanner row_scanner = table->OpenScan(options).value();
  options.query.aggregates.emplace_back().name = "row_count";
  const Scanner count_scanner = table->OpenScan(options).value();
  tserver.reset();
  std::array reads{row_scanner.ReadBatchAsync(), count_scanner.ReadBatchAsync()};
  client->Close();
  for (Future<Scanner::ReadResult>& read : reads) {
    ASSERT_TRUE(read.WaitFor(30s));
    EXPECT_THAT(read.Get().status(), HasError(StatusCode::kCancelled, "closed"));
  }
}

TEST_F(PublicApiTest, ArrowStreamOutlivesItsClient) {
  ASSERT_THAT(table->Write(Operation::kInsert, MakeRows(MakePairs(0, 1000, 1))), IsOk());
  ArrowArrayStream stream;
  Client::Connect(master->address())->OpenTable("events")->OpenScan()->ExportArrowStream(&stream);
  const RowBatch scanned = RowBatch::ImportArrowStream(&stream).value();
  EXPECT_EQ(scanned.GetRowCount(), 1000);
  EXPECT_THAT(table->Write(Operation::kIncrement, scanned), IsOk());
  EXPECT_TRUE(table->GetRow({int64_t{999}}).value() == (Row{int64_t{999}, int64_t{2}}));
}

TEST_F(PublicApiTest, ClientsOnOneLoopComeAndGo) {
  const std::shared_ptr<ClientLoop> loop = StartClientLoop();
  for (int64_t id = 0; id < 50; ++id) {
    const Client other = Client::Connect({.masters = master->address(), .loop = loop}).value();
    const Table other_table = other.OpenTable("events").value();
    EXPECT_THAT(other_table.Write(Operation::kInsert, MakeRows({{id, id}})), IsOk());
    EXPECT_EQ(other.GetMetrics()["location_lookups_total"], 1);
    other_table.GetManyAsync({{id}});
    other_table.OpenScanAsync();
  }
}

TEST_F(PublicApiTest, LastReferenceMayEndInACallback) {
  auto released = std::make_shared<Future<bool>::State>();
  Client::Connect(master->address())
      ->OpenTableAsync("events")
      .OnReady([released](absl::StatusOr<Table> opened) {
        opened = absl::CancelledError();
        released->SetResult(true);
      });
  EXPECT_TRUE(Future<bool>(released).Get());
}

}  // namespace
}  // namespace nyala::client
