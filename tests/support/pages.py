"""Reads a server's HTTP endpoint."""

import urllib.error
import urllib.request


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
