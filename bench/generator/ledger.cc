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

void AppendLedger::ResolveRows(uint32_t first_index, uint32_t row_count, RowSetDigest scan_matches,
                               std::optional<uint64_t> timestamp) {
  const std::scoped_lock lock(mutex_);
  early_resolutions_.emplace(first_index, Resolution{row_count, scan_matches, timestamp});
  while (auto node = early_resolutions_.extract(prefix_.row_count)) {
    const Resolution& resolution = node.mapped();
    prefix_.row_count += resolution.row_count;
    if (resolution.timestamp) {
      prefix_.scan_matches.AddDigest(resolution.scan_matches);
      prefix_.max_timestamp = std::max(prefix_.max_timestamp, *resolution.timestamp);
    } else {
      prefix_.failed_intervals.emplace_back(node.key(), prefix_.row_count);
    }
  }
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

nlohmann::json VersionLedger::Serialize() const {
  std::vector<uint32_t> words;
  for (const KeyState& key : keys_) {
    words.insert(words.end(), {key.issued, key.confirmed, key.confirmed_base, key.last_delete});
  }
  const auto* bytes = reinterpret_cast<const uint8_t*>(words.data());
  return nlohmann::json::binary({bytes, bytes + words.size() * sizeof(uint32_t)});
}

std::unique_ptr<VersionLedger> VersionLedger::Deserialize(const nlohmann::json& document) {
  const std::vector<uint8_t>& bytes = document.get_binary();
  std::array<uint32_t, 4> words;
  auto ledger = std::make_unique<VersionLedger>(bytes.size() / sizeof(words));
  for (size_t index = 0; index < ledger->key_count(); ++index) {
    std::memcpy(words.data(), &bytes[index * sizeof(words)], sizeof(words));
    ledger->keys_[index].issued = words[0];
    ledger->keys_[index].last_delete = words[3];
    ledger->ConfirmVersion(index, {words[1], words[2]});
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
