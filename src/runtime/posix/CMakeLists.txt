nyala_add_library(posix_runtime nyala_runtime)
# Debian builds spdlog against fmt's shared library, which executables must not need.
target_compile_definitions(nyala_posix_runtime PRIVATE SPDLOG_FMT_EXTERNAL FMT_HEADER_ONLY)
