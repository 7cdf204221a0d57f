nyala_add_library(replication nyala_raft nyala_rpc nyala_storage nyala_wal)
file(GLOB sources CONFIGURE_DEPENDS */*.cc)
target_sources(nyala_replication PRIVATE ${sources})
