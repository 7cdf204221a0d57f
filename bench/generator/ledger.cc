#include "generator/ledger.h"

#include <algorithm>
#include <cstring>

#include <nlohmann/json.hpp>

namespace nyala::bench {
namespace {

void RaiseTo(std::atomic<uint32_t>& target, uint32_t value) {
  uint32_t current = target.load();
  while (current < value && !target.compare_exchange_weak(current, value)) {
  }
}

}  // namespace

bool ResolvedPrefix::IsAcknowledged(uint32_t index) const {
  if (index >= row_count) return false;
  const auto interval =
      std::ranges::upper_bound(failed_intervals, index, {}, &std::pair<uint32_t, uint32_t>::second);
  return interval == failed_intervals.end() || index < interval->first;
}

void AppendLedger::ResolveRows(uint32_t first_index, uint32_t row_count, RangeDigests scan_matches,
                               std::optional<uint64_t> timestamp) {
  const std::scoped_lock lock(mutex_);
  early_resolutions_.emplace(first_index,
                             Resolution{row_count, std::move(scan_matches), timestamp});
  while (auto node = early_resolutions_.extract(prefix_.row_count)) {
    const Resolution& resolution = node.mapped();
    prefix_.row_count += resolution.row_count;
    if (resolution.timestamp) {
      for (const auto& [range_index, digest] : resolution.scan_matches) {
        prefix_.scan_matches[range_index].AddDigest(digest);
      }
      prefix_.max_timestamp = std::max(prefix_.max_timestamp, *resolution.timestamp);
    } else {
      prefix_.failed_intervals.emplace_back(node.key(), prefix_.row_count);
    }
  }
}

void AppendLedger::SkipToIndex(uint32_t index) {
  if (index <= issued_row_count_) return;
  const uint32_t row_count = index - issued_row_count_;
  ResolveRows(IssueRows(row_count), row_count, {}, std::nullopt);
}

ResolvedPrefix AppendLedger::GetResolvedPrefix() const {
  const std::scoped_lock lock(mutex_);
  return prefix_;
}

nlohmann::json AppendLedger::Serialize() const {
  const ResolvedPrefix prefix = GetResolvedPrefix();
  return {{"issued_row_count", GetIssuedRowCount()},
          {"resolved_row_count", prefix.row_count},
          {"failed_intervals", prefix.failed_intervals}};
}

std::unique_ptr<AppendLedger> AppendLedger::Deserialize(const nlohmann::json& document) {
  auto ledger = std::make_unique<AppendLedger>();
  ledger->IssueRows(document.at("issued_row_count"));
  document.at("resolved_row_count").get_to(ledger->prefix_.row_count);
  document.at("failed_intervals").get_to(ledger->prefix_.failed_intervals);
  return ledger;
}

RowVersion VersionLedger::IssueVersion(uint32_t index, WriteKind kind) {
  const uint32_t version = ++keys_[index].issued;
  if (kind == WriteKind::kDelete) keys_[index].last_delete = version;
  return {version, kind == WriteKind::kUpsert ? version : 0};
}

void VersionLedger::ConfirmVersion(uint32_t index, RowVersion version) {
  RaiseTo(keys_[index].confirmed, version.latest);
  RaiseTo(keys_[index].confirmed_base, version.base);
}

// Lists only the keys that were written, each after its index.
nlohmann::json VersionLedger::Serialize() const {
  std::vector<uint32_t> words;
  for (uint32_t index = 0; index < keys_.size(); ++index) {
    const KeyState& key = keys_[index];
    if (key.issued == 0) continue;
    words.insert(words.end(),
                 {index, key.issued, key.confirmed, key.confirmed_base, key.last_delete});
  }
  const auto* bytes = reinterpret_cast<const uint8_t*>(words.data());
  return {{"key_count", keys_.size()},
          {"keys", nlohmann::json::binary({bytes, bytes + words.size() * sizeof(uint32_t)})}};
}

std::unique_ptr<VersionLedger> VersionLedger::Deserialize(const nlohmann::json& document) {
  auto ledger = std::make_unique<VersionLedger>(document.at("key_count").get<size_t>());
  const std::vector<uint8_t>& bytes = document.at("keys").get_binary();
  std::array<uint32_t, 5> words;
  for (size_t offset = 0; offset + sizeof(words) <= bytes.size(); offset += sizeof(words)) {
    std::memcpy(words.data(), &bytes[offset], sizeof(words));
    const auto [index, issued, confirmed, confirmed_base, last_delete] = words;
    ledger->keys_.at(index).issued = issued;
    ledger->keys_[index].last_delete = last_delete;
    ledger->ConfirmVersion(index, {confirmed, confirmed_base});
  }
  return ledger;
}

nlohmann::json TableLedger::Serialize() const {
  nlohmann::json owners = nlohmann::json::array();
  for (size_t owner = 0; owner < appends.size(); ++owner) {
    if (appends[owner]) {
      owners.push_back({{"owner", owner}, {"appends", appends[owner]->Serialize()}});
    } else if (versions[owner]) {
      owners.push_back({{"owner", owner}, {"versions", versions[owner]->Serialize()}});
    }
  }
  return {{"owners", owners},
          {"issued_drop_count", issued_drop_count},
          {"confirmed_drop_count", confirmed_drop_count}};
}

void TableLedger::Merge(const nlohmann::json& document) {
  issued_drop_count += document.at("issued_drop_count").get<uint32_t>();
  confirmed_drop_count += document.at("confirmed_drop_count").get<uint32_t>();
  for (const nlohmann::json& entry : document.at("owners")) {
    const size_t owner = entry.at("owner");
    if (entry.contains("appends")) {
      appends.at(owner) = AppendLedger::Deserialize(entry.at("appends"));
    } else {
      versions.at(owner) = VersionLedger::Deserialize(entry.at("versions"));
    }
  }
}

}  // namespace nyala::bench
