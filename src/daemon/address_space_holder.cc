#include "daemon/address_space_holder.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>

namespace nyala::daemon {

absl::StatusOr<std::unique_ptr<AddressSpaceHolder>> AddressSpaceHolder::Start() {
  std::unique_ptr<AddressSpaceHolder> holder(new AddressSpaceHolder);
  // The sanitizers treat clone() as fork(), and would reset the state that the parent shares.
#ifndef NYALA_USES_SANITIZERS
  std::array<int, 2> descriptors{};
  if (pipe2(descriptors.data(), O_CLOEXEC) != 0) {
    return absl::ErrnoToStatus(errno, "cannot create a pipe");
  }
  holder->read_descriptor_ = descriptors[0];
  holder->write_descriptor_ = descriptors[1];

  // The child inherits the mask, so it ignores the signals that a terminal or a service manager
  // sends to all processes of the server.
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  char* stack_top = holder->child_stack_.data() + holder->child_stack_.size();
  holder->child_pid_ = clone(&WaitForParentExit, stack_top, CLONE_VM | SIGCHLD, holder.get());
  const int error_number = errno;
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  close(holder->read_descriptor_);
  if (holder->child_pid_ < 0) return absl::ErrnoToStatus(error_number, "cannot start a process");
#endif
  return holder;
}

AddressSpaceHolder::~AddressSpaceHolder() {
  if (write_descriptor_ >= 0) close(write_descriptor_);
  if (child_pid_ > 0) TEMP_FAILURE_RETRY(waitpid(child_pid_, nullptr, 0));
}

// The child shares the thread-local storage of its parent's thread, so it avoids glibc's wrappers
// of cancellation points, which change that storage.
int AddressSpaceHolder::WaitForParentExit(void* holder) {
  const auto& self = *static_cast<const AddressSpaceHolder*>(holder);
  syscall(SYS_prctl, PR_SET_NAME, "nyala-memory");
  syscall(SYS_close, self.write_descriptor_);
  char byte = 0;
  syscall(SYS_read, self.read_descriptor_, &byte, 1);
  return 0;
}

}  // namespace nyala::daemon
