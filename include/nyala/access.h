// Grants and revoked certificates. See docs/access.md.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace nyala {

// Each of the last three includes the ones before it. kAny is only for Client::RevokeGrants().
enum class Privilege : uint8_t { kAny, kRead, kWrite, kManage };

struct Grant {
  std::string user_name;      // The name in a certificate with the role `user`.
  std::string table_pattern;  // A table name, or a prefix of one and then "*".
  Privilege privilege = Privilege::kAny;

  bool operator==(const Grant&) const = default;
};

struct AccessPolicy {
  std::vector<Grant> grants;  // Sorted by user and pattern.
  // Sorted. Lowercase hexadecimal, without leading zeros.
  std::vector<std::string> revoked_serial_numbers;
};

}  // namespace nyala
