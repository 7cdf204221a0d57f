#include "storage/scanner.h"

#include <algorithm>
#include <memory>
#include <vector>

#include "base/check.h"
#include "storage/memtable_scan_source.h"
#include "storage/segment_scan_source.h"

namespace nyala::storage {
namespace {

using Sources = std::vector<std::unique_ptr<ScanSource>>;

// The rows of one block stay in the processor's cache while their columns are transposed.
constexpr uint64_t kMaxMemtableBlockRows = 512;

size_t ChooseBlockRowCount(const MemtablePrefix& prefix, const SegmentOptions& options) {
  const uint64_t row_bytes = prefix.memory_bytes / prefix.version_count;
  return std::clamp<uint64_t>(options.block_bytes / row_bytes, 1,
                              std::min<uint64_t>(kMaxMemtableBlockRows, options.block_row_count));
}

bool HasBlockBelow(const ScanSource& source, std::string_view end_key) {
  return source.HasBlock() && (end_key.empty() || source.GetFirstKey() < end_key);
}

// Scans whole blocks in the order of their last keys. After any block, the rows up to its last key
// that were not scanned are therefore in blocks that straddle that key, and only those need to be
// cut by comparing keys.
absl::StatusOr<std::optional<std::string>> ScanSources(Sources& sources, const ScanContext& context,
                                                       std::string_view end_key, uint64_t max_bytes,
                                                       uint64_t max_row_count) {
  std::erase_if(sources, [&](const auto& source) { return !HasBlockBelow(*source, end_key); });
  while (!sources.empty()) {
    const auto next = std::ranges::min_element(sources, {}, &ScanSource::GetLastKey);
    const std::string_view last_key = (*next)->GetLastKey();
    NYALA_RETURN_IF_ERROR((*next)->ScanBlock(end_key));
    std::unique_ptr<ScanSource> exhausted;  // Owns `last_key`.
    if (!HasBlockBelow(**next, end_key)) {
      exhausted = std::move(*next);
      sources.erase(next);
    }
    const bool is_full =
        context.sink.GetByteCount() >= max_bytes || context.examined_row_count >= max_row_count;
    if (!is_full || sources.empty()) continue;

    std::string resume_key = std::string(last_key) + '\0';
    if (!end_key.empty() && resume_key >= end_key) continue;
    for (const auto& source : sources) {
      while (HasBlockBelow(*source, resume_key))
        NYALA_RETURN_IF_ERROR(source->ScanBlock(resume_key));
    }
    return resume_key;
  }
  return std::nullopt;
}

}  // namespace

absl::StatusOr<std::optional<std::string>> ScanKeyRange(const TabletContents& contents,
                                                        ScanContext& context,
                                                        std::string_view end_key,
                                                        uint64_t max_bytes) {
  if (!end_key.empty() && context.start_key >= end_key) return std::nullopt;
  SharedResources& resources = *contents.resources;
  for (const auto* list : {&contents.segments->live, &contents.segments->history}) {
    for (const SegmentRef& segment : *list) PrefetchBytes(segment.get(), sizeof(Segment));
  }
  std::vector<SegmentReader> readers;
  readers.reserve(contents.segments->live.size());
  for (const SegmentRef& segment : contents.segments->live) {
    readers.emplace_back(*segment, resources.caches);
  }
  for (const SegmentRef& segment : contents.segments->history) {
    if (segment->summary.max_timestamp > context.timestamp) {
      readers.emplace_back(*segment, resources.caches);
    }
  }
  PrefetchIndexes(readers);
  MarkFinder mark_finder(contents, std::span(readers).first(contents.segments->live.size()));

  Sources sources;
  sources.reserve(readers.size() + contents.memtables.size());
  for (size_t index = 0; index < readers.size(); ++index) {
    if (readers[index].segment().summary.min_timestamp > context.timestamp) continue;
    auto source = std::make_unique<SegmentScanSource>(context, readers[index], mark_finder, index);
    NYALA_RETURN_IF_ERROR(source->Open());
    sources.push_back(std::move(source));
  }
  for (std::span memtables(contents.memtables); !memtables.empty();
       memtables = memtables.subspan(1)) {
    sources.push_back(std::make_unique<MemtableScanSource>(
        context, memtables, ChooseBlockRowCount(memtables[0], resources.options.segment)));
  }
  return ScanSources(sources, context, end_key, max_bytes,
                     resources.options.max_scan_page_row_count);
}

}  // namespace nyala::storage
