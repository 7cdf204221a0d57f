// The documents of the lists of tables and tablets, and of one table's or tablet's page.
#include <span>
#include <tuple>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "master/access/page_access.h"
#include "master/status/page_documents.h"
#include "schema/partition_schema.h"
#include "schema/value_text.h"

namespace nyala::master {
namespace {

// Bounds the time of one request. Each table's page lists all of its tablets.
constexpr size_t kMaxSearchedProblemCount = 200'000;

// The masters have validated the schemas before they stored them.
class TableLayout {
 public:
  static std::optional<TableLayout> Decode(const proto::TableInfo& info) {
    auto schema = schema::Schema::Decode(info.schema());
    if (!schema.ok()) return std::nullopt;
    auto partitioning = schema::PartitionSchema::Decode(**schema, info.partition_schema());
    if (!partitioning.ok()) return std::nullopt;
    return TableLayout(*std::move(schema), *std::move(partitioning));
  }

  Json DescribeSchema() const {
    Json columns = Json::array();
    for (const schema::Column& column : schema_->columns()) {
      const schema::Cell cell = column.GetDefaultCell();
      columns.push_back(
          {{"id", column.id},
           {"name", column.name},
           {"type", schema::FormatType(column.type)},
           {"is_nullable", column.is_nullable},
           {"default",
            cell.has_value()
                ? schema::FormatValue(column.type, schema::DecodeCell(column.type.kind, cell))
                : ""}});
    }
    const std::optional<uint32_t>& version_index = schema_->version_column_index();
    return {{"columns", std::move(columns)},
            {"atomic_key_columns", absl::StrJoin(schema_->ListAtomicKeyColumnNames(), ", ")},
            {"version_column", version_index ? schema_->column(*version_index).name : ""},
            {"primary_key", JoinNames(schema_->key_column_indexes())},
            {"hash_columns", JoinNames(partitioning_.GetHashColumnIndexes(*schema_))},
            {"range_columns", JoinNames(partitioning_.GetRangeColumnIndexes(*schema_))},
            {"bucket_count", partitioning_.bucket_count()}};
  }

  // One item for each of the last runs of consecutive ranges that have the same bucket count.
  Json DescribeRanges(const proto::TableInfo& info) const {
    Json runs = Json::array();
    for (int end = info.ranges_size(); end > 0 && runs.size() < ListPage::kDefaultSize;) {
      const proto::KeyRange& last = info.ranges(end - 1);
      int start = end - 1;
      while (start > 0 && info.ranges(start - 1).bucket_count() == last.bucket_count() &&
             info.ranges(start - 1).upper() == info.ranges(start).lower()) {
        --start;
      }
      const std::string& lower = info.ranges(start).lower();
      runs.push_back({{"lower", lower.empty() ? "unbounded" : FormatBound(lower)},
                      {"upper", last.upper().empty() ? "unbounded" : FormatBound(last.upper())},
                      {"range_count", end - start},
                      {"bucket_count", last.bucket_count()}});
      end = start;
    }
    std::reverse(runs.begin(), runs.end());
    return runs;
  }

  std::string DescribePartition(const Table& table, TabletId tablet_id, size_t slot) const {
    const TabletPosition position = table.layout.GetPosition(slot);
    const proto::KeyRange& range = table.info.ranges(position.range_index);
    std::vector<std::string> parts;
    if (range.bucket_count() > 1) parts.push_back(absl::StrCat("bucket ", position.bucket));
    if (!range.lower().empty()) parts.push_back("from " + FormatBound(range.lower()));
    if (!range.upper().empty()) parts.push_back("below " + FormatBound(range.upper()));
    const proto::TabletLineage lineage = table.children.GetLineage(tablet_id);
    if (!lineage.key_start().empty()) {
      parts.push_back("keys from " + schema::FormatKey(*schema_, lineage.key_start()));
    }
    if (!lineage.key_end().empty()) {
      parts.push_back("keys below " + schema::FormatKey(*schema_, lineage.key_end()));
    }
    return parts.empty() ? "all keys" : absl::StrJoin(parts, ", ");
  }

 private:
  TableLayout(schema::SchemaRef schema, schema::PartitionSchema partitioning)
      : schema_(std::move(schema)), partitioning_(std::move(partitioning)) {}

  std::string JoinNames(const std::vector<uint32_t>& column_indexes) const {
    return absl::StrJoin(column_indexes, ", ", [&](std::string* text, uint32_t index) {
      text->append(schema_->column(index).name);
    });
  }

  std::string FormatBound(const std::string& bound) const {
    const auto values = partitioning_.DecodeRangeBound(*schema_, bound);
    if (!values.ok()) return "(malformed)";
    const std::vector<uint32_t> column_indexes = partitioning_.GetRangeColumnIndexes(*schema_);
    std::vector<std::string> texts;
    for (const schema::Value& value : *values) {
      texts.push_back(
          schema::FormatValue(schema_->column(column_indexes[texts.size()]).type, value));
    }
    return texts.size() == 1 ? texts[0] : absl::StrCat("(", absl::StrJoin(texts, ", "), ")");
  }

  schema::SchemaRef schema_;
  schema::PartitionSchema partitioning_;
};

// The slot of the tablet's root, from `first_slot` on. The number of slots if there is none.
size_t FindSlot(const Table& table, TabletId tablet_id, size_t first_slot = 0) {
  const TabletId root_id(table.children.GetLineage(tablet_id).root_tablet_id());
  const auto root_ids = std::span(table.root_ids).subspan(first_slot);
  return first_slot + (std::ranges::find(root_ids, root_id) - root_ids.begin());
}

ProblemCounts CountProblems(const PageInput& input, const Table& table) {
  if (input.planner == nullptr) return {};
  return input.planner->GetProblemCounts(TableId(GetShownInfo(table).table_id()));
}

HealthState GetTableSeverity(const PageInput& input, const Table& table) {
  const ProblemCounts counts = CountProblems(input, table);
  if (counts.unavailable_count != 0) return HealthState::kUnavailable;
  if (counts.under_replicated_count != 0) return HealthState::kDegraded;
  return table.operation ? HealthState::kRebalancing : HealthState::kHealthy;
}

// Only the leader assesses tablets, so a follower gives a table without an operation no state.
Json SummarizeTable(const PageInput& input, const Table& table) {
  const ProblemCounts counts = CountProblems(input, table);
  std::vector<std::string> states;
  if (counts.unavailable_count != 0) {
    states.push_back(absl::StrCat(counts.unavailable_count, " unavailable"));
  }
  if (counts.degraded_count != 0) {
    states.push_back(absl::StrCat(counts.degraded_count, " under-replicated"));
  }
  if (table.operation) {
    const char* change = table.IsVisible() ? "being altered" : "being created";
    states.emplace_back(table.operation->is_drop() ? "being dropped" : change);
  }
  if (states.empty() && input.planner != nullptr) states.emplace_back("ready");
  const proto::TableInfo& info = GetShownInfo(table);
  Json summary = DescribeState(absl::StrJoin(states, ", "), GetTableSeverity(input, table));
  summary.update({{"id", info.table_id()},
                  {"name", info.name()},
                  {"tablet_count", table.tablet_ids.size()},
                  {"range_count", info.ranges_size()},
                  {"replication_factor", table.GetReplicationFactor()}});
  return summary;
}

HealthState GetSeverity(TabletCondition condition) {
  if (condition <= TabletCondition::kNoIntactReplica) return HealthState::kUnavailable;
  return condition < TabletCondition::kMoveQueued ? HealthState::kDegraded
                                                  : HealthState::kRebalancing;
}

Json DescribeTabletState(const PageInput& input, TabletId tablet_id) {
  if (input.planner == nullptr) return Json::object();
  const auto problem = input.planner->problems().find(tablet_id);
  if (problem == input.planner->problems().end()) {
    return DescribeState("ready", HealthState::kHealthy);
  }
  const TabletCondition condition = problem->second.condition;
  return DescribeState(DescribeCondition(condition), GetSeverity(condition));
}

Json DescribeReplica(const PageInput& input, TabletId tablet_id, const Member& member) {
  const ClusterView& view = input.context.view;
  const ServerId server_id = member.id.server_id;
  const ServerView* server = view.FindServer(server_id);
  const char* role = member.can_vote() ? "follower" : "learner";
  Json replica = view.IsServerLive(server_id)
                     ? DescribeState(view.FindLiveLeader(tablet_id) == server_id ? "leader" : role,
                                     HealthState::kHealthy)
                     : DescribeState("unreachable", HealthState::kUnavailable);
  replica["id"] = FormatId(server_id.value());
  replica["address"] = server != nullptr ? server->address : "";
  if (input.survey != nullptr && input.survey->replicas.contains(server_id)) {
    const proto::GetActivityResponse& report = input.survey->replicas.at(server_id);
    replica.update({{"row_count", report.row_count()},
                    {"stored_bytes", report.stored_bytes()},
                    {"memtable_bytes", report.memtable_bytes()},
                    {"applied_index", report.applied_index()}});
  }
  return replica;
}

}  // namespace

Json SummarizeTablet(const PageInput& input, TabletId tablet_id) {
  const MasterContext& context = input.context;
  Json summary = DescribeTabletState(input, tablet_id);
  summary["id"] = absl::StrCat(tablet_id.value());
  const Tablet* tablet = context.catalog.tablets().Find(tablet_id);
  if (tablet == nullptr) return summary;
  summary["table_id"] = tablet->table_id.value();
  summary["table"] = GetShownInfo(context.catalog.GetTable(tablet->table_id)).name();
  for (const Member& member : tablet->configuration.members) {
    summary["replicas"].push_back(DescribeReplica(input, tablet_id, member));
  }
  return summary;
}

Json CountTabletsByCondition(const PageInput& input) {
  Json conditions = Json::array();
  for (size_t index = 0; input.planner != nullptr && index < kTabletConditionCount; ++index) {
    const auto condition = static_cast<TabletCondition>(index);
    const size_t tablet_count = input.planner->CountTablets(condition);
    if (tablet_count == 0) continue;
    conditions.emplace_back(DescribeState(DescribeCondition(condition), GetSeverity(condition)))
        .update({{"id", index + 1}, {"tablet_count", tablet_count}});
  }
  return conditions;
}

Json ListTables(const PageInput& input, size_t page_size) {
  const std::string search_text = GetSearchText(input.request);
  std::vector<std::tuple<int, std::string_view, TableId>> keys;
  for (const auto& [table_id, table] : input.context.catalog.tables()) {
    const std::string& name = GetShownInfo(table).name();
    if (!ContainsIgnoringCase(name, search_text) ||
        !IsTableShown(input.context.catalog, input.request, table)) {
      continue;
    }
    keys.emplace_back(-static_cast<int>(GetTableSeverity(input, table)), name, table_id);
  }
  const ListPage page(input.request, keys.size(), page_size);
  page.SortElements(keys, std::identity());
  return page.DescribeItems([&](size_t index) {
    return SummarizeTable(input, input.context.catalog.GetTable(std::get<TableId>(keys[index])));
  });
}

Json BuildTableList(const PageInput& input) {
  return Json::object({{"tables", ListTables(input, ListPage::kDefaultSize)}});
}

Json BuildTable(const PageInput& input) {
  const auto& tables = input.context.catalog.tables();
  const auto entry = tables.find(TableId(ParseNumber(input.request.GetParameter("id"))));
  if (entry == tables.end()) return nullptr;
  const Table& table = entry->second;
  const std::optional<TableLayout> layout = TableLayout::Decode(GetShownInfo(table));
  if (!layout) return nullptr;
  Json document = SummarizeTable(input, table);
  document.update(layout->DescribeSchema());
  document["history_retention_seconds"] = GetShownInfo(table).history_retention_ms() / 1000;
  document["auto_split"] = GetShownInfo(table).auto_split();
  document["ranges"] = layout->DescribeRanges(GetShownInfo(table));
  if (const proto::RollingRanges& policy = GetShownInfo(table).rolling_ranges();
      policy.interval_ms() != 0) {
    document["rolling_ranges"] = {{"interval_seconds", policy.interval_ms() / 1000},
                                  {"retention_seconds", policy.retention_ms() / 1000},
                                  {"ahead_count", policy.ahead_count()}};
  }
  document["activity"] = DescribeSurvey(input);
  size_t slot = 0;
  document["tablets"] =
      ListPage(input.request, table.tablet_ids.size()).DescribeItems([&](size_t index) {
        const TabletId tablet_id = table.tablet_ids[index];
        slot = FindSlot(table, tablet_id, slot);
        Json tablet = SummarizeTablet(input, tablet_id);
        tablet["partition"] = layout->DescribePartition(table, tablet_id, slot);
        return tablet;
      });
  return document;
}

Json BuildTablet(const PageInput& input) {
  const TabletId tablet_id(ParseNumber(input.request.GetParameter("id")));
  const Tablet* tablet = input.context.catalog.tablets().Find(tablet_id);
  if (tablet == nullptr) return nullptr;
  Json document = SummarizeTablet(input, tablet_id);
  document["term"] = input.context.view.GetLeader(tablet_id).term.value();
  if (input.survey != nullptr) {
    const proto::RequestTraffic& traffic = input.survey->total.tablet_traffic();
    document["activity"] = {
        {"written_rows_per_second", input.survey->total.written_rows_per_second()},
        {"writes_per_second", traffic.writes().requests_per_second()},
        {"gets_per_second", traffic.gets().requests_per_second()},
        {"scans_per_second", traffic.scans().requests_per_second()}};
  }
  const Table& table = input.context.catalog.GetTable(tablet->table_id);
  const size_t slot = FindSlot(table, tablet_id);
  const std::optional<TableLayout> layout = TableLayout::Decode(table.info);
  if (layout && slot < table.root_ids.size()) {
    document["partition"] = layout->DescribePartition(table, tablet_id, slot);
  }
  return document;
}

Json BuildProblemList(const PageInput& input) {
  const uint64_t condition_id = ParseNumber(input.request.GetParameter("condition"));
  std::vector<std::pair<TabletCondition, TabletId>> problems;
  size_t searched_count = 0;
  if (input.planner != nullptr) {
    for (const auto& [tablet_id, problem] : input.planner->problems()) {
      if (++searched_count > kMaxSearchedProblemCount) break;
      if (condition_id == 0 || condition_id == static_cast<uint64_t>(problem.condition) + 1) {
        problems.emplace_back(problem.condition, tablet_id);
      }
    }
  }
  const ListPage page(input.request, problems.size());
  page.SortElements(problems, std::identity());
  return {{"conditions", CountTabletsByCondition(input)},
          {"is_truncated", searched_count > kMaxSearchedProblemCount},
          {"tablets", page.DescribeItems([&](size_t index) {
             return SummarizeTablet(input, problems[index].second);
           })}};
}

}  // namespace nyala::master
