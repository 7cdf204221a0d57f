// Runs the load generator against a Nyala cluster, through the public C++ client.
#pragma once

#include <memory>
#include <string>

#include "generator/store.h"
#include "generator/workload.h"

namespace nyala::bench {

// An empty `certificate_directory` connects without TLS.
std::unique_ptr<Store> MakeNyalaStore(const Workload& workload, std::string masters,
                                      std::string certificate_directory);

}  // namespace nyala::bench
