// RowBatch from Arrow arrays and from bare buffers in Arrow's layout.
#include "absl/cleanup/cleanup.h"
#include "base/check.h"
#include "client/rows/arrow_buffer_copier.h"
#include "client/rows/arrow_column.h"
#include "client/rows/row_encoder.h"
#include "nyala/row_batch.h"

namespace nyala {
namespace {

using client::ArrowBufferCopier;
using client::ArrowBuffers;
using client::ArrowColumn;
using client::ArrowField;
using client::ArrowType;
using client::RowEncoder;

absl::Status AddColumnName(const std::string& name, const absl::Status& status) {
  return schema::MakeColumnError(Column{.name = name}, status.message());
}

struct Chunk {
  size_t row_count = 0;
  ArrowBuffers rows;  // Only the validity of the struct itself.
  std::vector<ArrowColumn> columns;
  std::shared_ptr<const void> owner;
};

// Moves one column of one chunk into the encoder's cell, row by row.
class ColumnReader {
 public:
  ColumnReader(const ArrowField& field, const ArrowColumn& buffers,
               const RowEncoder::Binding& binding)
      : field_(field), buffers_(buffers), column_(*binding.column), cell_(*binding.cell) {
    const ArrowType& type = field.type;
    is_direct_ = field.encodings.empty() && type.has_cell_layout &&
                 type.column_type->kind == column_.type.kind && type.scale == column_.type.scale;
  }

  bool is_direct() const { return is_direct_; }

  void ReadDirectly(size_t row_index) {
    cell_ = buffers_.values.IsNull(row_index)
                ? schema::Cell::MakeNull()
                : schema::Cell::FromBytes(buffers_.values.GetBytes(field_.type, row_index));
  }

  absl::Status ReadAndConvert(size_t row_index) {
    cell_ = schema::Cell::MakeNull();
    size_t index = row_index;
    if (!field_.encodings.empty()) {
      const absl::StatusOr<std::optional<size_t>> resolved = buffers_.ResolveIndex(field_, index);
      if (!resolved.ok()) return schema::MakeColumnError(column_, resolved.status().message());
      const std::optional<size_t> value_index = *resolved;
      if (!value_index) return absl::OkStatus();
      index = *value_index;
    }
    if (field_.type.layout == ArrowType::Layout::kNull || buffers_.values.IsNull(index)) {
      return absl::OkStatus();
    }
    const absl::StatusOr<std::string_view> bytes =
        ConvertValue(buffers_.values.GetValue(field_.type, index), column_.type, storage_);
    if (!bytes.ok()) return schema::MakeColumnError(column_, bytes.status().message());
    cell_ = schema::Cell::FromBytes(*bytes);
    return absl::OkStatus();
  }

 private:
  const ArrowField& field_;
  const ArrowColumn buffers_;
  const Column& column_;
  schema::Cell& cell_;
  bool is_direct_ = false;
  client::CellStorage storage_{};
};

class ArrowRowSource : public client::RowSource {
 public:
  void AddField(std::string name, ArrowField field) {
    names_.push_back(std::move(name));
    fields_.push_back(std::move(field));
  }

  absl::Status AddFields(const ArrowSchema& schema) {
    if (schema.release == nullptr || std::string_view(schema.format) != "+s") {
      return absl::InvalidArgumentError("the Arrow data must be a struct, such as a record batch");
    }
    has_arrow_schema_ = true;
    for (const ArrowSchema* child : std::span(schema.children, schema.n_children)) {
      const std::string name = child->name != nullptr ? child->name : "";
      absl::StatusOr<ArrowField> field = ArrowField::Parse(*child);
      if (!field.ok()) return AddColumnName(name, field.status());
      AddField(name, *std::move(field));
    }
    return absl::OkStatus();
  }

  void AddChunk(Chunk chunk) {
    row_count_ += chunk.row_count;
    chunks_.push_back(std::move(chunk));
  }

  absl::Status AddArray(std::shared_ptr<const ArrowArray> array) {
    if (array->release == nullptr || array->length < 0 ||
        array->n_children != std::ssize(fields_)) {
      return absl::InvalidArgumentError("the Arrow array does not fit its schema");
    }
    Chunk chunk{.row_count = static_cast<size_t>(array->length), .owner = array};
    chunk.rows.offset = array->offset;
    chunk.rows.length = chunk.row_count;
    if (array->null_count != 0 && array->n_buffers > 0) {
      chunk.rows.validity = static_cast<const uint8_t*>(array->buffers[0]);
    }
    for (size_t index = 0; index < fields_.size(); ++index) {
      absl::StatusOr<ArrowColumn> column = ArrowColumn::Create(
          fields_[index], *array->children[index], array->offset, array->length);
      if (!column.ok()) return AddColumnName(names_[index], column.status());
      chunk.columns.push_back(*column);
    }
    AddChunk(std::move(chunk));
    return absl::OkStatus();
  }

  size_t GetRowCount() const override { return row_count_; }
  const std::vector<std::string>& GetColumnNames() const override { return names_; }

  absl::Status CheckColumnType(size_t source_index, const Column& column) const override {
    const ArrowType& type = fields_[source_index].type;
    if (type.layout == ArrowType::Layout::kNull) return absl::OkStatus();
    if (fields_[source_index].is_uuid && column.type.kind == TypeKind::kString) {
      return schema::MakeColumnError(
          column, "its type is string, but the rows have UUIDs; convert them to text first");
    }
    const bool is_convertible = IsConvertible(type.kind, column.type.kind);
    if (is_convertible &&
        (type.kind != client::SourceValue::Kind::kInstant || !has_arrow_schema_ ||
         client::AreZonesCompatible(type.column_type->time_zone, column.type.time_zone))) {
      return absl::OkStatus();
    }
    return schema::MakeColumnError(
        column, absl::StrCat("its type is ", schema::FormatType(column.type),
                             ", but the rows have ", type.FormatName(),
                             is_convertible ? "; add or remove their time zone first" : ""));
  }

  bool HasExactValues() const override { return has_arrow_schema_; }

  size_t EstimateStringBytes() const override {
    size_t byte_count = 0;
    for (const Chunk& chunk : chunks_) {
      for (size_t index = 0; index < fields_.size() && chunk.row_count > 0; ++index) {
        const ArrowType& type = fields_[index].type;
        if (!fields_[index].encodings.empty() || (type.layout != ArrowType::Layout::kOffsets32 &&
                                                  type.layout != ArrowType::Layout::kOffsets64)) {
          continue;
        }
        const ArrowBuffers& values = chunk.columns[index].values;
        byte_count +=
            values.GetBytes(type, chunk.row_count - 1).end() - values.GetBytes(type, 0).begin();
      }
    }
    return byte_count;
  }

  std::shared_ptr<const RowSource> CopyBorrowedBuffers() const override {
    auto copy = std::make_shared<ArrowRowSource>(*this);
    const auto copier = std::make_shared<ArrowBufferCopier>();
    for (Chunk& chunk : copy->chunks_) {
      chunk.rows = copier->CopyBuffers({.layout = ArrowType::Layout::kNull}, chunk.rows);
      for (size_t index = 0; index < fields_.size(); ++index) {
        const ArrowField& field = fields_[index];
        ArrowColumn& column = chunk.columns[index];
        column.values = copier->CopyBuffers(field.type, column.values);
        for (size_t level = 0; level < column.indexes.size(); ++level) {
          ArrowBuffers& buffers = column.indexes[level].buffers;
          buffers = copier->CopyBuffers(field.encodings[level].index_type, buffers);
        }
      }
      chunk.owner = copier;
    }
    for (ArrowField& field : copy->fields_) {
      field.type.layout = ArrowBufferCopier::GetCopiedLayout(field.type.layout);
    }
    return copy;
  }

  void EmitRows(RowEncoder& encoder) const override {
    for (const Chunk& chunk : chunks_) EmitChunk(chunk, encoder);
  }

 private:
  void EmitChunk(const Chunk& chunk, RowEncoder& encoder) const {
    std::vector<ColumnReader> readers;
    readers.reserve(encoder.bindings().size());
    for (const RowEncoder::Binding& binding : encoder.bindings()) {
      readers.emplace_back(fields_[binding.source_index], chunk.columns[binding.source_index],
                           binding);
    }
    for (size_t row_index = 0; row_index < chunk.row_count; ++row_index) {
      absl::Status status;
      if (chunk.rows.IsNull(row_index)) status = absl::InvalidArgumentError("the row is null");
      for (ColumnReader& reader : readers) {
        reader.is_direct() ? reader.ReadDirectly(row_index)
                           : status.Update(reader.ReadAndConvert(row_index));
      }
      status.ok() ? encoder.AddRow() : encoder.AddInvalidRow(status);
    }
  }

  std::vector<std::string> names_;
  std::vector<ArrowField> fields_;
  std::vector<Chunk> chunks_;
  size_t row_count_ = 0;
  bool has_arrow_schema_ = false;  // Bare buffers hold timestamps as the column does.
};

template <typename Exported>
void ReleaseExported(Exported& exported) {
  if (exported.release != nullptr) exported.release(&exported);
}

// Moves `array`, as the Arrow specification defines it.
std::shared_ptr<const ArrowArray> TakeArray(ArrowArray& array) {
  struct Owner {
    ArrowArray array{};
    ~Owner() { ReleaseExported(array); }
  };
  const auto owner = std::make_shared<Owner>();
  owner->array = std::exchange(array, {});
  return {owner, &owner->array};
}

absl::Status CheckStreamResult(ArrowArrayStream& stream, int error_number) {
  if (error_number == 0) return absl::OkStatus();
  const char* message = stream.get_last_error(&stream);
  return absl::InvalidArgumentError(absl::StrCat("the Arrow stream failed with error ",
                                                 error_number, ": ",
                                                 message != nullptr ? message : ""));
}

}  // namespace

absl::StatusOr<std::vector<Column>> ImportArrowSchema(const ArrowSchema& schema) {
  ArrowRowSource source;
  NYALA_RETURN_IF_ERROR(source.AddFields(schema));
  std::vector<Column> columns;
  for (const std::string& name : source.GetColumnNames()) {
    const ArrowSchema& child = *schema.children[columns.size()];
    NYALA_ASSIGN_OR_RETURN(const ArrowField field, ArrowField::Parse(child));
    if (!field.type.column_type) {
      return AddColumnName(
          name, absl::InvalidArgumentError(
                    absl::StrCat("no column type fits the Arrow type ", field.type.FormatName())));
    }
    columns.push_back({.name = name,
                       .type = *field.type.column_type,
                       .is_nullable = (child.flags & ARROW_FLAG_NULLABLE) != 0});
  }
  return columns;
}

absl::StatusOr<RowBatch> RowBatch::ImportArrowArray(ArrowSchema* schema, ArrowArray* array) {
  const absl::Cleanup release_schema = [schema] { ReleaseExported(*schema); };
  std::shared_ptr<const ArrowArray> owned_array = TakeArray(*array);
  auto source = std::make_shared<ArrowRowSource>();
  NYALA_RETURN_IF_ERROR(source->AddFields(*schema));
  NYALA_RETURN_IF_ERROR(source->AddArray(std::move(owned_array)));
  return RowBatch(std::move(source));
}

absl::StatusOr<RowBatch> RowBatch::ImportArrowStream(ArrowArrayStream* stream) {
  if (stream->release == nullptr)
    return absl::InvalidArgumentError("the Arrow stream was released");
  ArrowSchema schema{};
  const absl::Cleanup release_inputs = [stream, &schema] {
    ReleaseExported(schema);
    ReleaseExported(*stream);
  };
  NYALA_RETURN_IF_ERROR(CheckStreamResult(*stream, stream->get_schema(stream, &schema)));
  auto source = std::make_shared<ArrowRowSource>();
  NYALA_RETURN_IF_ERROR(source->AddFields(schema));
  while (true) {
    ArrowArray array{};
    NYALA_RETURN_IF_ERROR(CheckStreamResult(*stream, stream->get_next(stream, &array)));
    if (array.release == nullptr) return RowBatch(std::move(source));
    NYALA_RETURN_IF_ERROR(source->AddArray(TakeArray(array)));
  }
}

RowBatch RowBatch::WrapColumns(size_t row_count, const std::vector<ColumnBuffers>& columns,
                               std::shared_ptr<const void> owner) {
  auto source = std::make_shared<ArrowRowSource>();
  Chunk chunk{.row_count = row_count, .owner = std::move(owner)};
  for (const ColumnBuffers& column : columns) {
    source->AddField(column.name, {.type = *ArrowType::Parse(client::GetArrowFormat(column.type))});
    ArrowBuffers& buffers = chunk.columns.emplace_back().values;
    buffers.length = row_count;
    buffers.validity = column.validity;
    buffers.offsets = column.offsets;
    buffers.values = static_cast<const char*>(column.values);
  }
  source->AddChunk(std::move(chunk));
  return RowBatch(std::move(source));
}

size_t RowBatch::GetRowCount() const { return source_->GetRowCount(); }

}  // namespace nyala
