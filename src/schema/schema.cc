#include "schema/schema.h"

#include <algorithm>
#include <limits>
#include <set>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "base/check.h"
#include "schema/encoded_schema.h"

namespace nyala::schema {
namespace {

constexpr uint8_t kFormatVersion = 1;
constexpr uint8_t kReadOnlyFormatVersion = 2;  // Has the same fields.
constexpr uint8_t kNullableFlag = 1;
constexpr uint8_t kDefaultFlag = 2;
constexpr uint8_t kVersionFlag = 4;
constexpr uint8_t kAtomicKeyFlag = 8;

uint32_t ReadUint32(ByteReader& reader) {
  const uint64_t value = reader.ReadVarint();
  if (value > std::numeric_limits<uint32_t>::max()) reader.MarkFailed();
  return static_cast<uint32_t>(value);
}

absl::Status ValidateColumn(const Column& column) {
  if (column.name.empty() || column.name.size() > kMaxNameBytes || !IsValidUtf8(column.name) ||
      column.name.find('\0') != std::string::npos) {
    return absl::InvalidArgumentError(absl::StrCat("a column name must be 1 to ", kMaxNameBytes,
                                                   " bytes of UTF-8 without a null character; got ",
                                                   column.name.size(), " bytes"));
  }
  if (const absl::Status status = ValidateType(column.type); !status.ok()) {
    return MakeColumnError(column, status.message());
  }
  if (!column.default_bytes) return absl::OkStatus();
  if (column.default_bytes->size() > kMaxDefaultBytes) {
    return MakeColumnError(column,
                           absl::StrCat("the default is longer than ", kMaxDefaultBytes, " bytes"));
  }
  return ValidateColumnCell(column, column.GetDefaultCell());
}

absl::Status ValidateColumns(const std::vector<Column>& columns, ColumnId next_column_id) {
  if (columns.empty() || columns.size() > kMaxColumnCount) {
    return absl::InvalidArgumentError(
        absl::StrCat("a table has 1 to ", kMaxColumnCount, " columns, not ", columns.size()));
  }
  std::set<std::string_view> names;
  ColumnId previous_id = 0;
  for (const Column& column : columns) {
    NYALA_RETURN_IF_ERROR(ValidateColumn(column));
    if (!names.insert(column.name).second) return MakeColumnError(column, "the name is used twice");
    if (column.id <= previous_id || column.id >= next_column_id) {
      return MakeColumnError(column, absl::StrCat("column ID ", column.id, " is out of order"));
    }
    previous_id = column.id;
  }
  return absl::OkStatus();
}

absl::Status ValidateKeyColumn(const Column& column) {
  if (IsFloatingPoint(column.type.kind)) {
    return MakeColumnError(column, "a primary key column cannot be floating-point");
  }
  if (column.is_nullable || column.default_bytes) {
    return MakeColumnError(column, "a primary key column cannot be nullable or have a default");
  }
  return absl::OkStatus();
}

}  // namespace

void AppendColumn(std::string& output, const Column& column) {
  AppendVarint(output, column.id);
  AppendLengthPrefixed(output, column.name);
  AppendFixed(output, column.type.kind);
  AppendFixed(output, column.type.precision);
  AppendFixed(output, column.type.scale);
  AppendLengthPrefixed(output, column.type.time_zone);
  AppendFixed<uint8_t>(output, (column.is_nullable ? kNullableFlag : 0) |
                                   (column.default_bytes ? kDefaultFlag : 0) |
                                   (column.is_version ? kVersionFlag : 0) |
                                   (column.is_atomic_key ? kAtomicKeyFlag : 0));
  if (column.default_bytes) AppendLengthPrefixed(output, *column.default_bytes);
}

Column ReadColumn(ByteReader& reader) {
  Column column;
  column.id = ReadUint32(reader);
  column.name = reader.ReadLengthPrefixed();
  column.type.kind = reader.ReadFixed<TypeKind>();
  column.type.precision = reader.ReadFixed<uint8_t>();
  column.type.scale = reader.ReadFixed<uint8_t>();
  column.type.time_zone = reader.ReadLengthPrefixed();
  const auto flags = reader.ReadFixed<uint8_t>();
  column.is_nullable = (flags & kNullableFlag) != 0;
  column.is_version = (flags & kVersionFlag) != 0;
  column.is_atomic_key = (flags & kAtomicKeyFlag) != 0;
  if ((flags & kDefaultFlag) != 0) column.default_bytes = reader.ReadLengthPrefixed();
  return column;
}

absl::Status MakeColumnError(const Column& column, absl::string_view problem) {
  return absl::InvalidArgumentError(absl::StrCat("column '", column.name, "': ", problem));
}

absl::Status ValidateColumnCell(const Column& column, Cell cell) {
  if (cell.is_null()) {
    return column.is_nullable ? absl::OkStatus()
                              : MakeColumnError(column, "the column is not nullable");
  }
  const absl::Status status = ValidateCell(column.type, cell.bytes);
  return status.ok() ? absl::OkStatus() : MakeColumnError(column, status.message());
}

absl::StatusOr<SchemaRef> Schema::Create(std::vector<Column> columns,
                                         const std::vector<std::string>& primary_key,
                                         const std::string& version_column,
                                         const std::vector<std::string>& atomic_key_columns) {
  if (std::ranges::mismatch(atomic_key_columns, primary_key).in1 != atomic_key_columns.end()) {
    return absl::InvalidArgumentError(absl::StrCat(
        "atomic_key_columns (", absl::StrJoin(atomic_key_columns, ", "),
        ") must be the first columns of the primary key (", absl::StrJoin(primary_key, ", "), ")"));
  }
  ColumnId next_column_id = 1;
  for (Column& column : columns) {
    column.id = next_column_id++;
    column.is_version = !version_column.empty() && column.name == version_column;
    column.is_nullable &= !column.is_version;
    column.is_atomic_key = std::ranges::count(atomic_key_columns, column.name) != 0;
  }
  if (!version_column.empty() && std::ranges::none_of(columns, &Column::is_version)) {
    return absl::InvalidArgumentError(
        absl::StrCat("version column '", version_column, "' is not in the schema"));
  }
  std::vector<ColumnId> key_column_ids;
  for (const std::string& name : primary_key) {
    const auto column = std::ranges::find(columns, name, &Column::name);
    if (column == columns.end()) {
      return absl::InvalidArgumentError(
          absl::StrCat("primary key column '", name, "' is not in the schema"));
    }
    column->is_nullable = false;
    key_column_ids.push_back(column->id);
  }
  return CreateVersion(1, next_column_id, std::move(columns), key_column_ids);
}

absl::StatusOr<SchemaRef> Schema::CreateVersion(SchemaVersion version, ColumnId next_column_id,
                                                std::vector<Column> columns,
                                                const std::vector<ColumnId>& key_column_ids,
                                                bool is_read_only) {
  if (version == 0) return absl::InvalidArgumentError("a schema version must be positive");
  NYALA_RETURN_IF_ERROR(ValidateColumns(columns, next_column_id));
  if (key_column_ids.empty() || key_column_ids.size() > kMaxKeyColumnCount) {
    return absl::InvalidArgumentError(absl::StrCat("a primary key has 1 to ", kMaxKeyColumnCount,
                                                   " columns, not ", key_column_ids.size()));
  }
  Schema schema;
  schema.version_ = version;
  schema.is_read_only_ = is_read_only;
  schema.next_column_id_ = next_column_id;
  schema.columns_ = std::move(columns);
  schema.slots_.resize(schema.columns_.size());
  for (const ColumnId id : key_column_ids) {
    const std::optional<size_t> index = schema.FindColumnById(id);
    if (!index) return absl::InvalidArgumentError(absl::StrCat("no key column has ID ", id));
    const Column& column = schema.columns_[*index];
    NYALA_RETURN_IF_ERROR(ValidateKeyColumn(column));
    ColumnSlot& slot = schema.slots_[*index];
    if (slot.is_key) return MakeColumnError(column, "the column is in the primary key twice");
    slot.is_key = true;
    slot.position = static_cast<uint16_t>(schema.key_column_indexes_.size());
    schema.key_column_indexes_.push_back(static_cast<uint32_t>(*index));
  }
  schema.atomic_key_column_count_ =
      std::ranges::count(schema.columns_, true, &Column::is_atomic_key);
  for (uint32_t index = 0; index < schema.columns_.size(); ++index) {
    const Column& column = schema.columns_[index];
    const ColumnSlot& slot = schema.slots_[index];
    if (column.is_atomic_key &&
        (!slot.is_key || slot.position >= schema.atomic_key_column_count_)) {
      return MakeColumnError(column, "the atomic key columns must be a prefix of the primary key");
    }
    if (!column.is_version) continue;
    if (schema.version_column_index_ || slot.is_key || column.is_nullable ||
        IsFloatingPoint(column.type.kind)) {
      return MakeColumnError(column,
                             "a table has one version column, which is outside the primary key and "
                             "is neither nullable nor floating-point");
    }
    schema.version_column_index_ = index;
  }
  schema.ComputeLayout();

  AppendVarint(schema.encoded_, is_read_only ? kReadOnlyFormatVersion : kFormatVersion, version,
               next_column_id, schema.columns_.size());
  for (const Column& column : schema.columns_) AppendColumn(schema.encoded_, column);
  AppendVarint(schema.encoded_, key_column_ids.size());
  for (const ColumnId id : key_column_ids) AppendVarint(schema.encoded_, id);
  return std::make_shared<const Schema>(std::move(schema));
}

absl::StatusOr<SchemaRef> Schema::Decode(std::string_view bytes) {
  ByteReader reader(bytes);
  const uint64_t format = reader.ReadVarint();
  if (format != kFormatVersion && format != kReadOnlyFormatVersion) {
    return absl::InvalidArgumentError(absl::StrCat("unknown schema format version ", format));
  }
  const SchemaVersion version = ReadUint32(reader);
  const ColumnId next_column_id = ReadUint32(reader);
  std::vector<Column> columns(std::min(reader.ReadCount(), kMaxColumnCount + 1));
  for (Column& column : columns) column = ReadColumn(reader);
  std::vector<ColumnId> key_column_ids(std::min(reader.ReadCount(), kMaxKeyColumnCount + 1));
  for (ColumnId& id : key_column_ids) id = ReadUint32(reader);
  if (!reader.ok() || !reader.empty()) return absl::InvalidArgumentError("malformed schema");
  return CreateVersion(version, next_column_id, std::move(columns), key_column_ids,
                       format == kReadOnlyFormatVersion);
}

size_t CountEncodedColumns(std::string_view encoded_schema) {
  ByteReader reader(encoded_schema);
  // The format, the version and the next column ID.
  for (int index = 0; index < 3; ++index) reader.ReadVarint();
  return std::min(reader.ReadCount(), kMaxColumnCount);
}

std::vector<std::string> Schema::ListAtomicKeyColumnNames() const {
  std::vector<std::string> names(atomic_key_column_count_);
  for (size_t position = 0; position < names.size(); ++position) {
    names[position] = columns_[key_column_indexes_[position]].name;
  }
  return names;
}

std::optional<size_t> Schema::FindColumnByName(std::string_view name) const {
  const auto column = std::ranges::find(columns_, name, &Column::name);
  if (column == columns_.end()) return std::nullopt;
  return column - columns_.begin();
}

std::optional<size_t> Schema::FindColumnById(ColumnId id) const {
  const auto column = std::ranges::lower_bound(columns_, id, {}, &Column::id);
  if (column == columns_.end() || column->id != id) return std::nullopt;
  return column - columns_.begin();
}

void Schema::ComputeLayout() {
  for (uint32_t index = 0; index < columns_.size(); ++index) {
    ColumnSlot& slot = slots_[index];
    slot.width = static_cast<uint8_t>(GetFixedWidth(columns_[index].type.kind));
    if (slot.is_key) continue;
    slot.position = static_cast<uint16_t>(value_column_indexes_.size());
    value_column_indexes_.push_back(index);
  }
  auto offset = static_cast<uint32_t>(bitmap_bytes());
  for (const uint32_t index : value_column_indexes_) {
    slots_[index].offset = offset;
    offset += slots_[index].width;
  }
  end_offsets_start_ = offset;
  for (const uint32_t index : value_column_indexes_) {
    if (slots_[index].width != 0) continue;
    slots_[index].offset = offset;
    offset += sizeof(uint32_t);
  }
  fixed_bytes_ = offset;
}

}  // namespace nyala::schema
