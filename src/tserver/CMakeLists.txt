nyala_add_library(tserver nyala_diagnosis nyala_replication nyala_storage nyala_query
  SUBDIRECTORIES access activity changes offline report scan split write)
# GCC vectorizes loops of unknown length only at this level.
set_source_files_properties(scan/query_sink.cc PROPERTIES COMPILE_OPTIONS $<$<CONFIG:Release>:-O3>)
