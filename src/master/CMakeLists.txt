nyala_add_library(master nyala_replication nyala_schema
  SUBDIRECTORIES catalog ddl placement recovery status view)
# GCC 12 reports the unused storage of absl::InlinedVector and absl::StatusOr as uninitialized.
target_compile_options(nyala_master PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)
