// The file system of a real process.
#pragma once

#include <memory>

#include "runtime/file_system.h"

namespace nyala::posix {

// A read that the device fails gives DataLoss.
std::unique_ptr<FileSystem> CreatePosixFileSystem();

}  // namespace nyala::posix
