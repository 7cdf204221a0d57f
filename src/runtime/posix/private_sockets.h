// Sockets that a forked child does not keep open. The kernel resets a connection, and discards its
// unsent bytes, only when the last process closes it. Both functions are thread-safe.
#pragma once

namespace nyala::posix {

// Like socket(). In a child of fork(), the descriptor stays valid, but refers to another file.
int OpenPrivateSocket(int family, int type);

// Like close(), for any descriptor. A private socket must not be closed in another way.
void CloseDescriptor(int descriptor);

}  // namespace nyala::posix
