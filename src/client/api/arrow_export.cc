// Schemas, batches and scans as Arrow C structures. A consumer may move a child out of its parent,
// so each child has its own private data.
#include <array>
#include <cerrno>

#include "client/rows/arrow_column.h"
#include "nyala/arrow.h"
#include "nyala/scanner.h"

namespace nyala {
namespace {

template <typename Exported>
struct Children {
  Children() = default;
  Children(const Children&) = delete;
  Children& operator=(const Children&) = delete;
  ~Children() {
    for (Exported& child : values) {
      if (child.release != nullptr) child.release(&child);
    }
  }

  void Allocate(size_t count) {
    values.resize(count);
    for (Exported& child : values) pointers.push_back(&child);
  }

  std::vector<Exported> values;
  std::vector<Exported*> pointers;
};

struct SchemaData {
  std::string format;
  std::string name;
  Children<ArrowSchema> children;
};

struct ArrayData {
  SharedBuffer owner;
  std::vector<const void*> buffers;
  Children<ArrowArray> children;
};

struct StreamData {
  Scanner scanner;
  std::string last_error;
};

template <typename Data, typename Exported>
void ReleaseData(Exported* exported) {
  const std::unique_ptr<Data> data(static_cast<Data*>(exported->private_data));
  exported->release = nullptr;
}

SchemaData& InitializeSchema(std::string format, std::string name, size_t child_count,
                             ArrowSchema& output) {
  auto data = std::make_unique<SchemaData>();
  data->format = std::move(format);
  data->name = std::move(name);
  data->children.Allocate(child_count);
  output = {.format = data->format.c_str(),
            .name = data->name.c_str(),
            .n_children = static_cast<int64_t>(child_count),
            .children = data->children.pointers.data(),
            .release = ReleaseData<SchemaData>,
            .private_data = data.get()};
  return *data.release();
}

ArrayData& InitializeArray(const ColumnBatch& batch, std::vector<const void*> buffers,
                           size_t child_count, ArrowArray& output) {
  auto data = std::make_unique<ArrayData>();
  data->owner = batch.buffer();
  data->buffers = std::move(buffers);
  data->children.Allocate(child_count);
  output = {.length = static_cast<int64_t>(batch.row_count()),
            .n_buffers = std::ssize(data->buffers),
            .n_children = static_cast<int64_t>(child_count),
            .buffers = data->buffers.data(),
            .children = data->children.pointers.data(),
            .release = ReleaseData<ArrayData>,
            .private_data = data.get()};
  return *data.release();
}

StreamData& GetStreamData(ArrowArrayStream* stream) {
  return *static_cast<StreamData*>(stream->private_data);
}

int GetStreamSchema(ArrowArrayStream* stream, ArrowSchema* output) {
  ExportArrowSchema(GetStreamData(stream).scanner.GetColumns(), output);
  return 0;
}

int ReadStreamArray(ArrowArrayStream* stream, ArrowArray* output) {
  StreamData& data = GetStreamData(stream);
  const Scanner::ReadResult batch = data.scanner.ReadBatch();
  if (!batch.ok()) {
    data.last_error = batch.status().ToString();
    return EIO;
  }
  *output = {};
  if (*batch) ExportArrowArray(**batch, output);
  return 0;
}

const char* GetStreamError(ArrowArrayStream* stream) {
  return GetStreamData(stream).last_error.c_str();
}

}  // namespace

void ExportArrowSchema(std::span<const Column> columns, ArrowSchema* output) {
  SchemaData& data = InitializeSchema("+s", "", columns.size(), *output);
  for (size_t index = 0; index < columns.size(); ++index) {
    ArrowSchema& child = data.children.values[index];
    InitializeSchema(client::GetArrowFormat(columns[index].type), columns[index].name, 0, child);
    if (columns[index].is_nullable) child.flags = ARROW_FLAG_NULLABLE;
  }
}

void ExportArrowArray(const ColumnBatch& batch, ArrowArray* output) {
  ArrayData& data = InitializeArray(batch, {nullptr}, batch.columns().size(), *output);
  for (size_t index = 0; index < batch.columns().size(); ++index) {
    const schema::ColumnData& column = batch.columns()[index];
    std::vector<const void*> buffers = {column.null_count != 0 ? column.validity.data() : nullptr};
    if (schema::GetFixedWidth(column.kind) == 0) buffers.push_back(column.offsets.data());
    buffers.push_back(column.values.empty() ? batch.buffer().data() : column.values.data());
    ArrowArray& child = data.children.values[index];
    InitializeArray(batch, std::move(buffers), 0, child);
    child.null_count = static_cast<int64_t>(column.null_count);
  }
}

void Scanner::ExportArrowStream(ArrowArrayStream* output) const {
  *output = {.get_schema = GetStreamSchema,
             .get_next = ReadStreamArray,
             .get_last_error = GetStreamError,
             .release = ReleaseData<StreamData>,
             .private_data = std::make_unique<StreamData>(StreamData{*this}).release()};
}

}  // namespace nyala
