#include "space/reserve_file_system.h"

#include <utility>

#include "absl/functional/function_ref.h"
#include "base/check.h"

namespace nyala::space {
namespace {

// For partial blocks and the file system's metadata.
constexpr uint64_t kOverheadBytesPerOperation = 4 * kDeviceBlockBytes;

class ReserveFileSystem final : public FileSystem {
 public:
  ReserveFileSystem(FileSystem& file_system, DiskReserve& reserve, WriteClass write_class,
                    WriteObserver& observer)
      : file_system_(file_system),
        reserve_(reserve),
        write_class_(write_class),
        observer_(observer) {}

  absl::StatusOr<std::unique_ptr<File>> OpenFile(const std::string& path, OpenMode mode) override {
    if (mode == OpenMode::kReadOnly) return file_system_.OpenFile(path, mode);
    std::unique_ptr<File> file;
    NYALA_RETURN_IF_ERROR(RunWithReserve(0, [&]() -> absl::Status {
      NYALA_ASSIGN_OR_RETURN(file, file_system_.OpenFile(path, mode));
      return absl::OkStatus();
    }));
    return std::make_unique<WritableFile>(*this, std::move(file));
  }

  absl::Status CreateDirectories(const std::string& path) override {
    return RunWithReserve(0, [&] { return file_system_.CreateDirectories(path); });
  }
  absl::Status Rename(const std::string& old_path, const std::string& new_path) override {
    return RunWithReserve(0, [&] { return file_system_.Rename(old_path, new_path); });
  }
  absl::Status CreateHardLink(const std::string& path, const std::string& link_path) override {
    return RunWithReserve(0, [&] { return file_system_.CreateHardLink(path, link_path); });
  }

  absl::StatusOr<std::vector<std::string>> ListDirectory(const std::string& path) override {
    return file_system_.ListDirectory(path);
  }
  absl::Status Remove(const std::string& path) override { return file_system_.Remove(path); }
  absl::Status SyncDirectory(const std::string& path) override {
    return file_system_.SyncDirectory(path);
  }
  size_t GetMaxCachedFileCount() const override { return file_system_.GetMaxCachedFileCount(); }
  absl::StatusOr<DiskSpace> GetDiskSpace(const std::string& path) override {
    return file_system_.GetDiskSpace(path);
  }
  absl::StatusOr<uint64_t> ResizeReserveFile(const std::string& path,
                                             int64_t delta_bytes) override {
    return file_system_.ResizeReserveFile(path, delta_bytes);
  }

 private:
  class WritableFile final : public File {
   public:
    WritableFile(ReserveFileSystem& owner, std::unique_ptr<File> file)
        : owner_(owner), file_(std::move(file)) {}

    absl::Status Write(uint64_t offset, std::span<const std::string_view> pieces) override {
      uint64_t byte_count = 0;
      for (const std::string_view piece : pieces) byte_count += piece.size();
      return owner_.RunWithReserve(byte_count, [&] { return file_->Write(offset, pieces); });
    }

    // A failed sync may have discarded the unsynced data, so it is never repeated.
    absl::Status Sync() override { return file_->Sync(); }
    absl::Status Read(uint64_t offset, std::span<char> target) override {
      return file_->Read(offset, target);
    }
    absl::StatusOr<uint64_t> GetSize() override { return file_->GetSize(); }
    void SetCacheMode(CacheMode mode) override { file_->SetCacheMode(mode); }
    void EvictCachedPages() override { file_->EvictCachedPages(); }

   private:
    ReserveFileSystem& owner_;
    const std::unique_ptr<File> file_;
  };

  absl::Status RunWithReserve(uint64_t byte_count, absl::FunctionRef<absl::Status()> operation) {
    absl::Status status = operation();
    while (absl::IsResourceExhausted(status)) {
      observer_.OnDiskFull();
      if (!reserve_.Release(write_class_, byte_count + kOverheadBytesPerOperation)) return status;
      status = operation();
    }
    observer_.OnBytesWritten(byte_count);
    return status;
  }

  FileSystem& file_system_;
  DiskReserve& reserve_;
  const WriteClass write_class_;
  WriteObserver& observer_;
};

}  // namespace

std::unique_ptr<FileSystem> CreateReserveFileSystem(FileSystem& file_system, DiskReserve& reserve,
                                                    WriteClass write_class,
                                                    WriteObserver& observer) {
  return std::make_unique<ReserveFileSystem>(file_system, reserve, write_class, observer);
}

}  // namespace nyala::space
