// Numbers the distinct values of a query's group keys.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "query/compiled_query.h"
#include "query/vector.h"

namespace nyala::query {

// The groups of a batch's rows, in one of two forms.
struct GroupedRows {
  struct Run {
    uint32_t group_id = 0;
    uint32_t begin = 0;
    uint32_t end = 0;
  };

  std::vector<Run> runs;                // If adjacent rows mostly have one group.
  std::span<const uint32_t> group_ids;  // Otherwise, of each row.
};

// A key is stored as 64-bit words: two for a decimal, and one for any other type, which for a
// string is its index among the distinct strings. One more word has a bit for each key that is
// null.
class GroupTable {
 public:
  explicit GroupTable(const CompiledQuery& query);

  // New groups get the next IDs. The result is valid until the next call. `row_count` is not 0.
  const GroupedRows& AssignGroups(std::span<const Vector* const> keys, size_t row_count);

  size_t group_count() const { return group_words_.size() / word_columns_.size(); }

  // At least the size of the table, and that of its keys as columns.
  size_t GetByteCount() const;

  // Appends one key of every group. Strings refer to this table.
  void AppendKeys(size_t key_index, Vector& output) const;

 private:
  struct StringIndex {
    int64_t InternString(std::string_view string);

    StringArena arena;
    absl::flat_hash_map<absl::string_view, uint32_t> indexes;
    std::vector<std::string_view> strings;
  };

  struct Key {
    size_t word_index = 0;
    StringIndex string_index;
  };

  // One word of each row of the batch.
  struct WordColumn {
    const int64_t* words = nullptr;
    schema::ByteBuffer buffer;
    int shift = 0;  // Distinct words of a bucket key stay distinct after this right shift.
    // The bounds of the words that `dense_group_ids_` covers.
    int64_t minimum = 0;
    int64_t maximum = 0;
  };

  void ConvertToWords(Key& key, const Vector& values);
  void ConvertKeys(std::span<const Vector* const> keys);
  bool TryAssignByCodes(const Vector& key);
  bool TryAssignRuns();
  bool TryFitDenseRange();
  void AssignByDenseIndex(uint32_t* group_ids);
  void AssignByHash(uint32_t* group_ids);
  uint32_t FindOrAddGroup(size_t row);
  uint32_t FindOrAddGroup(size_t row, uint64_t hash);
  uint32_t AddGroup(size_t row, uint32_t hash, size_t slot_index);

  struct Slot {
    uint32_t hash = 0;
    uint32_t group_id = kNoGroup;
  };
  static constexpr uint32_t kNoGroup = ~uint32_t{0};

  const bool merges_signed_zeros_;
  std::vector<Key> keys_;
  std::vector<WordColumn> word_columns_;  // The first has the null bits.
  std::vector<int64_t> group_words_;      // Group by group.
  std::vector<Slot> slots_;               // Linear probing. At most half are used.
  size_t string_bytes_ = 0;               // Counts each string once per group.
  // A cache of `slots_`, indexed by the offsets of the words from their minima.
  std::vector<uint32_t> dense_group_ids_;

  size_t row_count_ = 0;
  std::span<WordColumn> varying_columns_;  // Leaves out the null bits if they are all 0.
  GroupedRows result_;
  schema::ByteBuffer group_id_buffer_;
  schema::ByteBuffer scratch_;
  std::vector<int64_t> zero_words_;
};

}  // namespace nyala::query
