#include "base/witness_selection.h"

#include <algorithm>
#include <map>
#include <set>
#include <string_view>
#include <tuple>
#include <utility>

#include "base/host_name.h"
#include "base/witness_quorum.h"

namespace nyala {
namespace {

// Three witnesses confirm a boot without any one of them. So a server keeps three for this long,
// in case the failures are the beginning of a site-wide outage.
constexpr Duration kShrinkDelay = 60s;

bool IsLive(const WitnessCandidate& candidate) {
  return candidate.failure_duration < kWitnessReplacementDelay;
}

class WitnessSelector {
 public:
  WitnessSelector(const WitnessCandidate& self, std::vector<WitnessCandidate> candidates,
                  const std::vector<std::string>& peer_addresses)
      : self_(self), candidates_(std::move(candidates)), peer_addresses_(peer_addresses) {
    if (!self.machine_id.empty()) {
      machine_ids_.emplace(RemovePort(self.address), self.machine_id);
      for (const WitnessCandidate& candidate : candidates_) {
        if (candidate.machine_id.empty()) continue;
        machine_ids_.emplace(RemovePort(candidate.address), candidate.machine_id);
      }
    }
    std::set<std::string_view> other_hosts;
    for (const std::string& address : peer_addresses) other_hosts.insert(GetHost(address));
    for (const WitnessCandidate& candidate : candidates_) {
      other_hosts.insert(GetHost(candidate.address));
    }
    other_hosts.erase(GetHost(self.address));
    needs_distinct_hosts_ = other_hosts.size() >= 2;
    if (other_hosts.empty()) return;
    std::erase_if(candidates_, [&](const WitnessCandidate& candidate) {
      return GetHost(candidate.address) == GetHost(self.address);
    });
  }

  std::vector<WitnessCandidate> SelectWitnesses() && {
    const auto is_live_with_same_role = [&](const WitnessCandidate& candidate) {
      return IsLive(candidate) && candidate.is_master == self_.is_master;
    };
    AddWitnesses(kMaxWitnessCount, [&](const WitnessCandidate& candidate) {
      return is_live_with_same_role(candidate) && !IsLocationFull(candidate.location);
    });
    // Every quorum would include one of only two with this role, so the limit per location gains
    // nothing. A third keeps a quorum without the other role and one more server.
    AddWitnesses(3, is_live_with_same_role);
    // With a second server of the other role, its outage and one more failure would stop writes.
    const size_t count = selected_.size() == 3 ? 4 : kMaxWitnessCount;
    // If only one role has locations, a fifth witness may be the third in one of them.
    const bool needs_known_location = selected_.size() == 4;
    AddWitnesses(count, [&](const WitnessCandidate& candidate) {
      return IsLive(candidate) && !IsLocationFull(candidate.location) &&
             (!needs_known_location || candidate.location.empty() == self_.location.empty());
    });
    AddWitnesses(3, IsLive);
    // One live witness of three would be no quorum.
    AddWitnesses(selected_.size() == 2 ? 3 : 2,
                 [](const auto& candidate) { return candidate.failure_duration < kShrinkDelay; });
    // Of three machines, either of the other two must be able to form a majority with this one.
    AddWitnesses(2, [&](const WitnessCandidate& candidate) {
      return std::ranges::any_of(peer_addresses_, [&](const std::string& address) {
        return GetMachine(address) == GetMachine(candidate.address);
      });
    });
    if (needs_distinct_hosts_ && selected_.size() == 2 && self_.takes_second_witnesses) {
      AddSecondWitnesses();
    }
    std::ranges::sort(selected_, {}, &WitnessCandidate::server_id);
    return std::move(selected_);
  }

 private:
  // The machine ID, where one is known for the host name.
  std::string_view GetHost(std::string_view address) const {
    const auto found = machine_ids_.find(RemovePort(address));
    return found != machine_ids_.end() ? found->second : RemovePort(address);
  }

  std::string_view GetMachine(std::string_view address) const {
    return needs_distinct_hosts_ ? GetHost(address) : address;
  }

  // With a third witness in another location, its outage would stop this server's commits.
  bool IsLocationFull(const std::string& location) const {
    return !location.empty() && location != self_.location &&
           std::ranges::count(selected_, location, &WitnessCandidate::location) >= 2;
  }

  template <typename Predicate>
  void AddWitnesses(size_t target_count, Predicate is_eligible) {
    while (selected_.size() < target_count) {
      const auto best = std::ranges::min_element(candidates_, {}, [&](const auto& candidate) {
        const auto location_count =
            std::ranges::count(selected_, candidate.location, &WitnessCandidate::location) +
            (candidate.location == self_.location ? 1 : 0);
        return std::tuple(!is_eligible(candidate), location_count, !candidate.is_witness);
      });
      if (best == candidates_.end() || !is_eligible(*best)) return;
      const WitnessCandidate& added = selected_.emplace_back(*best);
      std::erase_if(candidates_, [&](const WitnessCandidate& candidate) {
        if (candidate.server_id == added.server_id) return true;
        if (GetMachine(candidate.address) != GetMachine(added.address)) return false;
        colocated_candidates_.push_back(candidate);
        return true;
      });
    }
  }

  bool HasSameRole(const WitnessCandidate& candidate) const {
    return candidate.is_master == self_.is_master;
  }

  // Returns another server on the machine of `first`, or null. A silent witness is kept like a
  // third one, unless it would make this server's commits depend on the other role.
  const WitnessCandidate* FindSecondWitness(const WitnessCandidate& first) const {
    const auto is_eligible = [&](const WitnessCandidate& candidate) {
      const bool may_be_silent = HasSameRole(first) && HasSameRole(candidate);
      return GetHost(candidate.address) == GetHost(first.address) &&
             candidate.address != first.address &&
             (may_be_silent ? candidate.failure_duration < kShrinkDelay
                            : IsLive(first) && IsLive(candidate));
    };
    // Every quorum needs one of exactly two with this server's role, so those must not share a
    // machine.
    const bool prefers_same_role = HasSameRole(selected_[0]) && HasSameRole(selected_[1]);
    const auto best =
        std::ranges::min_element(colocated_candidates_, {}, [&](const WitnessCandidate& candidate) {
          return std::tuple(!is_eligible(candidate), !IsLive(candidate),
                            HasSameRole(candidate) != prefers_same_role, !candidate.is_witness);
        });
    return best != colocated_candidates_.end() && is_eligible(*best) ? &*best : nullptr;
  }

  // A boot needs both of two witnesses, so one failed disk would prevent it. Of two servers on each
  // of the two machines it needs three, while either machine alone still witnesses a position.
  void AddSecondWitnesses() {
    std::vector<WitnessCandidate> witnesses = selected_;
    for (const WitnessCandidate& first : selected_) {
      const WitnessCandidate* second = FindSecondWitness(first);
      if (second == nullptr) return;
      witnesses.push_back(*second);
    }
    for (const WitnessCandidate& first : selected_) {
      std::vector<WitnessState> states;
      states.reserve(witnesses.size());
      for (const WitnessCandidate& witness : witnesses) {
        states.push_back(
            {.answered_offset = GetHost(witness.address) == GetHost(first.address) ? 1U : 0U,
             .has_same_role = HasSameRole(witness)});
      }
      if (GetWitnessedOffset(states) == 0) return;
    }
    selected_ = std::move(witnesses);
  }

  const WitnessCandidate& self_;
  std::vector<WitnessCandidate> candidates_;
  const std::vector<std::string>& peer_addresses_;
  std::map<std::string, std::string, std::less<>> machine_ids_;  // By host name.
  bool needs_distinct_hosts_ = false;
  std::vector<WitnessCandidate> selected_;
  std::vector<WitnessCandidate> colocated_candidates_;  // On the machine of one in `selected_`.
};

}  // namespace

std::vector<WitnessCandidate> SelectWitnesses(const WitnessCandidate& self,
                                              std::vector<WitnessCandidate> candidates,
                                              const std::vector<std::string>& peer_addresses) {
  return WitnessSelector(self, std::move(candidates), peer_addresses).SelectWitnesses();
}

}  // namespace nyala
