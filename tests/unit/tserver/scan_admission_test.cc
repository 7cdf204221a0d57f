#include "tserver/scan/scan_admission.h"

#include <gtest/gtest.h>

#include "simulation/runtime/simulated_world.h"

namespace nyala::tserver {
namespace {

TEST(ScanAdmissionTest, TasksWaitForUnsentResponsesUnlessThoseAreStalled) {
  simulation::SimulatedWorld world(1);
  ScanAdmission admission(world.AddNode("tserver").runtime(), /*budget_bytes=*/100);
  int started_count = 0;
  for (int index = 0; index < 3; ++index) admission.AdmitTask(101, [&] { ++started_count; });
  const auto finish_task = [&] {
    std::vector response = {SharedBuffer(std::string(101, 'x'))};
    admission.TrackResponse(response);
    admission.FinishTask(101);
    world.RunFor(10ms);
    return response;
  };

  std::vector<SharedBuffer> response = finish_task();
  EXPECT_EQ(started_count, 1);
  response.clear();
  world.RunFor(10ms);
  EXPECT_EQ(started_count, 2);

  response = finish_task();
  EXPECT_EQ(started_count, 2);
  world.RunFor(200ms);
  EXPECT_EQ(started_count, 3);
}

}  // namespace
}  // namespace nyala::tserver
