// DDL and catalog reads, and the cache of open tables.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "client/routing/cached_table.h"
#include "client/routing/master_client.h"
#include "proto/purge.pb.h"

namespace nyala::client {

class CatalogClient {
 public:
  CatalogClient(CoreContext& context, MasterClient& masters, ServerDirectory& servers)
      : context_(context), masters_(masters), servers_(servers) {}

  // Null if the table was never opened. A table stays cached, at one address, as long as the core.
  CachedTable* FindTable(TableId table_id) const;

  // Both also prefetch locations, so that a table of moderate size can be used
  // without a master from then on.
  void CreateTable(const TableDefinition& definition, MonotonicTime deadline,
                   ResultCallback<TableHandleRef> on_done);
  void OpenTable(proto::GetTableRequest request, MonotonicTime deadline,
                 ResultCallback<TableHandleRef> on_done);

  void AlterTable(CachedTable& table, const TableAlteration& alteration, MonotonicTime deadline,
                  StatusCallback on_done);
  void SplitTablets(const CachedTable& table, const std::vector<PrimaryKey>& keys,
                    MonotonicTime deadline, StatusCallback on_done);
  void PurgeTable(const CachedTable& table, const PurgeOptions& options, MonotonicTime deadline,
                  StatusCallback on_done);
  void DropTable(const std::string& name, MonotonicTime deadline, StatusCallback on_done);
  void ListTableNames(MonotonicTime deadline, ResultCallback<std::vector<std::string>> on_done);
  void ListTables(MonotonicTime deadline, ResultCallback<std::vector<TableDescriptionRef>> on_done);

  // Reads every tablet of one version of the table from the leader master, and passes each page to
  // the table's cache, if it has one.
  void ListLocations(const TableDescription& table, MonotonicTime deadline,
                     ResultCallback<std::vector<TabletLocation>> on_done);
  // The same for the IDs alone, with a timeout for each page.
  void ListTabletIds(TableId table_id, Duration page_timeout,
                     ResultCallback<std::vector<TabletId>> on_done);

 private:
  // Appends the tables of `request` and its later pages to `tables`, and sorts them by name.
  void FetchTablePage(proto::ListTablesRequest request, std::vector<proto::TableInfo> tables,
                      MonotonicTime deadline,
                      ResultCallback<std::vector<proto::TableInfo>> on_done);

  template <typename Element>
  struct TabletListing;

  // Updates the context's level, and waits while a new cluster has none.
  void FetchFeatureLevel(MonotonicTime deadline, StatusCallback on_done);
  void SendAlteration(proto::AlterTableRequest request, MonotonicTime deadline,
                      StatusCallback on_done);
  // `remaining_work` is that of the last response.
  void PollPurge(proto::PurgeTableRequest request, std::string remaining_work,
                 MonotonicTime deadline, StatusCallback on_done);
  uint64_t GenerateRequestId() { return context_.runtime().random.GenerateUint64() | 1; }
  absl::StatusOr<CachedTable*> CacheTable(const proto::TableInfo& info);
  void FinishOpening(const proto::TableInfo& info, const std::string& name, MonotonicTime deadline,
                     ResultCallback<TableHandleRef> on_done);
  template <typename Element>
  void FetchLocationPage(std::unique_ptr<TabletListing<Element>> listing);

  CoreContext& context_;
  MasterClient& masters_;
  ServerDirectory& servers_;
  std::map<TableId, std::unique_ptr<CachedTable>> tables_;
};

}  // namespace nyala::client
