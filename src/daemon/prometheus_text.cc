#include "daemon/prometheus_text.h"

#include "absl/strings/str_cat.h"
#include "absl/strings/str_format.h"
#include "daemon/process_usage.h"

namespace nyala::daemon {
namespace {

void AppendTypeLine(std::string& text, const std::string& family) {
  absl::StrAppend(&text, "# TYPE nyala_", family,
                  family.ends_with("_total") ? " counter\n" : " gauge\n");
}

}  // namespace

std::string FormatMetrics(const MetricValues& values) {
  std::string text;
  std::string previous_family;
  for (const auto& [name, value] : values) {
    const std::string family = name.substr(0, name.find('{'));
    if (family != previous_family) AppendTypeLine(text, family);
    previous_family = family;
    absl::StrAppend(&text, "nyala_", name, " ", value, "\n");
  }
  return text;
}

std::string FormatProcessMetrics(uint64_t start_wall_time_nanos) {
  std::string text;
  const auto append_metric = [&](const std::string& name, auto value) {
    AppendTypeLine(text, name);
    absl::StrAppendFormat(&text, "nyala_%s %.15g\n", name, static_cast<double>(value));
  };
  append_metric("process_cpu_seconds_total", GetCpuUsage().cpu_time / 1.0s);
  append_metric("process_open_fds", GetOpenDescriptorCount());
  append_metric("process_resident_memory_bytes", GetResidentBytes());
  append_metric("process_start_time_seconds", Duration(start_wall_time_nanos) / 1.0s);
  append_metric("process_threads", GetThreadCount());
  return text;
}

}  // namespace nyala::daemon
