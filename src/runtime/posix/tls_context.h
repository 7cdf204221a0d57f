// The certificates of one process, and the TLS settings of all its connections.
#pragma once

#include <openssl/ssl.h>

#include <cstdint>
#include <memory>
#include <string>

#include "absl/status/statusor.h"
#include "runtime/network.h"

namespace nyala::posix {

template <auto Free>
struct OpenSslDeleter {
  void operator()(auto* object) const { Free(object); }
};

template <typename T, auto Free>
using OpenSslPtr = std::unique_ptr<T, OpenSslDeleter<Free>>;

using TlsContextPtr = OpenSslPtr<SSL_CTX, SSL_CTX_free>;

// Reads ca.crt, tls.crt and tls.key. Connections use TLS 1.3, and both sides must present a
// certificate that an authority in ca.crt has issued.
absl::StatusOr<TlsContextPtr> LoadTlsContext(const std::string& certificate_directory);

// Checks that peers will accept this process as a server.
absl::Status ValidateNodeCertificate(SSL_CTX& context);

// The earliest in the chain of this process's certificate, in seconds since the Unix epoch.
int64_t GetExpiryTime(SSL_CTX& context);

// The role is the organizational unit of the certificate's subject, and the name its common name.
PeerIdentity GetCertificateIdentity(const X509& certificate);

// Returns the reason of this thread's first OpenSSL error, and clears its error queue.
std::string TakeOpenSslError();

}  // namespace nyala::posix
