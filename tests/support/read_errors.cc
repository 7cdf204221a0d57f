// In LD_PRELOAD, makes the first block of the file at $UNREADABLE_PATH give EIO, under any name.
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>

extern "C" ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  constexpr off_t kBlockBytes = 4096;
  struct stat opened {};
  struct stat unreadable {};
  if (offset < kBlockBytes && fstat(descriptor, &opened) == 0 &&
      stat(std::getenv("UNREADABLE_PATH"), &unreadable) == 0 &&
      opened.st_dev == unreadable.st_dev && opened.st_ino == unreadable.st_ino) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_pread64, descriptor, buffer, size, offset);
}
