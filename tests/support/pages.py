"""Reads a server's HTTP endpoint."""

import json
import urllib.error
import urllib.parse
import urllib.request

from support.load import wait_until

HEALTH_STATES = ["healthy", "warning", "rebalancing", "degraded", "unavailable"]
MAX_WITNESS_COUNT = 5


def fetch_page(address, path):
    """Returns the status code and the body."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(f"http://{address}{path}") as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()


def read_metrics(address):
    """Returns the values by name, which includes the labels but not the prefix "nyala_"."""
    lines = fetch_page(address, "/metrics")[1].splitlines()
    pairs = (line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
    return {name.removeprefix("nyala_"): float(value) for name, value in pairs}


def wait_for_witnesses(cluster):
    """Waits until every running server has all others, or five, as witnesses, and each of them has
    answered. Shortly after its initialization a server may have only two witnesses, and then cannot
    restart without either of them."""
    processes = [each for each in cluster.list_processes() if each.pid is not None]
    expected_count = min(len(processes) - 1, MAX_WITNESS_COUNT)

    def has_all_witnesses(process):
        metrics = read_metrics(process.http_address)
        return metrics.get("witnesses") == expected_count and metrics["silent_witnesses"] == 0

    wait_until(lambda: all(map(has_all_witnesses, processes)))


def read_document(address, path="/", **parameters):
    """Returns the data of a master's page."""
    query = urllib.parse.urlencode({"format": "json", **parameters})
    return json.loads(fetch_page(address, f"{path}?{query}")[1])


def find_leader_master(cluster):
    with cluster.connect() as client:
        return cluster.find_process(client.get_cluster_status()["leader_master"])


def wait_for_verdict(cluster, state, *kinds):
    """Waits until the check, the page and the metrics all give `state`, with findings of exactly
    `kinds`. Returns the check's findings by kind."""
    verdicts = []

    def check_verdicts():
        health = client.check_cluster()
        address = find_leader_master(cluster).http_address
        metrics = read_metrics(address)
        verdicts[:] = [health, read_document(address)["health"]]
        return (
            all(each and each["state"] == state for each in verdicts)
            and all({f["kind"] for f in each["findings"]} == set(kinds) for each in verdicts)
            and metrics.get("cluster_health_state") == HEALTH_STATES.index(state)
            and {name for name, count in metrics.items() if "cluster_findings" in name and count}
            == {f'cluster_findings{{kind="{kind}"}}' for kind in kinds}
        )

    with cluster.connect() as client:
        try:
            wait_until(check_verdicts)
        except AssertionError as error:
            error.add_note(f"the check and the page gave {verdicts}")
            raise
    assert verdicts[0]["healthy"] == (state in ("healthy", "warning"))
    return {finding["kind"]: finding for finding in verdicts[0]["findings"]}
