#include "master/paced_task_queue.h"

#include <gtest/gtest.h>

#include <functional>

#include "simulation/runtime/simulated_world.h"

namespace nyala::master {
namespace {

// Returns the time for 2,000 tasks of 1 ms, while other work takes 50 ms of each loop iteration.
Duration MeasureDrainTime(Duration max_paced_duration) {
  simulation::SimulatedWorld world(1);
  simulation::SimulatedNode& node = world.AddNode("master");
  const Runtime& runtime = node.runtime();
  const auto spend_time = [&](Duration duration) {
    node.clock().SetMonotonicTime(runtime.clock.GetMonotonicTime() + duration);
  };
  const MonotonicTime start_time = runtime.clock.GetMonotonicTime();
  PacedTaskQueue queue(runtime, max_paced_duration);
  for (int index = 0; index < 2000; ++index) queue.AddTask([&] { spend_time(1ms); });
  std::function<void()> run_other_work = [&] {
    spend_time(50ms);
    if (queue.size() > 0) runtime.executor.RunAfterIo(run_other_work);
  };
  runtime.executor.RunAfterIo(run_other_work);
  EXPECT_TRUE(world.RunUntil([&] { return queue.size() == 0; }));
  return runtime.clock.GetMonotonicTime() - start_time;
}

TEST(PacedTaskQueueTest, OverdueQueueIsNotStarvedByOtherWork) {
  EXPECT_GT(MeasureDrainTime(Duration::max()), 40s);
  EXPECT_LT(MeasureDrainTime(1s), 5s);
}

}  // namespace
}  // namespace nyala::master
