// The C++ half of compare_clients.py. Usage: time_cpp_client MASTERS TABLE ROW_COUNT REPEAT_COUNT
// Prints the median seconds of each operation on ROW_COUNT rows of an empty table of int64 columns.
#include <algorithm>
#include <chrono>
#include <iostream>
#include <numeric>
#include <string>
#include <vector>

#include "base/check.h"
#include "nyala/client.h"

namespace nyala {
namespace {

constexpr Duration kTimeout = 10min;
constexpr size_t kMaxGetKeyCount = 100'000;

template <typename T>
T GetValueOrAbort(absl::StatusOr<T> result) {
  NYALA_CHECK(result.ok(), result.status().ToString());
  return *std::move(result);
}

void TimeOperations(const Table& table, size_t row_count, int repeat_count) {
  std::vector<int64_t> values(row_count);
  std::iota(values.begin(), values.end(), 0);
  std::vector<ColumnBuffers> columns;
  for (const Column& column : table.GetDescription()->schema->columns()) {
    columns.push_back({.name = column.name, .type = column.type, .values = values.data()});
  }
  const RowBatch rows = RowBatch::WrapColumns(row_count, columns, nullptr);
  const RowBatch key_rows = RowBatch::WrapColumns(row_count, {columns[0]}, nullptr);
  std::vector<PrimaryKey> keys(std::min(row_count, kMaxGetKeyCount));
  for (size_t index = 0; index < keys.size(); ++index) keys[index] = {values[index]};

  std::map<std::string, std::vector<double>> seconds_by_name;
  const auto time_call = [&](const char* name, auto function) {
    const auto start = std::chrono::steady_clock::now();
    NYALA_CHECK(function(), name, " failed");
    const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start;
    seconds_by_name[name].push_back(elapsed.count());
  };
  const auto time_write = [&](const char* name, Operation operation, const RowBatch& batch) {
    time_call(name, [&] { return table.Write(operation, batch, kTimeout).status.ok(); });
  };
  const auto time_scan = [&](const char* name, const ScanOptions& options) {
    time_call(name, [&] {
      const Scanner scanner = GetValueOrAbort(table.OpenScan(options));
      size_t scanned_count = 0;
      while (const auto batch = GetValueOrAbort(scanner.ReadBatch())) {
        scanned_count += batch->row_count();
      }
      return scanned_count == row_count;
    });
  };
  for (int repeat = 0; repeat < repeat_count; ++repeat) {
    time_write("insert", Operation::kInsert, rows);
    time_write("upsert", Operation::kUpsert, rows);
    time_write("update", Operation::kUpdate, rows);
    time_write("increment", Operation::kIncrement, rows);
    time_call("get", [&] { return GetValueOrAbort(table.GetMany(keys)).rows.back().has_value(); });
    time_scan("scan", {});
    time_scan("ordered_scan", {.is_ordered = true});
    time_scan("count", {.columns = std::vector<std::string>()});
    time_write("delete", Operation::kDelete, key_rows);
  }
  for (auto& [name, seconds] : seconds_by_name) {
    std::sort(seconds.begin(), seconds.end());
    std::cout << name << ' ' << seconds[seconds.size() / 2] << '\n';
  }
}

}  // namespace
}  // namespace nyala

int main(int argument_count, char** arguments) {
  NYALA_CHECK(argument_count == 5, "expected MASTERS TABLE ROW_COUNT REPEAT_COUNT");
  const auto client = nyala::GetValueOrAbort(nyala::Client::Connect(arguments[1]));
  nyala::TimeOperations(nyala::GetValueOrAbort(client.OpenTable(arguments[2])),
                        std::stoul(arguments[3]), std::stoi(arguments[4]));
}
