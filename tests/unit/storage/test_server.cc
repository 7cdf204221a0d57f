#include "unit/storage/test_server.h"

#include "base/check.h"
#include "schema/key_encoding.h"

namespace nyala::storage {

void TestTablet::RequestCheckpoint() {
  is_snapshot_requested = is_snapshot_running;
  if (is_snapshot_running) return;
  is_snapshot_running = true;
  store->CreateSnapshot(
      [this, schema = store->GetSchema(), timestamp = last_timestamp](StoreSnapshot snapshot) {
        checkpoint = {schema, timestamp, std::move(snapshot)};
        is_snapshot_running = false;
        if (is_snapshot_requested) RequestCheckpoint();
      });
}

std::string TestTablet::EncodeKey(const ModelRow& row) const {
  std::string key;
  const schema::Schema& schema = *store->GetSchema();
  const absl::Status status = schema::AppendKey(schema, GetCells(row, schema), key);
  NYALA_CHECK(status.ok(), status.ToString());
  return key;
}

void TestTablet::WriteRow(Timestamp timestamp, const ModelRow& row, bool is_delete) {
  const std::string key = EncodeKey(row);
  if (is_delete) {
    store->StageRow(timestamp, key, std::nullopt);
  } else {
    store->StageRow(timestamp, key, EncodeRowValue(row, *store->GetSchema()));
  }
  store->AccountStagedRows();
  model.Write(timestamp, key, is_delete ? std::nullopt : std::optional(row));
  last_timestamp = timestamp;
}

absl::StatusOr<std::optional<std::string>> TestTablet::LookUpRow(const std::string& key) const {
  std::string value = "overwritten";
  const RowPresence presence = store->LookUpInMemory(key, &value);
  if (presence == RowPresence::kPresent) return value;
  if (presence == RowPresence::kAbsent) return std::nullopt;
  NYALA_ASSIGN_OR_RETURN(auto values, store->CreateLookupView().LookUpRows({&key, 1}));
  return values[0];
}

TestServer::TestServer(const StorageOptions& options, uint64_t seed)
    : options_(options), world_(seed), node_(world_.AddNode("server")) {
  OpenEngine();
  extent_store_->FinishRecovery();
}

void TestServer::OpenEngine() {
  extent_store_ = ExtentStore::Open(node_.runtime(), kDirectory).value();
  engine_ = StorageEngine::Create(node_.runtime(), options_, *extent_store_,
                                  [this] { return IssueTimestamp(); });
}

TestTablet& TestServer::AddTablet(schema::SchemaRef schema, Duration history_retention) {
  TestTablet& tablet = *tablets_.emplace_back(std::make_unique<TestTablet>());
  tablet.options = {TableId(tablets_.size()), history_retention};
  tablet.checkpoint.schema = std::move(schema);
  ReopenTablet(tablet);
  return tablet;
}

void TestServer::ReopenTablet(TestTablet& tablet) {
  tablet.store = engine_
                     ->OpenTabletStore(tablet.checkpoint.schema, tablet.options, tablet,
                                       tablet.checkpoint.snapshot)
                     .value();
  tablet.last_timestamp = tablet.checkpoint.last_timestamp;
  tablet.model.DiscardVersionsAfter(tablet.last_timestamp);
  tablet.is_snapshot_running = false;
  tablet.is_snapshot_requested = false;
}

void TestServer::Restart(simulation::CrashKind kind) {
  node_.Crash(kind);
  for (const auto& tablet : tablets_) tablet->store.reset();
  engine_.reset();
  extent_store_.reset();
  node_.Start();
  OpenEngine();
  for (const auto& tablet : tablets_) {
    for (ExtentRef& extent : tablet->checkpoint.snapshot.extents) {
      extent = extent_store_->RecoverExtent(extent->location()).value();
    }
    ReopenTablet(*tablet);
  }
  extent_store_->FinishRecovery();
}

void TestServer::CheckpointAll() {
  for (const auto& tablet : tablets_) {
    if (tablet->store) tablet->RequestCheckpoint();
  }
  const bool is_complete = world_.RunUntil([&] {
    return std::ranges::none_of(tablets_, [](auto& tablet) { return tablet->is_snapshot_running; });
  });
  NYALA_CHECK(is_complete, "the snapshots did not complete");
}

Timestamp TestServer::IssueTimestamp() {
  constexpr Timestamp kStartTimestamp = 1'800'000'000'000'000'000;
  return last_timestamp_ = std::max(last_timestamp_ + 1, kStartTimestamp + world_.now().count());
}

std::map<std::string, uint64_t> TestServer::ListFiles() {
  std::map<std::string, uint64_t> sizes;
  for (const auto& [path, bytes] : node_.disk().SaveImage().files) sizes[path] = bytes.size();
  return sizes;
}

uint64_t TestServer::GetDiskBytes() {
  uint64_t bytes = 0;
  for (const auto& [path, size] : ListFiles()) bytes += size;
  return bytes;
}

absl::StatusOr<std::vector<ResultRow>> TakeRows(schema::ColumnBatchBuilder& builder,
                                                std::span<const schema::TypeKind> types) {
  std::string bytes;
  for (const SharedBuffer& piece : builder.Finish().pieces) bytes.append(piece.view());
  if (bytes.empty()) return std::vector<ResultRow>();
  NYALA_ASSIGN_OR_RETURN(const auto batch, schema::ColumnBatch::Decode(SharedBuffer(bytes), types));
  std::vector<ResultRow> rows(batch.row_count());
  for (const schema::ColumnData& column : batch.columns()) {
    for (size_t row = 0; row < batch.row_count(); ++row) {
      rows[row].push_back(CopyCell(column.GetCell(row)));
    }
  }
  return rows;
}

absl::StatusOr<ResultPage> ReadPage(const TabletView& view, const ScanPageRequest& request) {
  const std::vector<schema::TypeKind>& types = request.scan.projected_types;
  schema::ColumnBatchBuilder builder(types);
  ResultPage page;
  NYALA_ASSIGN_OR_RETURN(page.resume_key, view.ScanPage(request, builder));
  NYALA_ASSIGN_OR_RETURN(page.rows, TakeRows(builder, types));
  return page;
}

schema::ScanSpec ProjectAllColumns(const schema::Schema& schema) {
  schema::ScanSpec spec;
  for (const schema::Column& column : schema.columns()) spec.projection.push_back(column.id);
  return spec;
}

}  // namespace nyala::storage
