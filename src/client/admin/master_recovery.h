// `nyala master recover`.
#pragma once

#include <string>
#include <vector>

#include "client/core_context.h"
#include "client/routing/master_client.h"
#include "nyala/types.h"

namespace nyala::client {

// See Client::RecoverMasters(). Every configured master must answer.
void RecoverMasters(CoreContext& context, std::vector<std::string> lost_servers, bool is_dry_run,
                    MonotonicTime deadline, ResultCallback<MasterRecoveryResult> on_done);

}  // namespace nyala::client
