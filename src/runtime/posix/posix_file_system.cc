#include "runtime/posix/posix_file_system.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <filesystem>
#include <new>
#include <utility>

#include "absl/container/inlined_vector.h"
#include "absl/functional/function_ref.h"
#include "absl/strings/str_format.h"
#include "base/check.h"
#include "base/units.h"

namespace nyala::posix {
namespace {

constexpr size_t kMinWritebackBytes = 512 * kKiB;

// Abseil also gives ResourceExhausted for EMFILE, ENFILE and ENOMEM, but callers take that code for
// a full disk.
absl::Status MakeError(int error_number, const char* operation, const std::string& path) {
  const absl::Status status =
      absl::ErrnoToStatus(error_number, absl::StrFormat("cannot %s %s", operation, path));
  const bool is_disk_full = error_number == ENOSPC || error_number == EDQUOT;
  return absl::IsResourceExhausted(status) && !is_disk_full
             ? absl::UnavailableError(status.message())
             : status;
}

// A direct read reports the block layer's code, where a buffered one reports EIO. The last two are
// the codes of ext4 and XFS for damaged metadata.
bool IsDamage(int error_number) {
  return error_number == EIO || error_number == ENODATA || error_number == EILSEQ ||
         error_number == EREMOTEIO || error_number == EUCLEAN || error_number == EBADMSG;
}

absl::Status MakeReadError(int error_number, const char* operation, const std::string& path) {
  const absl::Status status = MakeError(error_number, operation, path);
  return IsDamage(error_number) ? absl::DataLossError(status.message()) : status;
}

// A larger write takes huge pages for the page cache. A virtual machine has usually returned the
// free ones to its host, so they cost four times as much. See journal/decisions/merge-on-write.md.
constexpr size_t kMaxWriteBytes = 1 * kMiB;

int CountVectorsOfOneWrite(std::span<const iovec> vectors) {
  int count = 0;
  for (size_t byte_count = 0; count < std::ssize(vectors) && count < IOV_MAX; ++count) {
    byte_count += vectors[count].iov_len;
    if (byte_count > kMaxWriteBytes) break;
  }
  return count;
}

size_t RoundUpToBlock(size_t byte_count) {
  return (byte_count + kDeviceBlockBytes - 1) / kDeviceBlockBytes * kDeviceBlockBytes;
}

// O_DIRECT needs aligned memory. The size limit bounds how long one transfer delays a log sync.
struct AlignedBuffer {
  static constexpr size_t kMaxBytes = 1 * kMiB;
  static constexpr std::align_val_t kAlignment{kDeviceBlockBytes};
  struct Deleter {
    void operator()(char* bytes) const { ::operator delete(bytes, kAlignment); }
  };

  explicit AlignedBuffer(size_t byte_count)
      : size(std::min(RoundUpToBlock(byte_count), kMaxBytes)),
        data(static_cast<char*>(::operator new(size, kAlignment))) {}

  size_t size;
  std::unique_ptr<char, Deleter> data;
};

class PosixFile final : public File {
 public:
  PosixFile(int descriptor, std::string path) : descriptor_(descriptor), path_(std::move(path)) {}
  ~PosixFile() override { close(descriptor_); }

  absl::Status Read(uint64_t offset, std::span<char> target) override {
    if (!is_direct_) return ReadAtLeast(offset, target, target.size());
    const AlignedBuffer buffer(target.size() + kDeviceBlockBytes);
    while (!target.empty()) {
      const size_t skipped_bytes = offset % kDeviceBlockBytes;
      const size_t count = std::min(target.size(), buffer.size - skipped_bytes);
      NYALA_RETURN_IF_ERROR(ReadAtLeast(offset - skipped_bytes,
                                        {buffer.data.get(), RoundUpToBlock(skipped_bytes + count)},
                                        skipped_bytes + count));
      std::copy_n(buffer.data.get() + skipped_bytes, count, target.data());
      offset += count;
      target = target.subspan(count);
    }
    return absl::OkStatus();
  }

  bool ReadOrPrefetch(uint64_t offset, std::span<char> target) override {
    if (is_direct_) return false;
    const iovec vector{target.data(), target.size()};
    const auto start = static_cast<off_t>(offset);
    if (preadv2(descriptor_, &vector, 1, start, RWF_NOWAIT) == std::ssize(target)) return true;
    posix_fadvise(descriptor_, start, std::ssize(target), POSIX_FADV_WILLNEED);
    return false;
  }

  absl::Status Write(uint64_t offset, std::span<const std::string_view> pieces) override {
    size_t remaining_bytes = 0;
    for (const std::string_view piece : pieces) remaining_bytes += piece.size();
    if (!is_direct_) {
      NYALA_RETURN_IF_ERROR(WritePieces(offset, pieces));
      // Otherwise Sync() writes the whole file in one burst. It also reports the errors of this.
      if (remaining_bytes >= kMinWritebackBytes) {
        sync_file_range(descriptor_, static_cast<off_t>(offset),
                        static_cast<off_t>(remaining_bytes), SYNC_FILE_RANGE_WRITE);
      }
      return absl::OkStatus();
    }
    const AlignedBuffer buffer(remaining_bytes);
    size_t filled_bytes = 0;
    for (std::string_view piece : pieces) {
      while (!piece.empty()) {
        const size_t count =
            piece.copy(buffer.data.get() + filled_bytes, buffer.size - filled_bytes);
        piece.remove_prefix(count);
        filled_bytes += count;
        remaining_bytes -= count;
        if (filled_bytes < buffer.size && remaining_bytes > 0) continue;
        NYALA_RETURN_IF_ERROR(WritePieces(offset, {{{buffer.data.get(), filled_bytes}}}));
        offset += std::exchange(filled_bytes, 0);
      }
    }
    return absl::OkStatus();
  }

  absl::Status Sync() override {
    return fdatasync(descriptor_) == 0 ? absl::OkStatus() : MakeError(errno, "sync", path_);
  }

  absl::StatusOr<uint64_t> GetSize() override {
    struct stat attributes {};
    if (fstat(descriptor_, &attributes) != 0) return MakeError(errno, "get the size of", path_);
    return static_cast<uint64_t>(attributes.st_size);
  }

  // A file system without O_DIRECT refuses the flag, and keeps using its cache.
  void SetCacheMode(CacheMode mode) override {
    const bool is_bypass = mode == CacheMode::kBypass;
    is_direct_ = fcntl(descriptor_, F_SETFL, is_bypass ? O_DIRECT : 0) == 0 && is_bypass;
    posix_fadvise(descriptor_, 0, 0,
                  mode == CacheMode::kRandom ? POSIX_FADV_RANDOM : POSIX_FADV_NORMAL);
  }

  void EvictCachedPages() override { posix_fadvise(descriptor_, 0, 0, POSIX_FADV_DONTNEED); }

 private:
  // A file system may accept O_DIRECT and refuse the transfer: overlayfs over one without direct
  // I/O, or a device whose blocks exceed kDeviceBlockBytes. The file then uses the page cache.
  ssize_t RunTransfer(absl::FunctionRef<ssize_t()> transfer) {
    const ssize_t count = TEMP_FAILURE_RETRY(transfer());
    if (count >= 0 || errno != EINVAL || !is_direct_) return count;
    fcntl(descriptor_, F_SETFL, 0);
    return TEMP_FAILURE_RETRY(transfer());
  }

  absl::Status ReadAtLeast(uint64_t offset, std::span<char> target, size_t min_bytes) {
    for (const uint64_t end_offset = offset + min_bytes; offset < end_offset;) {
      const ssize_t count = RunTransfer([&] {
        return pread(descriptor_, target.data(), target.size(), static_cast<off_t>(offset));
      });
      if (count < 0) return MakeReadError(errno, "read", path_);
      offset += count;
      target = target.subspan(count);
      // A direct read ends inside a block only at the end of the file.
      if (offset < end_offset && (count == 0 || (is_direct_ && offset % kDeviceBlockBytes != 0))) {
        return absl::OutOfRangeError(
            absl::StrFormat("%s ends before offset %d", path_, offset + 1));
      }
    }
    return absl::OkStatus();
  }

  absl::Status WritePieces(uint64_t offset, std::span<const std::string_view> pieces) {
    absl::InlinedVector<iovec, 8> vectors;
    for (const std::string_view piece : pieces) {
      for (size_t start = 0; start < piece.size(); start += kMaxWriteBytes) {
        vectors.push_back({const_cast<char*>(piece.data()) + start,
                           std::min(piece.size() - start, kMaxWriteBytes)});
      }
    }
    for (std::span<iovec> remaining(vectors); !remaining.empty();) {
      const int vector_count = CountVectorsOfOneWrite(remaining);
      const ssize_t count = RunTransfer([&] {
        return pwritev(descriptor_, remaining.data(), vector_count, static_cast<off_t>(offset));
      });
      if (count < 0) return MakeError(errno, "write", path_);
      offset += count;
      for (size_t unconsumed_bytes = count; unconsumed_bytes > 0;) {
        iovec& vector = remaining.front();
        const size_t consumed_bytes = std::min(unconsumed_bytes, vector.iov_len);
        vector = {static_cast<char*>(vector.iov_base) + consumed_bytes,
                  vector.iov_len - consumed_bytes};
        unconsumed_bytes -= consumed_bytes;
        if (vector.iov_len == 0) remaining = remaining.subspan(1);
      }
    }
    return absl::OkStatus();
  }

  const int descriptor_;
  const std::string path_;
  bool is_direct_ = false;
};

class PosixFileSystem final : public FileSystem {
 public:
  absl::StatusOr<std::unique_ptr<File>> OpenFile(const std::string& path, OpenMode mode) override {
    int flags = O_CLOEXEC | (mode == OpenMode::kReadOnly ? O_RDONLY : O_RDWR);
    if (mode == OpenMode::kCreateNew) flags |= O_CREAT | O_EXCL;
    const auto descriptor = static_cast<int>(TEMP_FAILURE_RETRY(open(path.c_str(), flags, 0600)));
    if (descriptor < 0) {
      return mode == OpenMode::kReadOnly ? MakeReadError(errno, "open", path)
                                         : MakeError(errno, "open", path);
    }
    return std::make_unique<PosixFile>(descriptor, path);
  }

  absl::Status CreateDirectories(const std::string& path) override {
    std::filesystem::path directory = path;
    if (!directory.has_filename()) directory = directory.parent_path();
    const std::string parent = directory.has_parent_path() ? directory.parent_path() : ".";
    if (access(parent.c_str(), F_OK) != 0) NYALA_RETURN_IF_ERROR(CreateDirectories(parent));
    const bool is_created = mkdir(path.c_str(), 0777) == 0;
    if (!is_created && errno != EEXIST) return MakeError(errno, "create the directory", path);
    // The process that created an existing directory may have died before it synced the parent.
    // A parent that this process may not read belongs to the operator.
    const absl::Status status = SyncDirectory(parent);
    return !is_created && absl::IsPermissionDenied(status) ? absl::OkStatus() : status;
  }

  absl::StatusOr<std::vector<std::string>> ListDirectory(const std::string& path) override {
    std::vector<std::string> names;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(path, error), end; !error && entry != end;
         entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    if (error) return MakeError(error.value(), "list", path);
    std::sort(names.begin(), names.end());
    return names;
  }

  absl::Status Rename(const std::string& old_path, const std::string& new_path) override {
    if (rename(old_path.c_str(), new_path.c_str()) == 0) return absl::OkStatus();
    return MakeError(errno, "rename", old_path);
  }

  absl::Status CreateHardLink(const std::string& path, const std::string& link_path) override {
    if (link(path.c_str(), link_path.c_str()) == 0) return absl::OkStatus();
    return MakeError(errno, "link", path);
  }

  absl::Status Remove(const std::string& path) override {
    if (unlink(path.c_str()) == 0) return absl::OkStatus();  // Needs no descriptor.
    std::error_code error;
    const uintmax_t removed_count = std::filesystem::remove_all(path, error);
    if (!error && removed_count > 0) return absl::OkStatus();
    return MakeError(error ? error.value() : ENOENT, "remove", path);
  }

  absl::Status SyncDirectory(const std::string& path) override {
    const int descriptor = open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    if (descriptor < 0) return MakeError(errno, "open", path);
    absl::Status status =
        fsync(descriptor) == 0 ? absl::OkStatus() : MakeError(errno, "sync", path);
    close(descriptor);
    return status;
  }

  // A quarter of the descriptors that incoming connections cannot take.
  size_t GetMaxCachedFileCount() const override {
    constexpr rlim_t kMaxCachedFileCount = 4096;
    rlimit limit{};
    if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return FileSystem::GetMaxCachedFileCount();
    return std::min(limit.rlim_cur / 16, kMaxCachedFileCount);
  }

  absl::StatusOr<DiskSpace> GetDiskSpace(const std::string& path) override {
    struct statvfs attributes {};
    if (statvfs(path.c_str(), &attributes) != 0) {
      return MakeError(errno, "get the free space of", path);
    }
    return DiskSpace{attributes.f_blocks * attributes.f_frsize,
                     attributes.f_bavail * attributes.f_frsize};
  }

  absl::StatusOr<uint64_t> ResizeReserveFile(const std::string& path,
                                             int64_t delta_bytes) override {
    const int descriptor = open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600);
    if (descriptor < 0) return MakeError(errno, "open", path);
    PosixFile file(descriptor, path);
    NYALA_ASSIGN_OR_RETURN(const uint64_t old_size, file.GetSize());
    const auto end_offset = static_cast<off_t>(old_size);
    if (delta_bytes < 0 &&
        ftruncate(descriptor, std::max<off_t>(end_offset + delta_bytes, 0)) != 0) {
      return MakeError(errno, "truncate", path);
    }
    // Some file systems allocate all of a request or nothing.
    NYALA_ASSIGN_OR_RETURN(const DiskSpace disk, GetDiskSpace(path));
    if (const off_t added_bytes = std::min(delta_bytes, static_cast<int64_t>(disk.free_bytes));
        added_bytes > 0) {
      const absl::Status status =
          MakeError(posix_fallocate(descriptor, end_offset, added_bytes), "extend", path);
      if (!absl::IsResourceExhausted(status)) NYALA_RETURN_IF_ERROR(status);
    }
    return file.GetSize();
  }
};

}  // namespace

std::unique_ptr<FileSystem> CreatePosixFileSystem() { return std::make_unique<PosixFileSystem>(); }

}  // namespace nyala::posix
