#include "master/ddl/description_publisher.h"

#include "proto/tserver_admin.pb.h"

namespace nyala::master {

DescriptionPublisher::DescriptionPublisher(MasterContext& context) : context_(context) {
  for (const auto& [table_id, table] : context.catalog.tables()) {
    if (!table.info.former_column_names().empty() || table.info.name_timestamp() != 0) {
      AddTable(table_id);
    }
  }
}

void DescriptionPublisher::RunStep() {
  absl::erase_if(altered_table_ids_, [&](TableId table_id) {
    const Table* table = context_.catalog.FindVisibleTable(table_id);
    if (table == nullptr) return true;
    if (table->operation &&
        table->GetOldestOperation().stage() == proto::TableOperation::ALTERING) {
      return false;
    }
    AddRecipients(*table);
    return true;
  });
  std::erase_if(recipients_, [&](const auto& entry) {
    const auto& [server_id, recipient] = entry;
    return !recipient.has_call &&
           (recipient.table_ids.empty() || !context_.catalog.servers().contains(server_id));
  });
  for (auto& [server_id, recipient] : recipients_) {
    if (!recipient.has_call && context_.view.running_time() >= recipient.retry_time &&
        context_.view.IsServerLive(server_id)) {
      SendNextDescription(server_id, recipient);
    }
  }
}

void DescriptionPublisher::AddRecipients(const Table& table) {
  for (const TabletId tablet_id : table.tablet_ids) {
    for (const Member& member : context_.catalog.tablets().Find(tablet_id)->configuration.members) {
      recipients_[member.id.server_id].table_ids.emplace(table.info.table_id());
    }
  }
}

void DescriptionPublisher::SendNextDescription(ServerId server_id, Recipient& recipient) {
  const Table* table = nullptr;
  while (table == nullptr && !recipient.table_ids.empty()) {
    table = context_.catalog.FindVisibleTable(
        recipient.table_ids.extract(recipient.table_ids.begin()).value());
  }
  if (table == nullptr) return;
  proto::AlterTabletsRequest request;
  request.set_seal(true);  // Of no tablets.
  request.set_table_info(table->info.SerializeAsString());
  recipient.has_call = true;
  context_.CallTabletServer<proto::AlterTabletsResponse>(
      server_id, proto::METHOD_ALTER_TABLETS, request,
      guard_.Wrap(
          [this, &recipient, table_id = TableId(table->info.table_id())](const auto& reply) {
            if (reply.ok() && !reply->is_last) return;
            recipient.has_call = false;
            if (!reply.ok()) {
              recipient.table_ids.insert(table_id);
              recipient.retry_time =
                  context_.view.running_time() + context_.options.command_retry_interval;
            } else if (!recipient.table_ids.empty()) {
              context_.request_step();
            }
          }));
}

}  // namespace nyala::master
