#include "runtime/posix/socket_sender.h"

#include <sys/socket.h>

#include <cerrno>
#include <utility>

namespace nyala::posix {

ssize_t SendVectors(int descriptor, std::span<iovec> vectors) {
  const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
  const ssize_t byte_count = sendmsg(descriptor, &message, MSG_DONTWAIT | MSG_NOSIGNAL);
  return byte_count >= 0 ? byte_count : -errno;
}

size_t SendOperation::GetByteCount() const {
  size_t byte_count = 0;
  for (const iovec& vector : vectors_) byte_count += vector.iov_len;
  return byte_count;
}

void SendOperation::Run() {
  State expected = State::kQueued;
  if (!state_.compare_exchange_strong(expected, State::kRunning)) return;
  result_ = SendVectors(descriptor_, {vectors_.data(), vectors_.size()});
  state_ = State::kEnded;
  state_.notify_one();
}

std::optional<ssize_t> SendOperation::TryTakeResult() {
  State state = State::kQueued;
  state_.compare_exchange_strong(state, State::kEnded);
  if (state == State::kRunning) return std::nullopt;
  return result_;
}

ssize_t SendOperation::TakeResult() {
  if (!TryTakeResult()) state_.wait(State::kRunning);
  return result_;
}

void SocketSender::Submit(std::shared_ptr<SendOperation> operation, Task on_done) {
  std::unique_lock lock(mutex_);
  submissions_.push_back({std::move(operation), std::move(on_done)});
  if (std::exchange(is_running_, true)) return;
  lock.unlock();
  loop_.Offload([this] { RunOperations(); });
}

void SocketSender::RunOperations() {
  while (true) {
    std::vector<Submission> submissions;
    {
      const std::lock_guard lock(mutex_);
      submissions.swap(submissions_);
      is_running_ = !submissions.empty();
    }
    if (submissions.empty()) return;
    for (const Submission& submission : submissions) submission.operation->Run();
    loop_.Post([submissions = std::move(submissions)]() mutable {
      for (Submission& submission : submissions) submission.on_done();
    });
  }
}

}  // namespace nyala::posix
