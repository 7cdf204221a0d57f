// Lets a process that is killed, or that crashes, close its sockets at once.
#pragma once

#include <sys/types.h>

#include <array>
#include <cstddef>
#include <memory>

#include "absl/status/statusor.h"
#include "base/units.h"

namespace nyala::daemon {

// Linux frees the memory of a dying process before it closes its descriptors, so peers and clients
// would learn of the death only after a time that grows with the resident size. This child process
// shares the address space and exits after its parent, so the memory is freed last. See
// journal/socket-closure-at-death.md.
class AddressSpaceHolder {
 public:
  // The child inherits the descriptors that are open, so call this before opening any.
  static absl::StatusOr<std::unique_ptr<AddressSpaceHolder>> Start();

  AddressSpaceHolder(const AddressSpaceHolder&) = delete;
  AddressSpaceHolder& operator=(const AddressSpaceHolder&) = delete;
  // Waits for the child to exit.
  ~AddressSpaceHolder();

 private:
  AddressSpaceHolder() = default;

  static int WaitForParentExit(void* holder);

  // The child reads from the pipe, of which only the parent keeps the write end.
  int read_descriptor_ = -1;
  int write_descriptor_ = -1;
  pid_t child_pid_ = -1;
  alignas(std::max_align_t) std::array<char, 64 * kKiB> child_stack_;
};

}  // namespace nyala::daemon
