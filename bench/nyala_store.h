// Runs the load generator against a Nyala cluster, through the public C++ client.
#pragma once

#include <memory>
#include <string>

#include "generator/store.h"
#include "generator/workload.h"

namespace nyala::bench {

std::unique_ptr<Store> MakeNyalaStore(const Workload& workload, std::string masters);

}  // namespace nyala::bench
