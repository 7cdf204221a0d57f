#include "query/group_table.h"

#include <algorithm>
#include <functional>
#include <numeric>

#include "absl/container/inlined_vector.h"
#include "base/cpu_dispatch.h"
#include "query/value_kernels.h"

namespace nyala::query {
namespace {

constexpr size_t kMinMeanRunLength = 16;
constexpr size_t kSampleRowCount = 8 * kMinMeanRunLength;
constexpr uint64_t kSmallDenseIndexCount = 4096;
constexpr uint64_t kMaxDenseIndexCount = 1 << 17;
// Clearing this many dense indexes costs about as much as one lookup in the hash table.
constexpr uint64_t kMaxDenseIndexesPerRow = 64;
constexpr int64_t kMaxShiftedWord = int64_t{1} << 61;
constexpr size_t kPrefetchDistance = 16;

using Words = std::span<const int64_t>;

// Returns the number of rows that have been marked, by this call or an earlier one.
NYALA_VECTORIZED size_t MarkChanges(Words words, uint8_t* __restrict is_run_start) {
  uint32_t count = 1;
  for (size_t row = 1; row < words.size(); ++row) {
    is_run_start[row] |= words[row] != words[row - 1] ? 1 : 0;
    count += is_run_start[row];
  }
  return count;
}

NYALA_VECTORIZED std::pair<int64_t, int64_t> FindBounds(Words words) {
  int64_t minimum = words[0];
  int64_t maximum = words[0];
  for (const int64_t word : words) {
    minimum = word < minimum ? word : minimum;
    maximum = word > maximum ? word : maximum;
  }
  return {minimum, maximum};
}

NYALA_VECTORIZED void AddDenseDigit(Words words, int64_t minimum, int shift, uint32_t radix,
                                    uint32_t* __restrict indexes) {
  for (size_t row = 0; row < words.size(); ++row) {
    indexes[row] = indexes[row] * radix + static_cast<uint32_t>((words[row] - minimum) >> shift);
  }
}

NYALA_VECTORIZED void CombineHashes(Words words, uint64_t* __restrict hashes) {
  for (size_t row = 0; row < words.size(); ++row)
    hashes[row] = CombineHash(hashes[row], words[row]);
}

// Multiplies `count` by the number of dense indexes for the words in [minimum, maximum], and
// saturates above the limit. Words near the limits of int64 need not be multiples of a bucket's
// width.
uint64_t MultiplyByRange(uint64_t count, int64_t minimum, int64_t maximum, int shift) {
  if (shift != 0 && (minimum < -kMaxShiftedWord || maximum > kMaxShiftedWord))
    return kMaxDenseIndexCount + 1;
  const uint64_t span =
      std::min((static_cast<uint64_t>(maximum) - minimum) >> shift, kMaxDenseIndexCount);
  return std::min(count * (span + 1), kMaxDenseIndexCount + 1);
}

}  // namespace

int64_t GroupTable::StringIndex::InternString(std::string_view string) {
  const auto insert = [&](const auto& construct) {
    const std::string_view copy = strings.emplace_back(arena.StoreString(string));
    construct(absl::string_view(copy.data(), copy.size()), strings.size() - 1);
  };
  return indexes.lazy_emplace(absl::string_view(string.data(), string.size()), insert)->second;
}

GroupTable::GroupTable(const CompiledQuery& query)
    : merges_signed_zeros_(query.merges_signed_zeros),
      keys_(query.group_column_indexes.size()),
      word_columns_(1),
      slots_(16) {
  for (size_t index = 0; index < keys_.size(); ++index) {
    const CompiledExpression& key = query.columns[query.group_column_indexes[index]];
    keys_[index].word_index = word_columns_.size();
    word_columns_.resize(word_columns_.size() + (key.type.kind == TypeKind::kDecimal128 ? 2 : 1));
    // The buckets at the ends of the dates are narrower, although within kMaxShiftedWord.
    if (key.kind != ExpressionKind::kBucket || key.type.kind == TypeKind::kDate) continue;
    const int64_t width = std::get<int64_t>(key.constant);
    if (width <= kMaxShiftedWord) word_columns_.back().shift = std::bit_width<uint64_t>(width) - 1;
  }
}

size_t GroupTable::GetByteCount() const {
  size_t byte_count =
      group_words_.size() * sizeof(int64_t) + slots_.size() * sizeof(Slot) + string_bytes_;
  for (const Key& key : keys_)
    byte_count += key.string_index.strings.size() * 4 * sizeof(std::string_view);
  return byte_count;
}

const GroupedRows& GroupTable::AssignGroups(std::span<const Vector* const> keys, size_t row_count) {
  row_count_ = row_count;
  result_.runs.clear();
  result_.group_ids = {};
  if (keys.size() == 1 && TryAssignByCodes(*keys[0])) return result_;
  ConvertKeys(keys);
  if (keys.empty()) {
    result_.runs.push_back({FindOrAddGroup(0), 0, static_cast<uint32_t>(row_count)});
  } else if (!TryAssignRuns()) {
    auto* group_ids = ResizeBuffer<uint32_t>(group_id_buffer_, row_count);
    TryFitDenseRange() ? AssignByDenseIndex(group_ids) : AssignByHash(group_ids);
    result_.group_ids = {group_ids, row_count};
  }
  return result_;
}

bool GroupTable::TryAssignByCodes(const Vector& key) {
  if (!key.HasDictionary() || key.GetNulls() != nullptr) return false;
  const auto sample = std::span(key.codes).first(std::min(row_count_, kSampleRowCount));
  const size_t change_count = std::inner_product(sample.begin() + 1, sample.end(), sample.begin(),
                                                 size_t{0}, std::plus(), std::not_equal_to());
  if (change_count * kMinMeanRunLength < sample.size()) return false;

  // Each entry is looked up as a batch of one row, when a row first has its code.
  int64_t word = 0;
  zero_words_.resize(std::max<size_t>(zero_words_.size(), 1));
  word_columns_[0].words = zero_words_.data();
  word_columns_[1].words = &word;
  varying_columns_ = std::span(word_columns_).subspan(1);
  auto* entry_group_ids = ResizeBuffer<uint32_t>(scratch_, key.dictionary.size());
  std::fill_n(entry_group_ids, key.dictionary.size(), kNoGroup);
  auto* group_ids = ResizeBuffer<uint32_t>(group_id_buffer_, row_count_);
  result_.group_ids = {group_ids, row_count_};
  for (const uint32_t code : key.codes) {
    if (entry_group_ids[code] == kNoGroup) [[unlikely]] {
      word = keys_[0].string_index.InternString(key.dictionary[code]);
      entry_group_ids[code] = FindOrAddGroup(0);
    }
    *group_ids++ = entry_group_ids[code];
  }
  word_columns_[1].words = nullptr;
  return true;
}

void GroupTable::ConvertToWords(Key& key, const Vector& values) {
  WordColumn& column = word_columns_[key.word_index];
  const auto fill = [count = row_count_](WordColumn& target, const auto* elements, auto convert) {
    auto* words = ResizeBuffer<int64_t>(target.buffer, count);
    std::transform(elements, elements + count, words, convert);
    target.words = words;
  };
  if (IsFloatingPoint(values.kind())) {
    int64_t* ordinals = ConvertFloatsToOrdinals(values, column.buffer);
    if (merges_signed_zeros_)
      std::replace(ordinals, ordinals + values.size(), kNegativeZeroOrdinal, int64_t{0});
    column.words = ordinals;
  } else if (values.kind() == TypeKind::kDecimal128) {
    fill(column, values.GetValues<Int128>(),
         [](Int128 value) { return static_cast<int64_t>(value); });
    fill(word_columns_[key.word_index + 1], values.GetValues<Int128>(),
         [](Int128 value) { return static_cast<int64_t>(value >> 64); });
  } else if (GetFixedWidth(values.kind()) != 0) {
    column.words = values.GetValues<int64_t>();
  } else if (values.HasDictionary()) {
    auto* entry_words = ResizeBuffer<int64_t>(scratch_, values.dictionary.size());
    std::ranges::transform(values.dictionary, entry_words, [&](std::string_view entry) {
      return key.string_index.InternString(entry);
    });
    fill(column, values.codes.data(), [=](uint32_t code) { return entry_words[code]; });
  } else {
    fill(column, values.GetValues<std::string_view>(),
         [&](std::string_view string) { return key.string_index.InternString(string); });
  }
}

void GroupTable::ConvertKeys(std::span<const Vector* const> keys) {
  const size_t row_count = row_count_;
  int64_t* null_bits = nullptr;
  for (size_t key_index = 0; key_index < keys.size(); ++key_index) {
    ConvertToWords(keys_[key_index], *keys[key_index]);
    const uint8_t* nulls = keys[key_index]->GetNulls();
    if (nulls == nullptr) continue;
    if (null_bits == nullptr) {
      null_bits = ResizeBuffer<int64_t>(word_columns_[0].buffer, row_count);
      std::fill_n(null_bits, row_count, 0);
    }
    for (size_t row = 0; row < row_count; ++row) null_bits[row] |= int64_t{nulls[row]} << key_index;
    const size_t word_count = keys[key_index]->kind() == TypeKind::kDecimal128 ? 2 : 1;
    for (WordColumn& column :
         std::span(word_columns_).subspan(keys_[key_index].word_index, word_count)) {
      auto* words = ResizeBuffer<int64_t>(column.buffer, row_count);
      const int64_t* source = std::exchange(column.words, words);
      for (size_t row = 0; row < row_count; ++row)
        words[row] = source[row] & (int64_t{nulls[row]} - 1);
    }
  }
  if (zero_words_.size() < row_count) zero_words_.resize(row_count);
  word_columns_[0].words = null_bits != nullptr ? null_bits : zero_words_.data();
  varying_columns_ = std::span(word_columns_).subspan(null_bits != nullptr ? 0 : 1);
}

bool GroupTable::TryAssignRuns() {
  auto* is_run_start = ResizeBuffer<uint8_t>(scratch_, row_count_);
  for (const size_t row_count : {std::min(row_count_, kSampleRowCount), row_count_}) {
    std::fill_n(is_run_start, row_count, 0);
    for (const WordColumn& column : varying_columns_) {
      if (MarkChanges({column.words, row_count}, is_run_start) * kMinMeanRunLength > row_count)
        return false;
    }
  }
  is_run_start[0] = 1;
  for (const uint32_t row : ListMaskedRows({is_run_start, row_count_}, group_id_buffer_)) {
    if (row != 0) result_.runs.back().end = row;
    result_.runs.push_back({FindOrAddGroup(row), row, static_cast<uint32_t>(row_count_)});
  }
  return true;
}

// The range grows to cover the batch if it stays small, or at most twice what the batch needs.
// Otherwise, as for keys that rise from batch to batch, it moves.
bool GroupTable::TryFitDenseRange() {
  absl::InlinedVector<std::pair<int64_t, int64_t>, 8> bounds;
  uint64_t batch_count = 1;
  uint64_t union_count = 1;
  for (const WordColumn& column : word_columns_) {
    const auto [minimum, maximum] = bounds.emplace_back(
        FindBounds({column.words, column.words == zero_words_.data() ? 1 : row_count_}));
    batch_count = MultiplyByRange(batch_count, minimum, maximum, column.shift);
    union_count = MultiplyByRange(union_count, std::min(minimum, column.minimum),
                                  std::max(maximum, column.maximum), column.shift);
    if (batch_count > kMaxDenseIndexCount) return false;
  }
  if (union_count == dense_group_ids_.size()) return true;
  if (batch_count > kMaxDenseIndexesPerRow * row_count_) return false;
  const bool grows =
      union_count <= std::clamp(2 * batch_count, kSmallDenseIndexCount, kMaxDenseIndexCount);
  for (size_t index = 0; index < bounds.size(); ++index) {
    WordColumn& column = word_columns_[index];
    column.minimum = grows ? std::min(column.minimum, bounds[index].first) : bounds[index].first;
    column.maximum = grows ? std::max(column.maximum, bounds[index].second) : bounds[index].second;
  }
  dense_group_ids_.assign(grows ? union_count : batch_count, kNoGroup);
  return true;
}

void GroupTable::AssignByDenseIndex(uint32_t* group_ids) {
  const size_t row_count = row_count_;
  std::fill_n(group_ids, row_count, 0);
  for (const WordColumn& column : word_columns_) {
    if (column.minimum == column.maximum) continue;
    AddDenseDigit({column.words, row_count}, column.minimum, column.shift,
                  MultiplyByRange(1, column.minimum, column.maximum, column.shift), group_ids);
  }
  uint32_t* cached_ids = dense_group_ids_.data();
  for (size_t row = 0; row < row_count; ++row) {
    uint32_t& cached_id = cached_ids[group_ids[row]];
    if (cached_id == kNoGroup) [[unlikely]] {
      cached_id = FindOrAddGroup(row);
    }
    group_ids[row] = cached_id;
  }
}

// CombineHash(0, 0) is 0, so null bits that are all 0 need no hashing.
void GroupTable::AssignByHash(uint32_t* group_ids) {
  const size_t row_count = row_count_;
  auto* hashes = ResizeBuffer<uint64_t>(scratch_, row_count + kPrefetchDistance);
  std::fill_n(hashes, row_count + kPrefetchDistance, 0);
  for (const WordColumn& column : varying_columns_)
    CombineHashes({column.words, row_count}, hashes);
  for (size_t row = 0; row < row_count; ++row) {
    __builtin_prefetch(&slots_[hashes[row + kPrefetchDistance] >> 32 & (slots_.size() - 1)]);
    group_ids[row] = FindOrAddGroup(row, hashes[row]);
  }
}

uint32_t GroupTable::FindOrAddGroup(size_t row) {
  uint64_t hash = 0;
  for (const WordColumn& column : varying_columns_) hash = CombineHash(hash, column.words[row]);
  return FindOrAddGroup(row, hash);
}

inline uint32_t GroupTable::FindOrAddGroup(size_t row, uint64_t hash) {
  const auto short_hash = static_cast<uint32_t>(hash >> 32);
  const size_t slot_mask = slots_.size() - 1;
  for (size_t index = short_hash & slot_mask;; index = (index + 1) & slot_mask) {
    const Slot slot = slots_[index];
    if (slot.group_id == kNoGroup) return AddGroup(row, short_hash, index);
    if (slot.hash != short_hash) continue;
    const int64_t* group_words = &group_words_[slot.group_id * word_columns_.size()];
    int64_t difference = 0;
    for (const WordColumn& column : word_columns_) difference |= column.words[row] ^ *group_words++;
    if (difference == 0) return slot.group_id;
  }
}

uint32_t GroupTable::AddGroup(size_t row, uint32_t hash, size_t slot_index) {
  const auto group_id = static_cast<uint32_t>(group_count());
  slots_[slot_index] = {hash, group_id};
  for (const WordColumn& column : word_columns_) group_words_.push_back(column.words[row]);
  for (const Key& key : keys_) {
    const std::vector<std::string_view>& strings = key.string_index.strings;
    if (!strings.empty()) string_bytes_ += strings[word_columns_[key.word_index].words[row]].size();
  }
  if (2 * size_t{group_id} < slots_.size()) return group_id;
  for (const Slot slot : std::exchange(slots_, std::vector<Slot>(2 * slots_.size()))) {
    if (slot.group_id == kNoGroup) continue;
    size_t index = slot.hash;
    while (slots_[index &= slots_.size() - 1].group_id != kNoGroup) ++index;
    slots_[index] = slot;
  }
  return group_id;
}

void GroupTable::AppendKeys(size_t key_index, Vector& output) const {
  const Key& key = keys_[key_index];
  const size_t count = group_count();
  VisitElementType(output.kind(), [&]<typename T>(T) {
    T* values = output.Extend<T>(count);
    for (size_t group_id = 0; group_id < count; ++group_id) {
      const int64_t* words = &group_words_[group_id * word_columns_.size()];
      if ((words[0] >> key_index & 1) != 0) output.GetMutableNulls()[group_id] = 1;
      const int64_t word = words[key.word_index];
      if constexpr (std::is_same_v<T, double>) {
        values[group_id] = ConvertOrdinalToFloat(word);
      } else if constexpr (std::is_same_v<T, Int128>) {
        values[group_id] = Int128{words[key.word_index + 1]} << 64 | static_cast<uint64_t>(word);
      } else if constexpr (std::is_same_v<T, std::string_view>) {
        values[group_id] = key.string_index.strings[word];
      } else {
        values[group_id] = word;
      }
    }
  });
}

}  // namespace nyala::query
