#include "runtime/posix/worker_pool.h"

#include <gtest/gtest.h>
#include <pthread.h>

#include <latch>
#include <optional>
#include <set>
#include <thread>

#include "runtime/posix/posix_runtime.h"

namespace nyala::posix {
namespace {

// While it exists, no thread can start, because its stack would exceed the address space.
class ThreadStartFailure {
 public:
  ThreadStartFailure() {
    pthread_getattr_default_np(&original_attributes_);
    pthread_attr_t attributes;
    pthread_attr_init(&attributes);
    pthread_attr_setstacksize(&attributes, size_t{1} << 60);
    pthread_setattr_default_np(&attributes);
    pthread_attr_destroy(&attributes);
  }
  ThreadStartFailure(const ThreadStartFailure&) = delete;
  ThreadStartFailure& operator=(const ThreadStartFailure&) = delete;
  ~ThreadStartFailure() {
    pthread_setattr_default_np(&original_attributes_);
    pthread_attr_destroy(&original_attributes_);
  }

 private:
  pthread_attr_t original_attributes_{};
};

class WorkerPoolTest : public testing::Test {
 protected:
  const std::unique_ptr<PosixRuntime> loop_ = *PosixRuntime::Create({});
  WorkerPool pool_{loop_->GetRuntime().executor, {.max_thread_count = 4, .idle_timeout = 1h}};
};

TEST_F(WorkerPoolTest, JobWaitsUntilAThreadCanStart) {
  std::optional<ThreadStartFailure> failure(std::in_place);
  int starvation_count = 0;
  pool_.SetStarvationCallback([&](const std::system_error&) {
    if (++starvation_count == 3) failure.reset();
  });
  pool_.Submit([] {}, [&] { loop_->Stop(); });
  loop_->Run();
  EXPECT_EQ(starvation_count, 3);
}

TEST_F(WorkerPoolTest, JobWaitsForTheRunningThread) {
  std::latch release(1);
  pool_.SetStarvationCallback([](const std::system_error&) { ADD_FAILURE(); });
  pool_.Submit([&] { release.wait(); }, nullptr);
  const ThreadStartFailure failure;
  pool_.Submit([] {}, [&] { loop_->Stop(); });
  release.count_down();
  loop_->Run();
}

TEST_F(WorkerPoolTest, BusyPoolKeepsOneThreadAfterARelease) {
  constexpr int kJobCount = 100;
  std::latch started(4);
  std::latch release(1);
  for (int index = 0; index < 4; ++index) {
    pool_.Submit(
        [&] {
          started.count_down();
          release.wait();
        },
        nullptr);
  }
  started.wait();
  std::set<std::thread::id> thread_ids;
  int finished_count = 0;
  for (int index = 0; index < kJobCount; ++index) {
    pool_.Submit([&] { thread_ids.insert(std::this_thread::get_id()); },
                 [&] {
                   if (++finished_count == kJobCount) loop_->Stop();
                 });
  }
  pool_.ReleaseThreads();
  release.count_down();
  loop_->Run();
  EXPECT_EQ(thread_ids.size(), 1);
}

}  // namespace
}  // namespace nyala::posix
