#include "storage/segment/segment_file.h"

#include "base/check.h"

namespace nyala::storage {

void SegmentFile::Append(std::string_view bytes) {
  status_.Update(writer_->Append(bytes));
  appended_bytes_ += bytes.size();
}

SegmentFile::PendingSegment SegmentFile::EndSegment(const SegmentSummary& summary,
                                                    uint64_t cache_id) {
  writer_->EndExtent();
  segment_start_ = appended_bytes_;
  return {summary, extent_count_++, cache_id};
}

void SegmentFile::AbandonSegment() {
  if (appended_bytes_ != segment_start_) EndSegment({}, 0);
}

absl::Status SegmentFile::Finish() {
  NYALA_ASSIGN_OR_RETURN(extents_, writer_->Finish());
  return absl::OkStatus();
}

SegmentRef SegmentFile::GetSegment(const PendingSegment& pending) const {
  return std::make_shared<Segment>(Segment{pending.summary, extents_[pending.extent_index],
                                           pending.cache_id, pending.index_hint});
}

}  // namespace nyala::storage
