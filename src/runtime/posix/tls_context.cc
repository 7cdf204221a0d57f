#include "runtime/posix/tls_context.h"

#include <openssl/err.h>

#include <algorithm>
#include <ctime>
#include <string_view>
#include <system_error>

#include "absl/strings/escaping.h"
#include "absl/strings/str_format.h"
#include "base/check.h"

namespace nyala::posix {
namespace {

absl::Status MakeLoadError(const std::string& path) {
  return absl::InvalidArgumentError(absl::StrFormat(
      "cannot load %s: %s; `nyala cert issue` creates it", path, TakeOpenSslError()));
}

// OpenSSL's default callback would read a passphrase from the terminal or standard input.
absl::Status LoadPrivateKey(SSL_CTX& context, const std::string& path) {
  bool is_encrypted = false;
  SSL_CTX_set_default_passwd_cb_userdata(&context, &is_encrypted);
  SSL_CTX_set_default_passwd_cb(&context, [](char*, int, int, void* user_data) {
    if (user_data != nullptr) *static_cast<bool*>(user_data) = true;
    return -1;
  });
  const bool is_loaded =
      SSL_CTX_use_PrivateKey_file(&context, path.c_str(), SSL_FILETYPE_PEM) == 1 &&
      SSL_CTX_check_private_key(&context) == 1;
  SSL_CTX_set_default_passwd_cb_userdata(&context, nullptr);
  if (is_loaded) return absl::OkStatus();
  if (!is_encrypted) return MakeLoadError(path);
  ERR_clear_error();
  return absl::InvalidArgumentError(absl::StrFormat(
      "cannot load %s: the key is encrypted; `openssl pkey` removes its passphrase", path));
}

using VerifierPtr = OpenSslPtr<X509_STORE_CTX, X509_STORE_CTX_free>;

VerifierPtr CreateOwnCertificateVerifier(SSL_CTX& context) {
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(&context, &chain);
  VerifierPtr verifier(X509_STORE_CTX_new());
  X509_STORE_CTX_init(verifier.get(), SSL_CTX_get_cert_store(&context),
                      SSL_CTX_get0_certificate(&context), chain);
  return verifier;
}

int64_t GetNotAfterTime(const X509& certificate) {
  std::tm time{};
  return ASN1_TIME_to_tm(X509_get0_notAfter(&certificate), &time) == 1 ? timegm(&time) : 0;
}

std::string FormatSerialNumber(const X509& certificate) {
  const ASN1_INTEGER* number = X509_get0_serialNumber(&certificate);
  const std::string digits =
      absl::BytesToHexString({reinterpret_cast<const char*>(ASN1_STRING_get0_data(number)),
                              static_cast<size_t>(ASN1_STRING_length(number))});
  const size_t first_index = digits.find_first_not_of('0');
  return first_index == std::string::npos ? "0" : digits.substr(first_index);
}

// In UTF-8. Empty unless the subject has exactly one such attribute, with a valid encoding.
std::string GetSubjectAttribute(const X509& certificate, int attribute_id) {
  const X509_NAME* subject = X509_get_subject_name(&certificate);
  const int index = X509_NAME_get_index_by_NID(subject, attribute_id, -1);
  if (index < 0 || X509_NAME_get_index_by_NID(subject, attribute_id, index) >= 0) return "";
  const ASN1_STRING* value = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index));
  unsigned char* bytes = nullptr;
  const int byte_count = ASN1_STRING_to_UTF8(&bytes, value);
  if (byte_count < 0) {
    ERR_clear_error();
    return "";
  }
  std::string text(reinterpret_cast<const char*>(bytes), byte_count);
  OPENSSL_free(bytes);
  return text;
}

}  // namespace

absl::StatusOr<TlsContextPtr> LoadTlsContext(const std::string& certificate_directory) {
  TlsContextPtr context(SSL_CTX_new(TLS_method()));
  if (!context) return absl::InternalError("cannot initialize TLS: " + TakeOpenSslError());
  SSL_CTX* settings = context.get();
  SSL_CTX_set_min_proto_version(settings, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(settings, "TLS_AES_128_GCM_SHA256:TLS_CHACHA20_POLY1305_SHA256");
  // A host's configuration may prefer P-384, which is slow in OpenSSL 3.0
  // (journal/decisions/tls.md). If X25519 is unavailable, as in FIPS mode, the host's list stays in
  // effect.
  if (SSL_CTX_set1_groups_list(settings, "X25519:P-256:P-384") != 1) TakeOpenSslError();
  SSL_CTX_set_verify(settings, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  // Without resumption, every connection has its certificates checked.
  SSL_CTX_set_num_tickets(settings, 0);
  SSL_CTX_set_session_cache_mode(settings, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_mode(settings, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);

  const std::string authority_path = certificate_directory + "/ca.crt";
  const std::string certificate_path = certificate_directory + "/tls.crt";
  const std::string key_path = certificate_directory + "/tls.key";
  if (SSL_CTX_load_verify_file(settings, authority_path.c_str()) != 1) {
    return MakeLoadError(authority_path);
  }
  if (SSL_CTX_use_certificate_chain_file(settings, certificate_path.c_str()) != 1) {
    return MakeLoadError(certificate_path);
  }
  NYALA_RETURN_IF_ERROR(LoadPrivateKey(*settings, key_path));
  return context;
}

absl::Status ValidateNodeCertificate(SSL_CTX& context) {
  X509* certificate = SSL_CTX_get0_certificate(&context);
  const VerifierPtr verifier = CreateOwnCertificateVerifier(context);
  if (X509_verify_cert(verifier.get()) != 1) {
    return absl::FailedPreconditionError(
        absl::StrFormat("tls.crt is not valid under ca.crt: %s",
                        X509_verify_cert_error_string(X509_STORE_CTX_get_error(verifier.get()))));
  }
  if (const PeerRole role = GetCertificateIdentity(*certificate).role; role != PeerRole::kNode) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "tls.crt has the role %s, but a server needs the role node", GetRoleName(role)));
  }
  return absl::OkStatus();
}

int64_t GetExpiryTime(SSL_CTX& context) {
  int64_t expiry_time = GetNotAfterTime(*SSL_CTX_get0_certificate(&context));
  const VerifierPtr verifier = CreateOwnCertificateVerifier(context);
  if (X509_verify_cert(verifier.get()) != 1) ERR_clear_error();
  const STACK_OF(X509)* chain = X509_STORE_CTX_get0_chain(verifier.get());
  for (int index = 0; index < sk_X509_num(chain); ++index) {
    expiry_time = std::min(expiry_time, GetNotAfterTime(*sk_X509_value(chain, index)));
  }
  return expiry_time;
}

PeerIdentity GetCertificateIdentity(const X509& certificate) {
  PeerIdentity identity{.name = GetSubjectAttribute(certificate, NID_commonName),
                        .serial_number = FormatSerialNumber(certificate)};
  const std::string unit = GetSubjectAttribute(certificate, NID_organizationalUnitName);
  for (const PeerRole role :
       {PeerRole::kUser, PeerRole::kReader, PeerRole::kWriter, PeerRole::kAdmin, PeerRole::kNode}) {
    if (unit == GetRoleName(role)) identity.role = role;
  }
  // A relay could not name this user, and would forward the request with its own role.
  if (identity.role == PeerRole::kUser && identity.name.empty()) identity.role = PeerRole::kNone;
  return identity;
}

std::string TakeOpenSslError() {
  const auto error = ERR_peek_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(error)) return std::generic_category().message(ERR_GET_REASON(error));
  const char* reason = ERR_reason_error_string(error);
  return reason != nullptr ? reason : "unknown TLS error";
}

}  // namespace nyala::posix
