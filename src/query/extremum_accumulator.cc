// Minima and maxima, and the values of another column in their rows.
#include <algorithm>
#include <string>
#include <variant>

#include "base/cpu_dispatch.h"
#include "query/accumulator.h"

namespace nyala::query {
namespace {

using Run = GroupedRows::Run;

// One element per group, with its own copy of a string.
template <typename T>
class GroupValues {
 public:
  void Resize(size_t group_count) { values_.resize(group_count); }
  T GetValue(size_t group_id) const { return values_[group_id]; }
  void SetValue(size_t group_id, T value) {
    if constexpr (kIsString) string_bytes_ += value.size() - values_[group_id].size();
    values_[group_id] = value;
  }
  size_t GetByteCount() const { return values_.size() * sizeof(Stored) + string_bytes_; }

  // `output` holds doubles if the elements are their ordinals.
  void Export(std::span<const uint8_t> is_empty, Vector& output) const {
    if (std::is_same_v<T, double> || !IsFloatingPoint(output.kind())) {
      std::ranges::copy(values_, output.Extend<T>(values_.size()));
    } else if constexpr (std::is_same_v<T, int64_t>) {
      std::ranges::transform(values_, output.Extend<double>(values_.size()), ConvertOrdinalToFloat);
    }
    std::ranges::copy(is_empty, output.GetMutableNulls());
  }

 private:
  static constexpr bool kIsString = std::is_same_v<T, std::string_view>;
  using Stored = std::conditional_t<kIsString, std::string, T>;

  std::vector<Stored> values_;
  size_t string_bytes_ = 0;
};

// Returns the minimum of the masked keys if `flip` is 0, and their maximum if it is -1.
NYALA_VECTORIZED int64_t FindExtremum(const int64_t* keys, const uint8_t* mask, Run run,
                                      int64_t flip) {
  constexpr int64_t kMaximum = std::numeric_limits<int64_t>::max();
  int64_t minimum = kMaximum;
  for (size_t row = run.begin; row < run.end; ++row) {
    const int64_t key = ((keys[row] ^ flip ^ kMaximum) & -int64_t{mask[row]}) ^ kMaximum;
    minimum = key < minimum ? key : minimum;
  }
  return minimum ^ flip;
}

// Floating-point keys are compared as their ordinals.
template <typename Key, bool kIsMaximum>
class ExtremumAccumulator final : public Accumulator {
 public:
  explicit ExtremumAccumulator(std::span<const TypeKind> argument_kinds)
      : has_payload_(argument_kinds.size() > 1) {
    VisitElementType(argument_kinds[0], [this]<typename T>(T) { payloads_ = GroupValues<T>(); });
  }

  void AddRows(const GroupedRows& rows, size_t group_count,
               std::span<const Vector* const> arguments, const uint8_t* mask) override {
    keys_.Resize(group_count);
    is_empty_.resize(group_count, 1);
    const Key* keys = arguments.back()->GetValues<Key>();
    if constexpr (std::is_same_v<Key, int64_t>) {
      if (IsFloatingPoint(arguments.back()->kind()))
        keys = ConvertFloatsToOrdinals(*arguments.back(), ordinals_);
    }
    const auto add_row = [&](uint32_t group_id, size_t row) {
      if (IsImprovement(group_id, keys[row]) && mask[row] != 0)
        SetExtremum(group_id, keys[row], row);
    };
    for (const Run run : rows.runs) {
      if constexpr (std::is_same_v<Key, int64_t>) {
        const int64_t extremum = FindExtremum(keys, mask, run, kIsMaximum ? -1 : 0);
        const int64_t* end = keys + run.end;
        for (const int64_t* key = keys + run.begin;
             IsImprovement(run.group_id, extremum) && (key = std::find(key, end, extremum)) != end;
             ++key) {
          add_row(run.group_id, key - keys);
        }
      } else {
        for (size_t row = run.begin; row < run.end; ++row) add_row(run.group_id, row);
      }
    }
    for (size_t row = 0; const uint32_t group_id : rows.group_ids) add_row(group_id, row++);
    if (has_payload_) CopyPayloads(*arguments[0], group_count);
  }

  size_t GetByteCount() const override {
    return keys_.GetByteCount() + is_empty_.size() +
           std::visit([](const auto& payloads) { return payloads.GetByteCount(); }, payloads_);
  }

  absl::Status ExportStates(std::span<Vector> columns) const override {
    keys_.Export(is_empty_, columns.back());
    if (has_payload_)
      std::visit([&](const auto& payloads) { payloads.Export(is_empty_, columns[0]); }, payloads_);
    return absl::OkStatus();
  }

 private:
  bool IsImprovement(uint32_t group_id, Key key) const {
    return (kIsMaximum ? key > keys_.GetValue(group_id) : key < keys_.GetValue(group_id)) ||
           is_empty_[group_id] != 0;
  }

  void SetExtremum(uint32_t group_id, Key key, uint32_t row) {
    keys_.SetValue(group_id, key);
    is_empty_[group_id] = 0;
    if (has_payload_) improvements_.emplace_back(group_id, row);
  }

  void CopyPayloads(const Vector& source, size_t group_count) {
    std::visit(
        [&]<typename T>(GroupValues<T>& payloads) {
          payloads.Resize(group_count);
          for (const auto& [group_id, row] : improvements_)
            payloads.SetValue(group_id, source.GetValues<T>()[row]);
        },
        payloads_);
    improvements_.clear();
  }

  const bool has_payload_;
  GroupValues<Key> keys_;
  std::vector<uint8_t> is_empty_;
  std::variant<GroupValues<int64_t>, GroupValues<double>, GroupValues<Int128>,
               GroupValues<std::string_view>>
      payloads_;
  std::vector<std::pair<uint32_t, uint32_t>> improvements_;  // Group IDs, and rows of the batch.
  schema::ByteBuffer ordinals_;
};

}  // namespace

std::unique_ptr<Accumulator> CreateExtremumAccumulator(bool is_maximum,
                                                       std::span<const TypeKind> argument_kinds) {
  return VisitElementType(
      argument_kinds.back(), [&]<typename T>(T) -> std::unique_ptr<Accumulator> {
        using Key = std::conditional_t<std::is_same_v<T, double>, int64_t, T>;
        if (is_maximum) return std::make_unique<ExtremumAccumulator<Key, true>>(argument_kinds);
        return std::make_unique<ExtremumAccumulator<Key, false>>(argument_kinds);
      });
}

}  // namespace nyala::query
