#include "storage/scan/compiled_scan.h"

#include "base/check.h"

namespace nyala::storage {

CompiledScan::CompiledScan(const schema::Schema& schema, const schema::ScanSpec& spec)
    : projected_types(spec.GetProjectedTypes(schema)),
      key_range(spec.DerivePrimaryKeyRange(schema)),
      max_page_row_count(spec.max_page_row_count),
      change_start(spec.change_start),
      returns_start_states(spec.returns_start_states),
      deletion_start(spec.deletion_start) {
  const auto get_column = [&](schema::ColumnId id) -> const schema::Column& {
    const std::optional<size_t> column_index = schema.FindColumnById(id);
    NYALA_CHECK(column_index.has_value(), "scan of column ID ", id, ", which is not in its schema");
    return schema.column(*column_index);
  };
  projection.reserve(spec.projection.size());
  for (const schema::ColumnId id : spec.projection) projection.push_back(&get_column(id));
  filters.reserve(spec.predicates.size());
  // Integer predicates are the cheaper ones, so they run first.
  for (const bool is_integer : {true, false}) {
    for (const schema::Predicate& predicate : spec.predicates) {
      const schema::Column& column = get_column(predicate.column_id);
      if (IsStoredAsInteger(column.type) == is_integer) filters.emplace_back(column, predicate);
    }
  }
}

}  // namespace nyala::storage
