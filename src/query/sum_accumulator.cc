// Counts and sums.
#include <algorithm>
#include <array>

#include "base/cpu_dispatch.h"
#include "query/accumulator.h"

namespace nyala::query {
namespace {

using Run = GroupedRows::Run;

NYALA_VECTORIZED uint32_t CountRun(const uint8_t* mask, Run run) {
  uint32_t count = 0;
  for (size_t row = run.begin; row < run.end; ++row) count += mask[row];
  return count;
}

// Returns `value` if `flag` is 1, and otherwise zero, without a branch.
int64_t MaskValue(int64_t value, uint8_t flag) { return value & -int64_t{flag}; }
Int128 MaskValue(Int128 value, uint8_t flag) { return value & -Int128{flag}; }
double MaskValue(double value, uint8_t flag) {
  return std::bit_cast<double>(MaskValue(std::bit_cast<int64_t>(value), flag));
}

// The halves of fewer than 2^31 values cannot overflow.
NYALA_VECTORIZED Int128 SumRun(const int64_t* values, const uint8_t* mask, Run run) {
  int64_t high_sum = 0;
  int64_t low_sum = 0;
  for (size_t row = run.begin; row < run.end; ++row) {
    const int64_t value = MaskValue(values[row], mask[row]);
    high_sum += value >> 32;
    low_sum += value & 0xffff'ffff;
  }
  return (Int128{high_sum} << 32) + low_sum;
}

// The compiler may not reorder floating-point additions, so the lanes are explicit.
NYALA_VECTORIZED double SumRun(const double* values, const uint8_t* mask, Run run) {
  constexpr size_t kLaneCount = 32;
  double sum = 0;
  size_t row = run.begin;
  if (run.end - run.begin >= 2 * kLaneCount) {
    std::array<double, kLaneCount> lanes{};
    for (; row + kLaneCount <= run.end; row += kLaneCount) {
      for (size_t lane = 0; lane < kLaneCount; ++lane)
        lanes[lane] += MaskValue(values[row + lane], mask[row + lane]);
    }
    for (const double lane : lanes) sum += lane;
  }
  for (; row < run.end; ++row) sum += MaskValue(values[row], mask[row]);
  return sum;
}

NYALA_VECTORIZED void MaskGroup(std::span<const uint32_t> group_ids, uint32_t group_id,
                                const uint8_t* mask, uint8_t* __restrict result) {
  for (size_t row = 0; row < group_ids.size(); ++row)
    result[row] = mask[row] & (group_ids[row] == group_id ? 1 : 0);
}

// Calls add_run(run, mask) or add_row(group_id, row) for all rows. With few groups, each update
// would wait for the previous one of its group, so one vectorized pass per group is faster.
template <typename AddRun, typename AddRow>
void VisitRows(const GroupedRows& rows, size_t group_count, const uint8_t* mask,
               schema::ByteBuffer& scratch, AddRun add_run, AddRow add_row) {
  constexpr size_t kMaxPassCount = 12;
  for (const Run run : rows.runs) add_run(run, mask);
  const auto row_count = static_cast<uint32_t>(rows.group_ids.size());
  if (group_count > kMaxPassCount || row_count == 0) {
    for (size_t row = 0; const uint32_t group_id : rows.group_ids) add_row(group_id, row++);
    return;
  }
  auto* group_mask = ResizeBuffer<uint8_t>(scratch, row_count);
  for (uint32_t group_id = 0; group_id < group_count; ++group_id) {
    MaskGroup(rows.group_ids, group_id, mask, group_mask);
    add_run(Run{group_id, 0, row_count}, group_mask);
  }
}

class CountAccumulator final : public Accumulator {
 public:
  void AddRows(const GroupedRows& rows, size_t group_count,
               std::span<const Vector* const> /*arguments*/, const uint8_t* mask) override {
    counts_.resize(group_count);
    int64_t* counts = counts_.data();
    VisitRows(
        rows, group_count, mask, scratch_,
        [=](Run run, const uint8_t* run_mask) { counts[run.group_id] += CountRun(run_mask, run); },
        [=](uint32_t group_id, size_t row) { counts[group_id] += mask[row]; });
  }

  size_t GetByteCount() const override { return counts_.size() * sizeof(int64_t); }

  absl::Status ExportStates(std::span<Vector> columns) const override {
    std::ranges::copy(counts_, columns[0].Extend<int64_t>(counts_.size()));
    return absl::OkStatus();
  }

 private:
  std::vector<int64_t> counts_;
  schema::ByteBuffer scratch_;
};

template <typename T, typename Sum>
class SumAccumulator final : public Accumulator {
 public:
  void AddRows(const GroupedRows& rows, size_t group_count,
               std::span<const Vector* const> arguments, const uint8_t* mask) override {
    states_.resize(group_count);
    State* states = states_.data();
    const T* values = arguments[0]->GetValues<T>();
    if constexpr (std::is_same_v<T, Int128>) {
      bool has_overflowed = false;
      const auto add_row = [&](State& state, size_t row) {
        state.count += mask[row];
        has_overflowed |=
            __builtin_add_overflow(state.sum, MaskValue(values[row], mask[row]), &state.sum);
      };
      for (const Run run : rows.runs) {
        State state = states[run.group_id];
        for (size_t row = run.begin; row < run.end; ++row) add_row(state, row);
        states[run.group_id] = state;
      }
      for (size_t row = 0; const uint32_t group_id : rows.group_ids)
        add_row(states[group_id], row++);
      has_overflowed_ |= has_overflowed;
    } else {
      const auto add_sum = [=](uint32_t group_id, Sum sum, int64_t count) {
        states[group_id].sum += sum;
        states[group_id].count += count;
      };
      VisitRows(
          rows, group_count, mask, scratch_,
          [=](Run run, const uint8_t* run_mask) {
            add_sum(run.group_id, SumRun(values, run_mask, run), CountRun(run_mask, run));
          },
          [=](uint32_t group_id, size_t row) {
            add_sum(group_id, MaskValue(values[row], mask[row]), mask[row]);
          });
    }
  }

  size_t GetByteCount() const override { return states_.size() * sizeof(State); }

  absl::Status ExportStates(std::span<Vector> columns) const override {
    if (has_overflowed_) return MakeSumOverflowError();
    if (columns[0].kind() == TypeKind::kInt64) {  // A sum of counts.
      std::ranges::transform(states_, columns[0].Extend<int64_t>(states_.size()), &State::sum);
      return absl::OkStatus();
    }
    std::ranges::transform(states_, columns[0].Extend<Sum>(states_.size()), &State::sum);
    std::ranges::transform(states_, columns[0].GetMutableNulls(),
                           [](const State& state) { return state.count == 0; });
    if (columns.size() > 1)
      std::ranges::transform(states_, columns[1].Extend<int64_t>(states_.size()), &State::count);
    return absl::OkStatus();
  }

 private:
  struct State {
    Sum sum = 0;
    int64_t count = 0;
  };

  std::vector<State> states_;
  schema::ByteBuffer scratch_;
  bool has_overflowed_ = false;
};

}  // namespace

absl::Status MakeSumOverflowError() {
  return absl::InvalidArgumentError("overflow: a sum has more than 38 digits");
}

std::unique_ptr<Accumulator> CreateCountAccumulator() {
  return std::make_unique<CountAccumulator>();
}

std::unique_ptr<Accumulator> CreateSumAccumulator(TypeKind kind) {
  if (IsFloatingPoint(kind)) return std::make_unique<SumAccumulator<double, double>>();
  if (kind == TypeKind::kDecimal128) return std::make_unique<SumAccumulator<Int128, Int128>>();
  return std::make_unique<SumAccumulator<int64_t, Int128>>();
}

}  // namespace nyala::query
