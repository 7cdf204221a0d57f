#include "simulation/cluster/catalog_workload.h"

#include <utility>

#include "absl/strings/match.h"
#include "absl/strings/numbers.h"
#include "base/check.h"

namespace nyala::simulation {
namespace {

using Kind = CatalogOperation::Kind;

constexpr const char* kTableNamePrefix = "ddl";
constexpr uint64_t kTableNameCount = 3;

std::string GenerateName(ClientSession& session) {
  return absl::StrCat(kTableNamePrefix, session.context().random().GenerateBelow(kTableNameCount));
}

Column MakeColumn(int64_t token) { return {.name = absl::StrCat("c", token)}; }
Range MakeRange(int64_t token) { return {{token}, {token + 1}}; }

TableSummary SummarizeTable(const TableDescription& table) {
  TableSummary summary;
  for (const Column& column : table.schema->columns()) {
    int64_t token = 0;
    if (!absl::SimpleAtoi(column.name.substr(1), &token)) continue;
    if (summary.column_tokens.empty()) summary.creation_token = token;
    summary.column_tokens.insert(token);
  }
  for (const schema::KeyRange& range : table.ranges) {
    const auto bound = table.partition_schema.DecodeRangeBound(*table.schema, range.lower);
    NYALA_CHECK(bound.ok(), bound.status().ToString());
    summary.range_tokens.insert(std::get<int64_t>(bound->at(0)));
  }
  return summary;
}

int64_t GetCreationToken(const client::TableHandle& handle) {
  return SummarizeTable(*handle.GetDescription()).creation_token;
}

}  // namespace

void CatalogWorkload::RunRandomOperation(ClientSession& session, HandleList& handles,
                                         client::StatusCallback on_done) {
  SeededRandom& random = session.context().random();
  const uint64_t choice = random.GenerateBelow(handles.empty() ? 6 : 11);
  if (choice < 2) return CreateTable(session, handles, std::move(on_done));
  if (choice < 3) return DropTable(session, GenerateName(session), std::move(on_done));
  if (choice < 5) return OpenTable(session, handles, std::move(on_done));
  if (choice < 6) return ListTables(session, std::move(on_done));
  const client::TableHandle& handle =
      *handles[handles.size() - random.GenerateLogUniform(1, handles.size())];
  if (choice < 8) return AlterTable(session, handle, std::move(on_done));
  WriteRow(session, handle, std::move(on_done));
}

void CatalogWorkload::ListTables(ClientSession& session, client::StatusCallback on_done) {
  OperationSlot& slot = BeginOperation(session, {.kind = Kind::kList});
  session.core().ListTables(
      session.GenerateTimeout(),
      [&session, &slot, on_done = std::move(on_done)](
          const absl::StatusOr<std::vector<TableDescriptionRef>>& tables) mutable {
        for (const TableDescriptionRef& table :
             tables.value_or(std::vector<TableDescriptionRef>())) {
          if (!OwnsTable(table->name)) continue;
          if (!slot.value().result.tables.emplace(table->name, SummarizeTable(*table)).second) {
            session.context().ReportFailure("two tables have the name " + table->name);
          }
        }
        EndOperation(session, slot, tables.status());
        on_done(tables.status());
      });
}

absl::Status CatalogWorkload::Check() const {
  std::vector<CatalogOperation> operations;
  for (const OperationSlot& slot : operations_) {
    if (slot) operations.push_back(*slot);
  }
  return CheckCatalogHistory(std::move(operations));
}

void CatalogWorkload::CreateTable(ClientSession& session, HandleList& handles,
                                  client::StatusCallback on_done) {
  const int64_t token = session.context().GenerateToken();
  const TableDefinition definition{.name = GenerateName(session),
                                   .columns = {{.name = "id"}, MakeColumn(token)},
                                   .primary_key = {"id"},
                                   .hash_columns = {"id"},
                                   .hash_bucket_count = 2,
                                   .range_columns = {"id"},
                                   .range_bounds = MakeRange(token),
                                   .replication_factor = replication_factor_};
  OperationSlot& slot =
      BeginOperation(session, {.kind = Kind::kCreate, .name = definition.name, .token = token});
  session.core().CreateTable(definition, session.GenerateTimeout(),
                             [&session, &slot, &handles, on_done = std::move(on_done)](
                                 const absl::StatusOr<client::TableHandleRef>& handle) mutable {
                               if (handle.ok()) handles.push_back(*handle);
                               EndOperation(session, slot, handle.status());
                               on_done(handle.status());
                             });
}

bool CatalogWorkload::OwnsTable(const std::string& name) {
  return absl::StartsWith(name, kTableNamePrefix);
}

void CatalogWorkload::DropTable(ClientSession& session, const std::string& name,
                                client::StatusCallback on_done) {
  OperationSlot& slot = BeginOperation(session, {.kind = Kind::kDrop, .name = name});
  session.core().DropTable(
      name, session.GenerateTimeout(),
      [&session, &slot, on_done = std::move(on_done)](const absl::Status& status) mutable {
        EndOperation(session, slot, status);
        on_done(status);
      });
}

void CatalogWorkload::OpenTable(ClientSession& session, HandleList& handles,
                                client::StatusCallback on_done) {
  const std::string name = GenerateName(session);
  OperationSlot& slot = BeginOperation(session, {.kind = Kind::kOpen, .name = name});
  session.core().OpenTable(
      name, session.GenerateTimeout(),
      [&session, &slot, &handles,
       on_done = std::move(on_done)](const absl::StatusOr<client::TableHandleRef>& handle) mutable {
        if (handle.ok()) {
          handles.push_back(*handle);
          // The handle may already hold a later version, under another name.
          const TableDescriptionRef table = (*handle)->GetDescription();
          slot.value().name = table->name;
          slot.value().result.tables.emplace(table->name, SummarizeTable(*table));
        }
        EndOperation(session, slot, handle.status());
        on_done(handle.status());
      });
}

void CatalogWorkload::AlterTable(ClientSession& session, const client::TableHandle& handle,
                                 client::StatusCallback on_done) {
  const int64_t token = session.context().GenerateToken();
  TableAlteration alteration{.columns = {.add_columns = {MakeColumn(token)}},
                             .add_ranges = {MakeRange(token)}};
  if (session.context().random().GenerateBool()) alteration.new_name = GenerateName(session);
  OperationSlot& slot = BeginOperation(session, {.kind = Kind::kAlter,
                                                 .name = alteration.new_name,
                                                 .token = token,
                                                 .creation_token = GetCreationToken(handle)});
  session.core().AlterTable(
      handle, alteration, session.GenerateTimeout(),
      [&session, &slot, on_done = std::move(on_done)](const absl::Status& status) mutable {
        EndOperation(session, slot, status);
        on_done(status);
      });
}

void CatalogWorkload::WriteRow(ClientSession& session, const client::TableHandle& handle,
                               client::StatusCallback on_done) {
  const int64_t creation_token = GetCreationToken(handle);
  OperationSlot& slot = BeginOperation(
      session, {.kind = Kind::kWrite, .name = handle.GetName(), .creation_token = creation_token});
  RowBatch rows = RowBatchBuilder({"id"}).AddRow({Value(creation_token)}).Finish();
  session.core().Write(
      client::PrepareWrite(handle, Operation::kUpsert, std::move(rows)), session.GenerateTimeout(),
      [&session, &slot, on_done = std::move(on_done)](const WriteResult& result) mutable {
        if (absl::StrContains(result.status.message(), "another table has taken the name")) {
          session.context().CountEvent("writes_under_reassigned_names");
        } else if (result.outcome != WriteOutcome::kUnknown) {
          EndOperation(session, slot, result.status);
        }
        on_done(result.status);
      });
}

CatalogWorkload::OperationSlot& CatalogWorkload::BeginOperation(ClientSession& session,
                                                                CatalogOperation operation) {
  operation.order = {.start_time = session.context().now(), .is_outcome_unknown = true};
  return operations_.emplace_back(std::move(operation));
}

void CatalogWorkload::EndOperation(ClientSession& session, OperationSlot& slot,
                                   const absl::Status& status) {
  CatalogOperation& operation = slot.value();
  session.logger().LogInfo("%s: %s", operation.Format(), status.ToString());
  if (status.ok() || absl::IsNotFound(status)) {
    session.context().CountEvent("catalog_operations");
    if (status.ok()) session.CheckMajorityWasReachable(operation.order.start_time, "DDL");
    operation.is_not_found = !status.ok();
    operation.order.is_outcome_unknown = false;
    operation.order.end_time = session.context().now();
  } else if (!operation.IsReadOnly() &&
             (absl::IsAlreadyExists(status) || absl::IsFailedPrecondition(status))) {
    // The name is taken or reserved, or too few tablet servers are live.
    slot.reset();
  } else {
    session.CheckIsTimeout(status, "DDL");
  }
}

}  // namespace nyala::simulation
