#include "unit/standby/source_workload.h"

#include <algorithm>
#include <utility>

#include "absl/strings/str_cat.h"

namespace nyala::standby {
namespace {

using client::MakeColumn;
using client::MakeRange;

constexpr int kWriterCount = 4;
constexpr Duration kCallTimeout = 30min;

std::string EncodeId(const TableDescription& table, int64_t id) {
  return table.partition_schema.EncodeRangeBound(*table.schema, std::vector<Value>{id}).value();
}

}  // namespace

SourceWorkload::SourceWorkload(TwoSites& sites, Options options)
    : sites_(sites), random_(sites.world().random()), options_(std::move(options)) {
  TableDefinition definition{.name = options_.table_name,
                             .columns = {MakeColumn("id"), MakeColumn("label", TypeKind::kString),
                                         MakeColumn("amount"), MakeColumn("revision")},
                             .primary_key = {"id", "label"},
                             .hash_columns = {"label"},
                             .hash_bucket_count = 2,
                             .range_columns = {"id"},
                             .version_column = options_.has_version_column ? "revision" : ""};
  for (int64_t id = 0; id < kKeyCount; id += kRangeSize) {
    definition.ranges.push_back(MakeRange(id, id + kRangeSize));
  }
  table_ = sites.CreateTable(definition);
  for (int index = 0; index < kWriterCount; ++index) ScheduleCall(1ms, &SourceWorkload::StartWrite);
  ScheduleCall(3s, &SourceWorkload::StartAlteration);
}

void SourceWorkload::Stop() {
  is_stopped_ = true;
  NYALA_CHECK(sites_.world().RunUntil([this] { return call_count_ == 0; }, 1h), "a call hangs");
  sites_.world().RunFor(5s);  // Provisional drops get their timestamps.
  const auto description = sites_.Run<absl::StatusOr<TableDescriptionRef>>(
      [&](auto on_done) { sites_.source().core->RefreshTable(*table_, 60s, on_done); });
  NYALA_CHECK(description.ok(), description.status().message());
}

void SourceWorkload::ScheduleCall(Duration mean_delay, void (SourceWorkload::*start)()) {
  const Runtime& runtime = sites_.source().client_node->runtime();
  const auto timer = std::make_shared<Timer>(runtime.executor);
  ++call_count_;
  timer->Start(runtime.clock.GetMonotonicTime() + random_.AddJitter(mean_delay),
               [this, start, timer] {
                 --call_count_;
                 if (!is_stopped_) (this->*start)();
               });
}

RowBatch SourceWorkload::MakeRow(int64_t id, std::optional<int64_t> amount,
                                 int64_t revision) const {
  std::vector<std::string> names = {"id", "label", "revision"};
  std::vector<std::optional<Value>> values = {id, absl::StrCat("label", id % 7), revision};
  if (amount) {
    names.emplace_back("amount");
    values.emplace_back(*amount);
  }
  return RowBatchBuilder(std::move(names)).AddRow(std::move(values)).Finish();
}

void SourceWorkload::StartWrite() {
  // A few keys get most of the writes.
  int64_t id = 0;
  do {
    id = static_cast<int64_t>(random_.GenerateLogUniform(1, kKeyCount) * 37 % kKeyCount);
  } while (!busy_ids_.insert(id).second);
  const int64_t number = next_number_++;
  const int64_t revision = number / 8 - static_cast<int64_t>(random_.GenerateBelow(8));
  KeyState state;
  if (random_.GenerateBool(70)) state.amount = number;
  if (options_.has_version_column) state.revision = revision;
  RowBatch rows = MakeRow(id, state.amount, revision);
  // The other columns keep their values, unless a write sets one.
  if (const Column& column = table_->GetDescription()->schema->columns().back();
      state.amount && column.name.starts_with("extra") && random_.GenerateBool()) {
    rows = RowBatchBuilder({"id", "label", "revision", "amount", column.name})
               .AddRow({id, absl::StrCat("label", id % 7), revision, number, number})
               .Finish();
  }
  const Timestamp start_timestamp =
      sites_.source().client_node->clock().GetWallTimeNanos() - Duration(1s).count();
  ++call_count_;
  sites_.source().core->Write(
      client::PrepareWrite(*table_, state.amount ? Operation::kUpsert : Operation::kDelete,
                           std::move(rows)),
      kCallTimeout,
      [this, id, state, start_timestamp,
       drop_count = ListDropTimestamps(id).size()](const WriteResult& result) {
        --call_count_;
        busy_ids_.erase(id);
        if (result.outcome == WriteOutcome::kUnknown) {
          versions_[id].push_back({start_timestamp, {}, /*is_unknown=*/true});
        } else if (result.status.ok() && result.ignored_rows.empty()) {
          ++acknowledged_count_;
          versions_[id].push_back({result.timestamp, state, /*is_unknown=*/false, drop_count,
                                   requested_drop_counts_[id / kRangeSize]});
        }
        ScheduleCall(30ms, &SourceWorkload::StartWrite);
      });
}

void SourceWorkload::StartAlteration() {
  ++call_count_;
  auto on_done = [this](const absl::Status& /*status*/) {
    --call_count_;
    ScheduleCall(3s, &SourceWorkload::StartAlteration);
  };
  ClientCore& core = *sites_.source().core;
  if (random_.GenerateBool(20)) {
    const auto id = static_cast<int64_t>(random_.GenerateBelow(kKeyCount));
    core.SplitTablets(*table_, {{id, absl::StrCat("label", id % 7)}}, 60s, on_done);
  } else {
    core.AlterTable(*table_, ChooseAlteration(), kCallTimeout, on_done);
  }
}

TableAlteration SourceWorkload::ChooseAlteration() {
  const TableDescriptionRef table = table_->GetDescription();
  TableAlteration alteration;
  if (options_.changes_ranges && random_.GenerateBool(70)) {
    const auto id =
        static_cast<int64_t>(random_.GenerateBelow(kKeyCount / kRangeSize)) * kRangeSize;
    Range range = MakeRange(id, id + kRangeSize);
    const bool exists =
        std::ranges::count(table->ranges, EncodeId(*table, id), &schema::KeyRange::lower) != 0;
    if (exists) {
      alteration.drop_ranges.push_back(range);
      ++requested_drop_counts_[id / kRangeSize];
    }
    range.hash_bucket_count = random_.GenerateInRange(1, 3);
    if (!exists || random_.GenerateBool()) alteration.add_ranges.push_back(range);
    return alteration;
  }
  const std::string new_name = absl::StrCat("extra", next_number_++);
  const Column& column = random_.ChooseElement(table->schema->columns());
  if (column.name.starts_with("extra")) {
    random_.GenerateBool() ? alteration.columns.drop_columns.push_back(column.name)
                           : alteration.columns.rename_columns.push_back({column.name, new_name});
    // The name passes to another column.
    if (random_.GenerateBool()) alteration.columns.add_columns.push_back(MakeColumn(column.name));
    return alteration;
  }
  Column& added = alteration.columns.add_columns.emplace_back(MakeColumn(new_name));
  if (random_.GenerateBool()) {
    added.is_nullable = false;
    added.default_bytes = schema::EncodeCell(added.type, next_number_).value();
  }
  return alteration;
}

std::vector<Timestamp> SourceWorkload::ListDropTimestamps(int64_t id) const {
  const TableDescriptionRef table = table_->GetDescription();
  std::vector<Timestamp> timestamps;
  for (const TableDescription::DroppedRange& drop : table->dropped_ranges) {
    if (drop.range.Contains(EncodeId(*table, id))) timestamps.push_back(drop.timestamp);
  }
  return timestamps;
}

bool SourceWorkload::IsDroppedAfter(int64_t id, Timestamp timestamp) const {
  const std::vector<Timestamp> timestamps = ListDropTimestamps(id);
  return !timestamps.empty() && timestamps.back() > timestamp;
}

std::map<int64_t, SourceWorkload::KeyState> SourceWorkload::ComputeStates(
    Timestamp timestamp) const {
  std::map<int64_t, KeyState> states;
  for (int64_t id = 0; id < kKeyCount; ++id) {
    Timestamp drop_timestamp = 0;
    size_t drop_count = 0;
    for (const Timestamp drop : ListDropTimestamps(id)) {
      if (drop > timestamp) break;
      drop_timestamp = drop;
      ++drop_count;
    }
    Version last;
    if (const auto versions = versions_.find(id); versions != versions_.end()) {
      for (const Version& version : versions->second) {
        if (version.timestamp > timestamp) continue;
        if (version.timestamp > drop_timestamp || version.min_drop_count >= drop_count) {
          last = version;
        } else if (version.max_drop_count >= drop_count) {
          last.is_unknown = true;
        }
        // It was sent to a range that is dropped later, which may be the one of `timestamp`.
        if (version.is_unknown && IsDroppedAfter(id, timestamp)) {
          last = version;
        }
      }
    }
    if (!last.is_unknown) states[id] = last.state;
  }
  return states;
}

}  // namespace nyala::standby
