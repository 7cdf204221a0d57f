#include "query/query_spec.h"

#include "absl/strings/str_cat.h"
#include "base/coding.h"

namespace nyala::query {
namespace {

using schema::Value;

constexpr uint8_t kFormatVersion = 1;
constexpr size_t kMaxExpressionCount = 20'000;
constexpr size_t kMaxValueCount = 1'000'000;

// Each Write() overload mirrors a Read() overload of Decoder.
struct Encoder {
  template <typename Scalar>
  requires std::is_scalar_v<Scalar> || std::is_same_v<Scalar, schema::Int128>
  void Write(Scalar scalar) { AppendFixed(bytes, scalar); }
  void Write(std::monostate /*null*/) {}
  void Write(const std::string& text) { AppendLengthPrefixed(bytes, text); }
  void Write(const Value& value) {
    AppendVarint(bytes, value.index());
    std::visit([this](const auto& alternative) { Write(alternative); }, value);
  }
  void Write(const Expression& node) {
    WriteAll(node.kind, node.arguments, node.values, node.column, node.predicate, node.type.kind,
             node.type.precision, node.type.scale, node.type.time_zone);
  }
  void Write(const GroupKey& key) { WriteAll(key.name, key.expression); }
  void Write(const Aggregate& aggregate) {
    WriteAll(aggregate.name, aggregate.function, aggregate.arguments, aggregate.condition);
  }
  void Write(const SortKey& key) {
    WriteAll(key.expression, key.is_descending, key.has_nulls_first);
  }
  void Write(const std::optional<Expression>& node) {
    Write(node.has_value());
    if (node) Write(*node);
  }
  template <typename Element>
  void Write(const std::vector<Element>& elements) {
    AppendVarint(bytes, elements.size());
    for (const Element& element : elements) Write(element);
  }
  template <typename... Fields>
  void WriteAll(const Fields&... fields) {
    (Write(fields), ...);
  }

  std::string bytes;
};

struct Decoder {
  template <typename Scalar>
  requires std::is_scalar_v<Scalar> || std::is_same_v<Scalar, schema::Int128>
  void Read(Scalar& scalar) { scalar = reader.ReadFixed<Scalar>(); }
  void Read(bool& flag) { flag = reader.ReadFixed<uint8_t>() != 0; }
  void Read(std::string& text) { text = reader.ReadLengthPrefixed(); }
  void Read(Value& value) {
    switch (reader.ReadVarint()) {
      case 0:
        return;
      case 1:
        return Read(value.emplace<1>());
      case 2:
        return Read(value.emplace<2>());
      case 3:
        return Read(value.emplace<3>());
      case 4:
        return Read(value.emplace<4>());
      case 5:
        return Read(value.emplace<5>());
      default:
        reader.MarkFailed();
    }
  }
  void Read(Expression& node) {
    CheckLimit(++depth <= kMaxExpressionDepth);
    ReadAll(node.kind, node.arguments, node.values, node.column, node.predicate, node.type.kind,
            node.type.precision, node.type.scale, node.type.time_zone);
    --depth;
    // Each wildcard of a compiled pattern takes about as much memory as a value.
    if (node.kind != ExpressionKind::kLike || node.values.empty()) return;
    if (const auto* pattern = std::get_if<std::string>(&node.values.front())) {
      value_count += std::ranges::count(*pattern, '%') + std::ranges::count(*pattern, '_');
      CheckLimit(value_count <= kMaxValueCount);
    }
  }
  void Read(GroupKey& key) { ReadAll(key.name, key.expression); }
  void Read(Aggregate& aggregate) {
    ReadAll(aggregate.name, aggregate.function, aggregate.arguments, aggregate.condition);
  }
  void Read(SortKey& key) { ReadAll(key.expression, key.is_descending, key.has_nulls_first); }
  void Read(std::optional<Expression>& node) {
    if (reader.ReadFixed<uint8_t>() != 0) Read(node.emplace());
  }
  template <typename Element>
  void Read(std::vector<Element>& elements) {
    const size_t count = reader.ReadCount();
    if constexpr (std::is_same_v<Element, Value>) {
      CheckLimit((value_count += count) <= kMaxValueCount);
    } else if constexpr (std::is_same_v<Element, Expression>) {
      CheckLimit((expression_count += count) <= kMaxExpressionCount);
    } else {
      CheckLimit(count <= schema::kMaxColumnCount);
    }
    if (reader.ok()) elements.resize(count);
    for (Element& element : elements) Read(element);
  }
  template <typename... Fields>
  void ReadAll(Fields&... fields) {
    (Read(fields), ...);
  }
  void CheckLimit(bool is_within_limit) {
    if (is_within_limit) return;
    exceeds_limit = true;
    reader.MarkFailed();
  }

  ByteReader reader;
  size_t depth = 0;
  size_t expression_count = 0;
  size_t value_count = 0;
  bool exceeds_limit = false;
};

}  // namespace

absl::Status MakeQueryLimitError() {
  return absl::InvalidArgumentError(absl::StrCat(
      "a query has at most ", schema::kMaxColumnCount, " aggregates or sort keys, ",
      kMaxGroupKeyCount, " group keys, ", kMaxValueCount, " values and LIKE wildcards, and ",
      kMaxExpressionCount, " expressions, nested at most ", kMaxExpressionDepth, " deep"));
}

std::string QuerySpec::Encode() const {
  Encoder encoder;
  encoder.WriteAll(kFormatVersion, input_names, output_names, query.condition, query.group_by,
                   query.aggregates, query.order_by, query.rows_per_group);
  return std::move(encoder.bytes);
}

absl::StatusOr<QuerySpec> QuerySpec::Decode(std::string_view bytes) {
  Decoder decoder{ByteReader(bytes)};
  if (decoder.reader.ReadFixed<uint8_t>() != kFormatVersion) decoder.reader.MarkFailed();
  QuerySpec spec;
  Query& query = spec.query;
  decoder.ReadAll(spec.input_names, spec.output_names, query.condition, query.group_by,
                  query.aggregates, query.order_by, query.rows_per_group);
  if (decoder.exceeds_limit || query.group_by.size() > kMaxGroupKeyCount)
    return MakeQueryLimitError();
  if (!decoder.reader.ok() || !decoder.reader.empty()) {
    return absl::InvalidArgumentError("malformed query specification");
  }
  return spec;
}

}  // namespace nyala::query
