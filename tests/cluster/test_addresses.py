"""Host names, name servers and the systemd units, each in private namespaces."""

import configparser
import contextlib
import shlex
import socket
import string
import subprocess
from pathlib import Path

import pytest

import nyala
from nyala.certificates import create_authority, issue_certificate
from nyala.executables import find_executable
from support.load import wait_until, wait_until_healthy
from support.name_server import NameServer
from support.namespaces import replace_system_file, run_in_namespaces, run_ip
from support.tables import SIMPLE_SCHEMA

DEPLOY_DIRECTORY = Path(__file__).parents[2] / "deploy"
NAME_SERVER_ADDRESSES = ["127.0.0.53", "127.0.0.54"]


def configure_resolver(directory, hosts=""):
    replace_system_file("/etc/nsswitch.conf", "hosts: files dns\n", directory)
    replace_system_file("/etc/hosts", "127.0.0.1 localhost\n" + hosts, directory)
    lines = "".join(f"nameserver {address}\n" for address in NAME_SERVER_ADDRESSES)
    replace_system_file("/etc/resolv.conf", lines, directory)


def write_from_new_client(masters):
    with nyala.connect(masters) as client:
        client.open_table("events", timeout=30).upsert([{"id": 1}], timeout=30)


@run_in_namespaces
def test_slow_and_silent_name_servers(start_cluster, tmp_path):
    configure_resolver(tmp_path)
    first, second = map(NameServer, NAME_SERVER_ADDRESSES)
    cluster = start_cluster(tserver_count=3, host="node.test")
    client = cluster.connect()
    table = client.create_table("events", SIMPLE_SCHEMA, ["id"], hash_buckets=6)
    wait_until_healthy(client)

    for delay_seconds in (0.45, 1.5):
        first.delay_seconds = second.delay_seconds = delay_seconds
        write_from_new_client(cluster.masters)
    first.delay_seconds = second.delay_seconds = 0

    first.ignored_prefix = second.ignored_prefix = b"lost"
    write_from_new_client("lost.test:7051," + cluster.masters)
    with pytest.raises(nyala.Unavailable, match="no name server has resolved"):
        nyala.connect("lost.test:7051").list_tables(timeout=2)

    first.ignored_prefix = b""
    write_from_new_client(cluster.masters)
    cluster.restart("tserver-0")
    wait_until_healthy(client)

    # The client and the peers lose their connections, and reconnect to the addresses they know.
    second.ignored_prefix = b""
    cluster.pause("tserver-1")
    wait_until(lambda: client.check_cluster()["under_replicated_count"])
    cluster.resume("tserver-1")
    wait_until_healthy(client)
    assert table.scan().count_rows() == 1


@run_in_namespaces
def test_addresses_that_drop_packets_are_skipped(start_cluster, tmp_path):
    run_ip(
        "link add name v0 type veth peer name v1",
        "link set v0 up",
        "link set v1 up",
        "address add 192.0.2.1/24 dev v0",
        "address add 2001:db8::1/64 dev v0 nodad",
        # No interface has this link address, so connections get no answer.
        *(f"neighbor add 2001:db8::{n} lladdr 02:00:00:00:00:09 dev v0" for n in range(2, 10)),
    )
    configure_resolver(tmp_path, "192.0.2.1 node.test\n")
    flags = ["--insecure"]
    cluster = start_cluster(
        tserver_count=3, host="node.test", master_arguments=flags, tserver_arguments=flags
    )
    cluster.connect().create_table("events", SIMPLE_SCHEMA, ["id"])
    with open(tmp_path / "hosts", "a") as hosts:
        hosts.writelines(f"2001:db8::{number} node.test\n" for number in range(2, 10))
    assert socket.getaddrinfo("node.test", 1)[-1][4][0] == "192.0.2.1"
    assert socket.getaddrinfo("node.test", 1)[0][0] == socket.AF_INET6
    write_from_new_client(cluster.masters)


@run_in_namespaces
def test_connection_follows_its_host_name_to_another_ip_address(start_cluster, tmp_path):
    configure_resolver(tmp_path)
    cluster = start_cluster(master_count=1, tserver_count=1, host="127.0.0.2")
    port = cluster.masters.rpartition(":")[2]
    command = [find_executable("nyalad"), "master", f"--data-dir={tmp_path / 'other'}"]
    command += [f"--listen=127.0.0.3:{port}", f"--masters=127.0.0.3:{port}"]
    hosts_path = tmp_path / "hosts"
    hosts_path.write_text("127.0.0.3 master.test\n")

    def find_error(client):
        try:
            client.list_tables(timeout=10)
        except nyala.Error as error:
            return str(error)
        return ""

    with contextlib.ExitStack() as stack:
        stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
        client = stack.enter_context(nyala.connect(f"master.test:{port}"))
        wait_until(lambda: "belong to no cluster" in find_error(client))
        hosts_path.write_text("127.0.0.2 master.test\n")
        wait_until(lambda: not find_error(client))


@run_in_namespaces
def test_own_name_on_loopback_is_refused_with_remote_masters(tmp_path):
    configure_resolver(tmp_path, "127.0.1.1 ts1\n192.0.2.1 m1\n")
    command = [find_executable("nyalad"), "tserver", f"--data-dir={tmp_path}", "--insecure"]
    command += ["--listen=ts1:7100", "--masters=m1:7051"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert result.returncode == 2
    assert "Pass --listen 0.0.0.0:7100 --advertise ts1:7100" in result.stderr


def build_unit_command(unit_name, instance, host, root):
    """Expands ExecStart as systemd does, with the unit's directories under `root`."""
    unit = configparser.ConfigParser(interpolation=None)
    unit.read(DEPLOY_DIRECTORY / unit_name)
    assert int(unit["Service"]["RestartSec"]) > 0
    line = string.Template(unit["Service"]["ExecStart"].replace("\\\n", "")).substitute(
        NYALA_HOST=host,
        NYALA_MASTERS="host0:7051",
        NYALA_MASTER_FLAGS="",
        NYALA_TSERVER_FLAGS="--memory-limit 128MiB",
    )
    arguments = shlex.split(line.replace("%i", instance))[1:]
    return [
        find_executable("nyalad"),
        *(f"{root}{each}" if each.startswith("/") else each for each in arguments),
    ]


@run_in_namespaces
def test_units_run_two_disks_on_each_of_three_hosts(tmp_path):
    configure_resolver(tmp_path, "127.0.1.1 host0 host1 host2\n")
    certs_directory = tmp_path / "etc" / "nyala" / "certs"
    create_authority(tmp_path / "authority")
    issue_certificate(certs_directory, tmp_path / "authority", "node")
    commands = [build_unit_command("nyala-master.service", "", "host0", tmp_path)]
    commands += [
        build_unit_command("nyala-tserver@.service", f"{index:02}", f"host{index // 2}", tmp_path)
        for index in range(6)
    ]
    with contextlib.ExitStack() as stack:
        processes = [stack.enter_context(subprocess.Popen(command)) for command in commands]
        for process in processes:
            stack.callback(process.kill)
        client = stack.enter_context(nyala.connect("host0:7051", certs_directory))
        client.initialize_cluster()
        wait_until(lambda: sum(s["live"] for s in client.get_cluster_status()["tservers"]) == 6)
        client.create_table("events", SIMPLE_SCHEMA, ["id"], hash_buckets=60)
        wait_until_healthy(client)
        for process in processes[-2:]:
            process.kill()
        # Every tablet has lost exactly one replica.
        wait_until(lambda: client.check_cluster()["under_replicated_count"] == 60)
