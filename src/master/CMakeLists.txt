nyala_add_library(master nyala_diagnosis nyala_replication nyala_schema
  SUBDIRECTORIES access catalog ddl placement purge recovery split status view)
file(GLOB web_files RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} CONFIGURE_DEPENDS status/web/*)
nyala_embed_files(nyala_master ${web_files})
# GCC 12 reports the unused storage of absl::InlinedVector and absl::StatusOr as uninitialized.
target_compile_options(nyala_master PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)
