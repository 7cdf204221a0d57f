nyala_add_library(storage nyala_base nyala_runtime nyala_schema
  SUBDIRECTORIES encoding maintenance memtable scan segment)
# GCC vectorizes loops of unknown length only at this level.
target_compile_options(nyala_storage PRIVATE $<$<CONFIG:Release>:-O3>)
