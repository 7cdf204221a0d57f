"""`nyala serve`: Arrow Flight SQL, for JDBC and ADBC drivers."""

import asyncio
import ipaddress
import os
import signal
import socket
import ssl
import tempfile
from pathlib import Path

import click
import pyarrow as pa

from nyala.cli.options import certs_dir_option, masters_option
from nyala.client import Client, connect
from nyala.errors import Error, InvalidArgument
from nyala.flight.server import FlightSqlServer
from nyala.flight.tls_proxy import TlsProxy, create_tls_context
from nyala.flight.worker_pool import WorkerPool
from nyala.temporary_directories import restore_directory


@click.command()
@click.option(
    "--listen",
    default="127.0.0.1:7060",
    show_default=True,
    metavar="HOST:PORT",
    help="The address to serve. Port 0 selects a free port.",
)
@masters_option
@certs_dir_option
@click.option(
    "--insecure",
    is_flag=True,
    help="Allow an address other than loopback without TLS. Any client can then read all tables.",
)
def serve(listen: str, masters: str, certs_dir: str | None, insecure: bool) -> None:
    """Serve read-only SQL to JDBC and ADBC drivers, over Arrow Flight SQL.

    Prints the URI when it accepts connections, and runs until SIGINT or SIGTERM.
    """
    host, port = _parse_address(listen)
    if certs_dir and insecure:
        raise InvalidArgument("pass either --certs-dir (or NYALA_CERTS_DIR) or --insecure")
    if not (certs_dir or insecure or _is_loopback(host)):
        raise InvalidArgument(f"--listen {listen} is not loopback; pass --certs-dir or --insecure")
    tls_context = create_tls_context(Path(certs_dir)) if certs_dir else None
    with (
        tempfile.TemporaryDirectory(prefix="nyala-serve-", ignore_cleanup_errors=True) as directory,
        connect(masters, certs_dir) as client,
    ):
        tempfile.tempdir = directory  # DuckDB's spill files are then removed with the directory.
        workers = WorkerPool(masters, certs_dir or "")
        servers: list[FlightSqlServer] = []
        socket_paths: dict[str | None, Path] = {}

        def get_socket_path(user_name: str | None) -> Path:
            """A Flight handler cannot see who called the proxy, so each user gets a server."""
            restore_directory(Path(directory))
            if (path := socket_paths.get(user_name)) is not None and path.exists():
                return path
            path = Path(directory, f"flight-{len(servers)}.sock")
            user_client = connect(masters, certs_dir, as_user=user_name) if user_name else client
            servers.append(_start_server(user_client, workers, f"grpc+unix://{path}", user_name))
            socket_paths[user_name] = path
            return path

        if tls_context:
            get_socket_path(None)
        else:
            servers.append(_start_server(client, workers, f"grpc://{listen}", None))
            port = servers[0].port
        asyncio.run(_serve_until_signal(host, port, tls_context, TlsProxy(client, get_socket_path)))
    # The server's destructor would wait without a timeout for clients that have stopped reading.
    os._exit(0)


def _parse_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    if not (host and port.isdecimal() and int(port) < 2**16):
        raise InvalidArgument(f"--listen must be HOST:PORT, not {address!r}")
    return host.strip("[]"), int(port)


def _is_loopback(host: str) -> bool:
    try:
        addresses = socket.getaddrinfo(host, None)
    except (OSError, UnicodeError) as error:
        raise InvalidArgument(f"cannot resolve the host {host!r} of --listen: {error}") from None
    return all(ipaddress.ip_address(address[0]).is_loopback for *_, address in addresses)


def _start_server(
    client: Client, workers: WorkerPool, location: str, user_name: str | None
) -> FlightSqlServer:
    try:
        return FlightSqlServer(client, workers, location, user_name)
    except pa.ArrowException as error:
        raise Error(f"cannot listen on {location}: {error}") from None


async def _serve_until_signal(
    host: str, port: int, tls_context: ssl.SSLContext | None, proxy: TlsProxy
) -> None:
    stop_event = asyncio.Event()
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        asyncio.get_running_loop().add_signal_handler(signal_number, stop_event.set)
    if tls_context:
        listener = await proxy.start_server(host, port, tls_context)
        port = listener.sockets[0].getsockname()[1]
    uri_host = f"[{host}]" if ":" in host else host
    click.echo(f"{'grpc+tls' if tls_context else 'grpc'}://{uri_host}:{port}")
    await stop_event.wait()
