#include "client/admin/catalog_client.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "base/check.h"
#include "client/rows/value_format.h"
#include "client/table_description.h"
#include "rpc/location_page.h"

namespace nyala::client {
namespace {

constexpr Duration kFeatureLevelPollInterval = 20ms;
constexpr Duration kPurgePollInterval = 200ms;

// Returns the values of the key columns that `prefix` holds completely.
std::vector<Value> DecodeKeyPrefix(const schema::Schema& schema, std::string_view prefix) {
  std::vector<Value> values;
  std::string scratch;
  for (const uint32_t column_index : schema.key_column_indexes()) {
    const TypeKind kind = schema.column(column_index).type.kind;
    const size_t part_size = schema::GetKeyPartSize(kind, prefix);
    if (part_size == 0) break;
    const std::string_view bytes =
        schema::DecodeKeyPart(kind, prefix.substr(0, part_size), scratch);
    values.push_back(schema::DecodeCell(kind, schema::Cell::FromBytes(bytes)));
    prefix.remove_prefix(part_size);
  }
  return values;
}

// The masters take a whole primary key, of which they use only the atomic key columns.
absl::StatusOr<std::string> EncodeSplitKey(const schema::Schema& schema, PrimaryKey key) {
  if (!key.empty() && key.size() == schema.atomic_key_column_count()) {
    while (key.size() < schema.key_column_indexes().size()) {
      const TypeKind kind = schema.column(schema.key_column_indexes()[key.size()]).type.kind;
      const std::string zeros(schema::GetFixedWidth(kind), '\0');
      key.push_back(schema::DecodeCell(kind, schema::Cell::FromBytes(zeros)));
    }
  }
  return schema::EncodeKey(schema, key);
}

void AppendTablet(const proto::GetLocationsResponse& /*response*/,
                  const rpc::IndexedLocation& location, const schema::Schema* /*schema*/,
                  std::vector<TabletId>& tablet_ids) {
  tablet_ids.emplace_back(location.tablet_id);
}

void AppendTablet(const proto::GetLocationsResponse& response, const rpc::IndexedLocation& location,
                  const schema::Schema* schema, std::vector<TabletLocation>& tablets) {
  const auto get_address = [&](uint32_t index) {
    return response.servers(static_cast<int>(index)).address();
  };
  const proto::KeyRange& range = response.ranges(static_cast<int>(location.range_index));
  TabletLocation& tablet = tablets.emplace_back(TabletLocation{
      .tablet_id = location.tablet_id,
      .partition = schema::MakePartition(location.bucket, {range.lower(), range.upper()}),
      .root_tablet_id = location.tablet_id});
  if (const proto::TabletLineage* lineage = location.lineage) {
    tablet.key_start = DecodeKeyPrefix(*schema, lineage->key_start());
    tablet.key_end = DecodeKeyPrefix(*schema, lineage->key_end());
    tablet.root_tablet_id = lineage->root_tablet_id();
  }
  if (location.leader_index) tablet.leader_address = get_address(*location.leader_index);
  tablet.voter_addresses.resize(location.voter_indexes.size());
  std::ranges::transform(location.voter_indexes, tablet.voter_addresses.begin(), get_address);
}

bool IsAutoSplitDifferent(const proto::AlterTableRequest& request, const proto::TableInfo& table) {
  return request.has_auto_split() && request.auto_split() != table.auto_split();
}

absl::Status MakeAutoSplitError(const proto::TableInfo& table, const char* outcome) {
  return absl::FailedPreconditionError(
      absl::StrCat("table '", table.name(),
                   "': the leader master runs a release before 0.6.0, which cannot change "
                   "auto_split; ",
                   outcome, "; upgrade the masters, and repeat the alteration"));
}

}  // namespace

template <typename Element>
struct CatalogClient::TabletListing {
  TableId table_id;
  absl::AnyInvocable<MonotonicTime()> compute_page_deadline;
  ResultCallback<std::vector<Element>> on_done;
  schema::SchemaRef schema;  // Decodes the bounds of a TabletLocation.
  uint64_t table_version = 0;
  std::string start_key;  // Of the next page.
  std::vector<Element> tablets;
};

CachedTable* CatalogClient::FindTable(TableId table_id) const {
  const auto entry = tables_.find(table_id);
  return entry == tables_.end() ? nullptr : entry->second.get();
}

absl::StatusOr<CachedTable*> CatalogClient::CacheTable(const proto::TableInfo& info) {
  NYALA_ASSIGN_OR_RETURN(const TableDescriptionRef description, DecodeTableInfo(info));
  context_.ObserveTimestamp(info.timestamp());
  std::unique_ptr<CachedTable>& table = tables_[description->id];
  if (!table) table = std::make_unique<CachedTable>(context_, masters_, servers_, description);
  table->UpdateDescription(description);
  return table.get();
}

void CatalogClient::FinishOpening(const proto::TableInfo& info, const std::string& name,
                                  MonotonicTime deadline, ResultCallback<TableHandleRef> on_done) {
  const absl::StatusOr<CachedTable*> table = CacheTable(info);
  if (!table.ok()) return on_done(table.status());
  const auto handle = std::make_shared<TableHandle>((*table)->shared_description(), name);
  // The response is late, or the catalog was rolled back.
  if (info.version() < (*table)->description()->version) {
    return (*table)->FenceDescription(
        0, deadline, [handle, on_done = std::move(on_done)](const absl::Status& status) mutable {
          status.ok() ? on_done(handle) : on_done(status);
        });
  }
  if ((*table)->HasCurrentLocations()) return on_done(handle);
  // The table is open even if the lookups fail or outlast the deadline.
  auto finish = [handle,
                 callback = std::make_shared<ResultCallback<TableHandleRef>>(std::move(on_done))] {
    if (*callback) std::exchange(*callback, nullptr)(handle);
  };
  const TaskScheduler::TimerKey timer = context_.scheduler().ScheduleTimer(deadline, finish);
  (*table)->PrefetchTablets([this, timer, finish] {
    context_.scheduler().CancelTimer(timer);
    finish();
  });
}

void CatalogClient::CreateTable(const TableDefinition& definition, MonotonicTime deadline,
                                ResultCallback<TableHandleRef> on_done) {
  absl::StatusOr<proto::CreateTableRequest> request = MakeCreateTableRequest(definition);
  if (!request.ok()) return on_done(AddTableName({.name = definition.name}, request.status()));
  // A master of an earlier release would ignore the atomic key columns.
  if (!definition.atomic_key_columns.empty() && context_.feature_level() < kRelease06FeatureLevel) {
    return FetchFeatureLevel(deadline, [this, definition, deadline,
                                        on_done = std::move(on_done)](absl::Status status) mutable {
      status.Update(CheckClusterLevel(context_.feature_level(), kRelease06FeatureLevel,
                                      "atomic_key_columns"));
      status.ok() ? CreateTable(definition, deadline, std::move(on_done)) : on_done(status);
    });
  }
  request->set_request_id(GenerateRequestId());
  masters_.Call<proto::CreateTableResponse>(
      proto::METHOD_CREATE_TABLE, *std::move(request), deadline,
      [this, deadline, name = definition.name, auto_split = definition.auto_split,
       on_done = std::move(on_done)](const auto& response) mutable {
        if (!response.ok()) return on_done(response.status());
        // `auto_split` is the default, so a refusal would stop most creations during an upgrade.
        if (auto_split && !response->table().auto_split()) {
          context_.runtime().logger.LogWarning(
              "Table '%s' has auto_split off, because a master before release 0.6.0 created it; "
              "set it after the upgrade",
              name);
        }
        FinishOpening(response->table(), name, deadline, std::move(on_done));
      });
}

void CatalogClient::FetchFeatureLevel(MonotonicTime deadline, StatusCallback on_done) {
  masters_.Call<proto::GetClusterStatusResponse>(
      proto::METHOD_GET_CLUSTER_STATUS, proto::GetClusterStatusRequest(), deadline,
      [this, deadline, on_done = std::move(on_done)](const auto& response) mutable {
        const MonotonicTime retry_time = context_.scheduler().GetTime() + kFeatureLevelPollInterval;
        if (!response.ok() || context_.feature_level() != 0 || retry_time >= deadline) {
          return on_done(response.status());
        }
        context_.scheduler().ScheduleTimer(
            retry_time, [this, deadline, on_done = std::move(on_done)]() mutable {
              FetchFeatureLevel(deadline, std::move(on_done));
            });
      });
}

void CatalogClient::OpenTable(proto::GetTableRequest request, MonotonicTime deadline,
                              ResultCallback<TableHandleRef> on_done) {
  masters_.Call<proto::GetTableResponse>(
      proto::METHOD_GET_TABLE, std::move(request), deadline,
      [this, deadline, on_done = std::move(on_done)](const auto& response) mutable {
        if (!response.ok()) return on_done(response.status());
        FinishOpening(response->table(), response->table().name(), deadline, std::move(on_done));
      });
}

void CatalogClient::AlterTable(CachedTable& table, const TableAlteration& alteration,
                               MonotonicTime deadline, StatusCallback on_done) {
  absl::StatusOr<proto::AlterTableRequest> request =
      MakeAlterTableRequest(*table.description(), alteration);
  if (!request.ok()) return on_done(AddTableName(*table.description(), request.status()));
  request->set_request_id(GenerateRequestId());
  if (!request->has_auto_split() || context_.feature_level() >= kRelease06FeatureLevel) {
    return SendAlteration(*std::move(request), deadline, std::move(on_done));
  }
  // A master of an earlier release would apply all changes but that of `auto_split`.
  proto::GetTableRequest table_request;
  table_request.set_table_id(request->table_id());
  masters_.Call<proto::GetTableResponse>(
      proto::METHOD_GET_TABLE, std::move(table_request), deadline,
      [this, request = *std::move(request), deadline,
       on_done = std::move(on_done)](const auto& response) mutable {
        if (!response.ok()) return on_done(response.status());
        if (!response->has_feature_level() && IsAutoSplitDifferent(request, response->table())) {
          return on_done(MakeAutoSplitError(response->table(), "the table is unchanged"));
        }
        SendAlteration(std::move(request), deadline, std::move(on_done));
      });
}

void CatalogClient::SendAlteration(proto::AlterTableRequest request, MonotonicTime deadline,
                                   StatusCallback on_done) {
  masters_.Call<proto::AlterTableResponse>(
      proto::METHOD_ALTER_TABLE, request, deadline,
      [this, request, deadline, on_done = std::move(on_done)](const auto& response) mutable {
        if (!response.ok()) return on_done(response.status());
        // Such a master may have become the leader since the check in AlterTable().
        if (context_.feature_level() < kRelease06FeatureLevel &&
            IsAutoSplitDifferent(request, response->table())) {
          return on_done(MakeAutoSplitError(response->table(), "any other changes were applied"));
        }
        FinishOpening(response->table(), response->table().name(), deadline,
                      [on_done = std::move(on_done)](const auto& handle) mutable {
                        on_done(handle.status());
                      });
      });
}

void CatalogClient::SplitTablets(const CachedTable& table, const std::vector<PrimaryKey>& keys,
                                 MonotonicTime deadline, StatusCallback on_done) {
  const TableDescription& description = *table.description();
  proto::SplitTableRequest request;
  request.set_table_id(description.id.value());
  for (const PrimaryKey& key : keys) {
    absl::StatusOr<std::string> encoded_key = EncodeSplitKey(*description.schema, key);
    if (!encoded_key.ok()) return on_done(AddTableName(description, encoded_key.status()));
    request.add_primary_keys(*std::move(encoded_key));
  }
  masters_.Call<proto::SplitTableResponse>(
      proto::METHOD_SPLIT_TABLE, std::move(request), deadline,
      [on_done = std::move(on_done)](const auto& response) mutable { on_done(response.status()); });
}

void CatalogClient::PurgeTable(const CachedTable& table, const PurgeOptions& options,
                               MonotonicTime deadline, StatusCallback on_done) {
  proto::PurgeTableRequest request;
  request.set_request_id(GenerateRequestId());
  request.set_table_id(table.description()->id.value());
  request.set_forgets_deleted_keys(options.forget_deleted_keys);
  PollPurge(std::move(request), "", deadline, std::move(on_done));
}

void CatalogClient::PollPurge(proto::PurgeTableRequest request, std::string remaining_work,
                              MonotonicTime deadline, StatusCallback on_done) {
  masters_.Call<proto::PurgeTableResponse>(
      proto::METHOD_PURGE_TABLE, request, deadline,
      [this, request, remaining_work = std::move(remaining_work), deadline,
       on_done = std::move(on_done)](const auto& response) mutable {
        if (response.ok()) {
          remaining_work = response->remaining_work();
          if (response->timestamp() != 0) request.set_timestamp(response->timestamp());
        }
        if (remaining_work.empty() || !(response.ok() || absl::IsUnavailable(response.status()))) {
          return on_done(response.status());
        }
        const MonotonicTime poll_time = context_.scheduler().GetTime() + kPurgePollInterval;
        if (poll_time >= deadline) {
          return on_done(absl::UnavailableError(absl::StrCat(
              "the purge has not finished within its timeout, and deleted values may remain: ",
              response.ok() ? "" : absl::StrCat(response.status().message(), "; before that, "),
              remaining_work)));
        }
        context_.scheduler().ScheduleTimer(
            poll_time, [this, request = std::move(request), work = std::move(remaining_work),
                        deadline, on_done = std::move(on_done)]() mutable {
              PollPurge(std::move(request), std::move(work), deadline, std::move(on_done));
            });
      });
}

void CatalogClient::DropTable(const std::string& name, MonotonicTime deadline,
                              StatusCallback on_done) {
  proto::DropTableRequest request;
  request.set_request_id(GenerateRequestId());
  request.set_name(name);
  masters_.Call<proto::DropTableResponse>(
      proto::METHOD_DROP_TABLE, std::move(request), deadline,
      [on_done = std::move(on_done)](const auto& response) mutable { on_done(response.status()); });
}

void CatalogClient::ListTables(MonotonicTime deadline,
                               ResultCallback<std::vector<TableDescriptionRef>> on_done) {
  FetchTablePage({}, {}, deadline, [on_done = std::move(on_done)](const auto& infos) mutable {
    if (!infos.ok()) return on_done(infos.status());
    std::vector<TableDescriptionRef> tables;
    for (const proto::TableInfo& info : *infos) {
      absl::StatusOr<TableDescriptionRef> table = DecodeTableInfo(info);
      if (!table.ok()) return on_done(table.status());
      tables.push_back(*std::move(table));
    }
    on_done(std::move(tables));
  });
}

void CatalogClient::ListTableNames(MonotonicTime deadline,
                                   ResultCallback<std::vector<std::string>> on_done) {
  proto::ListTablesRequest request;
  request.set_needs_only_names(true);
  FetchTablePage(request, {}, deadline, [on_done = std::move(on_done)](const auto& infos) mutable {
    if (!infos.ok()) return on_done(infos.status());
    std::vector<std::string> names;
    for (const proto::TableInfo& info : *infos) names.push_back(info.name());
    on_done(std::move(names));
  });
}

void CatalogClient::FetchTablePage(proto::ListTablesRequest request,
                                   std::vector<proto::TableInfo> tables, MonotonicTime deadline,
                                   ResultCallback<std::vector<proto::TableInfo>> on_done) {
  // A master that encodes a much larger response seems silent.
  constexpr uint64_t kPageBytes = 8 * kMiB;
  request.set_page_bytes(kPageBytes);
  masters_.Call<proto::ListTablesResponse>(
      proto::METHOD_LIST_TABLES, request, deadline,
      [this, request, tables = std::move(tables), deadline,
       on_done = std::move(on_done)](const auto& response) mutable {
        if (!response.ok()) return on_done(response.status());
        tables.insert(tables.end(), response->tables().begin(), response->tables().end());
        request.set_first_table_id(response->next_table_id());
        if (request.first_table_id() == 0) {
          std::ranges::sort(tables, {}, &proto::TableInfo::name);
          if (std::ranges::adjacent_find(tables, {}, &proto::TableInfo::name) == tables.end()) {
            return on_done(std::move(tables));
          }
          tables.clear();  // A name has passed to another table between two pages.
        }
        FetchTablePage(request, std::move(tables), deadline, std::move(on_done));
      });
}

void CatalogClient::ListLocations(const TableDescription& table, MonotonicTime deadline,
                                  ResultCallback<std::vector<TabletLocation>> on_done) {
  using Listing = TabletListing<TabletLocation>;
  FetchLocationPage(std::make_unique<Listing>(
      Listing{table.id, [deadline] { return deadline; }, std::move(on_done), table.schema}));
}

void CatalogClient::ListTabletIds(TableId table_id, Duration page_timeout,
                                  ResultCallback<std::vector<TabletId>> on_done) {
  using Listing = TabletListing<TabletId>;
  FetchLocationPage(std::make_unique<Listing>(Listing{
      table_id, [this, page_timeout] { return context_.scheduler().ComputeDeadline(page_timeout); },
      std::move(on_done)}));
}

template <typename Element>
void CatalogClient::FetchLocationPage(std::unique_ptr<TabletListing<Element>> listing) {
  proto::GetLocationsRequest request;
  request.set_table_id(listing->table_id.value());
  request.set_supports_splits(true);
  request.set_partition_start(listing->start_key);
  request.set_max_tablet_count(context_.options().lookup_tablet_count);
  const MonotonicTime deadline = listing->compute_page_deadline();
  masters_.Call<proto::GetLocationsResponse>(
      proto::METHOD_GET_LOCATIONS, request, deadline,
      [this, listing = std::move(listing)](const auto& response) mutable {
        if (!response.ok()) return listing->on_done(response.status());
        const auto locations = rpc::DecodeLocations(*response);
        if (!locations.ok()) return listing->on_done(locations.status());
        if (CachedTable* table = FindTable(listing->table_id)) {
          table->MergeLocations(listing->start_key, {}, *response).IgnoreError();
        }
        const uint64_t version = std::exchange(listing->table_version, response->table_version());
        if (!listing->tablets.empty() && version != listing->table_version) {
          listing->tablets.clear();
          listing->start_key.clear();
          return FetchLocationPage(std::move(listing));
        }
        for (const rpc::IndexedLocation& location : *locations) {
          AppendTablet(*response, location, listing->schema.get(), listing->tablets);
        }
        if (!response->has_more() || locations->empty()) {
          return listing->on_done(std::move(listing->tablets));
        }
        listing->start_key = rpc::ExpandLocation(*response, locations->back()).partition_end();
        FetchLocationPage(std::move(listing));
      });
}

}  // namespace nyala::client
