// Real event loops and directories for tests.
#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>
#include <future>
#include <memory>
#include <string>
#include <thread>
#include <utility>

#include "base/check.h"
#include "runtime/posix/posix_runtime.h"

namespace nyala::posix {

class TemporaryDirectory {
 public:
  TemporaryDirectory() { NYALA_CHECK(mkdtemp(path_.data()) != nullptr, path_); }
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  const std::string& path() const { return path_; }

 private:
  std::string path_ = testing::TempDir() + "nyala-test-XXXXXX";
};

// A runtime whose loop runs on its own thread.
class LoopThread {
 public:
  explicit LoopThread(const PosixRuntimeOptions& options = {}) {
    auto runtime = PosixRuntime::Create(options);
    NYALA_CHECK(runtime.ok(), runtime.status().ToString());
    runtime_ = *std::move(runtime);
    thread_ = std::thread([this] { runtime_->Run(); });
  }
  ~LoopThread() { Stop(); }

  const Runtime& runtime() { return runtime_->GetRuntime(); }

  // Called before the components on this loop are destroyed.
  void Stop() {
    runtime_->Stop();
    if (thread_.joinable()) thread_.join();
  }

  // Runs `function` on the loop, and returns its result.
  template <typename Function>
  auto RunAndWait(Function function) {
    std::packaged_task<decltype(function())()> task(std::move(function));
    auto result = task.get_future();
    runtime().executor.Post(std::move(task));
    return result.get();
  }

 private:
  std::unique_ptr<PosixRuntime> runtime_;
  std::thread thread_;
};

}  // namespace nyala::posix
