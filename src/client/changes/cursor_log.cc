#include "client/changes/cursor_log.h"

#include <algorithm>
#include <string>
#include <utility>

#include "absl/container/btree_map.h"
#include "base/checksum.h"
#include "base/coding.h"
#include "nyala/changes.h"

namespace nyala {
namespace {

constexpr char kCursorFormatVersion = 1;
constexpr size_t kMaxUpdateCount = 256;  // Bounds the recursion of the destructor.
constexpr size_t kMinMergedSpanCount = 1024;

}  // namespace

Timestamp ChangeCursor::GetResolvedTimestamp() const {
  return log_->last_update().resolved_timestamp();
}

std::string ChangeCursor::Encode() const {
  std::string bytes = kCursorFormatVersion + log_->MergeUpdates().SerializeAsString();
  AppendFixed(bytes, ComputeChecksum(bytes));
  return bytes;
}

namespace client {

CursorLog::CursorLog(CursorLogRef previous, proto::ChangeCursor update)
    : previous_(std::move(previous)),
      update_(std::move(update)),
      depth_(previous_ ? previous_->depth_ + 1 : 0),
      base_span_count_(previous_ ? previous_->base_span_count_ : update_.spans_size()),
      total_span_count_((previous_ ? previous_->total_span_count_ : 0) + update_.spans_size()) {}

CursorLogRef CursorLog::AppendUpdate(CursorLogRef previous, proto::ChangeCursor update) {
  auto log = std::make_shared<const CursorLog>(std::move(previous), std::move(update));
  if (log->depth_ < kMaxUpdateCount &&
      log->total_span_count_ < 4 * log->base_span_count_ + kMinMergedSpanCount) {
    return log;
  }
  return std::make_shared<const CursorLog>(nullptr, log->MergeUpdates());
}

proto::ChangeCursor CursorLog::MergeUpdates() const {
  using Span = proto::ChangeCursor::Span;
  absl::btree_map<std::pair<std::string_view, std::string_view>, const Span*> spans;
  for (const CursorLog* log = this; log != nullptr; log = log->previous_.get()) {
    for (auto span = log->update_.spans().rbegin(); span != log->update_.spans().rend(); ++span) {
      spans.try_emplace({span->partition_start(), span->start_key()}, &*span);
    }
  }
  proto::ChangeCursor cursor = update_;
  cursor.clear_spans();
  for (const auto& [key, span] : spans) {
    const proto::ChangePosition& position = span->position();
    if (std::max(position.timestamp(), position.window_end()) > cursor.resolved_timestamp()) {
      *cursor.add_spans() = *span;
    }
  }
  return cursor;
}

absl::StatusOr<proto::ChangeCursor> DecodeChangeCursor(std::string_view bytes) {
  proto::ChangeCursor cursor;
  if (bytes.size() > sizeof(uint64_t) && bytes.front() == kCursorFormatVersion) {
    const std::string_view body = bytes.substr(0, bytes.size() - sizeof(uint64_t));
    if (ComputeChecksum(body) == LoadFixed<uint64_t>(body.data() + body.size()) &&
        cursor.ParseFromString(std::string(body.substr(1)))) {
      return cursor;
    }
  }
  return absl::InvalidArgumentError(
      "the cursor of the change stream is damaged, or is from a later release");
}

}  // namespace client
}  // namespace nyala
