"""Starts nyalad processes on distinct loopback hosts, with packet filters, disk faults and wall
clock offsets.

The disk faults and clock offsets come from a preloaded library, which reads its settings from a
mapped file.
"""

import mmap
import os
import signal
import struct
import subprocess
import sys
import time
import urllib.error
import urllib.request
from pathlib import Path

from local_cluster import wait_until

import nyala

BIN_DIRECTORY = Path(sys.executable).parent
HTTP_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
GROUP_IDS = [*range(7000, 7010), *range(7100, 7120)]
FAULT_NAMES = [
    "clock_offset_nanos",
    "fails_extent_reads",
    "power_loss_mode",
    "sync_delay_micros",
    "log_read_failure_percent",
]
GARBLE_SECTOR, KEEP_SECTOR = 1, 2  # Values of power_loss_mode.
LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>
static volatile struct {
  int64_t clock_offset_nanos, fails_extent_reads, power_loss_mode, sync_delay_micros,
      log_read_failure_percent;
}* faults;
static int (*real_clock_gettime)(clockid_t, struct timespec*);
static __thread int is_after_sync;
__attribute__((constructor)) static void map_faults(void) {
  faults = mmap(0, 64, PROT_READ, MAP_SHARED, open(getenv("FAULT_PATH"), O_RDONLY | O_CLOEXEC), 0);
}
static int has_path_part(int descriptor, const char* part) {
  char link[64], path[4096] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  return readlink(link, path, sizeof path - 1) > 0 && strstr(path, part);
}
int clock_gettime(clockid_t clock, struct timespec* time) {
  if (!real_clock_gettime) real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
  int result = real_clock_gettime(clock, time);
  if (result == 0 && faults && clock == CLOCK_REALTIME) {
    int64_t nanos = time->tv_sec * 1000000000LL + time->tv_nsec + faults->clock_offset_nanos;
    time->tv_sec = nanos / 1000000000LL;
    time->tv_nsec = nanos % 1000000000LL;
  }
  return result;
}
ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  if (faults && faults->fails_extent_reads && has_path_part(descriptor, "/extents/"))
    return errno = EIO, -1;
  if (faults && faults->log_read_failure_percent && has_path_part(descriptor, "/log/") &&
      arc4random_uniform(100) < faults->log_read_failure_percent) return errno = EIO, -1;
  return syscall(SYS_pread64, descriptor, buffer, size, offset);
}
int fdatasync(int descriptor) {
  if (faults && faults->sync_delay_micros) usleep(faults->sync_delay_micros);
  is_after_sync = 1;
  return syscall(SYS_fdatasync, descriptor);
}
/* The power fails during the first 4 KiB sector of the next batch.
   The write after a sync is only a marker. */
ssize_t pwritev(int descriptor, const struct iovec* pieces, int count, off_t offset) {
  int is_marker = is_after_sync;
  is_after_sync = 0;
  if (faults && faults->power_loss_mode && !is_marker && has_path_part(descriptor, "/log/")) {
    char sector[4096];
    memset(sector, 0xa5, sizeof sector);
    if (faults->power_loss_mode == 1)
      syscall(SYS_pwrite64, descriptor, sector, 4096, offset / 4096 * 4096);
    kill(getpid(), SIGKILL);
    pause();
  }
  return syscall(SYS_pwritev, descriptor, pieces, count, offset, 0);
}
"""


class Server:
    def __init__(self, cluster, role, index, host, flags):
        self.cluster, self.role, self.host, self.flags = cluster, role, host, list(flags)
        self.name = f"{role}{index}"
        self.port = (7000 if role == "master" else 7100) + index
        self.group_id = self.port  # Lets an nftables rule match the sockets of this server.
        self.data_directory = cluster.directory / self.name
        self.log_path = cluster.directory / f"{self.name}.log"
        self.bin_directory = BIN_DIRECTORY
        self.process = None
        self.environment = {}

    @property
    def address(self):
        return f"{self.host}:{self.port}"

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def set_fault(self, name, value):
        """The first call must precede the start of the process. Later calls take effect at once."""
        if not self.environment:
            library_path, fault_path = (
                self.cluster.directory / "faults.so",
                self.cluster.directory / f"{self.name}.faults",
            )
            if not library_path.exists():
                subprocess.run(
                    ["gcc", "-O2", "-shared", "-fPIC", "-x", "c", "-o", library_path, "-"],
                    input=LIBRARY_SOURCE,
                    text=True,
                    check=True,
                )
            fault_path.write_bytes(bytes(64))
            with open(fault_path, "r+b") as fault_file:
                self.fault_map = mmap.mmap(fault_file.fileno(), 64)
            self.environment = {"LD_PRELOAD": str(library_path), "FAULT_PATH": str(fault_path)}
        struct.pack_into("<q", self.fault_map, 8 * FAULT_NAMES.index(name), int(value))

    def start_process(self, *extra_flags):
        command = [
            self.bin_directory / "nyalad",
            self.role,
            "--data-dir",
            self.data_directory,
            "--listen",
            self.address,
            "--http-listen",
            f"{self.host}:{self.port + 1000}",
            "--masters",
            self.cluster.master_addresses,
            "--threads=2",
            *self.flags,
            *extra_flags,
        ]
        with open(self.log_path, "ab") as log_file:
            self.process = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                group=self.group_id,
                start_new_session=True,
                env={**os.environ, **self.environment},
            )

    def fetch_page(self, path):
        try:
            response = HTTP_OPENER.open(f"http://{self.host}:{self.port + 1000}{path}", timeout=2)
            return response.status, response.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode().strip()
        except OSError as error:
            return 0, str(error)

    def is_ready(self):
        return self.fetch_page("/readyz")[0] == 200

    def get_metric(self, name):
        for line in self.fetch_page("/metrics")[1].splitlines():
            if line.startswith((f"nyala_{name} ", f"nyala_{name}{{")):
                return float(line.split()[-1])
        return 0

    def has_discarded_data(self):
        return any(self.data_directory.glob("discarded-*"))

    def read_log_tail(self, line_count=8):
        return "\n".join(
            line[:300] for line in self.log_path.read_text().splitlines()[-line_count:]
        )


class Cluster:
    def __init__(
        self,
        directory,
        tserver_count=3,
        master_count=3,
        repair_delay="30s",
        memory_limit="256MiB",
        shares_machines=False,
    ):
        self.directory = directory
        directory.mkdir(exist_ok=True)
        drop_packets([])  # Marks each connection with the group ID of its initiator.
        master_subnet = 1 if shares_machines else 2
        self.masters = [
            Server(
                self,
                "master",
                index,
                f"127.0.{master_subnet}.{index + 1}",
                [f"--repair-delay={repair_delay}"],
            )
            for index in range(master_count)
        ]
        self.tserver_flags = [f"--memory-limit={memory_limit}"] if memory_limit else []
        self.tservers = []
        for _ in range(tserver_count):
            self.add_tserver()

    def add_tserver(self):
        index = len(self.tservers)
        self.tservers.append(
            Server(self, "tserver", index, f"127.0.1.{index + 1}", self.tserver_flags)
        )
        return self.tservers[-1]

    @property
    def servers(self):
        return self.masters + self.tservers

    @property
    def master_addresses(self):
        return ",".join(master.address for master in self.masters)

    def connect_client(self):
        return nyala.connect(self.master_addresses)

    def run_command(self, *arguments, timeout=150, is_printed=False):
        result = subprocess.run(
            [BIN_DIRECTORY / "nyala", *arguments, "--masters", self.master_addresses],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            timeout=timeout,
            group=0,
        )
        if is_printed:
            print(
                f"$ nyala "
                f"{' '.join(map(str, arguments))}\n{result.stdout.rstrip()[:1500]}\n(exit "
                f"status {result.returncode})"
            )
        return result

    def initialize_cluster(self, settle_seconds=2):
        start_servers(self.servers)
        wait_until(lambda: all(server.fetch_page("/readyz")[0] for server in self.servers), 30)
        self.run_command("cluster", "init").check_returncode()
        assert wait_until(lambda: all(server.is_ready() for server in self.servers), 30)
        time.sleep(settle_seconds)
        return self.connect_client()

    def wait_until_healthy(self, timeout=30):
        return (
            self.run_command("cluster", "check", "--checksum", "--wait", str(timeout)).returncode
            == 0
        )

    def find_leader_master(self):
        def list_leaders():
            return [master for master in self.masters if master.get_metric("master_is_leader")]

        assert wait_until(list_leaders, 20)
        return list_leaders()[0]

    def read_rows(self, table_name="rows", timeout=10):
        """Returns the rows that a new client reads, in key order, or the text of its error."""
        with self.connect_client() as client:
            return call_or_describe_error(
                lambda: (
                    client.open_table(table_name, timeout=timeout)
                    .scan(ordered=True, timeout=timeout)
                    .to_arrow()
                    .to_pylist()
                )
            )


def start_servers(servers, *extra_flags):
    for server in servers:
        server.start_process(*extra_flags)


def send_signal(servers, signal_number):
    for server in servers:
        if server.is_running():
            server.process.send_signal(signal_number)


def stop_servers(servers, signal_number=signal.SIGKILL):
    send_signal(servers, signal_number)
    for server in servers:
        server.process.wait()


def call_or_describe_error(function):
    """Returns the result of function(), or the text of its nyala.Error."""
    try:
        return function()
    except nyala.Error as error:
        return f"{type(error).__name__}: {error}"[:400]


def drop_packets(links):
    """Replaces the packet filter. Each link is the group ID of a connection's initiator, and the
    server that accepts it.
    """
    marks = "".join(
        f"ct state new meta skgid {group_id} ct mark set {group_id}\n" for group_id in GROUP_IDS
    )
    rules = "".join(
        f"ct mark {group_id} ct original ip daddr {server.host} meta l4proto tcp "
        f"ct original proto-dst {server.port} drop\n"
        for group_id, server in links
    )
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input=f"""table ip faults {{
chain output {{ type filter hook output priority 0; }}
chain input {{ type filter hook input priority 0; }}
}}
flush table ip faults
table ip faults {{
chain output {{
{marks} }}
chain input {{
{rules} }}
}}
""",
    )
