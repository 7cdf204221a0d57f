# This directory has what the roles see of a host. Each subdirectory is one part of the host, and
# may depend only on those before it. A part reports events through callbacks, which host/ connects.
nyala_add_library(replication_interface nyala_raft nyala_rpc nyala_space nyala_storage)
foreach(directory IN ITEMS log transport liveness health witness replicas copy recovery host)
  add_subdirectory(${directory})
endforeach()
