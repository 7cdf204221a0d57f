#include "storage/scan/column_filter.h"

#include <algorithm>
#include <limits>

#include "base/cpu_dispatch.h"

namespace nyala::storage {
namespace {

using schema::PredicateKind;
using schema::TypeKind;

constexpr Ordinal kMaxOrdinal = ((Ordinal{1} << 126) - 1) * 2 + 1;
constexpr Ordinal kMinOrdinal = -kMaxOrdinal - 1;

// The ordinal of positive infinity. That of a negative number is the complement of its magnitude's.
Ordinal GetInfinityOrdinal(TypeKind kind) {
  return kind == TypeKind::kFloat32
             ? std::bit_cast<int32_t>(std::numeric_limits<float>::infinity())
             : std::bit_cast<int64_t>(std::numeric_limits<double>::infinity());
}

// Returns the lowest numerator whose integer exceeds `ordinal`, or 2^31 if there is none.
int64_t FindNumeratorAbove(Ordinal ordinal, double divisor) {
  constexpr int64_t kEnd = int64_t{1} << 31;
  const auto is_above = [&](int64_t numerator) {
    return ConvertFractionToInteger(static_cast<int32_t>(numerator), divisor) > ordinal;
  };
  if (is_above(-kEnd)) return -kEnd;
  if (!is_above(kEnd - 1)) return kEnd;
  // The estimate is off by at most its rounding.
  const auto number = std::bit_cast<double>(FlipFloatBits(static_cast<int64_t>(ordinal)));
  int64_t numerator = std::max(static_cast<int64_t>(number * divisor) - 1, -kEnd);
  while (!is_above(numerator)) ++numerator;
  return numerator;
}

// Returns the lowest and the highest integer, those of null rows included.
NYALA_VECTORIZED std::pair<int64_t, int64_t> FindIntegerBounds(const ColumnVector& vector) {
  return vector.VisitCodes([&]<typename Code>(const Code* codes) {
    // Narrowed codes are distances from the base, and the others are signed.
    using Number = std::conditional_t<sizeof(Code) == sizeof(int64_t), int64_t, Code>;
    Number minimum = std::numeric_limits<Number>::max();
    Number maximum = std::numeric_limits<Number>::min();
    for (const Code code : std::span(codes, vector.row_count)) {
      minimum = std::min(minimum, static_cast<Number>(code));
      maximum = std::max(maximum, static_cast<Number>(code));
    }
    return std::pair(vector.DecodeInteger(minimum), vector.DecodeInteger(maximum));
  });
}

// Keeps the rows whose integer is in [lower, upper], or outside it if `is_negated`.
NYALA_VECTORIZED void FilterIntegerRange(const ColumnVector& vector, Ordinal lower, Ordinal upper,
                                         bool is_negated, std::span<uint8_t> mask) {
  if (vector.divisor != 0) {
    lower = FindNumeratorAbove(std::max(lower, kMinOrdinal + 1) - 1, vector.divisor);
    upper = FindNumeratorAbove(upper, vector.divisor) - 1;
  }
  vector.VisitCodes([&]<typename Code>(const Code* codes) {
    // Only a vector that was not narrowed has 8-byte codes, and its base is zero.
    const Ordinal lowest = sizeof(Code) == sizeof(int64_t) ? std::numeric_limits<int64_t>::min()
                                                           : static_cast<int64_t>(vector.base);
    lower = std::max(lower, lowest);
    upper = std::min(upper, lowest + std::numeric_limits<Code>::max());
    if (lower > upper) {
      if (!is_negated) std::ranges::fill(mask, 0);
      return;
    }
    const auto first_code = static_cast<Code>(static_cast<uint64_t>(lower) - vector.base);
    const auto code_span = static_cast<Code>(upper - lower);
    const uint8_t flip = is_negated ? 1 : 0;
    const Code* __restrict source = codes;
    uint8_t* __restrict target = mask.data();
    const size_t count = mask.size();
    for (size_t index = 0; index < count; ++index) {
      target[index] &= (static_cast<Code>(source[index] - first_code) <= code_span ? 1 : 0) ^ flip;
    }
  });
}

}  // namespace

ColumnFilter::ColumnFilter(const schema::Column& column, const schema::Predicate& predicate)
    : column_(column), predicate_(predicate), lower_(kMaxOrdinal), upper_(kMinOrdinal) {
  switch (predicate.kind) {
    case PredicateKind::kIsNull:
      matches_null_ = true;
      break;
    case PredicateKind::kIsNotNull:
      is_negated_ = true;
      break;
    case PredicateKind::kIn:
      CompileList();
      break;
    default:
      CompileComparison();
  }
}

void ColumnFilter::CompileList() {
  matches_null_ = predicate_.list_has_null;
  list_.reserve(predicate_.operands.size());
  for (const std::string& operand : predicate_.operands) {
    list_.push_back(GetCellOrdinal(column_.type.kind, operand));
  }
  if (list_.empty()) return;
  std::ranges::sort(list_);
  lower_ = list_.front();
  upper_ = list_.back();
  is_exact_ = list_.size() == 1 && IsStoredAsInteger(column_.type);
  if (!IsStoredAsInteger(column_.type)) {
    listed_strings_.insert(predicate_.operands.begin(), predicate_.operands.end());
    return;
  }
  std::vector<int64_t> integers;
  for (const Ordinal ordinal : list_) {
    if (const auto integer = static_cast<int64_t>(ordinal); integer == ordinal)
      integers.push_back(integer);
  }
  listed_integers_ = schema::IntegerSet(integers);
}

void ColumnFilter::CompileComparison() {
  const TypeKind type = column_.type.kind;
  // The cells that equal the operand are [first_equal, last_equal], among [lowest, highest].
  Ordinal first_equal = GetCellOrdinal(type, predicate_.operands[0]);
  is_exact_ = IsStoredAsInteger(column_.type);
  if (is_exact_) first_equal = std::clamp(first_equal, kMinOrdinal + 1, kMaxOrdinal - 1);
  Ordinal last_equal = first_equal;
  Ordinal lowest = kMinOrdinal;
  Ordinal highest = kMaxOrdinal;
  is_negated_ =
      predicate_.kind == PredicateKind::kNotEqual || schema::IsNegatedBound(predicate_.kind);
  if (schema::IsFloatingPoint(type)) {
    highest = GetInfinityOrdinal(type);
    lowest = ~highest;
    if (first_equal < lowest || first_equal > highest) return;  // NaN equals nothing.
    if (first_equal == 0 || first_equal == -1) {
      first_equal = -1;
      last_equal = 0;
    }
  }
  // Different strings can have one ordinal, so their bounds always include it.
  const int step = is_exact_ ? 1 : 0;
  const auto set_bounds = [this](Ordinal lower, Ordinal upper) {
    lower_ = lower;
    upper_ = upper;
  };
  switch (predicate_.kind) {
    case PredicateKind::kLess:
    case PredicateKind::kNotLess:
      return set_bounds(lowest, first_equal - step);
    case PredicateKind::kLessOrEqual:
    case PredicateKind::kNotLessOrEqual:
      return set_bounds(lowest, last_equal);
    case PredicateKind::kGreater:
      return set_bounds(last_equal + step, highest);
    case PredicateKind::kGreaterOrEqual:
      return set_bounds(first_equal, highest);
    default:
      if (is_exact_ || !is_negated_) set_bounds(first_equal, last_equal);
  }
}

bool ColumnFilter::MatchesDefault() const {
  const schema::Cell cell = column_.GetDefaultCell();
  return cell.has_value() ? schema::MatchesCell(predicate_, column_.type.kind, cell)
                          : matches_null_;
}

RangeMatch ColumnFilter::MatchRange(const ValueRange& range) const {
  bool is_outside = lower_ > upper_ || range.maximum < lower_ || range.minimum > upper_;
  const bool is_inside = !is_outside && lower_ <= range.minimum && range.maximum <= upper_;
  if (!is_outside && !list_.empty()) {
    is_outside = *std::ranges::lower_bound(list_, range.minimum) > range.maximum;
  }
  const bool no_value_matches = !range.has_value || (is_negated_ ? is_inside : is_outside);
  const bool all_values_match =
      !range.has_value || (is_exact_ && (is_negated_ ? is_outside : is_inside));
  if (no_value_matches && !(range.has_null && matches_null_)) return RangeMatch::kNoRows;
  if (all_values_match && (!range.has_null || matches_null_)) return RangeMatch::kAllRows;
  return RangeMatch::kSomeRows;
}

void ColumnFilter::FilterRows(const ColumnVector& vector, std::span<uint8_t> mask) const {
  const size_t count = mask.size();
  uint8_t* __restrict target = mask.data();
  PodBuffer<uint8_t> matching_nulls;
  if (!vector.nulls.empty()) {
    const uint8_t* __restrict nulls = vector.nulls.data();
    if (matches_null_) {
      uint8_t* __restrict kept = matching_nulls.Extend(count);
      for (size_t index = 0; index < count; ++index) kept[index] = target[index] & nulls[index];
    }
    for (size_t index = 0; index < count; ++index) target[index] &= nulls[index] ^ 1;
  }
  if (is_exact_ && lower_ > upper_) {
    if (!is_negated_) std::fill_n(target, count, 0);
  } else if (vector.is_integer) {
    FilterIntegers(vector, {target, count});
  } else {
    FilterStrings(vector, {target, count});
  }
  for (size_t index = 0; index < matching_nulls.size(); ++index) {
    target[index] |= matching_nulls[index];
  }
}

void ColumnFilter::FilterIntegers(const ColumnVector& vector, std::span<uint8_t> mask) const {
  constexpr size_t kMaxComparedBytesPerRow = 128;
  if (is_exact_) return FilterIntegerRange(vector, lower_, upper_, is_negated_, mask);
  // The range of a sorted column's page holds few of the listed values.
  const auto [minimum, maximum] = FindIntegerBounds(vector);
  const std::span listed(std::ranges::lower_bound(list_, Ordinal{minimum}),
                         std::ranges::upper_bound(list_, Ordinal{maximum}));
  if (listed.empty()) return static_cast<void>(std::ranges::fill(mask, 0));
  if (listed.size() * vector.code_width <= kMaxComparedBytesPerRow) {
    FilterIntegerRange(vector, listed.front(), listed.back(), false, mask);
    for (size_t index = 1; index < listed.size(); ++index) {
      FilterIntegerRange(vector, listed[index - 1] + 1, listed[index] - 1, true, mask);
    }
    return;
  }
  // The first key column has long runs of one value.
  vector.VisitCodes([&](const auto* codes) {
    bool is_listed = false;
    for (size_t index = 0; index < mask.size(); ++index) {
      if (index == 0 || codes[index] != codes[index - 1])
        is_listed = listed_integers_.Contains(vector.GetInteger(index));
      mask[index] &= is_listed ? 1 : 0;
    }
  });
}

void ColumnFilter::FilterStrings(const ColumnVector& vector, std::span<uint8_t> mask) const {
  const bool is_decimal = column_.type.kind == TypeKind::kDecimal128;
  const auto matches_entry = [&](size_t entry) {
    const std::string_view cell = vector.GetEntry(entry);
    if (is_decimal) {
      if (cell.size() != sizeof(schema::Int128)) return false;  // The entry of null rows.
    } else if (!is_negated_) {
      const Ordinal ordinal = GetPaddedStringOrdinal(cell);
      if (ordinal < lower_ || ordinal > upper_) return false;
    }
    if (!list_.empty())
      return listed_strings_.contains(absl::string_view(cell.data(), cell.size()));
    return schema::MatchesCell(predicate_, column_.type.kind, schema::Cell::FromBytes(cell));
  };
  if (!vector.has_dictionary) {
    for (size_t index = 0; index < mask.size(); ++index) {
      if (mask[index] != 0) mask[index] = matches_entry(index);
    }
    return;
  }
  PodBuffer<uint8_t> entry_mask(vector.GetEntryCount());
  for (size_t entry = 0; entry < entry_mask.size(); ++entry)
    entry_mask[entry] = matches_entry(entry);
  if (std::ranges::count(entry_mask, 1) <= 1) {
    const Ordinal entry = std::ranges::find(entry_mask, 1) - entry_mask.begin();
    return FilterIntegerRange(vector, entry, entry, false, mask);
  }
  vector.VisitCodes([&](const auto* codes) {
    const uint8_t* matches = entry_mask.data() + vector.base;
    for (size_t index = 0; index < mask.size(); ++index) {
      mask[index] &= matches[codes[index]];
    }
  });
}

}  // namespace nyala::storage
