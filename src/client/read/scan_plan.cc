#include "client/read/scan_plan.h"

#include "base/check.h"
#include "base/checksum.h"
#include "base/coding.h"

namespace nyala::client {
namespace {

// Version 2 adds `replicas`, and is written only for a value that version 1 cannot express.
constexpr uint64_t kLeaderTokenFormatVersion = 1;
constexpr uint64_t kTokenFormatVersion = 2;

absl::StatusOr<const Column*> FindColumn(const schema::Schema& schema, const std::string& name) {
  const std::optional<size_t> index = schema.FindColumnByName(name);
  if (!index) return absl::InvalidArgumentError(absl::StrCat("there is no column '", name, "'"));
  return &schema.column(*index);
}

}  // namespace

std::string ScanToken::Encode() const {
  std::string bytes;
  const bool has_replicas = replicas != ScanReplicas::kLeader;
  AppendVarint(bytes, has_replicas ? kTokenFormatVersion : kLeaderTokenFormatVersion,
               cluster_id.value(), table_id.value(), timestamp, schema_version, is_ordered,
               limit.has_value(), limit.value_or(0));
  AppendLengthPrefixed(bytes, spec.Encode());
  AppendLengthPrefixed(bytes, partition.lower);
  AppendLengthPrefixed(bytes, partition.upper);
  if (has_replicas) AppendVarint(bytes, static_cast<uint8_t>(replicas));
  AppendFixed(bytes, ComputeChecksum(bytes));
  return bytes;
}

absl::StatusOr<ScanToken> ScanToken::Decode(std::string_view bytes) {
  ByteReader reader(bytes);
  const uint64_t version = reader.ReadVarint();
  const bool is_known_version =
      version == kLeaderTokenFormatVersion || version == kTokenFormatVersion;
  ScanToken token;
  token.cluster_id = ClusterId(reader.ReadVarint());
  token.table_id = TableId(reader.ReadVarint());
  token.timestamp = reader.ReadVarint();
  token.schema_version = static_cast<schema::SchemaVersion>(reader.ReadVarint());
  token.is_ordered = reader.ReadVarint() != 0;
  const bool has_limit = reader.ReadVarint() != 0;
  if (const uint64_t limit = reader.ReadVarint(); has_limit) token.limit = limit;
  const std::string_view encoded_spec = reader.ReadLengthPrefixed();
  token.partition.lower = reader.ReadLengthPrefixed();
  token.partition.upper = reader.ReadLengthPrefixed();
  if (version == kTokenFormatVersion)
    token.replicas = static_cast<ScanReplicas>(reader.ReadVarint());
  const uint64_t checksum =
      ComputeChecksum(bytes.substr(0, bytes.size() - reader.remaining().size()));
  if (!is_known_version || reader.ReadFixed<uint64_t>() != checksum || !reader.ok() ||
      !reader.empty()) {
    return absl::InvalidArgumentError(
        "the scan token is damaged, or has an unknown format version");
  }
  NYALA_ASSIGN_OR_RETURN(token.spec, schema::ScanSpec::Decode(encoded_spec));
  return token;
}

absl::StatusOr<schema::ScanSpec> BindScanQuery(const ScanQuery& query,
                                               const schema::Schema& schema) {
  if (query.token) {
    if (schema.version() >= query.token->schema_version &&
        query.token->spec.Validate(schema).ok()) {
      return query.token->spec;
    }
    return absl::FailedPreconditionError("a column that the scan token needs was dropped");
  }
  schema::ScanSpec spec;
  if (query.options.columns) {
    for (const std::string& name : *query.options.columns) {
      NYALA_ASSIGN_OR_RETURN(const Column* column, FindColumn(schema, name));
      spec.projection.push_back(column->id);
    }
  } else {
    for (const Column& column : schema.columns()) spec.projection.push_back(column.id);
  }
  for (const Filter& filter : query.options.filters) {
    NYALA_ASSIGN_OR_RETURN(const Column* column, FindColumn(schema, filter.column));
    NYALA_ASSIGN_OR_RETURN(spec.predicates.emplace_back(),
                           schema::MakePredicate(*column, filter.kind, filter.values));
  }
  NYALA_RETURN_IF_ERROR(spec.Validate(schema));
  return spec;
}

}  // namespace nyala::client
