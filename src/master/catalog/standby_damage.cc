#include "master/catalog/standby_damage.h"

#include <algorithm>
#include <string>
#include <utility>

#include "absl/strings/str_cat.h"
#include "schema/schema_alteration.h"

namespace nyala::master {

void ExcludeFirstCopy(const proto::StandbyProgress& progress, proto::TableInfo& info) {
  if (info.standby().progress().standby_timestamp() != 0) return;
  info.set_min_scan_timestamp(std::max(info.min_scan_timestamp(), progress.standby_timestamp()));
}

void MarkStandbyDamaged(std::string_view command, proto::TableInfo& info) {
  if (!info.has_standby()) return;
  proto::StandbyState& state = *info.mutable_standby();
  state.set_is_damaged(true);
  proto::StandbyProgress progress;
  progress.set_source_timestamp(state.progress().source_timestamp());
  progress.set_error(absl::StrCat(
      "the standby may lack rows since `", std::string(command),
      "`, so it neither follows its source nor can be promoted. Run `nyala replication drop`. Then "
      "create a new standby, or keep its rows with `nyala replication unfreeze`"));
  *state.mutable_progress() = std::move(progress);
}

void RaiseSchemaVersions(uint32_t first_unused_number, proto::TableInfo& info,
                         proto::TableInfo& target) {
  const schema::SchemaRef current = *schema::Schema::Decode(info.schema());
  const schema::SchemaRef planned = *schema::Schema::Decode(target.schema());
  const auto encode = [](const schema::Schema& schema, schema::SchemaVersion version) {
    return (*schema::CreateLaterVersion(schema, version, schema.next_column_id(), schema.columns(),
                                        schema.is_read_only()))
        ->encoded();
  };
  const schema::SchemaVersion version = std::max(planned->version() + 1, first_unused_number);
  info.set_schema(encode(*current, version));
  target.set_schema(encode(*planned, version + (planned->version() != current->version() ? 1 : 0)));
}

}  // namespace nyala::master
