#include "tserver/scan/query_sink.h"

#include <algorithm>
#include <numeric>

#include "base/cpu_dispatch.h"

namespace nyala::tserver {
namespace {

using query::Vector;
using schema::TypeKind;
using storage::ColumnVector;
using storage::RowSelection;

// A smaller result is not charged, and so is never cut short.
constexpr int64_t kChargeUnitBytes = 256 * kKiB;
// A longer time between two polls was mostly spent waiting for the disk or for a core.
constexpr Duration kMaxComputeTimePerPoll = 20ms;

// Sets each element of `target` to get_element() of that selected row's index in its vector.
template <typename T, typename GetElement>
void GatherElements(RowSelection selection, T* __restrict target, GetElement get_element) {
  const size_t count = selection.rows.size();
  if (selection.is_consecutive) {
    const size_t first_index = selection.rows[0] - selection.first_row;
    for (size_t index = 0; index < count; ++index) target[index] = get_element(first_index + index);
  } else {
    for (size_t index = 0; index < count; ++index)
      target[index] = get_element(selection.rows[index] - selection.first_row);
  }
}

// The contents are copied, because `source` is valid only during the call. One copy of all entries
// costs less than one for each selected row, unless few are selected.
NYALA_VECTORIZED void AppendStrings(const ColumnVector& source, RowSelection selection,
                                    Vector& output) {
  const size_t count = selection.rows.size();
  const size_t entry_count = source.GetEntryCount();
  if (entry_count > (source.has_dictionary ? count : 2 * count)) {
    return GatherElements(selection, output.Extend<std::string_view>(count), [&](size_t row) {
      return output.strings().StoreString(source.GetString(row));
    });
  }
  const uint32_t* offsets = source.offsets.data();
  const char* bytes =
      output.strings().StoreString({source.bytes.data(), offsets[entry_count]}).data();
  const auto get_entry = [=](size_t entry) {
    return std::string_view(bytes + offsets[entry], offsets[entry + 1] - offsets[entry]);
  };
  if (!source.has_dictionary)
    return GatherElements(selection, output.Extend<std::string_view>(count), get_entry);

  const auto first_code = static_cast<uint32_t>(output.dictionary.size() + source.base);
  for (size_t entry = 0; entry < entry_count; ++entry)
    output.dictionary.push_back(get_entry(entry));
  const std::span codes = output.ExtendWithCodes(count);
  source.VisitCodes([&](const auto* source_codes) {
    GatherElements(selection, codes.data(),
                   [=](size_t row) { return first_code + source_codes[row]; });
  });
}

NYALA_VECTORIZED void WidenFloats(std::span<const float> numbers, double* __restrict target) {
  std::ranges::copy(numbers, target);
}

}  // namespace

QuerySink::QuerySink(const query::CompiledQuery& query, size_t max_bytes,
                     std::shared_ptr<QueryMemory> memory, const Clock& clock,
                     std::function<bool(Duration)> should_stop)
    : query_(query),
      max_bytes_(max_bytes),
      memory_(std::move(memory)),
      clock_(clock),
      should_stop_(std::move(should_stop)),
      evaluator_(CreateEvaluator()) {}

// A page ends only between batches, but a single row can fill every aggregate.
std::unique_ptr<query::QueryEvaluator> QuerySink::CreateEvaluator() {
  return std::make_unique<query::QueryEvaluator>(query_, 2 * memory_->budget_bytes,
                                                 [this] { return PollInterruption(); });
}

void QuerySink::StartPage() {
  poll_time_ = GetTime();
  compute_time_ = {};
}

bool QuerySink::PollInterruption() {
  const MonotonicTime now = GetTime();
  compute_time_ += std::min(now - std::exchange(poll_time_, now), kMaxComputeTimePerPoll);
  is_interrupted_ = is_interrupted_ || (should_stop_ && should_stop_(compute_time_));
  return is_interrupted_;
}

void QuerySink::AppendCells(size_t column, const ColumnVector& source, RowSelection selection) {
  const size_t count = selection.rows.size();
  if (count == 0) return;
  Vector& output = evaluator_->inputs()[column];
  const auto gather = [&](TypeKind kind, void* target) {
    GatherFixedCells(source, selection, kind, static_cast<char*>(target));
  };
  switch (output.kind()) {
    case TypeKind::kString:
    case TypeKind::kBinary:
      AppendStrings(source, selection, output);
      break;
    case TypeKind::kFloat32: {
      auto* numbers = query::ResizeBuffer<float>(scratch_, count);
      gather(TypeKind::kFloat32, numbers);
      WidenFloats({numbers, count}, output.Extend<double>(count));
      break;
    }
    case TypeKind::kFloat64:
      gather(TypeKind::kFloat64, output.Extend<double>(count));
      break;
    case TypeKind::kDecimal128:
      gather(TypeKind::kDecimal128, output.Extend<schema::Int128>(count));
      break;
    default:
      gather(TypeKind::kInt64, output.Extend<int64_t>(count));
  }
  if (source.nulls.empty()) return;
  GatherElements(selection, output.GetMutableNulls() + output.size() - count,
                 [nulls = source.nulls.data()](size_t row) { return nulls[row]; });
}

bool QuerySink::CheckInputs(size_t first_input, size_t end_input, size_t row_count) {
  for (size_t index = first_input; index < end_input; ++index)
    is_incomplete_ |= evaluator_->inputs()[index].size() != row_count;
  return !is_incomplete_;
}

std::span<const uint32_t> QuerySink::SelectRows(size_t row_count) {
  if (!CheckInputs(0, query_.filter_input_count, row_count)) return {};
  const std::span<const uint32_t> rows = evaluator_->SelectRows(row_count);
  checked_input_count_ = rows.empty() ? 0 : query_.filter_input_count;
  return rows;
}

void QuerySink::AddRows(size_t row_count) {
  if (!CheckInputs(std::exchange(checked_input_count_, 0), query_.input_kinds.size(), row_count))
    return;
  evaluator_->AddRows(row_count);
  const int64_t byte_count =
      static_cast<int64_t>(evaluator_->GetByteCount()) / kChargeUnitBytes * kChargeUnitBytes;
  if (byte_count != charged_bytes_)
    memory_->used_bytes += byte_count - std::exchange(charged_bytes_, byte_count);
}

size_t QuerySink::GetByteCount() const {
  const bool is_over_budget = charged_bytes_ > 0 && memory_->used_bytes > memory_->budget_bytes;
  return std::max(evaluator_->GetByteCount(), is_over_budget ? max_bytes_ : 0);
}

void QuerySink::Clear() {
  evaluator_ = CreateEvaluator();
  checked_input_count_ = 0;
  is_incomplete_ = false;
  ++clear_count_;
}

}  // namespace nyala::tserver
