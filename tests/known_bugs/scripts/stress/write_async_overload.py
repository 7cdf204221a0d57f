"""After a short overload through `Table::WriteAsync`, the whole client hangs for minutes.

Trigger: three tablet servers share one CPU. A C++ program offers 2,000,000 rows/s for 10 s through
`Table::WriteAsync`, in batches of 2,000 rows with a timeout of 5 s. There is no fault. It then
writes one row.
Expected: the caller is slowed, or the excess fails at its timeout. The last write has a result
after at most 5 s.
Observed: the client's event loop spins in its timeout handlers. It sends nothing, the servers are
idle, and the last write has no result after 30 s.
With --control, the same load goes through `Writer::WriteAsync`.

NYALA_BUILD names the build tree, which has libnyala.a.
"""

import glob
import json
import os
import re
import subprocess
import sys
from pathlib import Path

import local_cluster
from load_cluster import SCHEMA, Cluster, log_message, select_cpus

MAX_LAST_WRITE_SECONDS = 15


def compile_program(directory):
    build_directory = Path(os.environ["NYALA_BUILD"])
    cache = (build_directory / "CMakeCache.txt").read_text()
    source_directory = re.search(r"^CMAKE_HOME_DIRECTORY:INTERNAL=(.*)$", cache, re.MULTILINE)[1]
    abseil_libraries = [path for path in glob.glob("/usr/lib/*/libabsl_*.so") if "test" not in path]
    program = directory / "write_async_overload"
    subprocess.run(
        [
            "c++",
            "-std=c++20",
            "-O1",
            f"-I{source_directory}/include",
            f"-I{source_directory}/src",
            Path(__file__).with_suffix(".cc"),
            build_directory / "libnyala.a",
            "-Wl,--as-needed",
            *abseil_libraries,
            "-lprotobuf",
            "-lssl",
            "-lcrypto",
            "-llz4",
            "-lzstd",
            "-lxxhash",
            "-pthread",
            "-o",
            program,
        ],
        check=True,
    )
    return program


def detect_violation(directory):
    program = compile_program(directory)
    cluster = Cluster(directory, 3, ["--threads=2", "--memory-limit=256MiB"], ["--threads=2"])
    for server in cluster.tservers:
        server.set_cpus(select_cpus(1))
    cluster.initialize_cluster().create_table("rows", SCHEMA, ["key"], hash_buckets=1000)
    mode = "writer" if "--control" in sys.argv else "table"
    cpus = ",".join(map(str, select_cpus(2, first_index=1)))
    result = json.loads(
        subprocess.run(
            ["taskset", "-c", cpus, program, cluster.master_addresses, mode, "2000000", "10"],
            stdout=subprocess.PIPE,
            check=True,
            timeout=120,
        ).stdout
    )
    log_message(result)
    return result["last_write_seconds"] > MAX_LAST_WRITE_SECONDS


if __name__ == "__main__":
    local_cluster.run_reproduction(detect_violation)
