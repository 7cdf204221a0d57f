// What each owner has sent and what was acknowledged, in a form from which the expected contents
// of a table follow. Append-only owners need constant space, and the others 16 bytes per key.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <utility>
#include <vector>

#include <nlohmann/json_fwd.hpp>

#include "generator/table_model.h"

namespace nyala::bench {

// Identifies a set of rows, in any order.
struct RowSetDigest {
  bool operator==(const RowSetDigest&) const = default;

  void AddRow(uint64_t row_hash) { AddDigest({1, row_hash}); }
  void AddDigest(const RowSetDigest& other) {
    row_count += other.row_count;
    hash_sum += other.hash_sum;
  }

  uint64_t row_count = 0;
  uint64_t hash_sum = 0;
};

// By time range.
using RangeDigests = std::map<uint32_t, RowSetDigest>;

// The first rows of an append-only owner, all of whose writes have returned.
struct ResolvedPrefix {
  bool IsAcknowledged(uint32_t index) const;

  uint32_t row_count = 0;
  // The intervals [first, second) of failed writes and skipped indexes, sorted. No row of theirs is
  // required.
  std::vector<std::pair<uint32_t, uint32_t>> failed_intervals;
  RangeDigests scan_matches;  // Of the acknowledged rows.
  uint64_t max_timestamp = 0;
};

// Thread-safe.
class AppendLedger {
 public:
  // Returns the first of `row_count` new indexes.
  uint32_t IssueRows(uint32_t row_count) { return issued_row_count_.fetch_add(row_count); }
  // `timestamp` is nullopt for a failed write.
  void ResolveRows(uint32_t first_index, uint32_t row_count, RangeDigests scan_matches,
                   std::optional<uint64_t> timestamp);
  // Leaves the remaining indexes below `index` unused. Only the owner calls it.
  void SkipToIndex(uint32_t index);

  uint32_t GetIssuedRowCount() const { return issued_row_count_; }
  ResolvedPrefix GetResolvedPrefix() const;

  nlohmann::json Serialize() const;
  static std::unique_ptr<AppendLedger> Deserialize(const nlohmann::json& document);

 private:
  struct Resolution {
    uint32_t row_count;
    RangeDigests scan_matches;
    std::optional<uint64_t> timestamp;
  };

  std::atomic<uint32_t> issued_row_count_ = 0;
  mutable std::mutex mutex_;
  ResolvedPrefix prefix_;
  std::map<uint32_t, Resolution> early_resolutions_;  // By first index.
};

// Thread-safe, except that only the owner issues versions.
class VersionLedger {
 public:
  explicit VersionLedger(size_t key_count) : keys_(key_count) {}

  // The base of the result is 0 unless `kind` is kUpsert.
  RowVersion IssueVersion(uint32_t index, WriteKind kind);
  // Records that a write was acknowledged, or that a read returned `version`. No read that starts
  // afterwards may return less.
  void ConfirmVersion(uint32_t index, RowVersion version);

  size_t key_count() const { return keys_.size(); }
  uint32_t GetIssuedVersion(uint32_t index) const { return keys_[index].issued; }
  RowVersion GetConfirmedVersion(uint32_t index) const {
    return {keys_[index].confirmed, keys_[index].confirmed_base};
  }
  // Whether the key has no row at some issued version that is at least `minimum`.
  bool MayBeAbsent(uint32_t index, RowVersion minimum) const {
    return keys_[index].last_delete >= minimum.latest;
  }
  // Whether the key has a row once every issued write is applied.
  bool WillExist(uint32_t index) const { return keys_[index].issued > keys_[index].last_delete; }

  nlohmann::json Serialize() const;
  static std::unique_ptr<VersionLedger> Deserialize(const nlohmann::json& document);

 private:
  struct KeyState {
    std::atomic<uint32_t> issued = 0;
    std::atomic<uint32_t> confirmed = 0;
    std::atomic<uint32_t> confirmed_base = 0;
    std::atomic<uint32_t> last_delete = 0;  // Issued. Version 0 has no row either.
  };

  std::vector<KeyState> keys_;
};

// The ledgers of one table, indexed by owner. An owner in another process has none.
struct TableLedger {
  explicit TableLedger(uint32_t owner_count) : appends(owner_count), versions(owner_count) {}

  nlohmann::json Serialize() const;
  // Adds the owners in `document`.
  void Merge(const nlohmann::json& document);

  std::vector<std::unique_ptr<AppendLedger>> appends;
  std::vector<std::unique_ptr<VersionLedger>> versions;
  // The first ranges whose drop was requested, and those whose drop was acknowledged.
  uint32_t issued_drop_count = 0;
  uint32_t confirmed_drop_count = 0;
};

}  // namespace nyala::bench
