#include "replication/copy/copy_assembler.h"

#include "base/check.h"

namespace nyala::replication {

CopyAssembler::CopyAssembler(storage::ExtentStore& extent_store, proto::BeginCopyResponse manifest,
                             const HeldExtents& held_extents, uint64_t min_file_bytes)
    : extent_store_(extent_store),
      manifest_(std::move(manifest)),
      min_file_bytes_(min_file_bytes),
      writer_(extent_store.CreateFileWriter()) {
  for (const uint64_t id : manifest_.damaged_tablet_ids()) damaged_tablet_ids_.emplace(id);
  for (int checkpoint_index = 0; checkpoint_index < manifest_.checkpoints_size();
       ++checkpoint_index) {
    const proto::Checkpoint& checkpoint = manifest_.checkpoints(checkpoint_index);
    const auto add_part = [&](std::optional<int> extent_index, uint64_t byte_count) {
      parts_.push_back({checkpoint_index, extent_index, byte_count});
      bytes_by_tablet_[TabletId(checkpoint.tablet_id())] += byte_count;
      total_bytes_ += byte_count;
    };
    if (checkpoint_index < manifest_.streamed_state_sizes_size()) {
      add_part(std::nullopt, manifest_.streamed_state_sizes(checkpoint_index));
    }
    std::vector<storage::ExtentRef>& extents = extents_.emplace_back(checkpoint.extents_size());
    for (int extent_index = 0; extent_index < checkpoint.extents_size(); ++extent_index) {
      const proto::Checkpoint::Extent& extent = checkpoint.extents(extent_index);
      const auto held = held_extents.find({checkpoint.tablet_id(), extent.checksum()});
      if (held != held_extents.end()) {
        extents[extent_index] = held->second;
      } else {
        add_part(extent_index, extent.size());
      }
    }
  }
}

absl::Status CopyAssembler::WriteChunk(std::string_view chunk) {
  for (; next_part_index_ < parts_.size(); ++next_part_index_) {
    Part& part = parts_[next_part_index_];
    const std::string_view bytes = chunk.substr(0, part.missing_bytes);
    chunk.remove_prefix(bytes.size());
    part.missing_bytes -= bytes.size();
    if (!part.extent_index) {
      manifest_.mutable_checkpoints(part.checkpoint_index)->mutable_state()->append(bytes);
    } else if (!bytes.empty()) {
      NYALA_RETURN_IF_ERROR(writer_->Append(bytes));
      file_bytes_ += bytes.size();
    }
    if (part.missing_bytes > 0) return absl::OkStatus();
    if (part.extent_index) EndExtent(part);
    if (file_bytes_ >= min_file_bytes_) NYALA_RETURN_IF_ERROR(FinishFile());
  }
  return FinishFile();
}

void CopyAssembler::EndExtent(const Part& part) {
  const proto::Checkpoint& checkpoint = manifest_.checkpoints(part.checkpoint_index);
  const uint64_t checksum = checkpoint.extents(*part.extent_index).checksum();
  if (checksum == storage::kDerivedExtentChecksum ||
      damaged_tablet_ids_.contains(TabletId(checkpoint.tablet_id()))) {
    writer_->EndExtentWithChecksum(checksum);
  } else {
    writer_->EndExtent();
  }
  file_parts_.push_back(part);
}

absl::Status CopyAssembler::FinishFile() {
  NYALA_ASSIGN_OR_RETURN(std::vector<storage::ExtentRef> extents, writer_->Finish());
  auto extent = extents.begin();
  for (const Part& part : std::exchange(file_parts_, {})) {
    extents_[part.checkpoint_index][*part.extent_index] = std::move(*extent++);
  }
  writer_ = extent_store_.CreateFileWriter();
  file_bytes_ = 0;
  return absl::OkStatus();
}

// Compares the checksum of what was written here with that from when the source wrote it.
bool CopyAssembler::IsIntact(int checkpoint_index, int extent_index) const {
  const proto::Checkpoint::Extent& expected =
      manifest_.checkpoints(checkpoint_index).extents(extent_index);
  const storage::ExtentRef& extent = extents_[checkpoint_index][extent_index];
  return extent != nullptr && extent->location().checksum == expected.checksum() &&
         extent->location().size == expected.size();
}

ExtentsByTablet CopyAssembler::ListIntactExtents() const {
  ExtentsByTablet intact_extents;
  for (int checkpoint_index = 0; checkpoint_index < std::ssize(extents_); ++checkpoint_index) {
    const TabletId tablet_id(manifest_.checkpoints(checkpoint_index).tablet_id());
    if (damaged_tablet_ids_.contains(tablet_id)) continue;
    const std::vector<storage::ExtentRef>& extents = extents_[checkpoint_index];
    for (int extent_index = 0; extent_index < std::ssize(extents); ++extent_index) {
      if (IsIntact(checkpoint_index, extent_index) &&
          !extents[extent_index]->location().IsDerived()) {
        intact_extents[tablet_id].push_back(extents[extent_index]);
      }
    }
  }
  return intact_extents;
}

DownloadedCopy CopyAssembler::TakeCopy() {
  DownloadedCopy copy{.shared_state = std::move(*manifest_.mutable_shared_state()),
                      .damaged_tablet_ids = damaged_tablet_ids_};
  for (std::string& bytes : *manifest_.mutable_common_states()) {
    copy.common_states.push_back(std::make_shared<const CommonState>(std::move(bytes)));
  }
  for (int checkpoint_index = 0; checkpoint_index < std::ssize(extents_); ++checkpoint_index) {
    proto::Checkpoint& record = *manifest_.mutable_checkpoints(checkpoint_index);
    bool is_intact = true;
    for (int extent_index = 0; extent_index < record.extents_size(); ++extent_index) {
      is_intact &= IsIntact(checkpoint_index, extent_index);
    }
    if (is_intact) {
      copy.checkpoints.push_back({std::move(record), std::move(extents_[checkpoint_index])});
    } else {
      copy.corrupt_tablet_ids.emplace_back(record.tablet_id());
    }
  }
  return copy;
}

}  // namespace nyala::replication
