#include "simulation/simulate/seed_process_pool.h"

#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdlib>
#include <cstring>

#include "base/check.h"
#include "base/coding.h"

namespace nyala::simulation {
namespace {

std::string EncodeResult(const SimulationResult& result) {
  std::string bytes;
  AppendLengthPrefixed(bytes, std::string(result.status.message()));
  AppendVarint(bytes, result.status.code(), result.simulated_time.count(), result.trace_hash);
  for (const auto& [name, value] : result.counters) {
    AppendLengthPrefixed(bytes, name);
    AppendVarint(bytes, value);
  }
  return bytes;
}

SimulationResult DecodeResult(std::string_view bytes) {
  ByteReader reader(bytes);
  const std::string message(reader.ReadLengthPrefixed());
  SimulationResult result{.status = {static_cast<absl::StatusCode>(reader.ReadVarint()), message},
                          .simulated_time = Duration(reader.ReadVarint()),
                          .trace_hash = reader.ReadVarint()};
  while (!reader.empty()) {
    int64_t& value = result.counters[std::string(reader.ReadLengthPrefixed())];
    value = static_cast<int64_t>(reader.ReadVarint());
  }
  NYALA_CHECK(reader.ok(), "a child process wrote a malformed result");
  return result;
}

std::string ReadAndCloseFile(std::FILE* file) {
  NYALA_CHECK(std::fseek(file, 0, SEEK_SET) == 0, "fseek failed with errno ", errno);
  std::string contents;
  std::array<char, 4096> buffer{};
  while (const size_t size = std::fread(buffer.data(), 1, buffer.size(), file)) {
    contents.append(buffer.data(), size);
  }
  NYALA_CHECK(std::fclose(file) == 0, "fclose failed with errno ", errno);
  return contents;
}

}  // namespace

void SeedProcessPool::StartSeed(uint64_t seed) {
  const Child child{seed, std::tmpfile(), std::tmpfile()};
  NYALA_CHECK(child.result_file && child.error_file, "tmpfile failed with errno ", errno);
  NYALA_CHECK(std::fflush(nullptr) == 0, "fflush failed with errno ", errno);
  const pid_t process_id = fork();
  NYALA_CHECK(process_id >= 0, "fork failed with errno ", errno);
  if (process_id > 0) {
    children_.emplace(process_id, child);
    return;
  }
  const rlimit cpu_limit{cpu_limit_seconds_, cpu_limit_seconds_ + 1};
  setrlimit(RLIMIT_CPU, &cpu_limit);
  dup2(fileno(child.error_file), STDERR_FILENO);
  const std::string bytes = EncodeResult(SimulateCluster(seed, options_));
  const bool is_written = std::fwrite(bytes.data(), bytes.size(), 1, child.result_file) == 1;
  // Unlike _exit(), exit() lets the leak sanitizer run.
  std::exit(is_written ? EXIT_SUCCESS : EXIT_FAILURE);  // NOLINT(concurrency-mt-unsafe)
}

std::pair<uint64_t, SimulationResult> SeedProcessPool::WaitForResult() {
  int wait_status = 0;
  const auto entry = children_.extract(wait(&wait_status));
  NYALA_CHECK(!entry.empty(), "wait failed with errno ", errno);
  const Child& child = entry.mapped();
  const std::string result_bytes = ReadAndCloseFile(child.result_file);
  const std::string error_output = ReadAndCloseFile(child.error_file);
  if (wait_status == 0) return {child.seed, DecodeResult(result_bytes)};
  const std::string cause = WIFSIGNALED(wait_status)
                                ? absl::StrCat("signal ", sigabbrev_np(WTERMSIG(wait_status)))
                                : absl::StrCat("exit code ", WEXITSTATUS(wait_status));
  return {child.seed, {.status = absl::InternalError(absl::StrCat(cause, ": ", error_output))}};
}

}  // namespace nyala::simulation
