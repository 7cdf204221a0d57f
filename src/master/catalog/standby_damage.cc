#include "master/catalog/standby_damage.h"

#include <algorithm>
#include <string>
#include <utility>

#include "absl/strings/str_cat.h"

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

}  // namespace nyala::master
