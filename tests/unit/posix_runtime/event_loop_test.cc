#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <functional>
#include <latch>
#include <thread>
#include <vector>

#include "runtime/slow_operation_log.h"
#include "unit/posix_runtime/test_support.h"

namespace nyala::posix {
namespace {

class EventLoopTest : public testing::Test {
 protected:
  MonotonicTime GetTime() const { return runtime_.clock.GetMonotonicTime(); }

  const std::unique_ptr<PosixRuntime> loop_ = *PosixRuntime::Create({.worker_idle_timeout = 20ms});
  const Runtime& runtime_ = loop_->GetRuntime();
  Executor& executor_ = runtime_.executor;
};

TEST_F(EventLoopTest, TimersRunInDeadlineOrderAndNeverEarly) {
  const MonotonicTime start_time = GetTime();
  std::vector<int> delays;
  for (const int delay : {30, 10, 20}) {
    executor_.ScheduleTimer(start_time + delay * 1ms, [&, delay] {
      EXPECT_GE(GetTime(), start_time + delay * 1ms);
      delays.push_back(delay);
    });
  }
  TimerId cancelled_id;
  executor_.ScheduleTimer(start_time, [&] { executor_.CancelTimer(cancelled_id); });
  cancelled_id = executor_.ScheduleTimer(start_time, [] { ADD_FAILURE(); });
  executor_.ScheduleTimer(start_time + 31ms, [&] { loop_->Stop(); });
  loop_->Run();
  EXPECT_EQ(delays, (std::vector<int>{10, 20, 30}));
}

TEST_F(EventLoopTest, SlowIterationIsCounted) {
  executor_.Post([&] {
    std::this_thread::sleep_for(SlowOperationLog::kMinDuration);
    executor_.Post([&] { loop_->Stop(); });
  });
  loop_->Run();
  EXPECT_GE(runtime_.metrics.GetValues().at("slow_loop_iterations_total"), 1);
}

TEST_F(EventLoopTest, SelfRenewingTasksStarveNoTimer) {
  std::function<void()> post = [&] { executor_.Post(post); };
  std::function<void()> run_after_io = [&] { executor_.RunAfterIo(run_after_io); };
  std::function<void()> schedule = [&] { executor_.ScheduleTimer(MonotonicTime(), schedule); };
  post();
  run_after_io();
  schedule();
  executor_.ScheduleTimer(GetTime() + 10ms, [&] { loop_->Stop(); });
  EXPECT_TRUE(loop_->Run().status.ok());
}

TEST_F(EventLoopTest, ProgressHookRunsBetweenTheTasksOfOneIteration) {
  bool has_hook_run = false;
  executor_.SetProgressHook([&] { has_hook_run = true; });
  executor_.Post([&] { has_hook_run = false; });
  executor_.Post([&] {
    EXPECT_TRUE(has_hook_run);
    loop_->Stop();
  });
  loop_->Run();
}

TEST_F(EventLoopTest, LogWorkRunsAndCompletesInOrder) {
  constexpr int kJobCount = 10'000;
  int run_count = 0;
  int completed_count = 0;
  for (int index = 0; index < kJobCount; ++index) {
    executor_.RunOnWorker(
        WorkQueue::kLog, [&, index] { EXPECT_EQ(run_count++, index); },
        [&, index] {
          EXPECT_EQ(completed_count++, index);
          if (completed_count == kJobCount) loop_->Stop();
        });
  }
  loop_->Run();
}

TEST_F(EventLoopTest, QueuesDoNotWaitForEachOtherAndScansHaveLowerPriority) {
  const int loop_niceness = getpriority(PRIO_PROCESS, gettid());
  std::latch all_started(5);
  int completed_count = 0;
  for (const WorkQueue queue : {WorkQueue::kLog, WorkQueue::kRead, WorkQueue::kRead,
                                WorkQueue::kScan, WorkQueue::kBackground}) {
    executor_.RunOnWorker(
        queue,
        [&, queue] {
          all_started.arrive_and_wait();
          const bool is_lowered = getpriority(PRIO_PROCESS, gettid()) > loop_niceness;
          EXPECT_EQ(is_lowered, queue >= WorkQueue::kScan && loop_niceness < 19);
        },
        [&] {
          if (++completed_count == 5) loop_->Stop();
        });
  }
  loop_->Run();
}

TEST_F(EventLoopTest, IdleWorkerExitsAndAnotherStartsOnDemand) {
  std::string thread_path;
  std::function<void()> wait_for_exit = [&] {
    if (std::filesystem::exists(thread_path)) {
      executor_.ScheduleTimer(GetTime() + 5ms, wait_for_exit);
    } else {
      executor_.RunOnWorker(
          WorkQueue::kLog, [&] { loop_->Stop(); }, nullptr);
    }
  };
  executor_.RunOnWorker(
      WorkQueue::kLog, [&] { thread_path = "/proc/self/task/" + std::to_string(gettid()); },
      wait_for_exit);
  loop_->Run();
}

TEST_F(EventLoopTest, TerminateWaitsForRunningWorkAndDestroysTheRest) {
  const auto token = std::make_shared<int>();
  std::latch has_started(1);
  std::atomic<bool> has_finished = false;
  // Queued first, so that it precedes the completion even if the work ends before Run().
  executor_.Post([&] { runtime_.process.Terminate(absl::DataLossError("failed sync")); });
  executor_.RunOnWorker(
      WorkQueue::kLog,
      [&] {
        has_started.count_down();
        std::this_thread::sleep_for(20ms);
        has_finished = true;
      },
      [token] { ADD_FAILURE(); });
  has_started.wait();
  executor_.Post([token] { ADD_FAILURE(); });
  executor_.RunAfterIo([token] { ADD_FAILURE(); });
  executor_.ScheduleTimer(GetTime(), [token] { ADD_FAILURE(); });
  EXPECT_EQ(loop_->Run().status, absl::DataLossError("failed sync"));
  EXPECT_TRUE(has_finished);
  EXPECT_EQ(token.use_count(), 1);
}

TEST_F(EventLoopTest, TerminationSignalRunsItsTaskOnTheLoop) {
  loop_->HandleTerminationSignals([&] { runtime_.process.Restart(); });
  std::raise(SIGTERM);
  EXPECT_TRUE(loop_->Run().is_restart_requested);
}

TEST_F(EventLoopTest, CallerRunsTasksOfASleepingLoopAndTheLoopRunsTheirTimers) {
  std::jthread loop_thread([&] { loop_->Run(); });
  const std::thread::id caller_id = std::this_thread::get_id();
  std::atomic<bool> has_run_on_caller = false;
  while (!has_run_on_caller) {
    std::this_thread::sleep_for(1ms);
    loop_->RunOrPost([&] {
      executor_.RunAfterIo([&] {
        if (std::this_thread::get_id() != caller_id) return;
        has_run_on_caller = true;
        executor_.ScheduleTimer(GetTime() + 1ms, [&] { loop_->Stop(); });
      });
    });
  }
  loop_thread.join();
}

TEST_F(EventLoopTest, TasksOfCallersAndOfTheLoopRunInOrderAndNeverOverlap) {
  constexpr int kTasksPerThread = 2000;
  std::jthread loop_thread([&] { loop_->Run(); });
  int total_count = 0;
  std::vector<int> run_counts(3);
  std::vector<std::jthread> threads;
  threads.reserve(run_counts.size());
  for (int& run_count : run_counts) {
    threads.emplace_back([&] {
      for (int index = 0; index < kTasksPerThread; ++index) {
        Task task = [&, index] {
          EXPECT_EQ(run_count++, index);
          const int count = total_count;
          std::this_thread::yield();
          total_count = count + 1;
          if (index % 7 == 0) executor_.ExpectReply();
        };
        index % 3 == 0 ? executor_.Post(std::move(task)) : loop_->RunOrPost(std::move(task));
        std::this_thread::sleep_for(index % 50 * 1us);
      }
    });
  }
  threads.clear();
  executor_.Post([&] { loop_->Stop(); });
  loop_thread.join();
  EXPECT_EQ(total_count, 3 * kTasksPerThread);
}

TEST_F(EventLoopTest, SleepsIfTheExpectedReplyNeverArrives) {
  const auto count_sleeps = [] {
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_nvcsw;
  };
  const auto initial_sleep_count = count_sleeps();
  executor_.Post([&] {
    executor_.ExpectReply();
    executor_.ScheduleTimer(GetTime() + 500ms, [&] {
      EXPECT_GT(count_sleeps(), initial_sleep_count);
      loop_->Stop();
    });
  });
  loop_->Run();
}

TEST_F(EventLoopTest, SignalDuringARestartReachesTheNextRuntime) {
  loop_->HandleTerminationSignals([] { ADD_FAILURE(); });
  executor_.Post([&] {
    runtime_.process.Restart();
    std::raise(SIGTERM);
  });
  EXPECT_TRUE(loop_->Run().is_restart_requested);

  const std::unique_ptr<PosixRuntime> next_loop = PosixRuntime::Create({}).value();
  next_loop->HandleTerminationSignals([&] { next_loop->Stop(); });
  next_loop->GetRuntime().executor.ScheduleTimer(GetTime() + 10s, [&] {
    next_loop->GetRuntime().process.Terminate(absl::DeadlineExceededError("no signal"));
  });
  EXPECT_EQ(next_loop->Run().status, absl::OkStatus());
}

TEST(LoopThreadTest, NoPostFromAnotherThreadIsLost) {
  LoopThread loop;
  int run_count = 0;
  std::vector<std::jthread> threads(4);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int index = 0; index < 2000; ++index) loop.RunAndWait([&] { ++run_count; });
    });
  }
  threads.clear();
  EXPECT_EQ(run_count, 8000);
}

}  // namespace
}  // namespace nyala::posix
