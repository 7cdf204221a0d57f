// The classes of a change stream.
#include <nanobind/stl/optional.h>

#include <optional>
#include <string>
#include <utility>

#include "blocking.h"
#include "capsules.h"
#include "definitions.h"
#include "module.h"
#include "nyala/client.h"

namespace nyala::python {
namespace {

// A signal handler may raise during a read, or before Python has passed the batch on. The next call
// then has the same `batch_index`, and gives that batch.
struct ChangeReader {
  Handle<ChangeStream> stream;
  std::optional<Handle<Future<absl::StatusOr<ChangeBatch>>>> read;
  std::optional<ChangeBatch> last_batch;
  uint64_t batch_count = 0;

  ChangeBatch ReadBatch(uint64_t batch_index, double timeout) {
    if (batch_index == batch_count) {
      if (!read) read.emplace(stream.get().ReadBatchAsync(ConvertSeconds(timeout)));
      absl::StatusOr<ChangeBatch> batch = AwaitResult(read->get());
      read.reset();
      last_batch = GetValueOrRaise(std::move(batch));
      ++batch_count;
    }
    return last_batch.value();
  }
};

ChangeReader OpenChangeReader(const Handle<Table>& table, std::optional<Timestamp> start_timestamp,
                              const nb::bytes& cursor, uint32_t consumer_index,
                              uint32_t consumer_count, std::optional<double> resolved_interval,
                              double timeout) {
  ChangeStreamOptions options{.start_timestamp = start_timestamp,
                              .cursor = {cursor.c_str(), cursor.size()},
                              .consumer_index = consumer_index,
                              .consumer_count = consumer_count,
                              .timeout = ConvertSeconds(timeout)};
  if (resolved_interval) options.resolved_interval = ConvertSeconds(*resolved_interval);
  return {Handle(GetValueOrRaise(AwaitResult(table.get().StreamChangesAsync(std::move(options))))),
          std::nullopt};
}

nb::list ListDroppedRanges(const ChangeBatch& batch) {
  nb::list ranges;
  for (const TableDescription::DroppedRange& drop : batch.dropped_ranges) {
    ranges.append(nb::make_tuple(ExportBound(*batch.table, drop.range.lower),
                                 ExportBound(*batch.table, drop.range.upper), drop.timestamp));
  }
  return ranges;
}

}  // namespace

void DefineChangeClasses(nb::module_& module) {
  nb::class_<ChangeCursor>(module, "ChangeCursor")
      .def_prop_ro("resolved_timestamp", &ChangeCursor::GetResolvedTimestamp)
      .def("encode", [](const ChangeCursor& self) {
        const std::string bytes = self.Encode();
        return nb::bytes(bytes.data(), bytes.size());
      });

  nb::class_<ChangeBatch>(module, "ChangeBatch")
      .def_prop_ro("table_version", [](const ChangeBatch& self) { return self.table->version; })
      .def("get_cursor", [](const ChangeBatch& self) { return self.cursor; })
      .def("describe_table", [](const ChangeBatch& self) { return ExportDescription(*self.table); })
      .def("list_dropped_ranges", &ListDroppedRanges)
      .def("export_schema", [](const ChangeBatch& self) { return ExportColumns(*self.columns); })
      .def("export_rows", [](const ChangeBatch& self) { return ExportBatch(self.rows); });

  nb::class_<ChangeReader>(module, "ChangeReader")
      .def_static("open", &OpenChangeReader, nb::arg("table"), nb::arg("start_timestamp").none(),
                  nb::arg("cursor"), nb::arg("consumer_index"), nb::arg("consumer_count"),
                  nb::arg("resolved_interval").none(), nb::arg("timeout"))
      .def("get_start_cursor",
           [](const ChangeReader& self) { return self.stream.get().GetStartCursor(); })
      .def("read_batch", &ChangeReader::ReadBatch);
}

}  // namespace nyala::python
