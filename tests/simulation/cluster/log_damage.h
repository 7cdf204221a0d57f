// Damages the log on the disk of a server that is down.
#pragma once

#include <map>
#include <string>

#include "simulation/runtime/simulated_disk.h"

namespace nyala::simulation {

// By path, the position after a log file's last batch.
using LogFileSizes = std::map<std::string, size_t>;

// Leaves out the files without a batch.
LogFileSizes ListUsedLogFiles(const SimulatedDisk& disk);

// Overwrites up to 64 KiB of one of `files`, or removes that file. Returns a description.
std::string OverwriteRandomRange(SimulatedDisk& disk, const LogFileSizes& files,
                                 SeededRandom& random);

// Makes the server quarantine its data, although every replica's records are intact.
void DestroyLastSummary(SimulatedDisk& disk, SeededRandom& random);

// Renames the state directory, as an operator may.
void QuarantineManually(SimulatedDisk& disk, SeededRandom& random);

}  // namespace nyala::simulation
