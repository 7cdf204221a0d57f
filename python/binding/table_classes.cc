// The classes that read and write one table.
#include <nanobind/stl/optional.h>
#include <nanobind/stl/pair.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/vector.h>

#include <chrono>
#include <span>

#include "blocking.h"
#include "capsules.h"
#include "client/read/scan_plan.h"
#include "definitions.h"
#include "module.h"
#include "nyala/client.h"
#include "queries.h"
#include "values.h"

namespace nyala::python {
namespace {

constexpr size_t kKeysPerPart = 4096;

struct Description {
  TableDescriptionRef table;
};

// Several threads may wait. The GIL guards `result`.
struct PendingWrite {
  Handle<Future<WriteResult>> future;
  std::optional<Handle<WriteResult>> result;

  bool Wait(double timeout) {
    const auto wait_for = [&waited = future.get()](Duration interval) {
      return waited.WaitFor(interval);
    };
    if (!result && !WaitInterruptibly(wait_for, ConvertSeconds(timeout))) return false;
    if (!result) result.emplace(future.get().Get());
    return true;
  }

  const WriteResult& GetResult() const { return result.value().get(); }
};

template <typename Function>
PendingWrite StartWrite(Function start) {
  return {Handle(CallWithoutGil(start)), std::nullopt};
}

nb::tuple ExportWriteResult(const PendingWrite& write) {
  const WriteResult& result = write.GetResult();
  nb::list row_errors;
  for (const RowError& error : result.row_errors) {
    row_errors.append(
        nb::make_tuple(error.index, DecodeMessage(error.message), static_cast<int>(error.code)));
  }
  return nb::make_tuple(static_cast<int>(result.outcome), result.timestamp, row_errors,
                        result.status.ok() ? nb::none() : CreateException(result.status),
                        result.can_retry, result.ignored_rows);
}

// `operation` is (operation code, rows, expected rows or None).
RowOperation ImportOperation(nb::handle operation) {
  RowOperation result{static_cast<Operation>(nb::cast<uint8_t>(operation[0])),
                      nb::cast<const Handle<RowBatch>&>(operation[1]).get()};
  if (!operation[2].is_none())
    result.expected = nb::cast<const Handle<RowBatch>&>(operation[2]).get();
  return result;
}

// Unless the write is atomic, there is exactly one.
std::vector<RowOperation> ImportOperations(const nb::list& operations, bool is_atomic) {
  if (!is_atomic && operations.size() != 1) throw nb::value_error("a write has one operation");
  std::vector<RowOperation> result;
  for (const nb::handle operation : operations) result.push_back(ImportOperation(operation));
  return result;
}

// Creates the dicts of each part while the later parts are read. Returns nullopt if the parts have
// different schemas, or if a key is invalid, since that error has the key's index in its part.
std::optional<nb::tuple> GetRowsInParts(const Table& table, std::span<const PrimaryKey> keys,
                                        Duration timeout) {
  std::vector<Future<absl::StatusOr<GetResult>>> parts;
  for (size_t start = 0; start < keys.size(); start += kKeysPerPart) {
    const auto part_keys = keys.subspan(start, std::min(kKeysPerPart, keys.size() - start));
    parts.push_back(table.GetManyAsync({part_keys.begin(), part_keys.end()}, timeout));
  }
  TableDescriptionRef description;
  nb::list rows;
  for (auto& part : parts) {
    const absl::StatusOr<GetResult> result = AwaitResult(std::move(part));
    if (absl::IsInvalidArgument(result.status())) return std::nullopt;
    RaiseIfError(result.status());
    if (!description) description = result->table;
    if (result->table->schema->version() != description->schema->version()) return std::nullopt;
    rows.extend(ExportRows(*result));
  }
  return nb::make_tuple(Description{description}, rows);
}

nb::tuple GetRows(const Handle<Table>& table, const DictReader& key_reader, const nb::list& keys,
                  double timeout_seconds) {
  const std::vector<PrimaryKey> primary_keys = key_reader.ReadKeys(keys);
  Duration timeout = ConvertSeconds(timeout_seconds);
  if (primary_keys.size() > kKeysPerPart) {
    const auto start_time = std::chrono::steady_clock::now();
    if (auto result = GetRowsInParts(table.get(), primary_keys, timeout)) return *result;
    timeout -= std::min<Duration>(timeout, std::chrono::steady_clock::now() - start_time);
  }
  const GetResult result =
      GetValueOrRaise(AwaitResult(table.get().GetManyAsync(primary_keys, timeout)));
  return nb::make_tuple(Description{result.table}, ExportRows(result));
}

nb::list ExportKeyPrefix(const schema::Schema& schema, const std::vector<Value>& values) {
  nb::list prefix;
  for (size_t index = 0; index < values.size(); ++index) {
    const Column& column = schema.column(schema.key_column_indexes()[index]);
    prefix.append(ExportValue(column.type.kind, values[index]));
  }
  return prefix;
}

nb::bytes ExportBytes(std::string_view bytes) { return nb::bytes(bytes.data(), bytes.size()); }

// Returns the encoded lower bound of the partition's range, and its hash bucket.
nb::tuple ExportPartition(const schema::KeyRange& partition) {
  return nb::make_tuple(ExportBytes(schema::TabletBounds{partition}.GetRange().lower),
                        schema::PartitionSchema::GetBucket(partition.lower));
}

client::ScanToken DecodeToken(const nb::bytes& token) {
  return GetValueOrRaise(client::ScanToken::Decode({token.c_str(), token.size()}));
}

// Returns a token for the scan of `token` and the rows of `bounds_token`.
nb::bytes ReplaceTokenBounds(const nb::bytes& token, const nb::bytes& bounds_token) {
  client::ScanToken result = DecodeToken(token);
  result.bounds = DecodeToken(bounds_token).bounds;
  return ExportBytes(result.Encode());
}

void SplitTablets(const Handle<Table>& table, const nb::list& keys, double timeout) {
  std::vector<PrimaryKey> primary_keys;
  for (const nb::handle key : keys) primary_keys.push_back(ImportValues(key));
  RaiseIfError(
      AwaitResult(table.get().SplitTabletsAsync(std::move(primary_keys), ConvertSeconds(timeout))));
}

void PurgeTable(const Handle<Table>& table, bool forget_deleted_keys, double timeout) {
  RaiseIfError(AwaitResult(table.get().PurgeAsync({forget_deleted_keys, ConvertSeconds(timeout)})));
}

nb::list ListTablets(const Handle<Table>& table, double timeout) {
  const schema::SchemaRef schema = table.get().GetDescription()->schema;
  nb::list tablets;
  for (const TabletLocation& location :
       GetValueOrRaise(AwaitResult(table.get().ListTabletsAsync(ConvertSeconds(timeout))))) {
    nb::dict tablet;
    tablet["tablet_id"] = location.tablet_id;
    tablet["leader"] = location.leader_address;
    tablet["voters"] = location.voter_addresses;
    tablet["key_start"] = ExportKeyPrefix(*schema, location.key_start);
    tablet["key_end"] = ExportKeyPrefix(*schema, location.key_end);
    tablet["root_tablet_id"] = location.root_tablet_id;
    tablet["partition"] = ExportPartition(location.partition);
    tablets.append(tablet);
  }
  return tablets;
}

// Checks `query` without a request.
nb::object DescribePartialResult(const Description& description, nb::handle query) {
  client::ScanPlan plan{.table = description.table};
  RaiseIfError(client::BindScanQuery({.options = {.query = ImportQuery(query)}}, plan));
  return ExportColumns(plan.columns);
}

void DefineRowClasses(nb::module_& module) {
  nb::class_<Handle<RowBatch>>(module, "Rows")
      .def_static("import_arrow", [](nb::handle rows) { return Handle(ImportRows(rows)); })
      .def("__len__", [](const Handle<RowBatch>& rows) { return rows.get().GetRowCount(); });

  nb::class_<Description>(module, "Description")
      .def_prop_ro("version", [](const Description& self) { return self.table->version; })
      .def("to_dict", [](const Description& self) { return ExportDescription(*self.table); })
      .def("describe_partial_result", &DescribePartialResult)
      .def("create_reader", [](const Description& self, const std::vector<size_t>& column_indexes,
                               nb::list encoders) {
        std::vector<Column> columns;
        columns.reserve(column_indexes.size());
        for (const size_t index : column_indexes) {
          columns.push_back(self.table->schema->columns().at(index));
        }
        return DictReader(std::move(columns), std::move(encoders));
      });

  nb::class_<DictReader>(module, "DictReader")
      .def("read_rows", [](const DictReader& self, const nb::list& rows) {
        auto [batch, invalid_row_count] = self.ReadRows(rows);
        return std::pair(Handle(std::move(batch)), invalid_row_count);
      });
}

void DefineWriteClasses(nb::module_& module) {
  nb::class_<PendingWrite>(module, "PendingWrite")
      .def("wait", &PendingWrite::Wait)
      .def("get_result", &ExportWriteResult);

  nb::class_<Handle<Writer>>(module, "Writer")
      .def("write", [](const Handle<Writer>& self, const nb::list& operations, bool is_atomic,
                       double timeout) {
        Writer& writer = self.get();
        Writer::PreparedWrite write;
        std::optional<Future<WriteResult>> future;
        WaitInterruptibly([&, batches = ImportOperations(operations, is_atomic),
                           duration = ConvertSeconds(timeout)](Duration interval) {
          // The rows are encoded only when they can be sent, by the schema of that moment.
          if (!write && !writer.WaitForCapacity(interval)) return false;
          if (!write) {
            write = is_atomic ? writer.PrepareAtomicWrite(batches)
                              : writer.PrepareWrite(batches.front());
          }
          future = writer.TryWriteAsync(write, duration, interval);
          return future.has_value();
        });
        return PendingWrite{Handle(std::move(future).value()), std::nullopt};
      });
}

void DefineScannerClass(nb::module_& module) {
  using Self = const Handle<Scanner>&;
  nb::class_<Handle<Scanner>>(module, "Scanner")
      .def_prop_ro("timestamp", [](Self self) { return self.get().GetTimestamp(); })
      .def("export_schema", [](Self self) { return ExportColumns(self.get().GetColumns()); })
      .def("read_batch", [](Self self) -> nb::object {
        const auto batch = GetValueOrRaise(AwaitResult(self.get().ReadBatchAsync()));
        return batch ? nb::object(ExportBatch(*batch)) : nb::none();
      });
}

void DefineTableClass(nb::module_& module) {
  using Self = const Handle<Table>&;
  nb::class_<Handle<Table>>(module, "Table")
      .def("get_description", [](Self self) { return Description{self.get().GetDescription()}; })
      .def("refresh",
           [](Self self, double timeout) {
             GetValueOrRaise(AwaitResult(self.get().RefreshAsync(ConvertSeconds(timeout))));
           })
      .def("write",
           [](Self self, const nb::list& operations, bool is_atomic, double timeout) {
             return StartWrite([&, &table = self.get(),
                                batches = ImportOperations(operations, is_atomic),
                                duration = ConvertSeconds(timeout)] {
               return is_atomic ? table.WriteAtomicallyAsync(batches, duration)
                                : table.WriteAsync(batches.front(), duration);
             });
           })
      .def("retry_write",
           [](Self self, const PendingWrite& write, double timeout) {
             return PendingWrite{
                 Handle(self.get().RetryWriteAsync(write.GetResult(), ConvertSeconds(timeout))),
                 std::nullopt};
           })
      .def("create_writer",
           [](Self self, uint64_t max_pending_bytes) {
             return Handle(Writer(self.get(), {.max_pending_bytes = max_pending_bytes}));
           })
      .def("get_rows", &GetRows)
      .def("open_scan",
           [](Self self, const nb::dict& options) {
             return Handle(GetValueOrRaise(
                 AwaitResult(self.get().OpenScanAsync(ImportScanOptions(options)))));
           })
      .def("create_scan_tokens",
           [](Self self, const nb::dict& options) {
             const ScanTokens result = GetValueOrRaise(
                 AwaitResult(self.get().CreateScanTokensAsync(ImportScanOptions(options))));
             nb::dict tokens;
             for (size_t index = 0; index < result.tokens.size(); ++index) {
               tokens[nb::int_(result.tablet_ids[index])] = ExportBytes(result.tokens[index]);
             }
             return tokens;
           })
      .def("alter",
           [](Self self, const nb::dict& alteration, double timeout) {
             RaiseIfError(AwaitResult(
                 self.get().AlterAsync(ImportAlteration(alteration), ConvertSeconds(timeout))));
           })
      .def("split_tablets", &SplitTablets)
      .def("purge", &PurgeTable)
      .def("list_tablets", &ListTablets);
}

}  // namespace

void DefineTableClasses(nb::module_& module) {
  DefineRowClasses(module);
  DefineWriteClasses(module);
  DefineScannerClass(module);
  DefineTableClass(module);
  module.def("replace_token_bounds", &ReplaceTokenBounds);
  module.def("get_token_partition", [](const nb::bytes& token) {
    return ExportPartition(DecodeToken(token).bounds.partition);
  });
}

}  // namespace nyala::python
