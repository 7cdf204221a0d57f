"""Faults that destroy no data. Each is a context manager, and may overlap with another."""

import os
import signal
import time
from contextlib import ExitStack, contextmanager, suppress

import nyala
from history.faults.cluster import PORT, Cluster
from history.faults.network import TUN_DEVICE_PATH
from history.recording import Recorder, read_clock
from nyala.bench.interference import DiskHang, Stutter

PROCESS_FAULT_NAMES = [
    "kill_tserver",
    "kill_master",
    "kill_everything",
    "pause_tserver",
    "pause_master",
    "pause_client",
    "stop_majority",
    "stutter_server",
    "hang_disk",
]
NETWORK_FAULT_NAMES = [
    "isolate_minority",
    "split_network",
    "drop_outgoing",
    "drop_incoming",
    "block_port",
    "link_failures",
    "cut_master_links",
    "reset_connections",
    "delay_commits",
    "drop_replies",
    "lose_packets",
    "limit_bandwidth",
    "drop_new_connections",
    "block_clients",
    "cut_half_of_peers",
    "degrade_client_link",
    *(["delay_packets"] if os.access(TUN_DEVICE_PATH, os.W_OK) else []),
]


class TransientFaults:
    def __init__(self, cluster: Cluster, network, client_processes, recorder: Recorder, random):
        self._cluster = cluster
        self._network = network
        self._client_processes = client_processes
        self._recorder = recorder
        self._random = random
        # Servers that are killed or paused.
        self._reserved_names: set[str] = set()

    def kill_tserver(self):
        return self.kill_servers([self._random.choice(self._cluster.tserver_names)])

    def kill_master(self):
        return self.kill_servers([self.choose_master()])

    def kill_everything(self):
        return self.kill_servers(self._cluster.server_names)

    def pause_tserver(self):
        return self.pause_servers([self._random.choice(self._cluster.tserver_names)])

    def pause_master(self):
        return self.pause_servers([self.choose_master()])

    def pause_client(self):
        return pause_processes([self._random.choice(list(self._client_processes.values()))])

    @contextmanager
    def stop_majority(self):
        """Kills all servers but one master and one tablet server."""
        survivors = [self.choose_master(), self._random.choice(self._cluster.tserver_names)]
        victims = [name for name in self._cluster.server_names if name not in survivors]
        with self.kill_servers(victims) as killed_names:
            start = read_clock()
            yield killed_names
            if killed_names == victims:
                self._record_minority(start, list(self._client_processes))

    @contextmanager
    def isolate_minority(self):
        """Leaves one client with one master and one tablet server, which lead some groups."""
        # Only these have probes, whose calls start and end within the fault.
        names = [name for name in self._client_processes if name.startswith("client-")]
        client_name = self._random.choice(names)
        side = [client_name, self.choose_master(), self._random.choice(self._cluster.tserver_names)]
        with self._partition_hosts(side):
            start = read_clock()
            yield side
            self._record_minority(start, [client_name])

    def split_network(self):
        hosts = self._list_hosts()
        return self._partition_hosts(self._random.sample(hosts, len(hosts) // 2))

    def drop_outgoing(self):
        victim = [self._random.choice(self._cluster.server_names)]
        return self._drop_packets([(victim, self._list_servers_except(victim))])

    def drop_incoming(self):
        victim = [self._random.choice(self._cluster.server_names)]
        return self._drop_packets([(self._list_servers_except(victim), victim)])

    def isolate_from_servers(self, name: str):
        """Clients still reach the server."""
        others = self._list_servers_except([name])
        return self._drop_packets([([name], others), (others, [name])])

    def block_port(self):
        """Connections that the victim opens still work."""
        victim = [self._random.choice(self._cluster.server_names)]
        return self._drop_packets([(self._list_hosts(), victim)], f"tcp dport {PORT}")

    def link_failures(self):
        """Drops one direction between random pairs of hosts, so reachability is not transitive."""
        pairs = [self._random.sample(self._list_hosts(), 2) for _ in range(12)]
        return self._drop_packets([([source], [destination]) for source, destination in pairs])

    def cut_master_links(self):
        """One tablet server reaches the masters only through its peers."""
        tservers = [self._random.choice(self._cluster.tserver_names)]
        masters = self._cluster.master_names
        return self._drop_packets([(tservers, masters), (masters, tservers)])

    def reset_connections(self):
        """Answers 2% of the packets with a TCP reset, which loses requests and replies."""
        hosts = self._list_hosts()
        condition = "meta l4proto tcp numgen random mod 50 == 0"
        return self._drop_packets([(hosts, hosts)], condition, "reject with tcp reset")

    @contextmanager
    def delay_commits(self):
        """Loses packets between servers and resets clients, so retries meet uncommitted writes."""
        servers, clients = self._cluster.server_names, list(self._client_processes)
        condition = "meta l4proto tcp numgen random mod 8 == 0"
        with (
            self._drop_packets([(servers, servers)], condition),
            self._drop_packets([(clients, servers)], condition, "reject with tcp reset"),
        ):
            yield servers

    @contextmanager
    def drop_replies(self):
        """One client's writes lose their replies, and are retried after every server restarted."""
        client_name = self._random.choice(list(self._client_processes))
        tserver_names = self._cluster.tserver_names
        with self._drop_packets([(tserver_names, [client_name])]):
            yield [client_name]
            with self.kill_servers(tserver_names):
                pass

    @contextmanager
    def stutter_server(self):
        """With the longer run time, the server flaps between live and suspect."""
        with self._reserve_servers([self._choose_server()]) as names, ExitStack() as stack:
            for name in names:
                process = self._cluster.get_process(name)
                if process.poll() is None:
                    run_seconds = self._random.choice([0.05, 0.7])
                    stack.callback(Stutter(process.pid, 0.3, run_seconds).release)
            yield names

    @contextmanager
    def hang_disk(self):
        with self._reserve_servers([self._choose_server()]) as names, ExitStack() as stack:
            for name in names:
                # An idle server has no log thread, and a stopped one no process.
                with suppress(nyala.Error, FileNotFoundError):
                    stack.callback(DiskHang(self._cluster.get_process(name).pid).release)
            yield names

    def delay_packets(self):
        """Several victims stand for a slow location."""
        victims = sorted({self._choose_server() for _ in range(self._random.randint(1, 3))})
        return self._network.delay_packets(victims, self._random.choice([0.03, 0.1]))

    def drop_new_connections(self):
        """As with an expired certificate, established connections still work."""
        directions = [(self._list_hosts(), [self._choose_server()])]
        return self._drop_packets(directions, "tcp flags & (syn | ack) == syn")

    def lose_packets(self):
        victims = sorted({self._choose_server() for _ in range(self._random.randint(1, 2))})
        condition = f"numgen random mod {self._random.choice([4, 20])} == 0"
        return self._drop_packets([(victims, self._list_hosts())], condition)

    def limit_bandwidth(self):
        directions = [([self._choose_server()], self._list_hosts())]
        return self._drop_packets(directions, "limit rate over 200 kbytes/second")

    def block_clients(self):
        return self._drop_packets([(list(self._client_processes), [self._choose_server()])])

    def cut_half_of_peers(self):
        victim = [self._choose_server()]
        others = self._list_servers_except(victim)
        side = self._random.sample(others, len(others) // 2)
        directions = [(victim, side), (side, victim)]
        return self._drop_packets(self._random.sample(directions, self._random.randint(1, 2)))

    def degrade_client_link(self):
        client = [self._random.choice(list(self._client_processes))]
        return self._drop_packets([(client, [self._choose_server()])], "numgen random mod 3 == 0")

    def _choose_server(self) -> str:
        if self._random.random() < 0.25:
            return self.choose_master()
        return self._random.choice(self._cluster.tserver_names)

    def choose_master(self) -> str:
        """Returns the leader, three times out of four, if there is one."""
        name = self._random.choice(self._cluster.master_names)
        if self._random.random() < 0.25:
            return name
        try:
            with self._cluster.connect_client() as client:
                leader_address = client.get_cluster_status(timeout=0.5)["leader_master"]
        except nyala.Unavailable:
            return name
        names = {self._cluster.get_address(each): each for each in self._cluster.master_names}
        return names.get(leader_address, name)

    def _record_minority(self, start: int, client_names: list[str]) -> None:
        """Extends the fault, so that calls of the probes start and end within it."""
        time.sleep(0.5)
        self._recorder.record_event("minority", start, clients=client_names)

    def _list_hosts(self) -> list[str]:
        return self._cluster.server_names + list(self._client_processes)

    def _list_servers_except(self, names: list[str]) -> list[str]:
        return [name for name in self._cluster.server_names if name not in names]

    def _partition_hosts(self, side: list[str]):
        other_side = [name for name in self._network.addresses if name not in side]
        return self._drop_packets([(side, other_side), (other_side, side)])

    @contextmanager
    def _drop_packets(self, directions, condition: str = "", verdict: str = "drop"):
        with ExitStack() as stack:
            for sources, destinations in directions:
                rule = self._network.add_rule(sources, destinations, f"{condition} {verdict}")
                stack.callback(self._network.remove_rule, rule)
            yield directions

    @contextmanager
    def _reserve_servers(self, names: list[str]):
        names = [name for name in names if name not in self._reserved_names]
        self._reserved_names.update(names)
        yield names
        self._reserved_names.difference_update(names)

    @contextmanager
    def kill_servers(self, names: list[str]):
        with self._reserve_servers(names) as names:
            self._cluster.stop_servers(names)
            yield names
            for name in self._random.sample(names, len(names)):
                self._cluster.start_server(name)

    @contextmanager
    def pause_servers(self, names: list[str]):
        with (
            self._reserve_servers(names) as names,
            pause_processes([self._cluster.get_process(name) for name in names]),
        ):
            yield names


@contextmanager
def pause_processes(processes):
    for process in processes:
        process.send_signal(signal.SIGSTOP)
    try:
        yield [process.pid for process in processes]
    finally:
        for process in processes:
            process.send_signal(signal.SIGCONT)
