#include "runtime/posix/private_sockets.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/socket.h>
#include <unistd.h>

#include <mutex>
#include <set>
#include <utility>

#include "base/check.h"

namespace nyala::posix {
namespace {

// fork() concerns the whole process, so all runtimes share this state.
struct SocketRegistry {
  std::mutex mutex;  // Also held during fork(), so that `descriptors` is exact in the child.
  std::set<int> descriptors;
};

// Each number stays allocated, since the child may still close it. Closing it first leaves room for
// the replacement if the process is at its limit of descriptors.
void ReplaceSockets(const std::set<int>& descriptors) {
  for (const int descriptor : descriptors) {
    close(descriptor);
    const int replacement = open("/", O_PATH | O_CLOEXEC);
    if (replacement == descriptor) continue;
    dup3(replacement, descriptor, O_CLOEXEC);
    close(replacement);
  }
}

// Never destroyed, since a client's thread may outlive the static destructors.
SocketRegistry& GetRegistry() {
  static SocketRegistry* const registry = [] {
    const auto handle_child = [] {
      ReplaceSockets(std::exchange(GetRegistry().descriptors, {}));
      GetRegistry().mutex.unlock();
    };
    const int error_number = pthread_atfork([] { GetRegistry().mutex.lock(); },
                                            [] { GetRegistry().mutex.unlock(); }, handle_child);
    NYALA_CHECK(error_number == 0, "pthread_atfork: errno ", error_number);
    return new SocketRegistry;
  }();
  return *registry;
}

}  // namespace

int OpenPrivateSocket(int family, int type) {
  SocketRegistry& registry = GetRegistry();
  const std::scoped_lock lock(registry.mutex);
  const int descriptor = socket(family, type, 0);
  if (descriptor >= 0) registry.descriptors.insert(descriptor);
  return descriptor;
}

void CloseDescriptor(int descriptor) {
  SocketRegistry& registry = GetRegistry();
  const std::scoped_lock lock(registry.mutex);
  registry.descriptors.erase(descriptor);
  close(descriptor);
}

}  // namespace nyala::posix
