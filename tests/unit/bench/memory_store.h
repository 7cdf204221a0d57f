// A multi-version store in memory, with one selectable defect, to show that each check can fail.
#pragma once

#include <algorithm>
#include <map>
#include <mutex>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "absl/strings/str_cat.h"
#include "base/checksum.h"
#include "generator/store.h"

namespace nyala::bench {

enum class Defect {
  kNone,
  kFailSomeWrites,  // Not a wrong answer: half of the failed writes are applied.
  kSlowTablet,      // Not a wrong answer: writes to tablet "0/0" of each table take 200 ms.
  kDropWrite,
  kDropUpdates,
  kDropDeletes,
  kKeepDroppedRange,
  kDropNextRangeToo,
  kApplyReplays,
  kReorderWrites,
  kFlipPayloadBit,
  kStaleReads,
  kIgnoreScanTimestamp,
  kStaleScans,
  kIgnorePredicate,
  kRepeatScanRow,
  kInventRow,
};

class MemoryStore : public Store {
 public:
  explicit MemoryStore(Defect defect) : defect_(defect) {}

  absl::Status CreateTable(const TableModel& /*model*/) override { return absl::OkStatus(); }

  absl::StatusOr<std::unique_ptr<TableClient>> OpenTable(const TableModel& model,
                                                         ClientRole /*role*/) override {
    const std::scoped_lock lock(mutex_);
    return std::make_unique<Client>(*this, model, tables_[model.spec().name]);
  }

  std::map<std::string, int64_t> GetClientCounters(ClientRole /*role*/) override { return {}; }

 private:
  using Cells = std::vector<std::string>;
  using History = std::vector<std::pair<uint64_t, Cells>>;  // By timestamp.
  using Table = std::map<Cells, History>;                   // By key.

  class Client : public TableClient {
   public:
    Client(MemoryStore& store, const TableModel& model, Table& table)
        : store_(store), model_(model), table_(table) {}

    void Write(WriteKind kind, RowBuffer rows, WriteCallback callback) override {
      if (HasDefect(Defect::kSlowTablet)) {
        const std::vector<RowLocation> locations = *LocateRows(rows);
        if (std::ranges::count(locations, "0/0", &RowLocation::tablet_id) > 0) {
          std::this_thread::sleep_for(std::chrono::milliseconds(200));
        }
      }
      callback(ApplyWrite(kind, rows.GetView()));
    }

    void Get(RowBuffer key, GetCallback callback) override {
      RowBuffer result(model_.columns().size());
      {
        const std::scoped_lock lock(store_.mutex_);
        if (const auto row = table_.find(ReadCells(key.GetView(), 0)); row != table_.end()) {
          const History& history = row->second;
          AppendCells((HasDefect(Defect::kStaleReads) ? history.front() : history.back()).second,
                      result);
        }
      }
      callback(result.GetView());
    }

    absl::StatusOr<uint64_t> Scan(
        const ScanRequest& request,
        const std::function<void(const BatchView&)>& consume_batch) override {
      const std::scoped_lock lock(store_.mutex_);
      uint64_t timestamp = request.timestamp.value_or(store_.timestamp_);
      if (HasDefect(Defect::kIgnoreScanTimestamp)) timestamp = store_.timestamp_;
      if (HasDefect(Defect::kStaleScans) && request.max_value) timestamp /= 2;
      RowBuffer result(request.column_count);
      for (const auto& [key, history] : table_) {
        const auto next =
            std::ranges::upper_bound(history, timestamp, {}, &std::pair<uint64_t, Cells>::first);
        if (next == history.begin()) continue;
        Cells cells = std::prev(next)->second;
        if (!MatchesPredicates(request, cells)) continue;
        AppendCells(cells, result);
        if (result.row_count > 1) continue;
        if (HasDefect(Defect::kInventRow)) cells[0][5] ^= 1;
        if (HasDefect(Defect::kRepeatScanRow) || HasDefect(Defect::kInventRow)) {
          AppendCells(cells, result);
        }
      }
      consume_batch(result.GetView());
      return timestamp;
    }

    absl::Status DropRange(uint32_t range_index) override {
      const std::scoped_lock lock(store_.mutex_);
      const int64_t upper =
          TableModel::GetRangeStart(range_index + (HasDefect(Defect::kDropNextRangeToo) ? 2 : 1));
      std::erase_if(table_, [&](const Table::value_type& row) {
        return !HasDefect(Defect::kKeepDroppedRange) &&
               ColumnView{row.first[1].data()}.GetValue<int64_t>(0) < upper;
      });
      return absl::OkStatus();
    }

    absl::StatusOr<std::vector<RowLocation>> LocateRows(RowBuffer keys) override {
      const std::vector<int64_t> splits = model_.GetRangeSplits();
      const std::vector<std::string> key_splits = model_.GetKeySplits();
      std::vector<RowLocation> locations;
      const BatchView view = keys.GetView();
      for (size_t index = 0; index < view.row_count; ++index) {
        const std::string key = ReadCells(view, index)[0];
        const uint64_t key_range = std::ranges::upper_bound(key_splits, key) - key_splits.begin();
        const uint32_t bucket_count = model_.spec().hash_buckets;
        const uint64_t bucket = key_range * bucket_count + ComputeChecksum(key) % bucket_count;
        const int64_t time = splits.empty() ? 0 : view.columns[1].GetValue<int64_t>(index);
        const std::string leader = absl::StrCat("server-", bucket % 2);
        locations.push_back(
            {absl::StrCat(bucket, "/", std::ranges::upper_bound(splits, time) - splits.begin()),
             leader,
             {leader}});
      }
      return locations;
    }

   private:
    bool HasDefect(Defect defect) const { return store_.defect_ == defect; }

    absl::StatusOr<uint64_t> ApplyWrite(WriteKind kind, const BatchView& rows) {
      const std::scoped_lock lock(store_.mutex_);
      const uint64_t timestamp = ++store_.timestamp_;
      const bool is_failed = HasDefect(Defect::kFailSomeWrites) && timestamp % 5 == 0;
      const bool is_dropped = (is_failed && timestamp % 10 == 0) ||
                              (HasDefect(Defect::kDropWrite) && timestamp == 1) ||
                              (HasDefect(Defect::kDropUpdates) && kind == WriteKind::kUpdate) ||
                              (HasDefect(Defect::kDropDeletes) && kind == WriteKind::kDelete);
      absl::Status status = is_failed ? absl::UnavailableError("injected") : absl::OkStatus();
      for (size_t index = 0; index < rows.row_count && !is_dropped; ++index) {
        Cells cells =
            ReadCells(rows, HasDefect(Defect::kReorderWrites) ? rows.row_count - 1 - index : index);
        const Cells key(cells.begin(), cells.begin() + model_.key_column_count());
        if (kind == WriteKind::kUpsert && IsOutdated(key, cells)) continue;
        if (kind != WriteKind::kUpsert) {
          if (!table_.contains(key)) {
            status = absl::NotFoundError("the updated key does not exist");
            continue;
          }
          if (kind == WriteKind::kDelete) {
            table_.erase(key);
            continue;
          }
          const Cells& previous = table_[key].back().second;
          cells.insert(cells.end(), previous.begin() + cells.size(), previous.end());
        }
        if (HasDefect(Defect::kFlipPayloadBit) && timestamp == 1) cells.back().back() ^= 1;
        table_[key].emplace_back(timestamp, std::move(cells));
      }
      if (!status.ok()) return status;
      return timestamp;
    }

    bool IsOutdated(const Cells& key, const Cells& cells) const {
      if (!model_.spec().version_column || HasDefect(Defect::kApplyReplays)) return false;
      const auto get_version = [&](const Cells& row) {
        return ColumnView{row[key.size() + 1].data()}.GetValue<int64_t>(0);
      };
      const auto row = table_.find(key);
      return row != table_.end() && get_version(cells) < get_version(row->second.back().second);
    }

    bool MatchesPredicates(const ScanRequest& request, const Cells& cells) const {
      if (!request.min_event_time) return true;
      return ColumnView{cells[1].data()}.GetValue<int64_t>(0) >= *request.min_event_time &&
             (HasDefect(Defect::kIgnorePredicate) ||
              ColumnView{cells[2].data()}.GetValue<double>(0) < request.max_value.value_or(1000));
    }

    Cells ReadCells(const BatchView& rows, size_t row_index) const {
      Cells cells;
      for (const ColumnView& column : rows.columns) {
        const size_t size = GetValueSize(model_.columns()[cells.size()].type);
        cells.emplace_back(size == 0 ? column.GetBytes(row_index)
                                     : std::string_view(column.data + row_index * size, size));
      }
      return cells;
    }

    static void AppendCells(const Cells& cells, RowBuffer& rows) {
      ++rows.row_count;
      for (size_t index = 0; index < rows.columns.size(); ++index) {
        rows.columns[index].AppendBytes(cells[index]);
      }
    }

    MemoryStore& store_;
    const TableModel& model_;
    Table& table_;
  };

  Defect defect_;
  std::mutex mutex_;
  uint64_t timestamp_ = 0;
  std::map<std::string, Table> tables_;
};

}  // namespace nyala::bench
