#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <atomic>

#include "runtime/posix/tls_context.h"
#include "unit/posix_runtime/echo_peers.h"

// The linker redirects the product's calls of SSL_write_ex() here. The next call with this size
// fails, as if OpenSSL had no memory for its record buffer.
static std::atomic<size_t> failing_write_bytes = 0;

// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming)
extern "C" int __real_SSL_write_ex(SSL* ssl, const void* bytes, size_t size, size_t* written);
extern "C" int __wrap_SSL_write_ex(SSL* ssl, const void* bytes, size_t size, size_t* written) {
  size_t expected_size = size;
  if (failing_write_bytes.compare_exchange_strong(expected_size, 0)) return 0;
  return __real_SSL_write_ex(ssl, bytes, size, written);
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)

namespace nyala::posix {
namespace {

using testing::HasSubstr;

constexpr int kHourSeconds = 3600;

struct Credentials {
  OpenSslPtr<EVP_PKEY, EVP_PKEY_free> key{EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256")};
  OpenSslPtr<X509, X509_free> certificate{X509_new()};
};

// Without an `issuer`, creates an authority.
Credentials CreateCredentials(const std::string& unit, const Credentials* issuer,
                              int remaining_seconds = kHourSeconds) {
  Credentials credentials;
  X509* certificate = credentials.certificate.get();
  X509_set_version(certificate, X509_VERSION_3);
  X509_gmtime_adj(X509_getm_notBefore(certificate), -2 * kHourSeconds);
  X509_gmtime_adj(X509_getm_notAfter(certificate), remaining_seconds);
  X509_set_pubkey(certificate, credentials.key.get());
  X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "OU", MBSTRING_ASC,
                             reinterpret_cast<const unsigned char*>(unit.c_str()), -1, -1, 0);
  const OpenSslPtr<X509_EXTENSION, X509_EXTENSION_free> constraints(X509V3_EXT_conf_nid(
      nullptr, nullptr, NID_basic_constraints, issuer == nullptr ? "CA:TRUE" : "CA:FALSE"));
  X509_add_ext(certificate, constraints.get(), -1);
  const Credentials& signer = issuer == nullptr ? credentials : *issuer;
  X509_set_issuer_name(certificate, X509_get_subject_name(signer.certificate.get()));
  X509_sign(certificate, signer.key.get(), EVP_sha256());
  return credentials;
}

class TlsNetworkTest : public testing::Test {
 protected:
  // Returns a new certificate directory that trusts `authority`.
  std::string WriteDirectory(const Credentials& credentials, const Credentials& authority) {
    std::string path = directory_.path() + "/" + std::to_string(directory_count_++);
    std::filesystem::create_directory(path);
    const auto open_file = [&](const char* name) {
      return OpenSslPtr<BIO, BIO_free>(BIO_new_file((path + name).c_str(), "w"));
    };
    PEM_write_bio_X509(open_file("/ca.crt").get(), authority.certificate.get());
    PEM_write_bio_X509(open_file("/tls.crt").get(), credentials.certificate.get());
    PEM_write_bio_PrivateKey(open_file("/tls.key").get(), credentials.key.get(), nullptr, nullptr,
                             0, nullptr, nullptr);
    return path;
  }

  std::string IssueCertificate(const std::string& role, int remaining_seconds = kHourSeconds) {
    return WriteDirectory(CreateCredentials(role, &authority_, remaining_seconds), authority_);
  }

  void ExpectRefusal(const std::string& certificate_directory, const std::string& reason) {
    EchoClient client(certificate_directory);
    const absl::Status status = client.Call(server_.address()).status();
    EXPECT_TRUE(absl::IsUnauthenticated(status)) << status;
    EXPECT_TRUE(rpc::WasNeverSent(status));
    EXPECT_THAT(status.ToString(), HasSubstr(reason));
    EXPECT_FALSE(client.IsAcceptedAsPeer(server_.address()));
    EXPECT_TRUE(EchoClient(IssueCertificate("reader")).Call(server_.address()).ok());
  }

  const TemporaryDirectory directory_;
  int directory_count_ = 0;
  const Credentials authority_ = CreateCredentials("authority", nullptr);
  const Credentials foreign_authority_ = CreateCredentials("authority", nullptr);
  EchoServer server_{IssueCertificate("node")};
};

TEST_F(TlsNetworkTest, CarriesMessagesOfAnySize) {
  EchoClient client(IssueCertificate("reader"));
  for (const size_t size : {3 * kMiB, 0UL, 1UL, 16 * kKiB, 70 * kKiB, 40 * kMiB, 5UL}) {
    const std::string bytes = GenerateBytes(size);
    const absl::StatusOr<std::string> response = client.Call(server_.address(), bytes);
    ASSERT_TRUE(response.ok()) << response.status();
    EXPECT_TRUE(*response == bytes) << size;
  }
  EXPECT_GT(server_.runtime().metrics.GetMetric("tls_key_updates_total").value(), 0);
}

TEST_F(TlsNetworkTest, FailedWriteClosesTheSession) {
  EchoClient client(IssueCertificate("reader"));
  ASSERT_TRUE(client.Call(server_.address()).ok());
  failing_write_bytes = 512 * kKiB;
  const absl::Status status = client.Call(server_.address(), GenerateBytes(512 * kKiB)).status();
  EXPECT_EQ(failing_write_bytes.exchange(0), 0);
  EXPECT_THAT(status.ToString(), HasSubstr("TLS error"));
  EXPECT_TRUE(client.Call(server_.address()).ok());
}

TEST_F(TlsNetworkTest, EachRoleMayCallOnlyItsMethods) {
  const std::vector<std::vector<proto::Method>> methods_by_rank = {
      {proto::METHOD_GET, proto::METHOD_SCAN, proto::METHOD_GET_LOCATIONS},
      {proto::METHOD_WRITE},
      {proto::METHOD_CREATE_TABLE, proto::METHOD_DROP_TABLE, proto::METHOD_CHANGE_MASTERS,
       proto::METHOD_WRITE_REPLICATED},
      {proto::METHOD_HEARTBEAT, proto::METHOD_BEGIN_COPY, proto::METHOD_FETCH_COPY,
       proto::METHOD_REPLACE_REPLICA, proto::METHOD_DELETE_REPLICAS}};
  size_t allowed_rank_count = 0;
  for (const std::string role : {"marketing", "reader", "writer", "admin", "node"}) {
    EchoClient client(IssueCertificate(role));
    for (size_t rank = 0; rank < methods_by_rank.size(); ++rank) {
      for (const proto::Method method : methods_by_rank[rank]) {
        EXPECT_EQ(
            client.Call(server_.address(), "", method).status().code(),
            rank < allowed_rank_count ? absl::StatusCode::kOk : absl::StatusCode::kUnauthenticated)
            << role << " calls " << proto::Method_Name(method);
      }
    }
    EXPECT_EQ(client.IsAcceptedAsPeer(server_.address()), role == "node") << role;
    const absl::Status relay_status =
        client.Call(server_.address(), "", proto::METHOD_GET, server_.address()).status();
    EXPECT_EQ(absl::IsUnauthenticated(relay_status), role != "node") << role;
    ++allowed_rank_count;
  }
}

TEST_F(TlsNetworkTest, ClientWithoutACertificateIsRefused) { ExpectRefusal("", "--certs-dir"); }

TEST_F(TlsNetworkTest, ExpiredCertificateIsRefused) {
  ExpectRefusal(IssueCertificate("node", -kHourSeconds), "certificate expired");
}

TEST_F(TlsNetworkTest, CertificateOfAForeignAuthorityIsRefused) {
  ExpectRefusal(WriteDirectory(CreateCredentials("node", &foreign_authority_), authority_),
                "the peer refused tls.crt");
}

TEST_F(TlsNetworkTest, CertificateIssuedByAReaderIsRefused) {
  const Credentials reader = CreateCredentials("reader", &authority_);
  const std::string path = WriteDirectory(CreateCredentials("node", &reader), authority_);
  PEM_write_bio_X509(
      OpenSslPtr<BIO, BIO_free>(BIO_new_file((path + "/tls.crt").c_str(), "a")).get(),
      reader.certificate.get());
  ExpectRefusal(path, "the peer refused tls.crt");
}

TEST_F(TlsNetworkTest, ClientRefusesAServerOfAForeignAuthority) {
  ExpectRefusal(WriteDirectory(CreateCredentials("node", &authority_), foreign_authority_),
                "not valid under ca.crt");
}

TEST_F(TlsNetworkTest, ClientNeverFallsBackToPlainText) {
  const EchoServer plain_server;
  const absl::Status status =
      EchoClient(IssueCertificate("admin")).Call(plain_server.address()).status();
  EXPECT_THAT(status.ToString(), HasSubstr("check that the peer uses --certs-dir"));
  EXPECT_TRUE(rpc::WasNeverSent(status));
}

TEST_F(TlsNetworkTest, RetriesToASilentServerContinueOneHandshakeAndDropTheirRequests) {
  std::promise<void> resume_signal;
  server_.runtime().executor.Post([resumed = resume_signal.get_future()] { resumed.wait(); });
  EchoClient client(IssueCertificate("reader"), /*silence_timeout=*/300ms);
  for (int attempt = 0; attempt < 3; ++attempt) {
    EXPECT_TRUE(rpc::WasNeverSent(client.Call(server_.address()).status()));
  }
  resume_signal.set_value();
  int64_t sent_request_count = 0;
  for (bool is_answered = false; !is_answered;) {
    const absl::Status status = client.Call(server_.address()).status();
    is_answered = status.ok();
    sent_request_count += rpc::WasNeverSent(status) ? 0 : 1;
  }
  Metrics& metrics = server_.runtime().metrics;
  EXPECT_LE(metrics.GetMetric("rpc_requests_total").value(), sent_request_count);
  EXPECT_LE(metrics.GetMetric("rpc_accepted_connections_total").value(), sent_request_count);
}

TEST_F(TlsNetworkTest, ServerNeedsAValidNodeCertificate) {
  const auto listen = [](const std::string& certificate_directory) {
    const auto runtime = PosixRuntime::Create({.certificate_directory = certificate_directory});
    if (!runtime.ok()) return runtime.status().ToString();
    return (*runtime)->GetRuntime().network.Listen("127.0.0.1:0", [](auto) {}).status().ToString();
  };
  EXPECT_THAT(listen(directory_.path()), HasSubstr("ca.crt: No such file"));
  EXPECT_THAT(listen(IssueCertificate("admin")), HasSubstr("needs the role node"));
  EXPECT_THAT(listen(IssueCertificate("node", -kHourSeconds)), HasSubstr("has expired"));
  Credentials mismatched = CreateCredentials("node", &authority_);
  mismatched.key = Credentials().key;
  EXPECT_THAT(listen(WriteDirectory(mismatched, authority_)), HasSubstr("tls.key"));
}

}  // namespace
}  // namespace nyala::posix
