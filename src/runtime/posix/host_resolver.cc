#include "runtime/posix/host_resolver.h"

#include <netdb.h>
#include <resolv.h>

#include <algorithm>
#include <cstring>
#include <deque>
#include <mutex>
#include <system_error>
#include <thread>
#include <utility>

#include <boost/asio/ip/tcp.hpp>

#include "absl/strings/str_cat.h"

namespace nyala::posix {
namespace {

constexpr Duration kRefreshInterval = 1s;
// An old result may lead to another server, but a slow name server must not delay a failover.
constexpr Duration kMaxRefreshWait = 20ms;
constexpr size_t kMaxThreadCount = 64;
constexpr int kFirstPassTimeoutSeconds = 1;

// Gives Unavailable unless a name server has said that the name has no address.
absl::StatusOr<IpAddresses> CallGetAddressInfo(const std::string& host) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, &hints, &list); error != 0) {
    return absl::Status(error == EAI_NONAME || error == EAI_NODATA ? absl::StatusCode::kNotFound
                                                                   : absl::StatusCode::kUnavailable,
                        gai_strerror(error));
  }
  IpAddresses addresses;
  for (const addrinfo* entry = list; entry != nullptr; entry = entry->ai_next) {
    boost::asio::ip::tcp::endpoint endpoint;
    std::memcpy(endpoint.data(), entry->ai_addr, entry->ai_addrlen);
    addresses.push_back(endpoint.address());
  }
  freeaddrinfo(list);
  return addresses;
}

// By default a silent name server costs 5 s before the next is asked. So a first pass gives each
// one second, through this thread's resolver state; see resolver(3).
absl::StatusOr<IpAddresses> LookUpHost(const std::string& host) {
  if (res_init() == 0 && _res.nscount > 1 && _res.retrans > kFirstPassTimeoutSeconds) {
    const int timeout_seconds = std::exchange(_res.retrans, kFirstPassTimeoutSeconds);
    const int attempt_count = std::exchange(_res.retry, 1);
    absl::StatusOr<IpAddresses> result = CallGetAddressInfo(host);
    _res.retrans = timeout_seconds;
    _res.retry = attempt_count;
    if (!absl::IsUnavailable(result.status())) return result;
  }
  return CallGetAddressInfo(host);
}

}  // namespace

bool IsIpAddress(const std::string& host) {
  boost::system::error_code error;
  boost::asio::ip::make_address(host, error);
  return !error;
}

absl::StatusOr<IpAddresses> ResolveAddress(const HostAndPort& address) {
  absl::StatusOr<IpAddresses> result = LookUpHost(address.host);
  if (result.ok()) return result;
  return absl::InvalidArgumentError(
      absl::StrCat("cannot resolve ", address.ToString(), ": ", result.status().message()));
}

// getaddrinfo() cannot be interrupted, so its threads are detached and share this state.
struct HostResolver::LookupQueue {
  void RunLookups() {
    std::unique_lock lock(mutex);
    while (resolver != nullptr && !hosts.empty()) {
      const std::string host = std::move(hosts.front());
      hosts.pop_front();
      lock.unlock();
      absl::StatusOr<IpAddresses> result = LookUpHost(host);
      lock.lock();
      PostResult(host, std::move(result));
    }
    --thread_count;
  }

  // Requires `mutex`. The loop has stopped before the resolver is destroyed.
  void PostResult(const std::string& host, absl::StatusOr<IpAddresses> result) {
    if (resolver == nullptr) return;
    executor.Post([target = resolver, host, result = std::move(result)]() mutable {
      target->FinishLookup(host, std::move(result));
    });
  }

  Executor& executor;
  HostResolver* resolver;  // Null after its destruction.
  std::mutex mutex;
  std::deque<std::string> hosts;
  size_t thread_count = 0;
};

HostResolver::HostResolver(Executor& executor) : queue_(new LookupQueue{executor, this}) {}

HostResolver::~HostResolver() {
  const std::lock_guard lock(queue_->mutex);
  queue_->resolver = nullptr;
}

void HostResolver::ResolveHost(const std::string& host, Callback on_done) {
  if (IsIpAddress(host)) return on_done(IpAddresses{boost::asio::ip::make_address(host)});

  Entry& entry = entries_.try_emplace(host, queue_->executor).first->second;
  const bool is_current =
      entry.result_time && std::chrono::steady_clock::now() < *entry.result_time + kRefreshInterval;
  if (!is_current && !std::exchange(entry.is_lookup_running, true)) {
    StartLookup(host);
    if (entry.result.ok()) {
      entry.refresh_timer.Start(std::chrono::steady_clock::now() + kMaxRefreshWait,
                                [&entry] { AnswerWaiters(entry); });
    }
  }
  if (is_current || (entry.result.ok() && !entry.refresh_timer.is_pending())) {
    return on_done(entry.result);
  }
  entry.waiters.push_back(std::move(on_done));
}

void HostResolver::AnswerWaiters(Entry& entry) {
  entry.refresh_timer.Cancel();
  for (Callback& on_done : std::exchange(entry.waiters, {})) on_done(entry.result);
}

void HostResolver::DemoteAddress(const std::string& host, const IpAddress& address) {
  const auto entry = entries_.find(host);
  if (entry == entries_.end() || !entry->second.result.ok()) return;
  IpAddresses& addresses = *entry->second.result;
  if (std::erase(addresses, address) != 0) addresses.push_back(address);
}

void HostResolver::StartLookup(const std::string& host) {
  const std::lock_guard lock(queue_->mutex);
  if (queue_->thread_count < kMaxThreadCount) {
    try {
      std::thread([queue = queue_] { queue->RunLookups(); }).detach();
      ++queue_->thread_count;
    } catch (const std::system_error& error) {
      return queue_->PostResult(
          host, absl::UnavailableError(absl::StrCat("cannot start a thread: ", error.what())));
    }
  }
  queue_->hosts.push_back(host);
}

void HostResolver::FinishLookup(const std::string& host, absl::StatusOr<IpAddresses> result) {
  Entry& entry = entries_.at(host);
  entry.is_lookup_running = false;
  entry.result_time = std::chrono::steady_clock::now();
  // An unchanged set of addresses keeps the order that DemoteAddress() gave it.
  const bool keeps_result =
      entry.result.ok() && (result.ok() ? std::ranges::is_permutation(*result, *entry.result)
                                        : absl::IsUnavailable(result.status()));
  if (!keeps_result) entry.result = std::move(result);
  AnswerWaiters(entry);
}

}  // namespace nyala::posix
