#include "rpc/access_policy.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "absl/strings/ascii.h"
#include "absl/strings/escaping.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_format.h"
#include "base/check.h"
#include "schema/schema.h"

namespace nyala::rpc {
namespace {

// RFC 5280 limits a common name to 64 characters, and a serial number to 20 bytes.
constexpr size_t kMaxUserNameBytes = 4 * size_t{64};
constexpr size_t kMaxSerialNumberDigitCount = 40;

std::string QuoteText(std::string_view text) {
  return absl::StrCat(
      "'", absl::Utf8SafeCEscape(std::string(text.substr(0, schema::kMaxNameBytes))), "'");
}

std::tuple<const std::string&, const std::string&, int> GetSortKey(const proto::Grant& grant) {
  return {grant.user_name(), grant.table_pattern(), static_cast<int>(grant.privilege())};
}

// A restore loads its tables under names that start with their namespace and this prefix.
constexpr std::string_view kRestorePrefix = "_restore_";

// A restore's temporary table may become any table of its namespace, so only a pattern that covers
// the whole namespace matches it.
bool MatchesPattern(std::string_view pattern, std::string_view table_name) {
  const size_t namespace_size = table_name.rfind('.') + 1;
  const bool is_temporary = table_name.substr(namespace_size).starts_with(kRestorePrefix);
  if (is_temporary) table_name = table_name.substr(0, namespace_size);
  return pattern.ends_with('*') ? table_name.starts_with(pattern.substr(0, pattern.size() - 1))
                                : table_name == pattern && !is_temporary;
}

// With `is_filter`, the pattern and the privilege may be unset.
absl::Status ValidateGrant(const proto::Grant& grant, bool is_filter) {
  if (grant.user_name().empty() || grant.user_name().size() > kMaxUserNameBytes) {
    return absl::InvalidArgumentError(absl::StrFormat("a user name has 1 to %d bytes, not %d",
                                                      kMaxUserNameBytes, grant.user_name().size()));
  }
  const std::string& pattern = grant.table_pattern();
  if ((pattern.empty() && !is_filter) || pattern.size() > schema::kMaxNameBytes) {
    return absl::InvalidArgumentError(absl::StrFormat("a table pattern has 1 to %d bytes, not %d",
                                                      schema::kMaxNameBytes, pattern.size()));
  }
  if (const size_t index = pattern.find('*');
      index != std::string::npos && index + 1 != pattern.size()) {
    return absl::InvalidArgumentError(absl::StrCat("the table pattern ", QuoteText(pattern),
                                                   " may have '*' only as its last character"));
  }
  if (!proto::Privilege_IsValid(grant.privilege()) ||
      (grant.privilege() == proto::PRIVILEGE_UNSPECIFIED && !is_filter)) {
    return absl::InvalidArgumentError("the privilege must be read, write or manage");
  }
  return absl::OkStatus();
}

}  // namespace

const char* GetPrivilegeName(proto::Privilege privilege) {
  switch (privilege) {
    case proto::PRIVILEGE_READ:
      return "read";
    case proto::PRIVILEGE_WRITE:
      return "write";
    case proto::PRIVILEGE_MANAGE:
      return "manage";
    default:
      return "any";
  }
}

absl::StatusOr<std::string> NormalizeSerialNumber(std::string_view text) {
  std::string digits = absl::AsciiStrToLower(std::string(text));
  std::erase(digits, ':');
  if (!digits.empty()) digits.erase(0, std::min(digits.find_first_not_of('0'), digits.size() - 1));
  if (digits.empty() || digits.size() > kMaxSerialNumberDigitCount ||
      !std::ranges::all_of(digits, absl::ascii_isxdigit)) {
    return absl::InvalidArgumentError(
        absl::StrFormat("a serial number has 1 to %d hexadecimal digits, unlike %s",
                        kMaxSerialNumberDigitCount, QuoteText(text)));
  }
  return digits;
}

absl::Status ValidateAccessChange(const proto::ChangeAccessRequest& request) {
  if (request.request_id() == 0) return absl::InvalidArgumentError("request_id must not be 0");
  if (request.has_grant()) return ValidateGrant(request.grant(), /*is_filter=*/false);
  if (request.has_revoke()) return ValidateGrant(request.revoke(), /*is_filter=*/true);
  return NormalizeSerialNumber(request.revoke_serial_number()).status();
}

absl::Status MakeMissingPrivilegeError(std::string_view user_name, proto::Privilege privilege,
                                       std::string_view subject) {
  return absl::UnauthenticatedError(
      absl::StrCat("user ", QuoteText(user_name), " lacks the privilege ",
                   GetPrivilegeName(privilege), " on ", std::string(subject)));
}

AccessPolicy::AccessPolicy(proto::AccessPolicy message) : message_(std::move(message)) {
  for (int index = 0; index < message_.tables_size(); ++index) {
    table_indexes_[TableId(message_.tables(index).table_id())] = index;
  }
}

absl::Status AccessPolicy::ApplyChange(const proto::ChangeAccessRequest& request,
                                       Timestamp timestamp) {
  if (request.has_grant()) {
    NYALA_RETURN_IF_ERROR(AddGrant(request.grant()));
  } else if (request.has_revoke()) {
    NYALA_RETURN_IF_ERROR(RemoveGrants(request.revoke()));
  } else {
    NYALA_ASSIGN_OR_RETURN(const auto digits,
                           NormalizeSerialNumber(request.revoke_serial_number()));
    NYALA_RETURN_IF_ERROR(RevokeCertificate(digits));
  }
  message_.set_version(std::max(timestamp, version() + 1));
  return absl::OkStatus();
}

void AccessPolicy::OnTableNamed(Timestamp timestamp) {
  if (!message_.grants().empty()) message_.set_version(std::max(timestamp, version() + 1));
}

absl::Status AccessPolicy::AddGrant(const proto::Grant& grant) {
  auto& grants = *message_.mutable_grants();
  const auto index = static_cast<int>(
      std::ranges::lower_bound(grants, GetSortKey(grant), {}, GetSortKey) - grants.begin());
  if (index < grants.size() && GetSortKey(grants[index]) == GetSortKey(grant)) return {};
  if (grants.size() >= kMaxGrantCount) {
    return absl::FailedPreconditionError(absl::StrCat(
        "the cluster has its limit of ", kMaxGrantCount, " grants; replace some by a pattern"));
  }
  *grants.Add() = grant;
  std::rotate(grants.pointer_begin() + index, grants.pointer_end() - 1, grants.pointer_end());
  return absl::OkStatus();
}

absl::Status AccessPolicy::RemoveGrants(const proto::Grant& filter) {
  auto& grants = *message_.mutable_grants();
  const auto removed = std::remove_if(grants.begin(), grants.end(), [&](const proto::Grant& grant) {
    return grant.user_name() == filter.user_name() &&
           (filter.table_pattern().empty() || grant.table_pattern() == filter.table_pattern()) &&
           (filter.privilege() == proto::PRIVILEGE_UNSPECIFIED ||
            grant.privilege() == filter.privilege());
  });
  if (removed == grants.end()) {
    return absl::NotFoundError(absl::StrCat(
        "user ", QuoteText(filter.user_name()), " has no grant of ",
        GetPrivilegeName(filter.privilege()), " privilege",
        filter.table_pattern().empty() ? ""
                                       : " with the pattern " + QuoteText(filter.table_pattern()),
        "; see `nyala access list`"));
  }
  grants.erase(removed, grants.end());
  return absl::OkStatus();
}

absl::Status AccessPolicy::RevokeCertificate(const std::string& serial_number) {
  auto& numbers = *message_.mutable_revoked_serial_numbers();
  const auto index =
      static_cast<int>(std::ranges::lower_bound(numbers, serial_number) - numbers.begin());
  if (index < numbers.size() && numbers[index] == serial_number) return absl::OkStatus();
  if (numbers.size() >= kMaxRevokedCertificateCount) {
    return absl::FailedPreconditionError(
        absl::StrCat("the cluster has its limit of ", kMaxRevokedCertificateCount,
                     " revoked certificates; replace the authority instead"));
  }
  *numbers.Add() = serial_number;
  std::rotate(numbers.pointer_begin() + index, numbers.pointer_end() - 1, numbers.pointer_end());
  return absl::OkStatus();
}

absl::Status AccessPolicy::CheckCertificate(const PeerIdentity& identity) const {
  if (identity.role == PeerRole::kNode ||
      !std::ranges::binary_search(message_.revoked_serial_numbers(), identity.serial_number)) {
    return absl::OkStatus();
  }
  return absl::UnauthenticatedError(absl::StrCat("the certificate with the serial number ",
                                                 identity.serial_number, " is revoked"));
}

bool AccessPolicy::HasPrivilege(const std::string& user_name, proto::Privilege privilege,
                                std::string_view table_name) const {
  const auto& grants = message_.grants();
  for (auto grant = std::ranges::lower_bound(grants, user_name, {}, &proto::Grant::user_name);
       grant != grants.end() && grant->user_name() == user_name; ++grant) {
    if (grant->privilege() >= privilege && MatchesPattern(grant->table_pattern(), table_name)) {
      return true;
    }
  }
  return false;
}

bool AccessPolicy::HasPrivilege(const std::string& user_name, proto::Privilege privilege,
                                TableId table_id) const {
  const auto entry = table_indexes_.find(table_id);
  if (entry != table_indexes_.end()) {
    return HasPrivilege(user_name, privilege, message_.tables(entry->second).name());
  }
  return std::ranges::any_of(message_.dropped_tables(), [&](const auto& table) {
    return table.table_id() == table_id.value() && HasPrivilege(user_name, privilege, table.name());
  });
}

bool AccessPolicy::ContradictsName(TableId table_id, std::string_view table_name) const {
  const auto entry = table_indexes_.find(table_id);
  return (entry == table_indexes_.end() || message_.tables(entry->second).name() != table_name) &&
         std::ranges::any_of(message_.grants(), [&](const proto::Grant& grant) {
           return MatchesPattern(grant.table_pattern(), table_name);
         });
}

absl::Status AccessPolicy::CheckPrivilege(const std::string& user_name, proto::Privilege privilege,
                                          std::string_view table_name) const {
  if (HasPrivilege(user_name, privilege, table_name)) return absl::OkStatus();
  return MakeMissingPrivilegeError(user_name, privilege, "table " + QuoteText(table_name));
}

}  // namespace nyala::rpc
